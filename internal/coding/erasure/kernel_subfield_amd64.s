//go:build !purego

#include "go_asm.h"
#include "textflag.h"

#define INPUT_COUNT 29
#define SLICE_SIZE 24
#define BLOCK_SIZE const_subfieldBlockSize
#define TERM_STRIDE (INPUT_COUNT*BLOCK_SIZE)
#define SUM_STRIDE (2*BLOCK_SIZE)
#define NIBBLE_MASK Y15

// The hardware does not prefetch as many streams as there are inputs and outputs.
#define PREFETCH_DISTANCE (2*BLOCK_SIZE)

#define SPLIT_NIBBLES(source, low, high) \
	VMOVDQU source, low            \
	VPSRLQ  $4, low, high          \
	VPAND   NIBBLE_MASK, low, low  \
	VPAND   NIBBLE_MASK, high, high

// Converts one vector of the input at R10 to its terms at R8. Y8 to Y11 hold subfieldTables.coordinates.
#define STORE_TERMS(offset) \
	SPLIT_NIBBLES(offset(R10), Y0, Y1)    \
	VPSHUFB Y0, Y8, Y2                    \
	VPSHUFB Y1, Y9, Y3                    \
	VPXOR   Y3, Y2, Y2                    \
	VPSHUFB Y0, Y10, Y4                   \
	VPSHUFB Y1, Y11, Y5                   \
	VPXOR   Y5, Y4, Y4                    \
	VPXOR   Y2, Y4, Y5                    \
	VMOVDQU Y2, offset(R8)                \
	VMOVDQU Y4, (TERM_STRIDE+offset)(R8)  \
	VMOVDQU Y5, (2*TERM_STRIDE+offset)(R8)

// Adds the products of one vector of terms at R8. Y8 and Y9 hold the tables of the two pairs of rows.
#define ACCUMULATE(offset, firstSum, secondSum) \
	VMOVDQU offset(R8), Y10          \
	VPSHUFB Y10, Y8, Y11             \
	VPSHUFB Y10, Y9, Y12             \
	VPXOR   Y11, firstSum, firstSum  \
	VPXOR   Y12, secondSum, secondSum

#define CLEAR_SUMS(firstSum, secondSum) \
	VPXOR firstSum, firstSum, firstSum \
	VPXOR secondSum, secondSum, secondSum

#define STORE_SUMS(offset, firstSum, secondSum) \
	VMOVDQU firstSum, offset(R12) \
	VMOVDQU secondSum, (BLOCK_SIZE+offset)(R12)

#define ADD_WEIGHTED_SUM(source, weights) \
	SPLIT_NIBBLES(source, Y2, Y3) \
	VPSHUFB Y2, weights, Y2       \
	VPSHUFB Y3, weights, Y3       \
	VPXOR   Y2, Y0, Y0            \
	VPXOR   Y3, Y1, Y1

// Converts one vector of the sums at R12 to the outputs at R10 and R11. Y8 to Y10 hold subfieldTables.weights.
#define STORE_OUTPUTS(offset) \
	SPLIT_NIBBLES(offset(R12), Y0, Y1)                 \
	VPSHUFB Y0, Y8, Y0                                 \
	VPSHUFB Y1, Y8, Y1                                 \
	ADD_WEIGHTED_SUM((SUM_STRIDE+offset)(R12), Y9)     \
	ADD_WEIGHTED_SUM((2*SUM_STRIDE+offset)(R12), Y10)  \
	VMOVDQU Y0, offset(R10)(SI*1)                      \
	VMOVDQU Y1, offset(R11)(SI*1)

#define STORE_PAIR(pair) \
	LEAQ       (subfieldWorkspace_sums+pair*BLOCK_SIZE)(BX), R12 \
	MOVQ       (16*pair)(R15), R10                               \
	MOVQ       (16*pair+8)(R15), R11                             \
	PREFETCHT1 PREFETCH_DISTANCE(R10)(SI*1)                      \
	PREFETCHT1 (PREFETCH_DISTANCE+64)(R10)(SI*1)                 \
	STORE_OUTPUTS(0)                                             \
	STORE_OUTPUTS(32)                                            \
	PREFETCHT1 PREFETCH_DISTANCE(R11)(SI*1)                      \
	PREFETCHT1 (PREFETCH_DISTANCE+64)(R11)(SI*1)                 \
	STORE_OUTPUTS(64)                                            \
	STORE_OUTPUTS(96)

// func multiplyInSubfield(tables *subfieldTables, workspace *subfieldWorkspace, groupCount int, inputs *Inputs, outputs *[80]*byte, start, end int)
TEXT ·multiplyInSubfield(SB), NOSPLIT, $0-56
	MOVQ         tables+0(FP), AX
	MOVQ         workspace+8(FP), BX
	MOVQ         start+40(FP), SI
	MOVQ         $0x0f, R10
	VMOVQ        R10, X15
	VPBROADCASTB X15, NIBBLE_MASK

nextBlock:
	VBROADCASTI128 (subfieldTables_coordinates+0)(AX), Y8
	VBROADCASTI128 (subfieldTables_coordinates+16)(AX), Y9
	VBROADCASTI128 (subfieldTables_coordinates+32)(AX), Y10
	VBROADCASTI128 (subfieldTables_coordinates+48)(AX), Y11
	LEAQ           subfieldWorkspace_terms(BX), R8
	MOVQ           inputs+24(FP), R9
	MOVQ           $INPUT_COUNT, DX

convertInput:
	MOVQ       (R9), R10
	ADDQ       SI, R10
	PREFETCHT1 PREFETCH_DISTANCE(R10)
	PREFETCHT1 (PREFETCH_DISTANCE+64)(R10)
	STORE_TERMS(0)
	STORE_TERMS(32)
	STORE_TERMS(64)
	STORE_TERMS(96)
	ADDQ       $BLOCK_SIZE, R8
	ADDQ       $SLICE_SIZE, R9
	DECQ       DX
	JNZ        convertInput

	LEAQ subfieldWorkspace_groups(BX), CX
	MOVQ groupCount+16(FP), DI
	MOVQ outputs+32(FP), R15

nextGroup:
	LEAQ subfieldWorkspace_terms(BX), R8
	LEAQ subfieldWorkspace_sums(BX), R12
	XORQ R13, R13

nextTerm:
	CLEAR_SUMS(Y0, Y1)
	CLEAR_SUMS(Y2, Y3)
	CLEAR_SUMS(Y4, Y5)
	CLEAR_SUMS(Y6, Y7)
	LEAQ (CX)(R13*2), R9
	LEAQ TERM_STRIDE(R8), DX
	PCALIGN $32

nextInput:
	MOVWLZX        (R9), R10
	MOVWLZX        8(R9), R11
	VBROADCASTI128 subfieldTables_pairProducts(AX)(R10*1), Y8
	VBROADCASTI128 subfieldTables_pairProducts(AX)(R11*1), Y9
	ACCUMULATE(0, Y0, Y1)
	ACCUMULATE(32, Y2, Y3)
	ACCUMULATE(64, Y4, Y5)
	ACCUMULATE(96, Y6, Y7)
	ADDQ           $16, R9
	ADDQ           $BLOCK_SIZE, R8
	CMPQ           R8, DX
	JNE            nextInput

	STORE_SUMS(0, Y0, Y1)
	STORE_SUMS(32, Y2, Y3)
	STORE_SUMS(64, Y4, Y5)
	STORE_SUMS(96, Y6, Y7)
	ADDQ $SUM_STRIDE, R12
	INCQ R13
	CMPQ R13, $const_termCount
	JNE  nextTerm

	VBROADCASTI128 (subfieldTables_weights+0)(AX), Y8
	VBROADCASTI128 (subfieldTables_weights+16)(AX), Y9
	VBROADCASTI128 (subfieldTables_weights+32)(AX), Y10
	STORE_PAIR(0)
	STORE_PAIR(1)
	ADDQ           $(16*INPUT_COUNT), CX
	ADDQ           $(8*const_subfieldRowCount), R15
	DECQ           DI
	JNZ            nextGroup

	ADDQ $BLOCK_SIZE, SI
	CMPQ SI, end+48(FP)
	JLT  nextBlock
	VZEROUPPER
	RET
