//go:build !purego

#include "textflag.h"

// An element is five 64-byte vectors, one per limb. Z30 holds 19, and Z31 holds 2^51-1.

#define LOAD_CONSTANTS \
	MOVQ $19, AX; VPBROADCASTQ AX, Z30; \
	MOVQ $0x7ffffffffffff, AX; VPBROADCASTQ AX, Z31

// Z28 gets the lowest limb of 2p, and Z29 each of the others.
#define LOAD_TWICE_P \
	MOVQ $0xfffffffffffda, AX; VPBROADCASTQ AX, Z28; \
	MOVQ $0xffffffffffffe, AX; VPBROADCASTQ AX, Z29

#define LOAD(offset, base, r0, r1, r2, r3, r4) \
	VMOVDQU64 (offset+0)(base), r0; VMOVDQU64 (offset+64)(base), r1; VMOVDQU64 (offset+128)(base), r2; \
	VMOVDQU64 (offset+192)(base), r3; VMOVDQU64 (offset+256)(base), r4

#define LOAD_MASKED(offset, base, r0, r1, r2, r3, r4) \
	VMOVDQU64 (offset+0)(base), K1, r0; VMOVDQU64 (offset+64)(base), K1, r1; VMOVDQU64 (offset+128)(base), K1, r2; \
	VMOVDQU64 (offset+192)(base), K1, r3; VMOVDQU64 (offset+256)(base), K1, r4

#define STORE(offset, base, r0, r1, r2, r3, r4) \
	VMOVDQU64 r0, (offset+0)(base); VMOVDQU64 r1, (offset+64)(base); VMOVDQU64 r2, (offset+128)(base); \
	VMOVDQU64 r3, (offset+192)(base); VMOVDQU64 r4, (offset+256)(base)

#define CLEAR(r0, r1, r2) VPXORQ r0, r0, r0; VPXORQ r1, r1, r1; VPXORQ r2, r2, r2

// CARRY_AND_STORE stores Z10-Z14, each below 2^61, as limbs below 2^51 + 2^15. It uses Z15-Z19.
#define CARRY_AND_STORE(base) \
	VPSRLQ $51, Z10, Z15; VPSRLQ $51, Z11, Z16; VPSRLQ $51, Z12, Z17; VPSRLQ $51, Z13, Z18; VPSRLQ $51, Z14, Z19; \
	VPANDQ Z31, Z10, Z10; VPANDQ Z31, Z11, Z11; VPANDQ Z31, Z12, Z12; VPANDQ Z31, Z13, Z13; VPANDQ Z31, Z14, Z14; \
	VPMADD52LUQ Z30, Z19, Z10; \
	VPADDQ Z15, Z11, Z11; VPADDQ Z16, Z12, Z12; VPADDQ Z17, Z13, Z13; VPADDQ Z18, Z14, Z14; \
	STORE(0, base, Z10, Z11, Z12, Z13, Z14)

// LOAD_OPERANDS puts a in Z0-Z4 and b in Z5-Z9, from the pointers in SI and DX.
#define LOAD_OPERANDS LOAD_CONSTANTS; LOAD(0, SI, Z0, Z1, Z2, Z3, Z4); LOAD(0, DX, Z5, Z6, Z7, Z8, Z9)

#define STORE_SUM(base) \
	VPADDQ Z0, Z5, Z10; VPADDQ Z1, Z6, Z11; VPADDQ Z2, Z7, Z12; VPADDQ Z3, Z8, Z13; VPADDQ Z4, Z9, Z14; \
	CARRY_AND_STORE(base)

// STORE_DIFFERENCE computes a + 2p - b, in which no limb is negative.
#define STORE_DIFFERENCE(base) \
	LOAD_TWICE_P; \
	VPADDQ Z0, Z28, Z10; VPADDQ Z1, Z29, Z11; VPADDQ Z2, Z29, Z12; VPADDQ Z3, Z29, Z13; VPADDQ Z4, Z29, Z14; \
	VPSUBQ Z5, Z10, Z10; VPSUBQ Z6, Z11, Z11; VPSUBQ Z7, Z12, Z12; VPSUBQ Z8, Z13, Z13; VPSUBQ Z9, Z14, Z14; \
	CARRY_AND_STORE(base)

// func add(sum, a, b *element)
TEXT ·add(SB), NOSPLIT, $0-24
	MOVQ sum+0(FP), DI
	MOVQ a+8(FP), SI
	MOVQ b+16(FP), DX
	LOAD_OPERANDS
	STORE_SUM(DI)
	VZEROUPPER
	RET

// func subtract(difference, a, b *element)
TEXT ·subtract(SB), NOSPLIT, $0-24
	MOVQ difference+0(FP), DI
	MOVQ a+8(FP), SI
	MOVQ b+16(FP), DX
	LOAD_OPERANDS
	STORE_DIFFERENCE(DI)
	VZEROUPPER
	RET

// func addAndSubtract(sum, difference, a, b *element)
TEXT ·addAndSubtract(SB), NOSPLIT, $0-32
	MOVQ sum+0(FP), DI
	MOVQ difference+8(FP), BX
	MOVQ a+16(FP), SI
	MOVQ b+24(FP), DX
	LOAD_OPERANDS
	STORE_SUM(DI)
	STORE_DIFFERENCE(BX)
	VZEROUPPER
	RET

#define MULTIPLY_LIMBS(a, b, low, high) VPMADD52LUQ a, b, low; VPMADD52HUQ a, b, high

#define MULTIPLY_ROW(a, l0, l1, l2, l3, l4, h0, h1, h2, h3, h4) \
	MULTIPLY_LIMBS(a, Z5, l0, h0); MULTIPLY_LIMBS(a, Z6, l1, h1); MULTIPLY_LIMBS(a, Z7, l2, h2); \
	MULTIPLY_LIMBS(a, Z8, l3, h3); MULTIPLY_LIMBS(a, Z9, l4, h4)

// A high half has weight 2^52, which is twice that of the next column.
#define ADD_HIGH(high, column) VPADDQ high, high, high; VPADDQ high, column, column

// Column k+5 has 2^255 = 19 times the weight of column k.
#define FOLD_COLUMN(upper, column) VPMULLQ Z30, upper, upper; VPADDQ upper, column, column

// func multiply(product, a, b *element)
//
// Z10-Z18 sum the low halves of columns 0 to 8, and Z19-Z27 their high halves. A column is below
// 15 * 2^52, and below 2^61 after folding.
TEXT ·multiply(SB), NOSPLIT, $0-24
	MOVQ product+0(FP), DI
	MOVQ a+8(FP), SI
	MOVQ b+16(FP), DX
	LOAD_OPERANDS
	CLEAR(Z10, Z11, Z12)
	CLEAR(Z13, Z14, Z15)
	CLEAR(Z16, Z17, Z18)
	CLEAR(Z19, Z20, Z21)
	CLEAR(Z22, Z23, Z24)
	CLEAR(Z25, Z26, Z27)
	MULTIPLY_ROW(Z0, Z10, Z11, Z12, Z13, Z14, Z19, Z20, Z21, Z22, Z23)
	MULTIPLY_ROW(Z1, Z11, Z12, Z13, Z14, Z15, Z20, Z21, Z22, Z23, Z24)
	MULTIPLY_ROW(Z2, Z12, Z13, Z14, Z15, Z16, Z21, Z22, Z23, Z24, Z25)
	MULTIPLY_ROW(Z3, Z13, Z14, Z15, Z16, Z17, Z22, Z23, Z24, Z25, Z26)
	MULTIPLY_ROW(Z4, Z14, Z15, Z16, Z17, Z18, Z23, Z24, Z25, Z26, Z27)
	ADD_HIGH(Z19, Z11)
	ADD_HIGH(Z20, Z12)
	ADD_HIGH(Z21, Z13)
	ADD_HIGH(Z22, Z14)
	ADD_HIGH(Z23, Z15)
	ADD_HIGH(Z24, Z16)
	ADD_HIGH(Z25, Z17)
	ADD_HIGH(Z26, Z18)
	VPADDQ Z27, Z27, Z27
	FOLD_COLUMN(Z15, Z10)
	FOLD_COLUMN(Z16, Z11)
	FOLD_COLUMN(Z17, Z12)
	FOLD_COLUMN(Z18, Z13)
	FOLD_COLUMN(Z27, Z14)
	CARRY_AND_STORE(DI)
	VZEROUPPER
	RET

#define SWAP_IF_NEGATIVE(a, b) VMOVDQA64 a, Z23; VMOVDQA64 b, K2, a; VMOVDQA64 Z23, K2, b

// func selectMultiple(selected *addend, table *[9]addend, digits *[8]int8)
TEXT ·selectMultiple(SB), NOSPLIT, $0-24
	MOVQ      selected+0(FP), DI
	MOVQ      table+8(FP), SI
	MOVQ      digits+16(FP), DX
	VPMOVSXBQ (DX), Z20
	VPMOVQ2M  Z20, K2
	VPABSQ    Z20, Z20
	LOAD(0, SI, Z0, Z1, Z2, Z3, Z4)
	LOAD(320, SI, Z5, Z6, Z7, Z8, Z9)
	LOAD(640, SI, Z10, Z11, Z12, Z13, Z14)
	LOAD(960, SI, Z15, Z16, Z17, Z18, Z19)
	MOVQ      $1, CX

next:
	ADDQ         $1280, SI
	VPBROADCASTQ CX, Z21
	VPCMPEQQ     Z20, Z21, K1
	LOAD_MASKED(0, SI, Z0, Z1, Z2, Z3, Z4)
	LOAD_MASKED(320, SI, Z5, Z6, Z7, Z8, Z9)
	LOAD_MASKED(640, SI, Z10, Z11, Z12, Z13, Z14)
	LOAD_MASKED(960, SI, Z15, Z16, Z17, Z18, Z19)
	INCQ         CX
	CMPQ         CX, $8
	JLE          next

	// To negate, swap y+x with y-x and replace 2dt by 2p - 2dt, whose limbs are below 2^52.
	SWAP_IF_NEGATIVE(Z0, Z5)
	SWAP_IF_NEGATIVE(Z1, Z6)
	SWAP_IF_NEGATIVE(Z2, Z7)
	SWAP_IF_NEGATIVE(Z3, Z8)
	SWAP_IF_NEGATIVE(Z4, Z9)
	LOAD_TWICE_P
	VPSUBQ Z15, Z28, K2, Z15
	VPSUBQ Z16, Z29, K2, Z16
	VPSUBQ Z17, Z29, K2, Z17
	VPSUBQ Z18, Z29, K2, Z18
	VPSUBQ Z19, Z29, K2, Z19
	STORE(0, DI, Z0, Z1, Z2, Z3, Z4)
	STORE(320, DI, Z5, Z6, Z7, Z8, Z9)
	STORE(640, DI, Z10, Z11, Z12, Z13, Z14)
	STORE(960, DI, Z15, Z16, Z17, Z18, Z19)
	VZEROUPPER
	RET
