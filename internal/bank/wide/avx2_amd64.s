//go:build !purego

// This is avx512_amd64.s for four words at a time. The comments say only what AVX2 has to do differently.

#include "textflag.h"
#include "go_asm.h"
#include "loops_amd64.h"

#define LANES 4

#define SPLAT(word, y) \
	MOVQ         word, AX; \
	VMOVQ        AX, X7;   \
	VPBROADCASTQ X7, y

// PRIME also puts the prime's high half in Y12.
#define PRIME(word) \
	SPLAT(word, Y15);     \
	VPADDQ Y15, Y15, Y14; \
	VPADDQ Y14, Y14, Y13; \
	VPSRLQ $32, Y15, Y12

// REDUCE_ONCE goes by the sign of the difference, which it leaves in Y7.
#define REDUCE_ONCE(x, m) \
	VPSUBQ    m, x, Y7; \
	VBLENDVPD Y7, x, Y7, x

// TIMES makes the low words of its products from halves too.
#define TIMES(x) \
	VPSHUFD  $0xf5, x, Y3;  \
	VPSHUFD  $0xf5, Y9, Y6; \
	VPMULUDQ Y3, Y6, Y4;    \
	VPMULUDQ Y3, Y9, Y5;    \
	VPMULUDQ x, Y6, Y6;     \
	VPSRLQ   $32, Y5, Y5;   \
	VPSRLQ   $32, Y6, Y6;   \
	VPADDQ   Y5, Y4, Y4;    \
	VPADDQ   Y6, Y4, Y4;    \
	VPSHUFD  $0xf5, Y8, Y6; \
	VPMULUDQ x, Y6, Y6;     \
	VPMULUDQ Y8, Y3, Y3;    \
	VPMULUDQ Y8, x, x;      \
	VPADDQ   Y6, Y3, Y3;    \
	VPSHUFD  $0xf5, Y4, Y5; \
	VPMULUDQ Y15, Y5, Y5;   \
	VPMULUDQ Y12, Y4, Y6;   \
	VPMULUDQ Y15, Y4, Y7;   \
	VPADDQ   Y6, Y5, Y5;    \
	VPSUBQ   Y5, Y3, Y3;    \
	VPSLLQ   $32, Y3, Y3;   \
	VPSUBQ   Y7, x, x;      \
	VPADDQ   Y3, x, x

// ROOTS takes half a vector of the table.
#define ROOTS \
	MOVQ    CX, BX;                      \
	SHRQ    $3, BX;                      \
	ANDQ    R8, BX;                      \
	IMULQ   $vector__size, BX;           \
	MOVQ    CX, AX;                      \
	ANDQ    $LANES, AX;                  \
	LEAQ    (BX)(AX*8), BX;              \
	VMOVDQU vector_values(R9)(BX*1), Y8; \
	VMOVDQU vector_places(R9)(BX*1), Y9

TEXT ·forwardStageAVX2(SB), NOSPLIT, $0-80
	BEGIN(dst_base+0(FP), dst_len+8(FP), src_base+24(FP))
	PRIME(prime+72(FP))
	MOVQ roots_base+48(FP), R9
	MOVQ roots_len+56(FP), R8
	DECQ R8
	SHRQ $1, DX
	LEAQ (SI)(DX*8), R10

loop:
	ROOTS
	VMOVDQU     (SI)(CX*8), Y0
	VMOVDQU     (R10)(CX*8), Y1
	REDUCE_ONCE(Y0, Y13)
	TIMES(Y1)
	VPADDQ      Y13, Y0, Y2
	VPSUBQ      Y1, Y2, Y2
	VPADDQ      Y1, Y0, Y0
	VPUNPCKHQDQ Y2, Y0, Y1
	VPUNPCKLQDQ Y2, Y0, Y0
	VINSERTI128 $1, X1, Y0, Y2
	VPERM2I128  $0x31, Y1, Y0, Y1
	VMOVDQU     Y2, (DI)
	VMOVDQU     Y1, 32(DI)
	ADDQ        $64, DI
	END

TEXT ·backwardStageAVX2(SB), NOSPLIT, $0-80
	BEGIN(dst_base+0(FP), dst_len+8(FP), src_base+24(FP))
	PRIME(prime+72(FP))
	MOVQ roots_base+48(FP), R9
	MOVQ roots_len+56(FP), R8
	DECQ R8
	SHRQ $1, DX
	LEAQ (DI)(DX*8), R10

loop:
	ROOTS
	VMOVDQU     (SI), X2
	VMOVDQU     16(SI), X3
	VINSERTI128 $1, 32(SI), Y2, Y2
	VINSERTI128 $1, 48(SI), Y3, Y3
	ADDQ        $64, SI
	VPUNPCKLQDQ Y3, Y2, Y0
	VPUNPCKHQDQ Y3, Y2, Y2
	VPADDQ      Y13, Y0, Y1
	VPSUBQ      Y2, Y1, Y1
	VPADDQ      Y2, Y0, Y0
	REDUCE_ONCE(Y0, Y13)
	VMOVDQU     Y0, (DI)(CX*8)
	TIMES(Y1)
	VMOVDQU     Y1, (R10)(CX*8)
	END

TEXT ·scaleWordsAVX2(SB), NOSPLIT, $0-72
	BEGIN(dst_base+0(FP), dst_len+8(FP), src_base+24(FP))
	SPLAT(value+48(FP), Y8)
	SPLAT(places+56(FP), Y9)
	PRIME(prime+64(FP))

loop:
	VMOVDQU (SI)(CX*8), Y0
	TIMES(Y0)
	REDUCE_ONCE(Y0, Y14)
	REDUCE_ONCE(Y0, Y15)
	VMOVDQU Y0, (DI)(CX*8)
	END

// multiplyWordsAVX2 takes a word at a time, since exact high words would cost more than vectors gain.
TEXT ·multiplyWordsAVX2(SB), NOSPLIT, $0-88
	BEGIN(dst_base+0(FP), dst_len+8(FP), src_base+24(FP))
	MOVQ DX, R11
	MOVQ other_base+48(FP), R8
	MOVQ prime+72(FP), R9
	MOVQ inverse+80(FP), R10

loop:
	MOVQ  (SI)(CX*8), AX
	MULQ  (R8)(CX*8)
	LEAQ  (DX)(R9*1), BX
	IMULQ R10, AX
	MULQ  R9
	SUBQ  DX, BX
	MOVQ  BX, (DI)(CX*8)
	INCQ  CX
	CMPQ  CX, R11
	JLT   loop
	RET

TEXT ·addWordsAVX2(SB), NOSPLIT, $0-64
	BEGIN(dst_base+0(FP), dst_len+8(FP), src_base+24(FP))
	SPLAT(flip+48(FP), Y8)
	SPLAT(plus+56(FP), Y9)

loop:
	VPXOR   (DI)(CX*8), Y8, Y0
	VPADDQ  (SI)(CX*8), Y0, Y0
	VPADDQ  Y9, Y0, Y0
	VMOVDQU Y0, (DI)(CX*8)
	END

TEXT ·uniformWordsAVX2(SB), NOSPLIT, $0-48
	BEGIN(dst_base+0(FP), dst_len+8(FP), src_base+24(FP))
	PRIME($const_q)
	SPLAT($((1<<61)-1), Y8)

loop:
	VPAND   (SI)(CX*8), Y8, Y0
	REDUCE_ONCE(Y0, Y15)
	VMOVDQU Y0, (DI)(CX*8)
	END

DATA onesIn<>+0(SB)/8, $0x0302020102010100
DATA onesIn<>+8(SB)/8, $0x0403030203020201
GLOBL onesIn<>(SB), RODATA|NOPTR, $16

// addHeadsWordsAVX2 looks each four bits up in a register.
TEXT ·addHeadsWordsAVX2(SB), NOSPLIT, $0-64
	BEGIN(dst_base+0(FP), dst_len+8(FP), src_base+24(FP))
	SPLAT(mask+48(FP), Y8)
	SPLAT(mean+56(FP), Y9)
	SPLAT($0x0f0f0f0f0f0f0f0f, Y10)
	VBROADCASTI128 onesIn<>(SB), Y11
	VPXOR          Y12, Y12, Y12

loop:
	VPAND   (SI)(CX*8), Y8, Y0
	VPSRLQ  $4, Y0, Y1
	VPAND   Y10, Y0, Y0
	VPAND   Y10, Y1, Y1
	VPSHUFB Y0, Y11, Y0
	VPSHUFB Y1, Y11, Y1
	VPADDB  Y1, Y0, Y0
	VPSADBW Y12, Y0, Y0
	VPADDQ  (DI)(CX*8), Y0, Y0
	VPSUBQ  Y9, Y0, Y0
	VMOVDQU Y0, (DI)(CX*8)
	END

// A float of 1.5 * 2^52, plus a whole number of less than 2^51, has that number added to its bits. That is the
// only conversion between floats and 64-bit integers, so each is converted in halves.
#define CONVERSIONS \
	SPLAT($0x4338000000000000, Y15); \
	SPLAT($((1023+32)<<52), Y14);    \
	SPLAT($((1023-32)<<52), Y13)

// TO_INTEGER converts Y0. Mode 0 rounds to even, and 3 towards zero.
#define TO_INTEGER(mode) \
	VROUNDPD $mode, Y0, Y0; \
	VMULPD   Y13, Y0, Y1;   \
	VADDPD   Y15, Y1, Y1;   \
	VSUBPD   Y15, Y1, Y2;   \
	VMULPD   Y14, Y2, Y2;   \
	VSUBPD   Y2, Y0, Y0;    \
	VADDPD   Y15, Y0, Y0;   \
	VPSUBQ   Y15, Y0, Y0;   \
	VPSLLQ   $32, Y1, Y1;   \
	VPADDQ   Y1, Y0, Y0

// NARROWED puts a mask of the bits that a shift to the top would keep in Y10, and the highest of them in Y11.
#define NARROWED(toTop) \
	SPLAT(toTop, Y11);      \
	VPCMPEQQ Y10, Y10, Y10; \
	VPSRLVQ  Y11, Y10, Y10; \
	VPSRLQ   $1, Y10, Y11;  \
	VPXOR    Y10, Y11, Y11

#define EXTEND_SIGN(x) \
	VPAND  Y10, x, x; \
	VPXOR  Y11, x, x; \
	VPSUBQ Y11, x, x

TEXT ·encodeWordsAVX2(SB), NOSPLIT, $0-56
	BEGIN(dst_base+0(FP), dst_len+8(FP), src_base+24(FP))
	SPLAT(scale+48(FP), Y8)
	CONVERSIONS

loop:
	VMULPD  (SI)(CX*8), Y8, Y0
	TO_INTEGER(0)
	VPADDQ  (DI)(CX*8), Y0, Y0
	VMOVDQU Y0, (DI)(CX*8)
	END

// TAKE adds 2^bit to the quotient, where the remainder has that multiple. Y10 has ones.
#define TAKE(multiple, bit) \
	REDUCE_ONCE(Y0, multiple); \
	VPSRLQ $63, Y7, Y7;        \
	VPXOR  Y10, Y7, Y7;        \
	VPSLLQ $bit, Y7, Y7;       \
	VPADDQ Y7, Y4, Y4

TEXT ·rescaleWordsAVX2(SB), NOSPLIT, $0-40
	BEGIN(dst_base+0(FP), dst_len+8(FP), DI)
	SPLAT(modulus+24(FP), Y8)
	SPLAT(ratio+32(FP), Y9)
	PRIME($const_q)
	SPLAT($1, Y10)
	VPSRLQ $1, Y15, Y11

loop:
	VMOVDQU (DI)(CX*8), Y0
	REDUCE_ONCE(Y0, Y14)
	REDUCE_ONCE(Y0, Y15)
	TIMES(Y0)
	VPADDQ  Y11, Y0, Y0
	TAKE(Y14, 1)
	TAKE(Y15, 0)
	REDUCE_ONCE(Y4, Y8)
	VMOVDQU Y4, (DI)(CX*8)
	END

TEXT ·decodeWordsAVX2(SB), NOSPLIT, $0-88
	BEGIN(dst_base+0(FP), dst_len+8(FP), src_base+24(FP))
	MOVQ keyPart_base+48(FP), R8
	NARROWED(toTop+72(FP))
	SPLAT(unit+80(FP), Y9)
	CONVERSIONS

loop:
	VMOVDQU  (SI)(CX*8), Y0
	VPSLLQ   $const_guardBits, Y0, Y0
	VPADDQ   (R8)(CX*8), Y0, Y0
	EXTEND_SIGN(Y0)
	VPSRAD   $31, Y0, Y1
	VPSRLQ   $32, Y0, Y2
	VPBLENDD $0xaa, Y1, Y2, Y1
	VPADDQ   Y15, Y1, Y1
	VSUBPD   Y15, Y1, Y1
	VMULPD   Y14, Y1, Y1
	VPBLENDD $0xaa, Y15, Y0, Y0
	VSUBPD   Y15, Y0, Y0
	VADDPD   Y1, Y0, Y0
	VMULPD   Y9, Y0, Y0
	VMOVUPD  Y0, (DI)(CX*8)
	END

TEXT ·completeWordsAVX2(SB), NOSPLIT, $0-96
	BEGIN(dst_base+0(FP), dst_len+8(FP), src_base+24(FP))
	MOVQ guesses_base+48(FP), R8
	SPLAT(perValue+72(FP), Y9)
	NARROWED(toTop+80(FP))
	SPLAT(mask+88(FP), Y8)
	SPLAT($(1<<(const_guardBits-1)), Y12)
	CONVERSIONS

loop:
	VMULPD  (R8)(CX*8), Y9, Y0
	TO_INTEGER(3)
	VPSUBQ  (SI)(CX*8), Y0, Y0
	VPADDQ  Y12, Y0, Y0
	VPSRLQ  $const_guardBits, Y0, Y0
	VMOVDQU (DI)(CX*8), Y1
	VPSUBQ  Y0, Y1, Y1
	EXTEND_SIGN(Y1)
	VPADDQ  Y1, Y0, Y0
	VPAND   Y8, Y0, Y0
	VMOVDQU Y0, (DI)(CX*8)
	END

// The rest would gain too little from AVX-512, and serve every processor.

TEXT ·widenWords(SB), NOSPLIT, $0-48
	BEGIN(dst_base+0(FP), dst_len+8(FP), src_base+24(FP))

loop:
	VCVTPS2PD (SI)(CX*4), Y0
	VMOVUPD   Y0, (DI)(CX*8)
	END

TEXT ·clampWords(SB), NOSPLIT, $0-56
	BEGIN(dst_base+0(FP), dst_len+8(FP), src_base+24(FP))
	SPLAT(bound+48(FP), Y8)
	VPXOR  Y9, Y9, Y9
	VSUBPD Y8, Y9, Y9

loop:
	VMINPD     (SI)(CX*8), Y8, Y0
	VMAXPD     Y0, Y9, Y0
	VCVTPD2PSY Y0, X0
	VMOVUPS    X0, (DI)(CX*4)
	END

TEXT ·quantizeWords(SB), NOSPLIT, $0-56
	BEGIN(data_base+24(FP), values_len+8(FP), values_base+0(FP))
	SPLAT(scale+48(FP), Y8)
	SPLAT($0x0d0c090805040100, Y9)

loop:
	VCVTPS2PD  (SI)(CX*4), Y0
	VMULPD     Y8, Y0, Y0
	VCVTPD2DQY Y0, X0
	VPSHUFB    X9, X0, X0
	VMOVQ      X0, (DI)(CX*2)
	END

TEXT ·dequantizeWords(SB), NOSPLIT, $0-52
	BEGIN(dst_base+0(FP), dst_len+8(FP), src_base+24(FP))
	VBROADCASTSS unit+48(FP), Y8

loop:
	VPMOVSXWD (SI)(CX*2), Y0
	VCVTDQ2PS Y0, Y0
	VMULPS    Y8, Y0, Y0
	VMOVUPS   Y0, (DI)(CX*4)
	NEXT(const_lanes)
	VZEROUPPER
	RET

TEXT ·distanceWords(SB), NOSPLIT, $0-56
	BEGIN(a_base+0(FP), a_len+8(FP), b_base+24(FP))
	SHRQ  $1, DX
	VPXOR Y2, Y2, Y2

loop:
	VPMOVSXWD (DI)(CX*2), Y0
	VPMOVSXWD (SI)(CX*2), Y1
	VPSUBD    Y1, Y0, Y0
	VPABSD    Y0, Y0
	VPMAXUD   Y0, Y2, Y2
	NEXT(const_lanes)
	MOVQ      largest+48(FP), AX
	VMOVDQU   Y2, (AX)
	VZEROUPPER
	RET
