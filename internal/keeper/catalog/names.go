package catalog

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

// NameHead is a name's latest version, with what the catalog knew of its own losses when that was committed.
type NameHead struct {
	Version  slot.VersionRef `cbor:"1,keyasint"`
	Written  group.Mark      `cbor:"2,keyasint"`
	History  History         `cbor:"3,keyasint"`
	BehindMS int64           `cbor:"4,keyasint,omitempty"` // the generation's, which is only ever compared for equality
}

// VouchesFor reports whether no later version than a head can have been lost, as far as the catalog has learned.
// For the zero head, that is whether the name has no version.
func (g Generation) VouchesFor(h NameHead) bool {
	if h == (NameHead{}) {
		return g.History == NeverLost
	}
	return h.History == g.History && h.BehindMS == g.BehindMS || g.UnbrokenSince(h.Written)
}

// HeadSwap is what a keeper saw when it let a version follow. The commit fails if either has changed.
type HeadSwap struct {
	Name       slot.Name
	Old        NameHead
	Generation uint64
}

// NameHead returns a name's head in this keeper's mirror, or the zero value.
func (c *Catalog) NameHead(name slot.Name) NameHead {
	return read(c, func(s *state) NameHead { return s.heads[name.Owner][name.Label].value })
}

// Labels returns the labels of an operator's names that have heads, in no order.
func (c *Catalog) Labels(owner identity.ID) []string {
	return read(c, func(s *state) []string { return slices.Collect(maps.Keys(s.heads[owner])) })
}

// NamesFrom returns the names whose heads have at least a given number, in order.
func (c *Catalog) NamesFrom(number uint32) (names []slot.Name) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	for owner, heads := range c.state.heads {
		for label, head := range heads {
			if head.value.Version.Number >= number {
				names = append(names, slot.Name{Owner: owner, Label: label})
			}
		}
	}
	slices.SortFunc(names, func(a, b slot.Name) int { return strings.Compare(a.String(), b.String()) })
	return names
}

// CommitVersion is [Catalog.Commit], and in the same transaction makes the version its name's head, unless swap is nil.
func (c *Catalog) CommitVersion(ctx context.Context, rec *group.Record, place group.Place, operator Operator, swap *HeadSwap) error {
	if !belongs(place, rec) {
		return fmt.Errorf("file %v has no valid place in group %v", place.Entry.CID, rec.ID)
	}
	request := &commit{rec: rec, place: place, operator: operator, swap: swap, done: make(chan error, 1)}
	return submit(ctx, c.commits, request, request.done)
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
	if taken || p.state.heads[swap.Name.Owner][swap.Name.Label].value != swap.Old || p.state.generation.value.Number != swap.Generation {
		return fmt.Errorf("name %v has moved on: %w", swap.Name, ErrConflict)
	}
	p.heads[swap.Name] = request.place.Entry.Ref()
	return nil
}

func (p *commitPlan) writeHeads(t *txn) {
	g := p.state.generation
	if len(p.heads) > 0 {
		t.require(stillAt(kindGeneration, g.revision))
	}
	now := group.Mark{Generation: g.value.Number, Revision: p.state.revision}
	for name, version := range p.heads {
		t.require(stillAt(headKey(name), p.state.heads[name.Owner][name.Label].revision))
		t.do(put(headKey(name), NameHead{Version: version, Written: now, History: g.value.History, BehindMS: g.value.BehindMS}))
	}
}
