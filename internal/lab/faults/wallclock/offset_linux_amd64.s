#include "textflag.h"

GLOBL originalClock<>(SB), NOPTR, $8

// readShiftedClock has the C signature int clock_gettime(clockid_t, struct timespec *).
TEXT readShiftedClock<>(SB), NOSPLIT|NOFRAME, $0
	MOVQ  originalClock<>(SB), AX
	TESTL DI, DI                  // CLOCK_REALTIME is 0.
	JZ    realtime
	JMP   AX

realtime:
	PUSHQ SI                      // This also restores the 16-byte stack alignment.
	CALL  AX
	POPQ  SI
	MOVQ  ·offsetSeconds(SB), CX
	ADDQ  CX, (SI)
	RET

// func redirectClock() bool
TEXT ·redirectClock(SB), NOSPLIT, $0-1
	MOVQ  runtime·vdsoClockgettimeSym(SB), AX
	TESTQ AX, AX
	SETNE ret+0(FP)
	JZ    done
	MOVQ  AX, originalClock<>(SB)
	LEAQ  readShiftedClock<>(SB), AX
	MOVQ  AX, runtime·vdsoClockgettimeSym(SB)

done:
	RET
