#include "textflag.h"

TEXT ·line(SB), NOSPLIT, $0-8
	MOVQ first+0(FP), AX
	PREFETCHT0 (AX)
	RET

TEXT ·linesToWrite(SB), NOSPLIT, $0-16
	MOVQ first+0(FP), AX
	MOVQ bytes+8(FP), BX

next:
	BYTE $0x0F; BYTE $0x0D; BYTE $0x08 // PREFETCHW (AX)
	ADDQ $64, AX
	SUBQ $64, BX
	JG   next
	RET

TEXT ·eachLine(SB), NOSPLIT, $0-16
	MOVQ first+0(FP), AX
	MOVQ count+8(FP), BX

next:
	MOVQ (AX), CX
	PREFETCHT0 (CX)
	ADDQ $8, AX
	DECQ BX
	JG   next
	RET
