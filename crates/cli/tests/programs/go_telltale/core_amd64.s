#include "textflag.h"

TEXT ·core(SB), NOSPLIT, $0-4
	MOVL $0x7b, AX
	LSLL AX, AX
	MOVL AX, ret+0(FP)
	RET
