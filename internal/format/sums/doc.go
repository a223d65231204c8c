// Package sums lets a host answer a routine challenge of a whole shelf with one sum, in place of a Merkle proof for each slot.
// It is the private scheme of Shacham and Waters (https://eprint.iacr.org/2008/073), with the erasure code carrying the tags.
// Packages keeper/tagging and host/tags put it to use. journal/sums.md has the design and its costs.
//
// A keeper reads a file once, and makes a tag for each data symbol of each stripe: a secret linear hash of the symbol, plus a
// secret mask. A group's tags are the content of a tag file, each within the data symbol whose number it bears. The code treats
// all bytes of a symbol alike, so each slot of the tag file has the tags of the symbols in the other slots with that index.
//
// A challenge draws the same cells as a Merkle proof does. The host adds up the symbols that those touch, times drawn factors,
// and their tags likewise. The keeper checks one sum against the other, and needs for that only its secret and the files' entries.
//
// # What a sum shows
//
// A sum that is not the true one passes with odds of 2^-56, even if all n hosts pool their tags of files that they chose. But:
//   - Whoever has the secret can pass with no data.
//   - A sum covers bodies, and no head or outboard.
//   - Factors have eight bits. A host that keeps only the sum of two symbols has the true answer once in 255 challenges.
//   - A failed sum does not say which slot is wrong, and damaged tags fail it too. So it must blame nobody.
//
// # The format
//
// The terms are those of docs/format.md. A stripe has B data symbols, of S bytes if it is full. X(key, text) is the extended output of
// keyed BLAKE3, and sums and products are those of the code's field, byte by byte.
//
//	key       = X(secret, "holdfast sums v1" ‖ group ID), 32 bytes
//	a, b      = X(key, "hash"): 8 rows of S/64 bytes, and then 8 rows of 64
//	hash(x)_r = Σ a[r][c] b[r][p] x[64c + p]   for r < 8
//	masks     = B × 8 bytes of AES-256 in counter mode, under X(key, "mask") of 32 bytes,
//	            from the block that has 12 bytes of X(key, root ‖ stripe u64) and 4 zeros
//	tag       = hash(data symbol s) + mask s
//
// The stripes of the tagged files are numbered in the order of the group's list. With P = (262144 − (B − 1) S) / 8, number i has its tags in
// stripe ⌊i / P⌋ of the tag file, 8 (i mod P) bytes into each data symbol. Other bytes are zeros. A last stripe that has the
// tags of m < P stripes is short, with symbols of 64 ⌈m / 8⌉ bytes.
//
// The factor of a challenged symbol is 1 + (the first 8 bytes, as a u64, of
// X(root, "sum" ‖ seed ‖ offset u64 ‖ index, a byte ‖ stripe u64 ‖ lane, a byte)) mod 255.
// An answer is the sum of the symbols, padded with zeros to S bytes, and then that of their tags.
package sums
