//go:build !purego

// Each function is the one of its name in kernel.go, for a vector of words at a time.

#include "textflag.h"
#include "go_asm.h"

#define BYTES (4*const_Degree)

// SPLAT fills a vector, named by both its widths, with a word.
#define SPLAT(word, x, y) \
	MOVL         word, AX; \
	VMOVD        AX, x;    \
	VPBROADCASTD x, y

// HIGH sets Y4 to the high words of x times places. oddPlaces has the odd words of places in the even ones.
#define HIGH(x, places, oddPlaces) \
	VPMULUDQ  places, x, Y4;     \
	VMOVSHDUP x, Y5;             \
	VPMULUDQ  oddPlaces, Y5, Y5; \
	VMOVSHDUP Y4, Y4;            \
	VPBLENDD  $0xaa, Y5, Y4, Y4

// TIMES multiplies x by the Factors at offset i from DX. Y15 has the prime.
#define TIMES(x, i) \
	VMOVSHDUP Factors_places(DX)(i*1), Y6; \
	HIGH(x, Factors_places(DX)(i*1), Y6);  \
	VPMULLD   (DX)(i*1), x, x;             \
	VPMULLD   Y15, Y4, Y4;                 \
	VPSUBD    Y4, x, x

#define REDUCE_ONCE(x, m) \
	VPSUBD  m, x, Y7; \
	VPMINUD Y7, x, x

// NEXT moves CX on by a vector, and goes back while it is below end.
#define NEXT(end, label) \
	ADDQ $32, CX; \
	CMPQ CX, end; \
	JLT  label

// func scaleAVX2(p *Poly, by *Factors)
TEXT ·scaleAVX2(SB), NOSPLIT, $0-16
	MOVQ p+0(FP), DI
	MOVQ by+8(FP), DX
	SPLAT($const_q, X15, Y15)
	XORQ CX, CX

loop:
	VMOVDQU (DI)(CX*1), Y0
	TIMES(Y0, CX)
	VMOVDQU Y0, (DI)(CX*1)
	NEXT($BYTES, loop)
	VZEROUPPER
	RET

// func stageAVX2(dst, src *Poly, roots *Factors, at, period int)
TEXT ·stageAVX2(SB), NOSPLIT, $0-40
	MOVQ   dst+0(FP), DI
	MOVQ   src+8(FP), SI
	MOVQ   roots+16(FP), DX
	MOVQ   at+24(FP), AX
	LEAQ   (DX)(AX*4), DX
	MOVQ   period+32(FP), R8
	LEAQ   -1(R8*4), R8
	SPLAT($const_q, X15, Y15)
	VPADDD Y15, Y15, Y14
	XORQ   CX, CX

loop:
	// With the halves loaded crosswise, one shuffle gives the even words in order, and one the odd.
	VMOVDQU     (SI)(CX*2), X2
	VMOVDQU     16(SI)(CX*2), X3
	VINSERTI128 $1, 32(SI)(CX*2), Y2, Y2
	VINSERTI128 $1, 48(SI)(CX*2), Y3, Y3
	VSHUFPS     $0x88, Y3, Y2, Y0
	VSHUFPS     $0xdd, Y3, Y2, Y2
	VPSUBD      Y2, Y0, Y1
	VPADDD      Y2, Y0, Y0
	REDUCE_ONCE(Y0, Y14)
	VMOVDQU     Y0, (DI)(CX*1)
	VPADDD      Y14, Y1, Y1
	MOVQ        CX, BX
	ANDQ        R8, BX
	TIMES(Y1, BX)
	VMOVDQU     Y1, (BYTES/2)(DI)(CX*1)
	NEXT($(BYTES/2), loop)
	VZEROUPPER
	RET

DATA evens<>+0(SB)/8, $0x0e0c0a0806040200
DATA evens<>+8(SB)/8, $0x1e1c1a1816141210
GLOBL evens<>(SB), RODATA|NOPTR, $16

// func stageAVX512(dst, src *Poly, roots *Factors, at, period int)
TEXT ·stageAVX512(SB), NOSPLIT, $0-40
	MOVQ      dst+0(FP), DI
	MOVQ      src+8(FP), SI
	MOVQ      roots+16(FP), DX
	MOVQ      at+24(FP), AX
	LEAQ      (DX)(AX*4), DX
	MOVQ      period+32(FP), R8
	LEAQ      -1(R8*4), R8
	SPLAT($const_q, X15, Z15)
	VPADDD    Z15, Z15, Z14
	VPMOVZXBD evens<>(SB), Z12
	SPLAT($1, X13, Z13)
	VPADDD    Z12, Z13, Z13
	MOVL      $0x5555, AX
	KMOVW     AX, K1
	XORQ      CX, CX

loop:
	VMOVDQU32 (SI)(CX*2), Z0
	VMOVDQU32 64(SI)(CX*2), Z3
	VMOVDQA32 Z0, Z2
	VPERMT2D  Z3, Z12, Z0
	VPERMT2D  Z3, Z13, Z2
	VPSUBD    Z2, Z0, Z1
	VPADDD    Z2, Z0, Z0
	VPSUBD    Z14, Z0, Z7
	VPMINUD   Z7, Z0, Z0
	VMOVDQU32 Z0, (DI)(CX*1)
	VPADDD    Z14, Z1, Z1
	MOVQ      CX, BX
	ANDQ      R8, BX
	VPMULUDQ  Factors_places(DX)(BX*1), Z1, Z4
	VMOVSHDUP Factors_places(DX)(BX*1), Z6
	VMOVSHDUP Z1, Z5
	VPMULUDQ  Z6, Z5, Z5
	VMOVSHDUP Z4, K1, Z5
	VPMULLD   (DX)(BX*1), Z1, Z1
	VPMULLD   Z15, Z5, Z5
	VPSUBD    Z5, Z1, Z1
	VMOVDQU32 Z1, (BYTES/2)(DI)(CX*1)
	ADDQ      $64, CX
	CMPQ      CX, $(BYTES/2)
	JLT       loop
	VZEROUPPER
	RET

// func acceptAVX2(words []uint32) int
TEXT ·acceptAVX2(SB), NOSPLIT, $0-32
	MOVQ words_base+0(FP), DI
	MOVQ words_len+8(FP), BX
	SPLAT($0x3fffffff, X14, Y14)
	SPLAT($(const_q-1), X15, Y15)
	XORQ CX, CX
	SHLQ $2, BX
	JZ   done

loop:
	VPAND    (DI)(CX*1), Y14, Y0
	VMOVDQU  Y0, (DI)(CX*1)
	VPCMPGTD Y15, Y0, Y0
	VPTEST   Y0, Y0
	JNZ      done
	NEXT(BX, loop)

done:
	SHRQ $2, CX
	MOVQ CX, ret+24(FP)
	VZEROUPPER
	RET

// func encodeAVX2(words []uint32, values []float32, scale float64)
TEXT ·encodeAVX2(SB), NOSPLIT, $0-56
	MOVQ         words_base+0(FP), DI
	MOVQ         words_len+8(FP), BX
	MOVQ         values_base+24(FP), SI
	VBROADCASTSD scale+48(FP), Y15
	XORQ         CX, CX
	SHLQ         $2, BX
	JZ           done

loop:
	VCVTPS2PD  (SI)(CX*1), Y0
	VCVTPS2PD  16(SI)(CX*1), Y1
	VMULPD     Y15, Y0, Y0
	VMULPD     Y15, Y1, Y1
	VCVTPD2DQY Y0, X0
	VCVTPD2DQY Y1, X1
	VMOVDQU    X0, (DI)(CX*1)
	VMOVDQU    X1, 16(DI)(CX*1)
	NEXT(BX, loop)

done:
	VZEROUPPER
	RET

// The number of ones in each half of a byte.
DATA ones<>+0(SB)/8, $0x0302020102010100
DATA ones<>+8(SB)/8, $0x0403030203020201
GLOBL ones<>(SB), RODATA|NOPTR, $16

// HEADS adds to each byte of Y0 the ones in that byte of a vector of coins.
#define HEADS(at) \
	VMOVDQU at(SI), Y1;  \
	VPSRLW  $4, Y1, Y2;  \
	VPAND   Y14, Y1, Y1; \
	VPAND   Y14, Y2, Y2; \
	VPSHUFB Y1, Y15, Y1; \
	VPSHUFB Y2, Y15, Y2; \
	VPADDB  Y2, Y1, Y1;  \
	VPADDB  Y1, Y0, Y0

// func addHeadsAVX2(words, coins []uint32)
TEXT ·addHeadsAVX2(SB), NOSPLIT, $0-48
	MOVQ           words_base+0(FP), DI
	MOVQ           words_len+8(FP), BX
	MOVQ           coins_base+24(FP), SI
	VBROADCASTI128 ones<>(SB), Y15
	SPLAT($0x0f0f0f0f, X14, Y14)
	SPLAT($0x01010101, X13, Y13)
	SPLAT($0x00010001, X12, Y12)
	SPLAT($(16*const_coinWords), X11, Y11)
	XORQ           CX, CX
	SHLQ           $2, BX

loop:
	VPXOR      Y0, Y0, Y0
	HEADS(0)
	HEADS(32)
	HEADS(64)
	HEADS(96)
	HEADS(128)
	HEADS(160)
	ADDQ       $192, SI
	VPMADDUBSW Y13, Y0, Y0
	VPMADDWD   Y12, Y0, Y0
	VPSUBD     Y11, Y0, Y0
	VPADDD     (DI)(CX*1), Y0, Y0
	VMOVDQU    Y0, (DI)(CX*1)
	NEXT(BX, loop)
	VZEROUPPER
	RET

// func subtractAVX2(message, product *Poly)
TEXT ·subtractAVX2(SB), NOSPLIT, $0-16
	MOVQ   message+0(FP), DI
	MOVQ   product+8(FP), SI
	SPLAT($const_q, X15, Y15)
	VPADDD Y15, Y15, Y14
	VPADDD Y15, Y14, Y13
	XORQ   CX, CX

loop:
	VPADDD  (DI)(CX*1), Y13, Y0
	VPSUBD  (SI)(CX*1), Y0, Y0
	REDUCE_ONCE(Y0, Y14)
	VMOVDQU Y0, (DI)(CX*1)
	NEXT($BYTES, loop)
	VZEROUPPER
	RET

// func rescaleAVX2(p *Poly, modulus, places uint32)
TEXT ·rescaleAVX2(SB), NOSPLIT, $0-16
	MOVQ   p+0(FP), DI
	SPLAT($const_q, X15, Y15)
	VPSRLD $1, Y15, Y14
	SPLAT(modulus+8(FP), X13, Y13)
	SPLAT(places+12(FP), X12, Y12)
	XORQ   CX, CX

loop:
	VMOVDQU  (DI)(CX*1), Y0
	REDUCE_ONCE(Y0, Y15)
	HIGH(Y0, Y12, Y12)
	VPMULLD  Y13, Y0, Y0
	VPMULLD  Y15, Y4, Y1
	VPSUBD   Y1, Y0, Y0
	VPCMPGTD Y14, Y0, Y0
	VPSUBD   Y0, Y4, Y4
	REDUCE_ONCE(Y4, Y13)
	VMOVDQU  Y4, (DI)(CX*1)
	NEXT($BYTES, loop)
	VZEROUPPER
	RET

// func decodeAVX2(values *[Degree]float32, keyPart, download *Poly, toTop int, unit float32)
TEXT ·decodeAVX2(SB), NOSPLIT, $0-36
	MOVQ         values+0(FP), DI
	MOVQ         keyPart+8(FP), SI
	MOVQ         download+16(FP), DX
	MOVQ         toTop+24(FP), AX
	VMOVQ        AX, X14
	VBROADCASTSS unit+32(FP), Y15
	XORQ         CX, CX

loop:
	VMOVDQU   (SI)(CX*1), Y0
	VMOVDQU   (DX)(CX*1), Y1
	VPSLLD    $const_aboveTurn, Y0, Y0
	VPSLLD    X14, Y1, Y1
	VPADDD    Y1, Y0, Y0
	VPSRAD    $const_aboveTurn, Y0, Y0
	VCVTDQ2PS Y0, Y0
	VMULPS    Y15, Y0, Y0
	VMOVDQU   Y0, (DI)(CX*1)
	NEXT($BYTES, loop)
	VZEROUPPER
	RET

// func movesAVX2(start, trained []float32)
TEXT ·movesAVX2(SB), NOSPLIT, $0-48
	MOVQ start_base+0(FP), DI
	MOVQ start_len+8(FP), BX
	MOVQ trained_base+24(FP), SI
	XORQ CX, CX
	SHLQ $2, BX
	JZ   done

loop:
	VMOVUPS (SI)(CX*1), Y0
	VCMPPS  $0, (DI)(CX*1), Y0, Y1
	VSUBPS  (DI)(CX*1), Y0, Y0
	VANDNPS Y0, Y1, Y0
	VMOVUPS Y0, (DI)(CX*1)
	NEXT(BX, loop)

done:
	VZEROUPPER
	RET

// func addStepsAVX2(values, steps []float32)
TEXT ·addStepsAVX2(SB), NOSPLIT, $0-48
	MOVQ  values_base+0(FP), DI
	MOVQ  values_len+8(FP), BX
	MOVQ  steps_base+24(FP), SI
	SPLAT($const_tinyBits, X13, Y13)
	VPXOR Y14, Y14, Y14
	XORQ  CX, CX
	SHLQ  $2, BX
	JZ    done

loop:
	VMOVUPS   (DI)(CX*1), Y0
	VMOVUPS   (SI)(CX*1), Y1
	VADDPS    Y1, Y0, Y2
	VCMPPS    $0, Y14, Y2, Y3
	VBLENDVPS Y3, Y13, Y2, Y2
	VCMPPS    $0, Y14, Y1, Y3
	VBLENDVPS Y3, Y0, Y2, Y2
	VMOVUPS   Y2, (DI)(CX*1)
	NEXT(BX, loop)

done:
	VZEROUPPER
	RET

// func nesterovAVX2(steps, speeds []float32, rate, keep float32)
TEXT ·nesterovAVX2(SB), NOSPLIT, $0-56
	MOVQ         steps_base+0(FP), DI
	MOVQ         steps_len+8(FP), BX
	MOVQ         speeds_base+24(FP), SI
	VBROADCASTSS rate+48(FP), Y11
	VBROADCASTSS keep+52(FP), Y12
	SPLAT($const_tinyBits, X13, Y13)
	SPLAT($0x7fffffff, X14, Y14)
	XORQ         CX, CX
	SHLQ         $2, BX
	JZ           done

loop:
	VMOVUPS  (DI)(CX*1), Y0
	VMULPS   (SI)(CX*1), Y12, Y1
	VADDPS   Y0, Y1, Y1
	VPAND    Y14, Y1, Y2
	VPCMPGTD Y2, Y13, Y2
	VPANDN   Y1, Y2, Y1
	VMOVUPS  Y1, (SI)(CX*1)
	VMULPS   Y12, Y1, Y1
	VADDPS   Y0, Y1, Y1
	VMULPS   Y11, Y1, Y1
	VMOVUPS  Y1, (DI)(CX*1)
	NEXT(BX, loop)

done:
	VZEROUPPER
	RET

// FOLD leaves in AX what op makes of all the words of a vector.
#define FOLD(op, x, y) \
	VEXTRACTI128 $1, y, X0;    \
	op           X0, x, x;     \
	VPSHUFD      $0x4e, x, X0; \
	op           X0, x, x;     \
	VPSHUFD      $0xb1, x, X0; \
	op           X0, x, x;     \
	VMOVD        x, AX

// func magnitudesAVX2(values []float32) (least, largest uint32)
TEXT ·magnitudesAVX2(SB), NOSPLIT, $0-32
	MOVQ values_base+0(FP), SI
	MOVQ values_len+8(FP), BX
	SPLAT($0x7fffffff, X15, Y15)

	// It starts with the last eight values, which may overlap the vector before them.
	LEAQ    -32(BX*4), BX
	VPAND   (SI)(BX*1), Y15, Y1
	VMOVDQU Y1, Y2
	XORQ    CX, CX

loop:
	VPAND   (SI)(CX*1), Y15, Y0
	VPMINUD Y0, Y1, Y1
	VPMAXUD Y0, Y2, Y2
	NEXT(BX, loop)
	FOLD(VPMINUD, X1, Y1)
	MOVL    AX, least+24(FP)
	FOLD(VPMAXUD, X2, Y2)
	MOVL    AX, largest+28(FP)
	VZEROUPPER
	RET
