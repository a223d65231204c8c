// Package slot lays a file out as slots and ties every byte of them to two
// hashes: the content ID, which readers check, and the root, which proofs are
// checked against. docs/format.md is the specification.
package slot

import "github.com/ferrowood/holdfast/internal/erasure"

// MaxFileSize is the size of the largest file, in bytes.
const MaxFileSize = 4 << 30

// Hash is a BLAKE3 digest.
type Hash [32]byte

// ContentID is the BLAKE3 of a file's bytes. As text it is a CIDv1.
type ContentID [32]byte

// Seed is the secret randomness of a challenge. It picks the cells.
type Seed [16]byte

// Entry is what the catalog knows of a file.
type Entry struct {
	_    struct{} `cbor:",toarray"`
	CID  ContentID
	Size int64
	Code erasure.Code
	Root Hash // commits to the fields above, the file's tree and the n slot roots
}
