// Package identity says who a node is and what it may sign.
//
// Every node is an Ed25519 key. The network's key certifies keepers and
// operators; hosts and readers certify themselves. Nothing here expires, since
// no two clocks are trusted to agree.
package identity

// ID is a node's Ed25519 public key.
type ID [32]byte

// Role is what the network's key has certified a node to be.
type Role uint8

const (
	// Anyone is a key that nobody vouches for: a host or a reader.
	Anyone Role = iota
	// Operator may store files.
	Operator
	// Keeper may give orders to hosts.
	Keeper
	// Admin is the holder of the network's key itself.
	Admin
)

// Statement is something that can be signed. Its purpose goes into the
// signature, so one kind of statement never passes for another.
type Statement interface{ Purpose() string }

// Signed is a statement with its signer's certificate and signature.
type Signed[T Statement] struct {
	_    struct{} `cbor:",toarray"`
	Body []byte   // T in deterministic CBOR
	Cert []byte   // X.509, DER
	Sig  []byte
}

// Revocations lists the keys that the network no longer trusts. Only the
// network's key signs one, and a longer list replaces a shorter.
type Revocations struct {
	_    struct{} `cbor:",toarray"`
	Keys []ID
}

// Purpose implements [Statement].
func (Revocations) Purpose() string { return "holdfast revocations v1" }
