//go:build !purego

#include "textflag.h"

#define INPUT_COUNT 29
#define SLICE_SIZE 24

// Adds the product of the input vector Z8 and the matrix of row to sum.
#define ACCUMULATE(row, sum) \
	VGF2P8AFFINEQB.BCST $0, (8*row)(R8), Z8, Z9; \
	VPXORQ Z9, sum, sum

// Writes sum to column CX of the output of row and clears it.
#define STORE(row, sum) \
	MOVQ (SLICE_SIZE*row)(DI), R11; \
	VMOVDQU64 sum, (R11)(CX*1); \
	VPXORQ sum, sum, sum

// func multiplyGFNI(matrices *[29][8]uint64, inputs *Inputs, outputs *[8][]byte, start, end int)
TEXT ·multiplyGFNI(SB), NOSPLIT, $0-40
	MOVQ matrices+0(FP), AX
	MOVQ inputs+8(FP), SI
	MOVQ outputs+16(FP), DI
	MOVQ start+24(FP), CX
	MOVQ end+32(FP), DX
	VPXORQ Z0, Z0, Z0
	VPXORQ Z1, Z1, Z1
	VPXORQ Z2, Z2, Z2
	VPXORQ Z3, Z3, Z3
	VPXORQ Z4, Z4, Z4
	VPXORQ Z5, Z5, Z5
	VPXORQ Z6, Z6, Z6
	VPXORQ Z7, Z7, Z7

nextColumn:
	MOVQ AX, R8
	MOVQ SI, R9
	MOVQ $INPUT_COUNT, R10

nextInput:
	MOVQ (R9), R11
	VMOVDQU64 (R11)(CX*1), Z8
	ACCUMULATE(0, Z0)
	ACCUMULATE(1, Z1)
	ACCUMULATE(2, Z2)
	ACCUMULATE(3, Z3)
	ACCUMULATE(4, Z4)
	ACCUMULATE(5, Z5)
	ACCUMULATE(6, Z6)
	ACCUMULATE(7, Z7)
	ADDQ $64, R8
	ADDQ $SLICE_SIZE, R9
	DECQ R10
	JNZ nextInput

	STORE(0, Z0)
	STORE(1, Z1)
	STORE(2, Z2)
	STORE(3, Z3)
	STORE(4, Z4)
	STORE(5, Z5)
	STORE(6, Z6)
	STORE(7, Z7)
	ADDQ $64, CX
	CMPQ CX, DX
	JB nextColumn

	VZEROUPPER
	RET
