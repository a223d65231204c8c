//go:build !purego

#include "textflag.h"

// BLAKE3's compression function for eight inputs at once. Register Yn holds
// word n of the state, and each of its eight lanes belongs to one input.

// The frame, at BX, has the block's 16 words in that form, and room to save a register.
#define WORD_AT(n) (32*n)(BX)
#define SAVED WORD_AT(16)

// Rotations by whole bytes are shuffles.
DATA rotate16<>+0(SB)/8, $0x0504070601000302
DATA rotate16<>+8(SB)/8, $0x0d0c0f0e09080b0a
DATA rotate16<>+16(SB)/8, $0x0504070601000302
DATA rotate16<>+24(SB)/8, $0x0d0c0f0e09080b0a
GLOBL rotate16<>(SB), RODATA|NOPTR, $32

DATA rotate8<>+0(SB)/8, $0x0407060500030201
DATA rotate8<>+8(SB)/8, $0x0c0f0e0d080b0a09
DATA rotate8<>+16(SB)/8, $0x0407060500030201
DATA rotate8<>+24(SB)/8, $0x0c0f0e0d080b0a09
GLOBL rotate8<>(SB), RODATA|NOPTR, $32

// ROTATE turns b right by n bits. It overwrites Y8.
#define ROTATE(b, n) \
	VPSRLD $n, b, Y8; VPSLLD $(32-n), b, b; VPOR Y8, b, b

// HALF_G is half of the specification's function G, on four columns or diagonals.
// Their words a are always Y0 to Y3, and m names their words of the block.
#define HALF_G(b0, b1, b2, b3, c0, c1, c2, c3, d0, d1, d2, d3, m0, m1, m2, m3, shuffle, n) \
	VPADDD WORD_AT(m0), Y0, Y0; VPADDD WORD_AT(m1), Y1, Y1; VPADDD WORD_AT(m2), Y2, Y2; VPADDD WORD_AT(m3), Y3, Y3; \
	VPADDD b0, Y0, Y0; VPADDD b1, Y1, Y1; VPADDD b2, Y2, Y2; VPADDD b3, Y3, Y3; \
	VPXOR Y0, d0, d0; VPXOR Y1, d1, d1; VPXOR Y2, d2, d2; VPXOR Y3, d3, d3; \
	VPSHUFB shuffle, d0, d0; VPSHUFB shuffle, d1, d1; VPSHUFB shuffle, d2, d2; VPSHUFB shuffle, d3, d3; \
	VPADDD d0, c0, c0; VPADDD d1, c1, c1; VPADDD d2, c2, c2; VPADDD d3, c3, c3; \
	VPXOR c0, b0, b0; VPXOR c1, b1, b1; VPXOR c2, b2, b2; VPXOR c3, b3, b3; \
	VMOVDQA Y8, SAVED; \
	ROTATE(b0, n); ROTATE(b1, n); ROTATE(b2, n); ROTATE(b3, n); \
	VMOVDQA SAVED, Y8

// ROUND mixes the columns and then the diagonals, with the block's words in the given order.
#define ROUND(m0, m1, m2, m3, m4, m5, m6, m7, m8, m9, m10, m11, m12, m13, m14, m15) \
	HALF_G(Y4, Y5, Y6, Y7, Y8, Y9, Y10, Y11, Y12, Y13, Y14, Y15, m0, m2, m4, m6, rotate16<>(SB), 12); \
	HALF_G(Y4, Y5, Y6, Y7, Y8, Y9, Y10, Y11, Y12, Y13, Y14, Y15, m1, m3, m5, m7, rotate8<>(SB), 7); \
	HALF_G(Y5, Y6, Y7, Y4, Y10, Y11, Y8, Y9, Y15, Y12, Y13, Y14, m8, m10, m12, m14, rotate16<>(SB), 12); \
	HALF_G(Y5, Y6, Y7, Y4, Y10, Y11, Y8, Y9, Y15, Y12, Y13, Y14, m9, m11, m13, m15, rotate8<>(SB), 7)

// TRANSPOSE swaps rows and columns in each half of four registers. It overwrites Y12 to Y15.
#define TRANSPOSE(r0, r1, r2, r3) \
	VPUNPCKLDQ r1, r0, Y12; VPUNPCKHDQ r1, r0, Y13; VPUNPCKLDQ r3, r2, Y14; VPUNPCKHDQ r3, r2, Y15; \
	VPUNPCKLQDQ Y14, Y12, r0; VPUNPCKHQDQ Y14, Y12, r1; VPUNPCKLQDQ Y15, Y13, r2; VPUNPCKHQDQ Y15, Y13, r3

// LOAD_ROW reads four words, from word n of the block at DX, of inputs i and i+4.
#define LOAD_ROW(i, n, row) \
	MOVQ (8*i)(SI), AX; VBROADCASTI128 (4*n)(AX)(DX*1), row; \
	MOVQ (8*i+32)(SI), AX; VINSERTI128 $1, (4*n)(AX)(DX*1), row, row

// LOAD brings four words of every input's block, from word n, into the frame.
#define LOAD(n) \
	LOAD_ROW(0, n, Y8); LOAD_ROW(1, n, Y9); LOAD_ROW(2, n, Y10); LOAD_ROW(3, n, Y11); \
	TRANSPOSE(Y8, Y9, Y10, Y11); \
	VMOVDQA Y8, WORD_AT(n); VMOVDQA Y9, WORD_AT((n+1)); VMOVDQA Y10, WORD_AT((n+2)); VMOVDQA Y11, WORD_AT((n+3))

// STORE_ROW writes four words, from word n, of outputs i and i+4.
#define STORE_ROW(i, n, row) \
	MOVQ (8*i)(DI), AX; VEXTRACTI128 $0, row, (4*n)(AX); \
	MOVQ (8*i+32)(DI), AX; VEXTRACTI128 $1, row, (4*n)(AX)

// STORE writes four words of every output, from word n.
#define STORE(n, r0, r1, r2, r3) \
	TRANSPOSE(r0, r1, r2, r3); \
	STORE_ROW(0, n, r0); STORE_ROW(1, n, r1); STORE_ROW(2, n, r2); STORE_ROW(3, n, r3)

// func compressAVX2(out *[8]*[32]byte, in *[8]*byte, size int, counters *[2][8]uint32, iv *[8]uint32, firstFlags, lastFlags uint32)
TEXT ·compressAVX2(SB), 0, $576-48
	MOVQ out+0(FP), DI
	MOVQ in+8(FP), SI
	MOVQ size+16(FP), CX
	MOVQ counters+24(FP), R8
	MOVQ iv+32(FP), R9
	MOVL firstFlags+40(FP), R10
	LEAQ 31(SP), BX
	ANDQ $-32, BX
	XORQ DX, DX

	VPBROADCASTD 0(R9), Y0
	VPBROADCASTD 4(R9), Y1
	VPBROADCASTD 8(R9), Y2
	VPBROADCASTD 12(R9), Y3
	VPBROADCASTD 16(R9), Y4
	VPBROADCASTD 20(R9), Y5
	VPBROADCASTD 24(R9), Y6
	VPBROADCASTD 28(R9), Y7

block:
	CMPQ CX, $64
	JNE  compress
	ORL  lastFlags+44(FP), R10

compress:
	LOAD(0)
	LOAD(4)
	LOAD(8)
	LOAD(12)

	// The state's second half is four words of the IV, the counter, the block's length and its flags.
	VPBROADCASTD 0(R9), Y8
	VPBROADCASTD 4(R9), Y9
	VPBROADCASTD 8(R9), Y10
	VPBROADCASTD 12(R9), Y11
	VMOVDQU      0(R8), Y12
	VMOVDQU      32(R8), Y13
	MOVL         $64, AX
	VMOVD        AX, X14
	VPBROADCASTD X14, Y14
	VMOVD        R10, X15
	VPBROADCASTD X15, Y15

	ROUND(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15)
	ROUND(2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8)
	ROUND(3, 4, 10, 12, 13, 2, 7, 14, 6, 5, 9, 0, 11, 15, 8, 1)
	ROUND(10, 7, 12, 9, 14, 3, 13, 15, 4, 0, 11, 2, 5, 8, 1, 6)
	ROUND(12, 13, 9, 11, 15, 10, 14, 8, 7, 2, 5, 3, 0, 1, 6, 4)
	ROUND(9, 14, 11, 5, 8, 12, 15, 1, 13, 3, 0, 10, 2, 6, 4, 7)
	ROUND(11, 15, 5, 0, 1, 9, 8, 6, 14, 10, 2, 12, 3, 4, 7, 13)

	VPXOR Y8, Y0, Y0
	VPXOR Y9, Y1, Y1
	VPXOR Y10, Y2, Y2
	VPXOR Y11, Y3, Y3
	VPXOR Y12, Y4, Y4
	VPXOR Y13, Y5, Y5
	VPXOR Y14, Y6, Y6
	VPXOR Y15, Y7, Y7

	XORL R10, R10
	ADDQ $64, DX
	SUBQ $64, CX
	JG   block

	STORE(0, Y0, Y1, Y2, Y3)
	STORE(4, Y4, Y5, Y6, Y7)
	VZEROUPPER
	RET
