package identity

import (
	"crypto/ed25519"
	"fmt"
	"slices"

	"github.com/ferrowood/holdfast/internal/codec"
)

// Statement is something that can be signed. Its purpose goes into the
// signature, so one kind of statement never passes for another.
type Statement interface{ Purpose() string }

// AdminStatement is a statement that only the network's key may make.
type AdminStatement interface {
	Statement
	ByAdmin()
}

// Signed is a statement with its signer's certificate and signature.
type Signed[T Statement] struct {
	_    struct{} `cbor:",toarray"`
	Body []byte   // T in deterministic CBOR
	Cert []byte   // X.509, DER
	Sig  []byte   // Ed25519, of T's purpose, a zero byte and Body
}

// Sign signs a statement.
func Sign[T Statement](self *Self, statement T) Signed[T] {
	s := Signed[T]{Body: codec.MustMarshal(statement), Cert: slices.Clone(self.cert)}
	s.Sig = ed25519.Sign(self.key, s.message())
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
	return statement, trust.removed(signer), err
}

// Peek returns the statement without asking who signed it. It is for bytes
// that were opened once and have been on our own disk since.
func (s Signed[T]) Peek() (T, error) {
	var statement, none T
	if err := codec.UnmarshalCanonical(s.Body, &statement); err != nil {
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
	case trust.Revoked(signer.ID):
		err = fmt.Errorf("signer %s: %w", signer.ID.Short(), ErrRevoked)
	case !ed25519.Verify(signer.ID[:], s.message(), s.Sig):
		err = fmt.Errorf("signature is not that of %s", signer.ID.Short())
	}
	return signer, err
}

// Signature returns a node's bare signature of a statement. It is for those who
// know both the signer and the statement already, and carries no authority.
func Signature[T Statement](self *Self, statement T) []byte {
	return ed25519.Sign(self.key, Signed[T]{Body: codec.MustMarshal(statement)}.message())
}

// IsSignature reports whether sig is what [Signature] gives for that signer.
func IsSignature[T Statement](sig []byte, signer ID, statement T) bool {
	return ed25519.Verify(signer[:], Signed[T]{Body: codec.MustMarshal(statement)}.message(), sig)
}

func (s Signed[T]) message() []byte {
	var statement T
	return slices.Concat([]byte(statement.Purpose()), []byte{0}, s.Body)
}

// authority returns who may make a statement.
func authority(statement Statement) Role {
	switch statement.(type) {
	case Revocations, AdminStatement:
		return Admin
	}
	return Keeper
}
