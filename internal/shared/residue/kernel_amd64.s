//go:build !purego

#include "textflag.h"
#include "go_asm.h"
#include "groups_amd64.h"

// K1 selects a group's bytes, as many as a value has bits, so that no load
// passes the end of the input.
#define SETUP512 \
	MOVQ         layout_width(AX), DX \
	VMOVDQU64    layout_permute(AX), Z13 \
	VMOVDQU64    layout_shifts(AX), Z14 \
	VPBROADCASTQ layout_mask(AX), Z15 \
	KMOVQ        layout_mask(AX), K1

#define UNPACK512(x) \
	VMOVDQU8.Z (SI), K1, x \
	VPERMB     x, Z13, x \
	VPSRLVQ    Z14, x, x \
	VPANDQ     Z15, x, x

// A product takes four cycles, so odd and even groups have sums of their own. Z4 has the largest values.
#define VALUES512 \
	PREFETCHT0 2048(SI) \
	UNPACK512(Z0) \
	VPMAXUQ    Z0, Z4, Z4

#define DOT512(coefficients, low, high) \
	VMOVDQU64   coefficients, Z1 \
	VPMADD52LUQ Z0, Z1, low \
	VPMADD52HUQ Z0, Z1, high

#define NEXT_OR(done) \
	ADDQ DX, SI \
	ADDQ $64, DI \
	SUBQ $8, CX \
	JZ   done

#define CLEAR512(a, b, c, d) \
	VPXORQ a, a, a \
	VPXORQ b, b, b \
	VPXORQ c, c, c \
	VPXORQ d, d, d

#define STORE512(even, odd, at) \
	VPADDQ    even, odd, odd \
	VMOVDQU64 odd, at(AX)

// Sets the zero flag if no value has reached Z5.
#define ALL_BELOW512 \
	VPCMPUQ  $5, Z5, Z4, K2 \
	KORTESTW K2, K2

TEXT ·dotGroupsIFMA(SB), NOSPLIT, $0-57
	MOVQ   coefficients_base+8(FP), DI
	MOVQ   coefficients_len+16(FP), CX
	MOVQ   packed+32(FP), SI
	MOVQ   l+40(FP), AX
	SETUP512
	VPXORQ Z4, Z4, Z4
	CLEAR512(Z16, Z17, Z18, Z19)

loop:
	VALUES512
	DOT512((DI), Z16, Z17)
	NEXT_OR(done)
	VALUES512
	DOT512((DI), Z18, Z19)
	NEXT(loop)

done:
	MOVQ         sums+0(FP), AX
	STORE512(Z16, Z18, 0)
	STORE512(Z17, Z19, 64)
	VPBROADCASTQ limit+48(FP), Z5
	ALL_BELOW512
	SETEQ        ok+56(FP)
	VZEROUPPER
	RET

// BX leads from a first coefficient to the second.
TEXT ·dotBothGroupsIFMA(SB), NOSPLIT, $0-65
	MOVQ   first_base+8(FP), DI
	MOVQ   first_len+16(FP), CX
	MOVQ   second+32(FP), BX
	MOVQ   packed+40(FP), SI
	MOVQ   l+48(FP), AX
	SUBQ   DI, BX
	SETUP512
	VPXORQ Z4, Z4, Z4
	CLEAR512(Z16, Z17, Z18, Z19)
	CLEAR512(Z20, Z21, Z22, Z23)

loop:
	VALUES512
	DOT512((DI), Z16, Z17)
	DOT512((DI)(BX*1), Z20, Z21)
	NEXT_OR(done)
	VALUES512
	DOT512((DI), Z18, Z19)
	DOT512((DI)(BX*1), Z22, Z23)
	NEXT(loop)

done:
	MOVQ         sums+0(FP), AX
	STORE512(Z16, Z18, 0)
	STORE512(Z17, Z19, 64)
	STORE512(Z20, Z22, 128)
	STORE512(Z21, Z23, 192)
	VPBROADCASTQ limit+56(FP), Z5
	ALL_BELOW512
	SETEQ        ok+64(FP)
	VZEROUPPER
	RET

// Shoup's multiplication, modulo 2^52.
TEXT ·mulAddGroupsIFMA(SB), NOSPLIT, $0-64
	MOVQ         acc_base+0(FP), DI
	MOVQ         acc_len+8(FP), CX
	MOVQ         packed+24(FP), SI
	MOVQ         l+32(FP), AX
	SETUP512
	VPBROADCASTQ w+40(FP), Z8
	VPBROADCASTQ ratio+48(FP), Z9
	MOVQ         q+56(FP), BX
	VPBROADCASTQ BX, Z11
	VPADDQ       Z11, Z11, Z11 // 2q
	NEGQ         BX
	VPBROADCASTQ BX, Z10       // -q
	MOVQ         $(1<<52-1), BX
	VPBROADCASTQ BX, Z12

loop:
	PREFETCHT0  2048(SI)
	PREFETCHT0  2048(DI)
	UNPACK512(Z0)
	VPXORQ      Z1, Z1, Z1
	VPMADD52HUQ Z0, Z9, Z1  // quotient
	VMOVDQU64   (DI), Z2
	VPMADD52LUQ Z0, Z8, Z2  // + x*w
	VPMADD52LUQ Z1, Z10, Z2 // - quotient*q
	VPANDQ      Z12, Z2, Z2
	VPSUBQ      Z11, Z2, Z3
	VPMINUQ     Z2, Z3, Z2
	VMOVDQU64   Z2, (DI)
	NEXT(loop)

	VZEROUPPER
	RET

#define SPLIT(low, high) \
	VPSRLQ $const_limbBits, low, high \
	VPAND  Y15, low, low

// Y8, Y9 and Y10 collect the limbs' products. Y11 turns negative if a value is
// above Y12.
#define DOT256(half) \
	VPSUBQ   Y0, Y12, Y4 \
	VPOR     Y4, Y11, Y11 \
	VMOVDQU  half(DI), Y2 \
	SPLIT(Y0, Y1) \
	SPLIT(Y2, Y3) \
	VPMULUDQ Y0, Y2, Y4 \
	VPMULUDQ Y0, Y3, Y5 \
	VPMULUDQ Y1, Y2, Y6 \
	VPMULUDQ Y1, Y3, Y7 \
	VPADDQ   Y5, Y6, Y5 \
	VPADDQ   Y4, Y8, Y8 \
	VPADDQ   Y5, Y9, Y9 \
	VPADDQ   Y7, Y10, Y10

TEXT ·dotGroupsAVX2(SB), NOSPLIT, $0-57
	MOVQ         coefficients_base+8(FP), DI
	MOVQ         coefficients_len+16(FP), CX
	MOVQ         packed+32(FP), SI
	MOVQ         l+40(FP), AX
	SETUP256
	MOVQ         limit+48(FP), BX
	DECQ         BX
	VMOVQ        BX, X12
	VPBROADCASTQ X12, Y12
	VPXOR        Y8, Y8, Y8
	VPXOR        Y9, Y9, Y9
	VPXOR        Y10, Y10, Y10
	VPXOR        Y11, Y11, Y11

loop:
	PREFETCHT0 2048(SI)
	UNPACK256(R8, R9, 0)
	DOT256(0)
	UNPACK256(R10, R11, 32)
	DOT256(32)
	NEXT(loop)

	MOVQ    sums+0(FP), AX
	VMOVDQU Y8, (AX)
	VMOVDQU Y9, 32(AX)
	VMOVDQU Y10, 64(AX)
	VTESTPD Y11, Y11
	SETEQ   ok+56(FP)
	VZEROUPPER
	RET

#define DOT_BOTH256(half) \
	VPMAXUD  Y0, Y10, Y10 \
	VPMULUDQ half(DI), Y0, Y1 \
	VPMULUDQ half(DI)(BX*1), Y0, Y2 \
	VPADDQ   Y1, Y8, Y8 \
	VPADDQ   Y2, Y9, Y9

TEXT ·dotBothGroupsOneLimb(SB), NOSPLIT, $0-56
	MOVQ  first_base+8(FP), DI
	MOVQ  first_len+16(FP), CX
	MOVQ  second+32(FP), BX
	SUBQ  DI, BX
	MOVQ  packed+40(FP), SI
	MOVQ  l+48(FP), AX
	SETUP256
	VPXOR Y8, Y8, Y8
	VPXOR Y9, Y9, Y9
	VPXOR Y10, Y10, Y10

loop:
	PREFETCHT0 2048(SI)
	UNPACK256(R8, R9, 0)
	DOT_BOTH256(0)
	UNPACK256(R10, R11, 32)
	DOT_BOTH256(32)
	NEXT(loop)

	MOVQ    out+0(FP), AX
	VMOVDQU Y8, (AX)
	VMOVDQU Y9, 32(AX)
	VMOVDQU Y10, 64(AX)
	VZEROUPPER
	RET

// Shoup's multiplication of both limbs at once, modulo 2^64. The quotient is
// short by less than 1 + 2*2^28/2^32, so the remainder is below 2q.
#define MULADD256(half) \
	SPLIT(Y0, Y1) \
	VPMULUDQ  Y0, Y5, Y2 \
	VPMULUDQ  Y1, Y6, Y3 \
	VPADDQ    Y2, Y3, Y2 \
	VPSRLQ    $32, Y2, Y2 /* quotient */ \
	VPMULUDQ  Y0, Y8, Y3 \
	VPMULUDQ  Y1, Y10, Y4 \
	VPADDQ    Y4, Y3, Y3 \
	VPMULUDQ  Y2, Y12, Y4 \
	VPSUBQ    Y4, Y3, Y3 \
	VPSLLQ    $32, Y3, Y3 /* with the constants' high words */ \
	VPMULUDQ  Y0, Y7, Y0 \
	VPMULUDQ  Y1, Y9, Y1 \
	VPMULUDQ  Y2, Y11, Y2 \
	VPADDQ    half(DI), Y0, Y0 \
	VPSUBQ    Y2, Y1, Y1 \
	VPADDQ    Y1, Y0, Y0 \
	VPADDQ    Y3, Y0, Y0 /* and their low words */ \
	VPSUBQ    Y13, Y0, Y1 \
	VBLENDVPD Y1, Y0, Y1, Y0 /* less 2q, unless that is negative */ \
	VMOVDQU   Y0, half(DI)

TEXT ·mulAddGroupsAVX2(SB), NOSPLIT, $0-80
	MOVQ         acc_base+0(FP), DI
	MOVQ         acc_len+8(FP), CX
	MOVQ         packed+24(FP), SI
	MOVQ         l+32(FP), AX
	SETUP256
	VPBROADCASTQ ratioLow+56(FP), Y5
	VPBROADCASTQ ratioHigh+64(FP), Y6
	VPBROADCASTQ wLow+40(FP), Y7
	VPSRLQ       $32, Y7, Y8
	VPBROADCASTQ wHigh+48(FP), Y9
	VPSRLQ       $32, Y9, Y10
	VPBROADCASTQ q+72(FP), Y11
	VPSRLQ       $32, Y11, Y12
	VPADDQ       Y11, Y11, Y13

loop:
	PREFETCHT0 2048(SI)
	PREFETCHT0 2048(DI)
	UNPACK256(R8, R9, 0)
	MULADD256(0)
	UNPACK256(R10, R11, 32)
	MULADD256(32)
	NEXT(loop)

	VZEROUPPER
	RET

// The rest is declared in recode_amd64.go.

TEXT ·unpackGroups(SB), NOSPLIT, $0-40
	MOVQ values_base+0(FP), DI
	MOVQ values_len+8(FP), CX
	MOVQ packed+24(FP), SI
	MOVQ l+32(FP), AX
	SETUP512

loop:
	UNPACK512(Z0)
	VMOVDQU64 Z0, (DI)
	NEXT(loop)

	VZEROUPPER
	RET

TEXT ·cutGroups(SB), NOSPLIT, $0-56
	MOVQ values_base+0(FP), DI
	MOVQ values_len+8(FP), CX
	MOVQ packed+24(FP), SI
	MOVQ l+32(FP), AX
	SETUP512

	MOVQ         gather+40(FP), BX
	VMOVDQU64    gathering_from(BX), Z8
	VMOVDQU64    (gathering_from+64)(BX), Z9
	KMOVQ        gathering_used(BX), K2
	KMOVQ        (gathering_used+8)(BX), K3
	MOVQ         c+48(FP), BX
	VPBROADCASTQ cutting_q(BX), Z10
	VPBROADCASTQ cutting_half(BX), Z11
	VPBROADCASTQ cutting_shift(BX), Z12

loop:
	PREFETCHT0 2048(DI)
	VMOVDQU64  (DI), Z0
	VPSUBQ     Z10, Z0, Z1
	VPMINUQ    Z0, Z1, Z0
	VPADDQ     Z11, Z0, Z0
	VPSRLVQ    Z12, Z0, Z0
	VPANDQ     Z15, Z0, Z0
	VPSLLVQ    Z14, Z0, Z0
	VPERMB.Z   Z0, Z8, K2, Z1
	VPERMB.Z   Z0, Z9, K3, Z2
	VPORQ      Z1, Z2, Z1
	VMOVDQU8   Z1, K1, (SI)
	NEXT(loop)

	VZEROUPPER
	RET

#define NEXT_WORDS(loop) \
	ADDQ DX, SI \
	ADDQ $32, DI \
	SUBQ $8, CX \
	JNZ  loop

TEXT ·unpackWordGroups(SB), NOSPLIT, $0-40
	MOVQ words_base+0(FP), DI
	MOVQ words_len+8(FP), CX
	MOVQ packed+24(FP), SI
	MOVQ l+32(FP), AX
	SETUP512

loop:
	UNPACK512(Z0)
	VPMOVQD Z0, Y0
	VMOVDQU Y0, (DI)
	NEXT_WORDS(loop)

	VZEROUPPER
	RET

TEXT ·packWordGroups(SB), NOSPLIT, $0-48
	MOVQ words_base+0(FP), DI
	MOVQ words_len+8(FP), CX
	MOVQ packed+24(FP), SI
	MOVQ l+32(FP), AX
	SETUP512

	MOVQ      gather+40(FP), BX
	VMOVDQU64 gathering_from(BX), Z8
	VMOVDQU64 (gathering_from+64)(BX), Z9
	KMOVQ     gathering_used(BX), K2
	KMOVQ     (gathering_used+8)(BX), K3

loop:
	VPMOVZXDQ (DI), Z0
	VPSLLVQ   Z14, Z0, Z0
	VPERMB.Z  Z0, Z8, K2, Z1
	VPERMB.Z  Z0, Z9, K3, Z2
	VPORQ     Z1, Z2, Z1
	VMOVDQU8  Z1, K1, (SI)
	NEXT_WORDS(loop)

	VZEROUPPER
	RET

// The step's low word, times 2^40, is cut into two limbs of 52 bits. The carry out of the product
// with that word is then the product's third limb.
TEXT ·addTurnsGroups(SB), NOSPLIT, $0-56
	MOVQ values_base+0(FP), DI
	MOVQ values_len+8(FP), CX
	MOVQ packed+24(FP), SI
	MOVQ l+32(FP), AX
	SETUP512

	MOVQ         step+40(FP), BX
	VPBROADCASTQ fraction_hi(BX), Z10
	VPBROADCASTQ fraction_lo(BX), Z9
	VPSLLQ       $40, Z9, Z8
	VPSRLQ       $12, Z9, Z9
	VPXORQ       Z4, Z4, Z4

loop:
	PREFETCHT0  2048(SI)
	UNPACK512(Z0)
	VPMAXUQ     Z0, Z4, Z4
	VPXORQ      Z1, Z1, Z1
	VPMADD52HUQ Z0, Z8, Z1
	VPMADD52LUQ Z0, Z9, Z1
	VPSRLQ      $52, Z1, Z1
	VPMADD52HUQ Z0, Z9, Z1
	VPMULLQ     Z10, Z0, Z0
	VPADDQ      (DI), Z1, Z1
	VPADDQ      Z0, Z1, Z1
	VMOVDQU64   Z1, (DI)
	NEXT(loop)

	MOVQ      largest+48(FP), AX
	VMOVDQU64 Z4, (AX)
	VZEROUPPER
	RET

// func addWordGroups(sum []byte, other *byte, l *layout, gather *gathering, f *fields)
// Here DI is the other stream, and CX counts bytes. Each group of the sum is loaded before the
// one ahead of it is stored, since a load would wait for a masked store that it overlaps.
TEXT ·addWordGroups(SB), NOSPLIT, $0-56
	MOVQ sum_base+0(FP), SI
	MOVQ sum_len+8(FP), CX
	MOVQ other+24(FP), DI
	MOVQ l+32(FP), AX
	SETUP512

	MOVQ         gather+40(FP), BX
	VMOVDQU64    gathering_from(BX), Z8
	VMOVDQU64    (gathering_from+64)(BX), Z9
	KMOVQ        gathering_used(BX), K2
	KMOVQ        (gathering_used+8)(BX), K3
	MOVQ         f+48(FP), BX
	VPBROADCASTQ fields_q(BX), Z7
	VPBROADCASTQ fields_lack(BX), Z10
	VPBROADCASTQ fields_top(BX), Z11
	VPBROADCASTQ fields_topBit(BX), Z12
	VMOVDQU8.Z   (SI), K1, Z6

loop:
	PREFETCHT0 2048(SI)
	PREFETCHT0 2048(DI)
	VPERMB     Z6, Z13, Z0
	SUBQ       DX, CX
	JZ         add
	VMOVDQU8.Z (SI)(DX*1), K1, Z6

add:
	VMOVDQU8.Z (DI), K1, Z1
	VPERMB     Z1, Z13, Z1
	VPSRLVQ    Z14, Z0, Z0
	VPSRLVQ    Z14, Z1, Z1       // bits above the word reach nothing below them
	VPADDQ     Z10, Z0, Z2       // raised
	VPANDNQ    Z2, Z11, Z3
	VPANDNQ    Z1, Z11, Z4
	VPADDQ     Z3, Z4, Z3        // low
	VPTERNLOGQ $0xe8, Z1, Z2, Z3 // the majority
	VPANDQ     Z11, Z3, Z3       // overflow
	VPSRLVQ    Z12, Z3, Z4
	VPADDQ     Z3, Z3, Z3
	VPSUBQ     Z4, Z3, Z3
	VPANDQ     Z7, Z3, Z3
	VPADDQ     Z1, Z0, Z0
	VPSUBQ     Z3, Z0, Z0
	VPANDQ     Z15, Z0, Z0
	VPSLLVQ    Z14, Z0, Z0
	VPERMB.Z   Z0, Z8, K2, Z1
	VPERMB.Z   Z0, Z9, K3, Z2
	VPORQ      Z1, Z2, Z1
	VMOVDQU8   Z1, K1, (SI)
	ADDQ       DX, SI
	ADDQ       DX, DI
	TESTQ      CX, CX
	JNZ        loop

	VZEROUPPER
	RET
