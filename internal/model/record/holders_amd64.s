//go:build !purego

#include "textflag.h"

// Each of the 8 rounds handles 10 slots of 5 bytes. The load is masked to those 50 bytes.
// The store writes 16 aliases at an index of at most 70.
TEXT ·compactSlotsAVX512(SB), NOSPLIT, $0-29
	MOVQ         slots+0(FP), SI
	MOVQ         aliases+8(FP), DI
	MOVQ         permutation+16(FP), AX
	VMOVDQU8     (AX), Z0
	MOVL         $0xffffff, AX            // MaxAlias
	VPBROADCASTD AX, Z1
	INCL         AX                       // lostBit
	VPBROADCASTD AX, Z2
	MOVQ         $(1<<50-1), AX
	KMOVQ        AX, K1
	MOVL         $(1<<10-1), AX
	KMOVW        AX, K2
	VPXORD       Z3, Z3, Z3               // The union of all words.
	XORL         BX, BX                   // count
	MOVL         $8, CX

round:
	VMOVDQU8.Z    (SI), K1, Z4
	VPERMB        Z4, Z0, Z4
	VPORD         Z4, Z3, Z3
	VPTESTNMD     Z2, Z4, K2, K3          // Not lost.
	VPANDD        Z1, Z4, Z4
	VPTESTMD      Z4, Z4, K3, K3          // And not empty.
	VPCOMPRESSD.Z Z4, K3, Z4
	VMOVDQU32     Z4, (DI)(BX*4)
	KMOVW         K3, AX
	POPCNTL       AX, AX
	ADDL          AX, BX
	ADDQ          $50, SI
	DECL          CX
	JNZ           round

	MOVL     BX, count+24(FP)
	VPTESTMD Z2, Z3, K2, K3
	KORTESTW K3, K3
	SETNE    hasLostSlot+28(FP)
	VZEROUPPER
	RET
