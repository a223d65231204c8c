package catalog

import (
	"context"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
)

// Word is the admin's word that the keepers need wait for no more hosts. Nothing is purged without it, and
// no keeper says not_found. It is not enough for that: the catalog's [History] must be [NeverLost] too.
type Word struct {
	State WordState `cbor:"1,keyasint"`
	// Lapsed is the catalog's revision when the word last held. Hosts that were given up for
	// gone before then hold nothing that the catalog does not know of.
	Lapsed int64 `cbor:"2,keyasint"`
	// Unheard has the hosts that an earlier wait has ended without, since then.
	Unheard group.Holders `cbor:"3,keyasint"`
	// Release 0f04413 used key 4.
}

// WordState says whether the admin's word holds.
type WordState uint8

const (
	// Wanted is the state of a catalog that has been empty, or has gone back in time.
	Wanted WordState = iota
	// Suspended follows a restart from disks that nothing has shown to be old. The word
	// holds again once enough hosts have been heard.
	Suspended
	// Given means that the wait is over.
	Given
)

// afterLoss returns the word in a generation that may follow lost writes, or is known to.
func (w Word) afterLoss(behind bool, revision int64) Word {
	if w.State == Given {
		w = Word{State: Suspended, Lapsed: revision}
	}
	if behind {
		w.State = Wanted
	}
	return w
}

// GiveWord records that the admin's word holds in a generation, which ends its wait.
// It is an [ErrConflict] if another has begun since.
func (c *Catalog) GiveWord(ctx context.Context, number uint64) error {
	return c.amend(ctx, number, func(g *Generation) bool {
		news := g.Word.State != Given
		g.giveWord()
		return news
	})
}

func (g *Generation) giveWord() { g.WentBack, g.Wait.Over, g.Word = false, true, Word{State: Given} }

// SetWitnesses replaces a generation's witnesses, unless they are no longer the old ones.
// It is an [ErrConflict] if another generation has begun since.
func (c *Catalog) SetWitnesses(ctx context.Context, number uint64, old, next group.Holders) error {
	return c.setWitnesses(ctx, number, old, next, nil)
}

// BeginReplacingWitnesses is [Catalog.SetWitnesses], but keeps the old ones as [Generation.Former] until that is called.
func (c *Catalog) BeginReplacingWitnesses(ctx context.Context, number uint64, old, next group.Holders) error {
	return c.setWitnesses(ctx, number, old, next, old)
}

func (c *Catalog) setWitnesses(ctx context.Context, number uint64, old, next, former group.Holders) error {
	return c.amend(ctx, number, func(g *Generation) bool {
		stands := slices.Equal(g.Witnesses, old)
		g.Witnesses, g.Former, g.ListedMS = next, former, time.Now().UnixMilli()
		return stands
	})
}
