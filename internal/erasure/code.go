// Package erasure turns a stripe of a file into n blocks, any k of which give
// the stripe back. It knows nothing of files, disks or hosts.
package erasure

// Kind names a family of codes. The numbers are part of the format.
type Kind uint8

const (
	// ReedSolomon rebuilds a block by reading k whole blocks.
	ReedSolomon Kind = 1
	// Regenerating rebuilds a block from a small share of each of d blocks.
	Regenerating Kind = 2
)

// Code is everything needed to encode or decode a file.
type Code struct {
	_      struct{} `cbor:",toarray"`
	Kind   Kind
	K      int // any K slots give the file back
	N      int // slots in all
	D      int // helpers that a rebuild reads from; K for Reed-Solomon
	Symbol int // bytes in a symbol of a full stripe
}
