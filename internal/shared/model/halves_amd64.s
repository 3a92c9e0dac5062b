//go:build !purego

#include "textflag.h"

#define NEXT(loop) \
	ADDQ $64, DI; \
	ADDQ $32, SI; \
	SUBQ $16, CX; \
	JNZ  loop;    \
	VZEROUPPER;   \
	RET

TEXT ·widenHalves(SB), NOSPLIT, $0-49
	MOVQ values_base+0(FP), DI
	MOVQ values_len+8(FP), CX
	MOVQ raw_base+24(FP), SI
	CMPB isBrain+48(FP), $0
	JNE  brain

half:
	VCVTPH2PS (SI), Z0
	VMOVUPS   Z0, (DI)
	NEXT(half)

brain:
	VPMOVZXWD (SI), Z0
	VPSLLD    $16, Z0, Z0
	VMOVUPS   Z0, (DI)
	NEXT(brain)

TEXT ·narrowHalves(SB), NOSPLIT, $0-49
	MOVQ         values_base+0(FP), DI
	MOVQ         values_len+8(FP), CX
	MOVQ         raw_base+24(FP), SI
	MOVL         $0x7fff, AX
	VPBROADCASTD AX, Z8
	VPSRLD       $14, Z8, Z9
	CMPB         isBrain+48(FP), $0
	JNE          brain

half:
	VMOVUPS   (DI), Z0
	VCVTPS2PH $0, Z0, Y0
	VMOVDQU   Y0, (SI)
	NEXT(half)

brain:
	VMOVUPS (DI), Z0
	VPSRLD  $16, Z0, Z1
	VPANDD  Z9, Z1, Z1
	VPADDD  Z8, Z0, Z0
	VPADDD  Z1, Z0, Z0
	VPSRLD  $16, Z0, Z0
	VPMOVDW Z0, Y0
	VMOVDQU Y0, (SI)
	NEXT(brain)
