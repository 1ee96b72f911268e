#include "textflag.h"

TEXT ·line(SB), NOSPLIT, $0-8
	MOVQ first+0(FP), AX
	PREFETCHT0 (AX)
	RET
