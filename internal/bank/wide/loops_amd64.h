// BEGIN takes two slices. CX counts words up to the length of the first, which is in DX.
#define BEGIN(first, length, second) \
	MOVQ first, DI;  \
	MOVQ length, DX; \
	MOVQ second, SI; \
	XORQ CX, CX

#define NEXT(words) \
	ADDQ $words, CX; \
	CMPQ CX, DX;     \
	JLT  loop

#define END \
	NEXT(LANES); \
	VZEROUPPER;  \
	RET
