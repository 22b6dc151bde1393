//go:build !purego

#include "textflag.h"

// SHA256RNDS2 reads its message words from X0. The other registers are:
//
//	              first lane   second lane
//	state a b e f X1           X3
//	state c d g h X2           X4
//	message words X5 to X8     X9 to X12
//	block address SI           DI
#define SCRATCH X13
#define BYTE_ORDER X14

// WORD_STRIDE is the distance between two words of one lane in a laneState.
#define WORD_STRIDE 64

#define LOAD_WORDS(lane, word3, word2, word1, word0, state) \
	PINSRD $3, (WORD_STRIDE*word3+4*lane)(AX), state; \
	PINSRD $2, (WORD_STRIDE*word2+4*lane)(AX), state; \
	PINSRD $1, (WORD_STRIDE*word1+4*lane)(AX), state; \
	PINSRD $0, (WORD_STRIDE*word0+4*lane)(AX), state

#define STORE_WORDS(lane, word3, word2, word1, word0, state) \
	PEXTRD $3, state, (WORD_STRIDE*word3+4*lane)(AX); \
	PEXTRD $2, state, (WORD_STRIDE*word2+4*lane)(AX); \
	PEXTRD $1, state, (WORD_STRIDE*word1+4*lane)(AX); \
	PEXTRD $0, state, (WORD_STRIDE*word0+4*lane)(AX)

// Loads the message words of the four rounds of step, which is below 4.
#define LOAD_MESSAGE(step, block, words) \
	MOVOU  (16*step)(block), words; \
	PSHUFB BYTE_ORDER, words

// Replaces oldest with the next four message words.
#define EXTEND_MESSAGE(oldest, second, third, newest) \
	SHA256MSG1 second, oldest; \
	MOVO       newest, SCRATCH; \
	PALIGNR    $4, third, SCRATCH; \
	PADDL      SCRATCH, oldest; \
	SHA256MSG2 newest, oldest

#define APPLY_FOUR_ROUNDS(step, words, abef, cdgh) \
	MOVOU       (16*step)(DX), X0; \
	PADDL       words, X0; \
	SHA256RNDS2 X0, abef, cdgh; \
	PSHUFD      $0x0e, X0, X0; \
	SHA256RNDS2 X0, cdgh, abef

#define APPLY_LOADED_STEP(step, firstWords, secondWords) \
	LOAD_MESSAGE(step, SI, firstWords); \
	APPLY_FOUR_ROUNDS(step, firstWords, X1, X2); \
	LOAD_MESSAGE(step, DI, secondWords); \
	APPLY_FOUR_ROUNDS(step, secondWords, X3, X4)

#define APPLY_EXTENDED_STEP(step, first0, first1, first2, first3, second0, second1, second2, second3) \
	EXTEND_MESSAGE(first0, first1, first2, first3); \
	APPLY_FOUR_ROUNDS(step, first0, X1, X2); \
	EXTEND_MESSAGE(second0, second1, second2, second3); \
	APPLY_FOUR_ROUNDS(step, second0, X3, X4)

#define APPLY_FOUR_EXTENDED_STEPS(step) \
	APPLY_EXTENDED_STEP(step, X5, X6, X7, X8, X9, X10, X11, X12); \
	APPLY_EXTENDED_STEP((step+1), X6, X7, X8, X5, X10, X11, X12, X9); \
	APPLY_EXTENDED_STEP((step+2), X7, X8, X5, X6, X11, X12, X9, X10); \
	APPLY_EXTENDED_STEP((step+3), X8, X5, X6, X7, X12, X9, X10, X11)

#define ADD_SAVED_STATE(offset, state) \
	MOVOU offset(SP), SCRATCH; \
	PADDL SCRATCH, state

// func compressLanePair(state *uint32, firstBlocks, secondBlocks *byte, blockCount int, constants *[64]uint32)
TEXT ·compressLanePair(SB), NOSPLIT, $64-40
	MOVQ   state+0(FP), AX
	MOVQ   firstBlocks+8(FP), SI
	MOVQ   secondBlocks+16(FP), DI
	MOVQ   blockCount+24(FP), CX
	MOVQ   constants+32(FP), DX
	MOVQ   $0x0405060700010203, BX
	MOVQ   BX, BYTE_ORDER
	MOVQ   $0x0c0d0e0f08090a0b, BX
	PINSRQ $1, BX, BYTE_ORDER
	LOAD_WORDS(0, 0, 1, 4, 5, X1)
	LOAD_WORDS(0, 2, 3, 6, 7, X2)
	LOAD_WORDS(1, 0, 1, 4, 5, X3)
	LOAD_WORDS(1, 2, 3, 6, 7, X4)

nextBlock:
	MOVOU X1, 0(SP)
	MOVOU X2, 16(SP)
	MOVOU X3, 32(SP)
	MOVOU X4, 48(SP)
	APPLY_LOADED_STEP(0, X5, X9)
	APPLY_LOADED_STEP(1, X6, X10)
	APPLY_LOADED_STEP(2, X7, X11)
	APPLY_LOADED_STEP(3, X8, X12)
	APPLY_FOUR_EXTENDED_STEPS(4)
	APPLY_FOUR_EXTENDED_STEPS(8)
	APPLY_FOUR_EXTENDED_STEPS(12)
	ADD_SAVED_STATE(0, X1)
	ADD_SAVED_STATE(16, X2)
	ADD_SAVED_STATE(32, X3)
	ADD_SAVED_STATE(48, X4)
	ADDQ  $64, SI
	ADDQ  $64, DI
	DECQ  CX
	JNZ   nextBlock

	STORE_WORDS(0, 0, 1, 4, 5, X1)
	STORE_WORDS(0, 2, 3, 6, 7, X2)
	STORE_WORDS(1, 0, 1, 4, 5, X3)
	STORE_WORDS(1, 2, 3, 6, 7, X4)
	RET
