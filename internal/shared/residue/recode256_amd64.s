//go:build !purego

#include "textflag.h"
#include "go_asm.h"
#include "groups_amd64.h"

// A group of words has half the bytes of a group of values.
#define NEXT_WORDS(loop) \
	SUBQ $32, DI \
	NEXT(loop)

// func unpackGroups256(values []uint64, packed *byte, l *layout)
TEXT ·unpackGroups256(SB), NOSPLIT, $0-40
	MOVQ values_base+0(FP), DI
	MOVQ values_len+8(FP), CX
	MOVQ packed+24(FP), SI
	MOVQ l+32(FP), AX
	SETUP256

loop:
	PREFETCHT0 2048(SI)
	UNPACK256(R8, R9, 0)
	VMOVDQU    Y0, (DI)
	UNPACK256(R10, R11, 32)
	VMOVDQU    Y0, 32(DI)
	NEXT(loop)

	VZEROUPPER
	RET

// func unpackWordGroups256(values []uint32, packed *byte, l *layout)
TEXT ·unpackWordGroups256(SB), NOSPLIT, $0-40
	MOVQ values_base+0(FP), DI
	MOVQ values_len+8(FP), CX
	MOVQ packed+24(FP), SI
	MOVQ l+32(FP), AX
	SETUP256

loop:
	UNPACK256(R8, R9, 0)
	VMOVDQA Y0, Y1
	UNPACK256(R10, R11, 32)
	VSHUFPS $0x88, Y0, Y1, Y0
	VPERMQ  $0xd8, Y0, Y0
	VMOVDQU Y0, (DI)
	NEXT_WORDS(loop)

	VZEROUPPER
	RET

// Each store overwrites what the last one left beyond its pair.
#define JOIN256(x, before, first, second, half) \
	VPSLLVQ      (layout_shifts+half)(AX), x, x \
	VPSRLVQ      (joining_borrow+half)(BX), before, before \
	VPOR         before, x, Y4 \
	VPSHUFB      (joining_shuffle+half)(BX), Y4, Y4 \
	VMOVDQU      X4, (SI)(first*1) \
	VEXTRACTI128 $1, Y4, (SI)(second*1)

// Packs the group in Y0 and Y1. BX is the joining.
#define PACK256 \
	VPERMQ   $0x93, Y0, Y2 \
	VPERMQ   $0x93, Y1, Y3 \
	VPBLENDD $3, Y2, Y3, Y3 \
	JOIN256(Y0, Y2, R8, R9, 0) \
	JOIN256(Y1, Y3, R10, R11, 32)

// AVX2 compares only signed numbers, so both sides have their top bit, Y9, flipped.
#define CUT256(x) \
	VPXOR    Y9, x, Y2 \
	VPCMPGTQ Y2, Y13, Y2 \
	VPANDN   Y10, Y2, Y2 \
	VPSUBQ   Y2, x, x \
	VPADDQ   Y11, x, x \
	VPSRLVQ  Y12, x, x \
	VPAND    Y14, x, x

// func cutGroups256(values []uint64, packed *byte, l *layout, j *joining, c *cutting)
TEXT ·cutGroups256(SB), NOSPLIT, $0-56
	MOVQ values_base+0(FP), DI
	MOVQ values_len+8(FP), CX
	MOVQ packed+24(FP), SI
	MOVQ l+32(FP), AX
	SETUP256

	MOVQ         c+48(FP), BX
	VPBROADCASTQ cutting_q(BX), Y10
	VPBROADCASTQ cutting_half(BX), Y11
	VPBROADCASTQ cutting_shift(BX), Y12
	VPSLLQ       $63, Y14, Y9
	VPXOR        Y9, Y10, Y13
	MOVQ         j+40(FP), BX

loop:
	VMOVDQU (DI), Y0
	VMOVDQU 32(DI), Y1
	CUT256(Y0)
	CUT256(Y1)
	PACK256
	NEXT(loop)

	VZEROUPPER
	RET

// func packWordGroups256(values []uint32, packed *byte, l *layout, j *joining)
TEXT ·packWordGroups256(SB), NOSPLIT, $0-48
	MOVQ values_base+0(FP), DI
	MOVQ values_len+8(FP), CX
	MOVQ packed+24(FP), SI
	MOVQ l+32(FP), AX
	SETUP256
	MOVQ j+40(FP), BX

loop:
	VPMOVZXDQ (DI), Y0
	VPMOVZXDQ 16(DI), Y1
	PACK256
	NEXT_WORDS(loop)

	VZEROUPPER
	RET

// Y8 and Y9 are the halves of the step's low word, and Y10 and Y11 those of its high word. Y7 has the largest values.
// The product with the high word is wanted modulo 2^64, and of that with the low word only what is beyond.
#define TURN256(half) \
	VPCMPGTQ  Y7, Y0, Y2 \
	VBLENDVPD Y2, Y0, Y7, Y7 \
	VPSRLQ    $32, Y0, Y1 \
	VPMULUDQ  Y8, Y0, Y2 \
	VPSRLQ    $32, Y2, Y2 \
	VPMULUDQ  Y9, Y0, Y3 \
	VPADDQ    Y3, Y2, Y2 \
	VPSRLQ    $32, Y2, Y4 \
	VPAND     Y12, Y2, Y2 \
	VPMULUDQ  Y8, Y1, Y3 \
	VPADDQ    Y3, Y2, Y2 \
	VPSRLQ    $32, Y2, Y2 \
	VPADDQ    Y2, Y4, Y4 \
	VPMULUDQ  Y9, Y1, Y3 \
	VPADDQ    Y3, Y4, Y4 \
	VPMULUDQ  Y11, Y0, Y2 \
	VPMULUDQ  Y10, Y1, Y3 \
	VPADDQ    Y3, Y2, Y2 \
	VPSLLQ    $32, Y2, Y2 \
	VPMULUDQ  Y10, Y0, Y3 \
	VPADDQ    Y3, Y2, Y2 \
	VPADDQ    half(DI), Y4, Y4 \
	VPADDQ    Y2, Y4, Y4 \
	VMOVDQU   Y4, half(DI)

// func addTurnsGroups256(values []uint64, packed *byte, l *layout, step *fraction, largest *[4]uint64)
TEXT ·addTurnsGroups256(SB), NOSPLIT, $0-56
	MOVQ values_base+0(FP), DI
	MOVQ values_len+8(FP), CX
	MOVQ packed+24(FP), SI
	MOVQ l+32(FP), AX
	SETUP256

	MOVQ         step+40(FP), BX
	VPBROADCASTQ fraction_lo(BX), Y8
	VPSRLQ       $32, Y8, Y9
	VPBROADCASTQ fraction_hi(BX), Y10
	VPSRLQ       $32, Y10, Y11
	VPCMPEQQ     Y12, Y12, Y12
	VPSRLQ       $32, Y12, Y12
	VPXOR        Y7, Y7, Y7

loop:
	PREFETCHT0 2048(SI)
	UNPACK256(R8, R9, 0)
	TURN256(0)
	UNPACK256(R10, R11, 32)
	TURN256(32)
	NEXT(loop)

	MOVQ    largest+48(FP), AX
	VMOVDQU Y7, (AX)
	VZEROUPPER
	RET

// func addFields256(words []uint64, others *uint64, f *fields)
// It is fields.add, for four words at a time.
TEXT ·addFields256(SB), NOSPLIT, $0-40
	MOVQ         words_base+0(FP), DI
	MOVQ         words_len+8(FP), CX
	MOVQ         others+24(FP), SI
	MOVQ         f+32(FP), BX
	VPBROADCASTQ fields_q(BX), Y7
	VPBROADCASTQ fields_lack(BX), Y10
	VPBROADCASTQ fields_top(BX), Y11
	VPBROADCASTQ fields_topBit(BX), Y12

loop:
	VMOVDQU (DI), Y0
	VMOVDQU (SI), Y1
	VPADDQ  Y10, Y0, Y2 // raised
	VPANDN  Y2, Y11, Y3
	VPANDN  Y1, Y11, Y4
	VPADDQ  Y3, Y4, Y3  // low
	VPOR    Y1, Y2, Y4
	VPAND   Y4, Y3, Y3
	VPAND   Y1, Y2, Y4
	VPOR    Y4, Y3, Y3
	VPAND   Y11, Y3, Y3 // overflow
	VPSRLVQ Y12, Y3, Y4
	VPADDQ  Y3, Y3, Y3
	VPSUBQ  Y4, Y3, Y3
	VPAND   Y7, Y3, Y3
	VPADDQ  Y1, Y0, Y0
	VPSUBQ  Y3, Y0, Y0
	VMOVDQU Y0, (DI)
	ADDQ    $32, SI
	ADDQ    $32, DI
	SUBQ    $4, CX
	JNZ     loop

	VZEROUPPER
	RET
