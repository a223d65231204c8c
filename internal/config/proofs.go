package config

import "fmt"

// Proofs is how hosts answer routine challenges.
type Proofs uint8

const (
	// Merkle proofs need no secret, and are the default.
	Merkle Proofs = iota
	// Sums take a twentieth of the traffic. They are off because whoever steals a keeper's folder can then hide losses, and
	// because its removal needs all the keepers of Merkle proofs for weeks. Turn them on when proofs would fill more
	// keepers' links than the network can keep. See journal/sums.md.
	Sums
)

var proofsNames = [...]string{Merkle: "merkle", Sums: "sums"}

func (p Proofs) String() string { return proofsNames[p] }

// Set implements a flag's value.
func (p *Proofs) Set(name string) error {
	for proofs, known := range proofsNames {
		if name == known {
			*p = Proofs(proofs)
			return nil
		}
	}
	return fmt.Errorf("%q is no kind of proofs: choose merkle or sums", name)
}

// Type implements a flag's value.
func (Proofs) Type() string { return "kind" }

// MarshalText implements [encoding.TextMarshaler].
func (p Proofs) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (p *Proofs) UnmarshalText(text []byte) error { return p.Set(string(text)) }
