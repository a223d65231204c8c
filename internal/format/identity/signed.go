package identity

import (
	"crypto/ed25519"
	"fmt"
	"slices"

	"github.com/ferrowood/holdfast/internal/format/codec"
)

// Statement is something that can be signed. Its purpose goes into the
// signature, so one kind of statement never passes for another.
type Statement interface{ Purpose() string }

// AdminStatement is a statement that only the network's key may make.
type AdminStatement interface {
	Statement
	ByAdmin()
}

// BoundedStatement is a statement that hosts keep and show to keepers. Unknown fields could
// make it of any length, and a stolen key could then leave one that crowds out its replacement.
type BoundedStatement interface {
	Statement
	// MaxSize is the most bytes in its body and its signer's certificate together.
	MaxSize() int
}

// CheckedStatement is a statement with values that no honest signer gives. One that has
// them does not open, so no reader has to remember to check what a stolen key signed.
type CheckedStatement interface {
	Statement
	Validate() error
}

// Signed is a statement with its signer's certificate and signature. The signature
// is checked on Body as it was sent, and Body is kept and passed on unchanged, so the
// fields of a later version survive a node that does not know them.
type Signed[T Statement] struct {
	Body []byte `cbor:"1,keyasint"` // T in deterministic CBOR
	Cert []byte `cbor:"2,keyasint"` // X.509, DER
	Sig  []byte `cbor:"3,keyasint"` // Ed25519, of T's purpose, a zero byte, the network's ID and Body
}

// Sign signs a statement.
func Sign[T Statement](self *Self, statement T) Signed[T] {
	s := Signed[T]{Body: codec.MustMarshal(statement), Cert: slices.Clone(self.cert)}
	s.Sig = ed25519.Sign(self.key, s.message(self.Network()))
	return s
}

// Open returns the statement if a keeper in good standing signed it or, for
// [Revocations] or an [AdminStatement], if the network's key did.
func (s Signed[T]) Open(trust *Trust) (T, error) {
	var none T
	statement, removed, err := s.OpenPast(trust)
	if removed {
		return none, fmt.Errorf("%s: its signer: %w", none.Purpose(), ErrRemoved)
	}
	return statement, err
}

// OpenPast is like [Signed.Open], but also accepts a keeper that has since been
// removed, and reports whether it has. It is for reading what a shelf records of
// the past, and never for an order: that key may have signed it just now.
func (s Signed[T]) OpenPast(trust *Trust) (statement T, removed bool, _ error) {
	signer, err := s.verify(trust, authority(statement))
	if err != nil {
		return statement, false, fmt.Errorf("%s: %w", statement.Purpose(), err)
	}
	statement, err = s.Peek()
	if checked, ok := any(statement).(CheckedStatement); ok && err == nil {
		err = checked.Validate()
	}
	return statement, trust.removed(signer), err
}

// Peek returns the statement without asking who signed it. It is for bytes
// that were opened once and have been on our own disk since.
func (s Signed[T]) Peek() (T, error) {
	var statement, none T
	if bounded, ok := any(none).(BoundedStatement); ok && len(s.Body)+len(s.Cert) > bounded.MaxSize() {
		return none, fmt.Errorf("%s: longer than %d bytes", none.Purpose(), bounded.MaxSize())
	}
	if err := codec.Unmarshal(s.Body, &statement); err != nil {
		return none, fmt.Errorf("%s: %w", none.Purpose(), err)
	}
	return statement, nil
}

// Void reports whether the statement's signer has been revoked or removed.
func (s Signed[T]) Void(trust *Trust) bool {
	signer, err := trust.Identify(s.Cert)
	return err == nil && trust.Check(signer) != nil
}

func (s Signed[T]) verify(trust *Trust, want Role) (Holder, error) {
	signer, err := trust.Identify(s.Cert)
	switch {
	case err != nil:
	case signer.Role != want:
		err = fmt.Errorf("signer %s is no %v", signer.ID.Short(), want)
	case !ed25519.Verify(signer.ID[:], s.message(trust.network), s.Sig):
		err = fmt.Errorf("signature is not that of %s", signer.ID.Short())
	case trust.Revoked(signer.ID): // Last, so that this error shows that the key did sign.
		err = fmt.Errorf("signer %s: %w", signer.ID.Short(), ErrRevoked)
	}
	return signer, err
}

// Signature returns a node's bare signature of a statement. It is for those who
// know both the signer and the statement already, and carries no authority.
func Signature[T Statement](self *Self, statement T) []byte {
	return signature(self.key, self.Network(), statement)
}

func signature[T Statement](key ed25519.PrivateKey, network Network, statement T) []byte {
	return ed25519.Sign(key, Signed[T]{Body: codec.MustMarshal(statement)}.message(network))
}

// IsSignature reports whether sig is what [Signature] gives for that signer.
func IsSignature[T Statement](sig []byte, network Network, signer ID, statement T) bool {
	return ed25519.Verify(signer[:], Signed[T]{Body: codec.MustMarshal(statement)}.message(network), sig)
}

// message returns the bytes that are signed.
func (s Signed[T]) message(network Network) []byte {
	var statement T
	id := network.ID()
	return slices.Concat([]byte(statement.Purpose()), []byte{0}, id[:], s.Body)
}

// authority returns who may make a statement.
func authority(statement Statement) Role {
	switch statement.(type) {
	case Revocations, AdminStatement:
		return Admin
	}
	return Keeper
}
