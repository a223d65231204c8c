package catalog

import (
	"context"
	"slices"

	"github.com/ferrowood/holdfast/internal/format/group"
)

// Word is the admin's word that the catalog knows of every file. No keeper says not_found
// without it. No count of hosts could stand in for it: a lost catalog that meets only new hosts
// looks like a new network, and the few hosts that are away may be all that have some file.
type Word struct {
	State WordState `cbor:"1,keyasint"`
	// Lapsed is the catalog's revision when the word last held. Hosts that were given up for
	// gone before then hold nothing that the catalog does not know of.
	Lapsed int64 `cbor:"2,keyasint"`
	// Unheard has the hosts that an earlier wait has ended without, since then.
	Unheard group.Holders `cbor:"3,keyasint"`
	// CoversTrash means that it was given while k hosts had trash that they could not show. Until the catalog
	// next goes back, no such trash withholds not_found, or new keys could ask for the word again and again.
	CoversTrash bool `cbor:"4,keyasint,omitempty"`
}

// WordState says whether the admin's word holds.
type WordState uint8

const (
	// Wanted is the state of a catalog that has been empty, or has gone back in time.
	Wanted WordState = iota
	// Suspended follows a restart from disks that nothing has shown to be old. The word
	// holds again once enough hosts have been heard.
	Suspended
	// Given means that a miss may be not_found.
	Given
)

// afterLoss returns the word in a generation that may follow lost writes, or is known to.
func (w Word) afterLoss(behind bool, revision int64) Word {
	if w.State == Given {
		w = Word{State: Suspended, Lapsed: revision, CoversTrash: w.CoversTrash}
	}
	if behind {
		w.State, w.CoversTrash = Wanted, false
	}
	return w
}

// GiveWord records that the admin's word holds in a generation, which ends its wait.
// It is an [ErrConflict] if another has begun since.
func (c *Catalog) GiveWord(ctx context.Context, number uint64) error {
	return c.amend(ctx, number, func(g *Generation) bool {
		news := g.Word.State != Given
		g.WentBack, g.Wait.Over, g.Word = false, true, Word{State: Given, CoversTrash: g.Word.CoversTrash}
		return news
	})
}

// CoverTrash sets [Word.CoversTrash]. It is an [ErrConflict] if another generation has begun since.
func (c *Catalog) CoverTrash(ctx context.Context, number uint64) error {
	return c.amend(ctx, number, func(g *Generation) bool {
		news := !g.Word.CoversTrash
		g.Word.CoversTrash = true
		return news
	})
}

// SetWitnesses replaces a generation's witnesses, unless they are no longer the old ones.
// It is an [ErrConflict] if another generation has begun since.
func (c *Catalog) SetWitnesses(ctx context.Context, number uint64, old, next group.Holders) error {
	return c.amend(ctx, number, func(g *Generation) bool {
		stands := slices.Equal(g.Witnesses, old)
		g.Witnesses = next
		return stands
	})
}
