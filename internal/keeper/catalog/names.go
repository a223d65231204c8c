package catalog

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/belief"
)

// NameHead is a name's latest version, with what the catalog knew of its own losses when that was committed.
type NameHead struct {
	Version slot.VersionRef `cbor:"1,keyasint"`
	Written group.Mark      `cbor:"2,keyasint"`
	// Keys 3 and 4 are read only by [Catalog.migrate].

	Loss belief.Loss `cbor:"5,keyasint,omitzero"` // the generation's last
	// Shown is a later version that hosts have shown, if any. The name then needs a resume, whatever becomes of those hosts.
	Shown uint64 `cbor:"6,keyasint,omitempty"`
	// Fences counts the writes that have been acknowledged without a version, as this one had their bytes.
	Fences uint64 `cbor:"7,keyasint,omitempty"`
	// Successor is the key that signed the version, unless that is the owner's, or the head is from before release 0.2.0.
	Successor identity.ID `cbor:"8,keyasint,omitzero"`
}

// IsLatestIn reports whether no later version than a head can have been lost, as far as a generation has learned.
// For the zero head, that is whether the name has no version. It goes only by what a restart leaves as it is.
func (h NameHead) IsLatestIn(g belief.Generation) bool {
	switch {
	case h == NameHead{}:
		return g.NeverLost()
	case h.Shown > 0:
		return false
	}
	return h.Loss == g.LastLoss()
}

// HeadSwap is what a keeper saw when it let a version follow. The commit fails if any of it has changed.
type HeadSwap struct {
	Name       slot.Name
	Old        NameHead
	Generation uint64
	Loss       belief.Loss
	Successor  identity.ID // for the new head
}

// NameHead returns a name's head in this keeper's mirror, or the zero value.
func (c *Catalog) NameHead(name slot.Name) NameHead {
	return read(c, func(s *state) NameHead { return s.heads[name.Owner][name.Label].value })
}

// Labels returns the labels of an operator's names that have heads, in no order.
func (c *Catalog) Labels(owner identity.ID) []string {
	return read(c, func(s *state) []string { return slices.Collect(maps.Keys(s.heads[owner])) })
}

// NoteLaterVersion sets a name's [NameHead.Shown]. It is an [ErrConflict] if the head is no longer the old one.
func (c *Catalog) NoteLaterVersion(ctx context.Context, name slot.Name, old NameHead, number uint64) error {
	return c.amendHead(ctx, name, old, func(h *NameHead) { h.Shown = number })
}

// FenceName adds one to a name's [NameHead.Fences], which fails the commits that are under way. It conflicts likewise.
func (c *Catalog) FenceName(ctx context.Context, name slot.Name, old NameHead) error {
	return c.amendHead(ctx, name, old, func(h *NameHead) { h.Fences++ })
}

func (c *Catalog) amendHead(ctx context.Context, name slot.Name, old NameHead, change func(*NameHead)) error {
	return c.transact(ctx, func(t *txn, _ uint64) error {
		head := read(c, func(s *state) versioned[NameHead] { return s.heads[name.Owner][name.Label] })
		if head.value != old {
			return fmt.Errorf("name %v has moved on: %w", name, ErrConflict)
		}
		change(&head.value)
		t.require(stillAt(headKey(name), head.revision))
		t.do(put(headKey(name), head.value))
		return nil
	})
}

// NamesWith returns the names whose heads match, in order.
func (c *Catalog) NamesWith(match func(NameHead) bool) (names []slot.Name) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	for owner, heads := range c.state.heads {
		for label, head := range heads {
			if match(head.value) {
				names = append(names, slot.Name{Owner: owner, Label: label})
			}
		}
	}
	slices.SortFunc(names, func(a, b slot.Name) int { return strings.Compare(a.String(), b.String()) })
	return names
}

// CommitVersion is [Catalog.Commit], and in the same transaction makes the version its name's head, unless swap is nil.
func (c *Catalog) CommitVersion(ctx context.Context, rec *group.Record, place group.Place, operator Operator, swap *HeadSwap) error {
	return c.CommitAll(ctx, rec, group.List{place}, operator, swap)[0]
}

func headKey(name slot.Name) string { return kindHead + string(name.Owner[:]) + name.Label }

func (s *state) setHead(name slot.Name, v versioned[NameHead]) {
	if s.heads[name.Owner] == nil {
		s.heads[name.Owner] = make(map[string]versioned[NameHead])
	}
	s.heads[name.Owner][name.Label] = v
}

// addSwap is the last check of a commit, since it cannot be taken back.
func (p *commitPlan) addSwap(request *commit) error {
	swap := request.swap
	if swap == nil {
		return nil
	}
	_, taken := p.heads[swap.Name]
	if g := p.state.generation.value.Generation; taken || p.state.heads[swap.Name.Owner][swap.Name.Label].value != swap.Old || g.Number != swap.Generation || g.LastLoss() != swap.Loss {
		return fmt.Errorf("name %v has moved on: %w", swap.Name, ErrConflict)
	} else if swap.Old == (NameHead{}) && p.countNames(swap.Name.Owner) >= api.MaxNames {
		return fmt.Errorf("other names have used up the owner's limit: %w", ErrConflict)
	}
	p.heads[swap.Name] = NameHead{Version: request.place.Entry.Ref(), Successor: swap.Successor}
	return nil
}

func (p *commitPlan) countNames(owner identity.ID) int {
	count := len(p.state.heads[owner])
	for name := range p.heads {
		if _, exists := p.state.heads[owner][name.Label]; name.Owner == owner && !exists {
			count++
		}
	}
	return count
}

func (p *commitPlan) writeHeads(t *txn) {
	g := p.state.generation
	if len(p.heads) > 0 {
		t.require(stillAt(kindGeneration, g.revision))
	}
	now := group.Mark{Generation: g.value.Generation.Number, Revision: p.state.revision}
	for name, head := range p.heads {
		if old, exists := p.state.heads[name.Owner][name.Label]; exists || len(p.state.heads[name.Owner]) < api.MaxNames/2 {
			t.require(stillAt(headKey(name), old.revision))
		} else { // Towards the limit the count must hold too, though any of the owner's writes then costs a retry.
			t.require(clientv3.Compare(clientv3.ModRevision(headKey(slot.Name{Owner: name.Owner})), "<", p.state.revision+1).WithPrefix())
		}
		head.Written, head.Loss = now, g.value.Generation.LastLoss()
		t.do(put(headKey(name), head))
	}
}
