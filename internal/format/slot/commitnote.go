package slot

import (
	"crypto/ed25519"

	"github.com/ferrowood/holdfast/internal/format/identity"
)

// CommitNoteSize is the length of a [CommitNote].
const CommitNoteSize = len(Hash{}) + ed25519.SignatureSize

// CommitNote is a version's root, and then its signer's signature that the keepers made that version its name's head.
// Hosts have a version before its commit, and keep it if there is none, so its slots cannot say that.
type CommitNote [CommitNoteSize]byte

type commitStatement struct {
	Root Hash `cbor:"1,keyasint"`
}

func (commitStatement) Purpose() string { return "holdfast committed v1" }

// SignCommit returns the note for a version that signer has made, and has seen committed.
func SignCommit(signer *identity.Self, root Hash) CommitNote {
	return CommitNote(append(root[:], identity.Signature(signer, commitStatement{root})...))
}

// Root returns the root of the version that the note claims to be for.
func (n CommitNote) Root() Hash { return Hash(n[:len(Hash{})]) }

// IsBy reports whether the note has a key's signature. It counts only if that key signed the version.
func (n CommitNote) IsBy(signer identity.ID, network identity.Network) bool {
	return identity.IsSignature(n[len(Hash{}):], network, signer, commitStatement{n.Root()})
}
