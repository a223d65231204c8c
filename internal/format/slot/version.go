package slot

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/merkle"
)

// The tree of a [Version] ends with its signature block:
//
//	signature | length of the statement, in two bytes | a [VersionStatement] | zeros
//
// The root covers the tree, so every slot has the block, proofs sample it, and rebuilds copy it.
const (
	signatureBlockSize = 512
	statementAt        = ed25519.SignatureSize + 2

	// MaxLabel is in bytes. It leaves 80 bytes of the block for the fields of later releases.
	MaxLabel = 128
)

// ErrUnsigned means that a head is not that of a version which its signer made.
var ErrUnsigned = errors.New("the version's signature does not hold")

// VersionStatement is what a version's signer says of it.
type VersionStatement struct {
	// Owner and Label are the name. The owner is the key that began it.
	Owner  identity.ID `cbor:"1,keyasint"`
	Label  string      `cbor:"2,keyasint"`
	Number uint64      `cbor:"3,keyasint"` // from 1
	// Root is the one that the version would have if its signature block were all zeros.
	Root Hash `cbor:"4,keyasint"`
	// Signer differs from Owner if the name has passed to another key.
	Signer identity.ID `cbor:"5,keyasint"`
	// Parent is the version that this one was made from, if any. Hosts keep a version that lost the race for its
	// number too. But only a winner is built on, so any successor shows which that was, with no keeper.
	Parent VersionRef `cbor:"6,keyasint,omitzero"`
	// Nonce is random. Without it, two writers that made the same conditional change would have one root, and both win.
	Nonce uint64 `cbor:"7,keyasint,omitempty"`
	// Succession is the signature of an [identity.Succession], if Signer is not Owner.
	Succession [ed25519.SignatureSize]byte `cbor:"8,keyasint,omitzero"`
}

// NameID returns what [Entry.NameID] gives for every version of the statement's name.
func (v VersionStatement) NameID() Hash {
	return merkle.Sum(slices.Concat([]byte("holdfast name v1"), v.Owner[:], []byte(v.Label)))
}

// ID returns the ID of the version with the statement's name and number.
func (v VersionStatement) ID() ContentID { return ContentID(maskWithNumber(v.NameID(), v.Number)) }

// NameID returns the name that a [Version] claims to be of. Its Param is its number. So packing
// lists alone show the highest number of each name, once a catalog has been lost.
func (e Entry) NameID() Hash { return maskWithNumber(Hash(e.CID), e.Param) }

// encodedStatement is signed and checked as it is, so that the fields of a later release survive.
type encodedStatement []byte

func (encodedStatement) Purpose() string                { return "holdfast version v1" }
func (s encodedStatement) MarshalCBOR() ([]byte, error) { return s, nil }

// EncodeVersion is [Encode] for the version with v's name and number. It sets v's other fields, and signs it.
func EncodeVersion(signer *identity.Self, v VersionStatement, code erasure.Code, r io.Reader, size int64, visit Visitor) (Head, error) {
	if len(v.Label) > MaxLabel {
		return Head{}, fmt.Errorf("a label has at most %d bytes", MaxLabel)
	}
	h, err := encodeEntry(Entry{Kind: Version, Param: v.Number, CID: v.ID(), Code: code, Size: size}, r, 1, visit)
	if err != nil {
		return Head{}, err
	}
	v.Root, v.Signer = h.Root, signer.ID()
	statement := encodedStatement(codec.MustMarshal(v))
	length := binary.LittleEndian.AppendUint16(nil, uint16(len(statement)))
	copy(h.Tree[len(h.Tree)-signatureBlockSize:], slices.Concat(identity.Signature(signer, statement), length, statement))
	h.Root = h.rootWithTree(h.Tree)
	if _, err := h.OpenVersion(signer.Network()); err != nil { // A label that is not UTF-8 can be written, and not read.
		return Head{}, fmt.Errorf("label %q: %w", v.Label, err)
	}
	return h, nil
}

// OpenVersion returns the statement in a head that has matched its entry, or else [ErrUnsigned]. Until it has
// succeeded a version's bytes are unchecked. The caller must decide whether the signer may write to the name.
func (h Head) OpenVersion(network identity.Network) (VersionStatement, error) {
	nodes := len(h.Tree) - signatureBlockSize
	if h.Kind != Version || nodes < 0 {
		return VersionStatement{}, ErrUnsigned
	}
	block := h.Tree[nodes:]
	end := statementAt + int(binary.LittleEndian.Uint16(block[ed25519.SignatureSize:]))
	if end > len(block) || !bytes.Equal(block[end:], zeros[end:len(block)]) {
		return VersionStatement{}, ErrUnsigned
	}
	var v VersionStatement
	statement, unsignedTree := encodedStatement(block[statementAt:end]), slices.Concat(h.Tree[:nodes], zeros[:len(block)])
	switch {
	case codec.Unmarshal(statement, &v) != nil,
		len(v.Label) > MaxLabel || v.Number != h.Param || v.ID() != h.CID,
		v.Root != h.rootWithTree(unsignedTree),
		!identity.IsSignature(block[:ed25519.SignatureSize], network, v.Signer, statement):
		return VersionStatement{}, ErrUnsigned
	}
	return v, nil
}
