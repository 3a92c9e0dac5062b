// Everywhere: AX is the layout, SI the packed group, DI its 8 coefficients or
// accumulators, CX the values that remain (never zero on entry), DX the width.

#define NEXT(loop) \
	ADDQ DX, SI \
	ADDQ $64, DI \
	SUBQ $8, CX \
	JNZ  loop

// R8 to R11 are where the four pairs of lanes start. Y14 masks a value and Y15 a limb.
#define SETUP256 \
	MOVQ         layout_width(AX), DX \
	MOVQ         layout_pairs+0(AX), R8 \
	MOVQ         layout_pairs+8(AX), R9 \
	MOVQ         layout_pairs+16(AX), R10 \
	MOVQ         layout_pairs+24(AX), R11 \
	VPBROADCASTQ layout_mask(AX), Y14 \
	VPCMPEQQ     Y15, Y15, Y15 \
	VPSRLQ       $(64-const_limbBits), Y15, Y15

// Leaves four values in Y0. half is 0 or 32.
#define UNPACK256(first, second, half) \
	VMOVDQU     (SI)(first*1), X0 \
	VINSERTI128 $1, (SI)(second*1), Y0, Y0 \
	VPSHUFB     (layout_shuffle+half)(AX), Y0, Y0 \
	VPSRLVQ     (layout_shifts+half)(AX), Y0, Y0 \
	VPAND       Y14, Y0, Y0
