//go:build !purego

#include "textflag.h"

// Y8 and Y9 hold the low nibbles of 64 input bytes, and Y10 and Y11 their high nibbles.
#define ACCUMULATE_NIBBLES(tableOffset, firstNibbles, secondNibbles, firstSum, secondSum) \
	VBROADCASTI128 tableOffset(R8), Y12  \
	VPSHUFB        firstNibbles, Y12, Y13  \
	VPSHUFB        secondNibbles, Y12, Y14 \
	VPXOR          Y13, firstSum, firstSum \
	VPXOR          Y14, secondSum, secondSum

#define ACCUMULATE_ROW(row, firstSum, secondSum) \
	ACCUMULATE_NIBBLES((row*32), Y8, Y9, firstSum, secondSum) \
	ACCUMULATE_NIBBLES((row*32+16), Y10, Y11, firstSum, secondSum)

#define CLEAR_ROW(firstSum, secondSum) \
	VPXOR firstSum, firstSum, firstSum \
	VPXOR secondSum, secondSum, secondSum

// A slice header has 24 bytes.
#define STORE_ROW(row, firstSum, secondSum) \
	MOVQ    (row*24)(CX), R10     \
	VMOVDQU firstSum, (R10)(SI*1) \
	VMOVDQU secondSum, 32(R10)(SI*1)

// func multiplyAVX2(tables *[29][4]nibbleTable, inputs *Inputs, outputs *[4][]byte, start, end int)
TEXT ·multiplyAVX2(SB), NOSPLIT, $0-40
	MOVQ         tables+0(FP), AX
	MOVQ         inputs+8(FP), BX
	MOVQ         outputs+16(FP), CX
	MOVQ         start+24(FP), SI
	MOVQ         end+32(FP), DI
	MOVQ         $0x0f, R10
	VMOVQ        R10, X15
	VPBROADCASTB X15, Y15

nextColumns:
	CLEAR_ROW(Y0, Y1)
	CLEAR_ROW(Y2, Y3)
	CLEAR_ROW(Y4, Y5)
	CLEAR_ROW(Y6, Y7)
	MOVQ AX, R8
	MOVQ BX, R9
	MOVQ $29, DX

nextInput:
	MOVQ    (R9), R10
	VMOVDQU (R10)(SI*1), Y8
	VMOVDQU 32(R10)(SI*1), Y9
	VPSRLQ  $4, Y8, Y10
	VPSRLQ  $4, Y9, Y11
	VPAND   Y15, Y8, Y8
	VPAND   Y15, Y9, Y9
	VPAND   Y15, Y10, Y10
	VPAND   Y15, Y11, Y11
	ACCUMULATE_ROW(0, Y0, Y1)
	ACCUMULATE_ROW(1, Y2, Y3)
	ACCUMULATE_ROW(2, Y4, Y5)
	ACCUMULATE_ROW(3, Y6, Y7)
	ADDQ    $128, R8
	ADDQ    $24, R9
	DECQ    DX
	JNZ     nextInput

	STORE_ROW(0, Y0, Y1)
	STORE_ROW(1, Y2, Y3)
	STORE_ROW(2, Y4, Y5)
	STORE_ROW(3, Y6, Y7)
	ADDQ $64, SI
	CMPQ SI, DI
	JLT  nextColumns
	VZEROUPPER
	RET
