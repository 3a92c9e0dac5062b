//go:build !purego

// A function with no comment is the loop of its name in words.go, for a vector of words at a time.
// No branch and no address depends on a value.

#include "textflag.h"
#include "go_asm.h"
#include "loops_amd64.h"

#define LANES 8

#define SPLAT(word, z) \
	MOVQ         word, AX; \
	VPBROADCASTQ AX, z

// PRIME puts a prime in Z15, twice that in Z14 and four times that in Z13.
#define PRIME(word) \
	SPLAT(word, Z15);     \
	VPADDQ Z15, Z15, Z14; \
	VPADDQ Z14, Z14, Z13

#define REDUCE_ONCE(x, m) \
	VPSUBQ  m, x, Z7; \
	VPMINUQ Z7, x, x

// CROSS multiplies the halves of x and y: Z4 is high times high, and Z5 and Z6 are high times low.
#define CROSS(x, y) \
	VPSRLQ   $32, x, Z5; \
	VPSRLQ   $32, y, Z6; \
	VPMULUDQ Z5, Z6, Z4; \
	VPMULUDQ y, Z5, Z5;  \
	VPMULUDQ x, Z6, Z6

#define CARRY \
	VPSRLQ $32, Z5, Z5; \
	VPSRLQ $32, Z6, Z6; \
	VPADDQ Z5, Z4, Z4;  \
	VPADDQ Z6, Z4, Z4

// HIGH sets Z4 to the high words of x times y. Z12 has the mask of a low half.
#define HIGH(x, y) \
	CROSS(x, y);          \
	VPMULUDQ x, y, Z7;    \
	VPSRLQ   $32, Z7, Z7; \
	VPADDQ   Z7, Z5, Z5;  \
	VPANDQ   Z12, Z5, Z7; \
	VPADDQ   Z7, Z6, Z6;  \
	CARRY

// TIMES is Shoup's multiplication of any x by the factor in Z8 and Z9. It leaves the quotient in Z4. Without the
// carries of the low halves that is short by at most three, so x ends below four times the prime.
#define TIMES(x) \
	CROSS(x, Z9);        \
	CARRY;               \
	VPMULLQ Z8, x, x;    \
	VPMULLQ Z15, Z4, Z5; \
	VPSUBQ  Z5, x, x

// ROOTS loads the factors for word CX from the table at R9. R8 is the number of its vectors, less one.
#define ROOTS \
	MOVQ      CX, BX;                      \
	SHRQ      $3, BX;                      \
	ANDQ      R8, BX;                      \
	IMULQ     $vector__size, BX;           \
	VMOVDQU64 vector_values(R9)(BX*1), Z8; \
	VMOVDQU64 vector_places(R9)(BX*1), Z9

// STAGE makes DX half the degree, and loads two orders of lanes.
#define STAGE(at) \
	DECQ      R8;                    \
	SHRQ      $1, DX;                \
	VPMOVZXBQ orders<>+at(SB), Z10;  \
	VPMOVZXBQ orders<>+at+8(SB), Z11

DATA orders<>+0(SB)/8, $0x0b030a0209010800
DATA orders<>+8(SB)/8, $0x0f070e060d050c04
DATA orders<>+16(SB)/8, $0x0e0c0a0806040200
DATA orders<>+24(SB)/8, $0x0f0d0b0907050301
GLOBL orders<>(SB), RODATA|NOPTR, $32

// forwardStageAVX512 takes words half a polynomial apart, and writes neighbours. All are below eight times the prime.
TEXT ·forwardStageAVX512(SB), NOSPLIT, $0-80
	BEGIN(dst_base+0(FP), dst_len+8(FP), src_base+24(FP))
	PRIME(prime+72(FP))
	MOVQ roots_base+48(FP), R9
	MOVQ roots_len+56(FP), R8
	STAGE(0)
	LEAQ (SI)(DX*8), R10

loop:
	ROOTS
	VMOVDQU64 (SI)(CX*8), Z0
	VMOVDQU64 (R10)(CX*8), Z1
	REDUCE_ONCE(Z0, Z13)
	TIMES(Z1)
	VPADDQ    Z13, Z0, Z2
	VPSUBQ    Z1, Z2, Z2
	VPADDQ    Z1, Z0, Z0
	VMOVDQA64 Z0, Z1
	VPERMT2Q  Z2, Z10, Z0
	VPERMT2Q  Z2, Z11, Z1
	VMOVDQU64 Z0, (DI)
	VMOVDQU64 Z1, 64(DI)
	ADDQ      $128, DI
	END

// backwardStageAVX512 is the reverse. Its words are below four times the prime.
TEXT ·backwardStageAVX512(SB), NOSPLIT, $0-80
	BEGIN(dst_base+0(FP), dst_len+8(FP), src_base+24(FP))
	PRIME(prime+72(FP))
	MOVQ roots_base+48(FP), R9
	MOVQ roots_len+56(FP), R8
	STAGE(16)
	LEAQ (DI)(DX*8), R10

loop:
	ROOTS
	VMOVDQU64 (SI), Z0
	VMOVDQU64 64(SI), Z3
	ADDQ      $128, SI
	VMOVDQA64 Z0, Z2
	VPERMT2Q  Z3, Z10, Z0
	VPERMT2Q  Z3, Z11, Z2
	VPADDQ    Z13, Z0, Z1
	VPSUBQ    Z2, Z1, Z1
	VPADDQ    Z2, Z0, Z0
	REDUCE_ONCE(Z0, Z13)
	VMOVDQU64 Z0, (DI)(CX*8)
	TIMES(Z1)
	VMOVDQU64 Z1, (R10)(CX*8)
	END

// scaleWordsAVX512 multiplies any words by a factor, and reduces them fully.
TEXT ·scaleWordsAVX512(SB), NOSPLIT, $0-72
	BEGIN(dst_base+0(FP), dst_len+8(FP), src_base+24(FP))
	SPLAT(value+48(FP), Z8)
	SPLAT(places+56(FP), Z9)
	PRIME(prime+64(FP))

loop:
	VMOVDQU64 (SI)(CX*8), Z0
	TIMES(Z0)
	REDUCE_ONCE(Z0, Z14)
	REDUCE_ONCE(Z0, Z15)
	VMOVDQU64 Z0, (DI)(CX*8)
	END

// multiplyWordsAVX512 is Montgomery's multiplication. Its products are below twice the prime.
TEXT ·multiplyWordsAVX512(SB), NOSPLIT, $0-88
	BEGIN(dst_base+0(FP), dst_len+8(FP), src_base+24(FP))
	MOVQ other_base+48(FP), R8
	PRIME(prime+72(FP))
	SPLAT(inverse+80(FP), Z8)
	SPLAT($0xffffffff, Z12)

loop:
	VMOVDQU64 (SI)(CX*8), Z0
	VMOVDQU64 (R8)(CX*8), Z1
	HIGH(Z0, Z1)
	VPADDQ    Z15, Z4, Z2
	VPMULLQ   Z1, Z0, Z0
	VPMULLQ   Z8, Z0, Z0
	HIGH(Z0, Z15)
	VPSUBQ    Z4, Z2, Z2
	VMOVDQU64 Z2, (DI)(CX*8)
	END

// addWordsAVX512 sets dst to dst^flip + src + plus.
TEXT ·addWordsAVX512(SB), NOSPLIT, $0-64
	BEGIN(dst_base+0(FP), dst_len+8(FP), src_base+24(FP))
	SPLAT(flip+48(FP), Z8)
	SPLAT(plus+56(FP), Z9)

loop:
	VPXORQ    (DI)(CX*8), Z8, Z0
	VPADDQ    (SI)(CX*8), Z0, Z0
	VPADDQ    Z9, Z0, Z0
	VMOVDQU64 Z0, (DI)(CX*8)
	END

TEXT ·uniformWordsAVX512(SB), NOSPLIT, $0-48
	BEGIN(dst_base+0(FP), dst_len+8(FP), src_base+24(FP))
	PRIME($const_q)
	SPLAT($((1<<61)-1), Z8)

loop:
	VPANDQ    (SI)(CX*8), Z8, Z0
	REDUCE_ONCE(Z0, Z15)
	VMOVDQU64 Z0, (DI)(CX*8)
	END

TEXT ·addHeadsWordsAVX512(SB), NOSPLIT, $0-64
	BEGIN(dst_base+0(FP), dst_len+8(FP), src_base+24(FP))
	SPLAT(mask+48(FP), Z8)
	SPLAT(mean+56(FP), Z9)

loop:
	VPANDQ    (SI)(CX*8), Z8, Z0
	VPOPCNTQ  Z0, Z0
	VPADDQ    (DI)(CX*8), Z0, Z0
	VPSUBQ    Z9, Z0, Z0
	VMOVDQU64 Z0, (DI)(CX*8)
	END

TEXT ·encodeWordsAVX512(SB), NOSPLIT, $0-56
	BEGIN(dst_base+0(FP), dst_len+8(FP), src_base+24(FP))
	SPLAT(scale+48(FP), Z8)

loop:
	VMULPD    (SI)(CX*8), Z8, Z0
	VCVTPD2QQ Z0, Z0
	VPADDQ    (DI)(CX*8), Z0, Z0
	VMOVDQU64 Z0, (DI)(CX*8)
	END

// TAKE moves a multiple of the prime from the remainder in Z0 to the quotient in Z4, where there is so much.
#define TAKE(multiple, count) \
	VPCMPUQ $5, multiple, Z0, K1; \
	VPSUBQ  multiple, Z0, K1, Z0; \
	VPADDQ  count, Z4, K1, Z4

TEXT ·rescaleWordsAVX512(SB), NOSPLIT, $0-40
	BEGIN(dst_base+0(FP), dst_len+8(FP), DI)
	SPLAT(modulus+24(FP), Z8)
	SPLAT(ratio+32(FP), Z9)
	PRIME($const_q)
	SPLAT($1, Z10)
	SPLAT($2, Z11)
	VPSRLQ $1, Z15, Z12

loop:
	VMOVDQU64 (DI)(CX*8), Z0
	REDUCE_ONCE(Z0, Z14)
	REDUCE_ONCE(Z0, Z15)

	// The word is below 2^64/8, so the remainder is below 3.125 times the prime, and has room for half of it.
	TIMES(Z0)
	VPADDQ    Z12, Z0, Z0
	TAKE(Z14, Z11)
	TAKE(Z15, Z10)
	REDUCE_ONCE(Z4, Z8)
	VMOVDQU64 Z4, (DI)(CX*8)
	END

TEXT ·decodeWordsAVX512(SB), NOSPLIT, $0-88
	BEGIN(dst_base+0(FP), dst_len+8(FP), src_base+24(FP))
	MOVQ keyPart_base+48(FP), R8
	SPLAT(toTop+72(FP), Z8)
	SPLAT(unit+80(FP), Z9)

loop:
	VPSLLQ    $const_guardBits, (SI)(CX*8), Z0
	VPADDQ    (R8)(CX*8), Z0, Z0
	VPSLLVQ   Z8, Z0, Z0
	VPSRAVQ   Z8, Z0, Z0
	VCVTQQ2PD Z0, Z0
	VMULPD    Z9, Z0, Z0
	VMOVUPD   Z0, (DI)(CX*8)
	END

TEXT ·completeWordsAVX512(SB), NOSPLIT, $0-96
	BEGIN(dst_base+0(FP), dst_len+8(FP), src_base+24(FP))
	MOVQ guesses_base+48(FP), R8
	SPLAT(perValue+72(FP), Z9)
	SPLAT(toTop+80(FP), Z8)
	SPLAT(mask+88(FP), Z10)
	SPLAT($(1<<(const_guardBits-1)), Z11)

loop:
	VMULPD     (R8)(CX*8), Z9, Z0
	VCVTTPD2QQ Z0, Z0
	VPSUBQ     (SI)(CX*8), Z0, Z0
	VPADDQ     Z11, Z0, Z0
	VPSRLQ     $const_guardBits, Z0, Z0
	VMOVDQU64  (DI)(CX*8), Z1
	VPSUBQ     Z0, Z1, Z1
	VPSLLVQ    Z8, Z1, Z1
	VPSRAVQ    Z8, Z1, Z1
	VPADDQ     Z1, Z0, Z0
	VPANDQ     Z10, Z0, Z0
	VMOVDQU64  Z0, (DI)(CX*8)
	END
