package erasure

import "fmt"

const (
	// StripeSize is the bytes of a file in every stripe but the last. It is a
	// power of two whatever k is, so that a stripe is a whole subtree of the
	// file's BLAKE3 tree and can be checked alone.
	StripeSize = 256 << 10
	// MaxN is the most slots that a file can have.
	MaxN = 128
	// symbolAlign is the widest vector that the kernels work on. A symbol that
	// is not a multiple of it would be finished a byte at a time.
	symbolAlign = 64
	// maxSymbols bounds the symbols in a block, and with that a stripe's padding
	// (under 32*32*64 bytes) and the work that a peer's choice of code can cause.
	maxSymbols = 32
)

// Kind names a family of codes. The numbers are part of the format.
type Kind uint8

const (
	// ReedSolomon rebuilds a block by reading k whole blocks.
	ReedSolomon Kind = 1
	// Regenerating rebuilds a block from a small share of each of d blocks.
	Regenerating Kind = 2
	// Lanes rebuilds a block by copying one symbol from each of d blocks. It takes more disk than the others.
	Lanes Kind = 3
)

// ParseKind is the inverse of [Kind.String].
func ParseKind(name string) (Kind, error) {
	for _, kind := range []Kind{ReedSolomon, Regenerating, Lanes} {
		if name == kind.String() {
			return kind, nil
		}
	}
	return 0, fmt.Errorf("unknown code %q: choose rs, msr or lanes", name)
}

// String returns the name that flags and settings use.
func (k Kind) String() string {
	switch k {
	case ReedSolomon:
		return "rs"
	case Regenerating:
		return "msr"
	case Lanes:
		return "lanes"
	}
	return fmt.Sprintf("kind(%d)", uint8(k))
}

// Code is everything needed to encode or decode a file.
type Code struct {
	_      struct{} `cbor:",toarray"`
	Kind   Kind
	K      int // any K slots give the file back
	N      int // slots in all
	D      int // helpers that a rebuild reads from; K for Reed-Solomon
	Symbol int // bytes in a symbol of a full stripe
}

// NewCode returns the code of the given kind that turns k blocks into n, with
// the fewest helpers that the kind allows: k, or 2k-1 if it is regenerating.
// The lane code takes less disk the more it has, so it gets all but a few.
func NewCode(kind Kind, k, n int) (Code, error) {
	c := Code{Kind: kind, K: k, N: n}
	switch kind {
	case Regenerating:
		return c.WithHelpers(2*k - 1)
	case Lanes:
		return c.WithHelpers(usualLanes(k, n))
	}
	return c.WithHelpers(k)
}

// spareHelpers is how many of the other slots a rebuild must be able to do
// without, if a swarm that has lost a fifth of its hosts is to heal nearly as quickly.
const spareHelpers = 7

// UsualCode is [NewCode] with one more helper, where that can be afforded.
// For 8-of-24 it saves a twentieth of all repair traffic.
func UsualCode(kind Kind, k, n int) (Code, error) {
	c, err := NewCode(kind, k, n)
	if more, moreErr := c.WithHelpers(c.D + 1); err == nil && moreErr == nil && n-1-more.D >= spareHelpers {
		return more, nil
	}
	return c, err
}

// WithHelpers returns c with d helpers. A rebuild needs d slots to have survived
// to be as cheap as [Code.RepairCost] says.
func (c Code) WithHelpers(d int) (Code, error) {
	c.D = d
	if err := c.validateShape(); err != nil {
		return Code{}, err
	}
	c.Symbol = c.symbolFor(StripeSize)
	return c, nil
}

// Validate reports whether files can be stored under c. The other methods
// assume that they can.
func (c Code) Validate() error {
	if err := c.validateShape(); err != nil {
		return err
	}
	if want := c.symbolFor(StripeSize); c.Symbol != want {
		return fmt.Errorf("code %v: a symbol has %d bytes, not %d", c, want, c.Symbol)
	}
	return nil
}

func (c Code) validateShape() error {
	switch {
	case c.K < 1 || c.N <= c.K || c.N > MaxN:
		return fmt.Errorf("code %v: choose k and n with 1 <= k < n <= %d", c, MaxN)
	case c.Kind == Regenerating:
		return c.validateRegenerating()
	case c.Kind == Lanes:
		return c.validateLanes()
	case c.Kind != ReedSolomon:
		return fmt.Errorf("code %v: this version has only rs, msr and lanes", c)
	case c.D != c.K:
		return fmt.Errorf("code %v: a rebuild reads from k helpers, not %d", c, c.D)
	}
	return nil
}

func (c Code) validateRegenerating() error {
	if c.D < 2*c.K-1 || c.D >= c.N {
		return fmt.Errorf("code %v: needs 2k-1 <= d < n; choose an n of 2k or more, or rs", c)
	}
	if c.Symbols() > maxSymbols {
		return fmt.Errorf("code %v: needs d-k < %d; choose a lower k, or rs", c, maxSymbols)
	}
	if most := newProductMatrix(c).maxBlocks(); c.N > most {
		return fmt.Errorf("code %v: GF(256) has room for only n=%d with that k and d; a power of two for k avoids this", c, most)
	}
	return nil
}

// String returns the code as people write it.
func (c Code) String() string {
	if c.Kind == Regenerating || c.Kind == Lanes {
		return fmt.Sprintf("%v %d-of-%d d=%d", c.Kind, c.K, c.N, c.D)
	}
	return fmt.Sprintf("%v %d-of-%d", c.Kind, c.K, c.N)
}

// Stripe returns the bytes of a file in a full stripe.
func (c Code) Stripe() int { return StripeSize }

// Symbols returns the number of equal symbols in a block. A helper's share is
// as long as one of them.
func (c Code) Symbols() int {
	if c.Kind == Lanes {
		return c.D
	}
	return c.D - c.K + 1
}

// Block returns the length of a full stripe's blocks.
func (c Code) Block() int { return c.Symbols() * c.Symbol }

// BlockFor returns the length of the blocks of a stripe that holds size bytes.
func (c Code) BlockFor(size int) int { return c.Symbols() * c.symbolFor(size) }

// DataSymbols returns the number of symbols that a stripe is cut into.
func (c Code) DataSymbols() int {
	if c.Kind == Lanes { // Each two of k blocks have a symbol's worth in common.
		return c.K*c.D - c.K*(c.K-1)/2
	}
	return c.K * c.Symbols()
}

// Padded returns the length of a stripe that holds size bytes, once zeros have filled its symbols.
func (c Code) Padded(size int) int { return c.DataSymbols() * c.symbolFor(size) }

func (c Code) symbolFor(size int) int {
	step := c.DataSymbols() * symbolAlign
	return (size + step - 1) / step * symbolAlign
}
