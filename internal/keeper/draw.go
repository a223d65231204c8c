package keeper

import (
	"cmp"
	"context"
	"crypto/rand"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/census"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/merkle"
	"github.com/ferrowood/holdfast/internal/placement"
	"github.com/ferrowood/holdfast/internal/slot"
	"github.com/ferrowood/holdfast/internal/wire"
)

// An operator that could draw hosts again and again would in the end get its own,
// for a copy that others then count on. So no draw is free to repeat:
//
//   - A large file's hosts follow from its entry and the keepers' secret.
//   - A shared group's follow from one of a few keys, which changes only once
//     files have been committed under it.
//   - A host is passed over for what a keeper has seen, or else the group is marked
//     as that operator's choice, and no other operator's store counts on it.
//
// journal/no-second-draw.md has the reasons.

// keyOf returns the key that draws the hosts of a file in a group of its own.
func (k *Keeper) keyOf(ctx context.Context, entry slot.Entry) (placement.Key, error) {
	shared, err := k.catalog.Secret(ctx)
	if err != nil {
		return placement.Key{}, k.unavailable()
	}
	return placement.Key(merkle.Sum(entry.Append(append([]byte("holdfast draw v1"), shared[:]...)))), nil
}

// sharedKey draws the hosts of one shared group after another.
type sharedKey struct {
	key    placement.Key
	filled float64 // committed under it, in groups
}

// keyLife is how much of a group is committed before a key changes. It is under
// one, as a group may be closed with gaps, and the next should have other hosts.
const keyLife = 0.5

func newSharedKey() (s sharedKey) {
	rand.Read(s.key[:])
	return s
}

// fill records a commit in a group that was drawn with key.
func (s *sharedKey) fill(key placement.Key, groups float64) {
	if key != s.key {
		return
	}
	if s.filled += groups; s.filled >= keyLife {
		*s = newSharedKey()
	}
}

func (d *desk) key(num int) placement.Key {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.keys[num].key
}

// inUse reports whether a key's last group still gives out places.
func (d *desk) inUse(num int) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, g := range d.groups {
		if g.forAnyone() && g.keyNum == num && !g.closed {
			return true
		}
	}
	return false
}

// keysByUse returns the numbers of the shared keys: first the idle ones; then those
// whose groups are full but have stores under way, as a burst should spread over more
// hosts; and last those in use, the longest unused first.
func (d *desk) keysByUse() []int {
	d.mu.Lock()
	defer d.mu.Unlock()
	var tickets [maxShared]int
	var lastUsed [maxShared]time.Time
	for _, g := range d.groups {
		if !g.forAnyone() {
			continue
		} else if tickets[g.keyNum] += g.tickets; !g.closed {
			lastUsed[g.keyNum] = g.lastUsed
		}
	}
	return slices.SortedStableFunc(slices.Values(indexes(maxShared)), func(a, b int) int {
		return cmp.Or(lastUsed[a].Compare(lastUsed[b]), tickets[a]-tickets[b])
	})
}

// grade is how good a host is for a new store. Less is better.
type grade int

const (
	goodHost    grade = iota
	slowHost          // it answers late
	failingHost       // it has failed this keeper's test; see hostcheck.go
	unusableHost
)

// wish is what a store asks of its hosts.
type wish struct {
	room  int64
	avoid []identity.ID
	// insist means that the operator would rather have a copy that nobody else
	// counts on than a host that it avoids.
	insist bool
}

func (w wish) avoids(h *census.Host) bool { return slices.Contains(w.avoid, h.Record.Peer.ID) }

// plain returns the wish without what rests on the operator's word.
func (w wish) plain() wish { return wish{room: w.room} }

// gradeOf returns how well a host would serve a wish.
func (k *Keeper) gradeOf(h *census.Host, w wish) grade {
	switch {
	case !h.Answering() || h.Pulse.Crowded || h.Pulse.Free < w.room || w.avoids(h):
		return unusableHost
	case k.hostChecks.failing(h.Num, k.deadline):
		return failingHost
	case h.Standing() != wire.Good:
		return slowHost
	}
	return goodHost
}

// worstSeat returns the grade of the worst of a group's hosts.
func (k *Keeper) worstSeat(v *census.View, rec *group.Record, w wish) (worst grade) {
	for _, seat := range rec.Seats {
		worst = max(worst, k.gradeOf(v.Host(seat.Host), w))
	}
	return worst
}

// choose returns count hosts to join those seated, and how little it had to settle
// for: unusableHost if there are too few.
func (k *Keeper) choose(v *census.View, key placement.Key, w wish, seated []placement.Host, count int, except []group.HostNum) ([]placement.Host, grade) {
	for worst := range unusableHost {
		if hosts, ok := v.Pool.Choose(key, v.Limits, seated, count, func(h placement.Host) bool {
			return k.gradeOf(v.Host(h.Num), w) <= worst && !slices.Contains(except, h.Num)
		}); ok {
			return hosts, worst
		}
	}
	return nil, unusableHost
}

// draw is [Keeper.choose] for a whole group.
func (k *Keeper) draw(v *census.View, key placement.Key, w wish) ([]placement.Host, grade) {
	return k.choose(v, key, w, nil, k.cfg.Settings.Code.N, nil)
}

// enoughHosts reports whether a group could be opened now.
func (k *Keeper) enoughHosts(v *census.View) bool {
	_, worst := k.draw(v, placement.Key{}, wish{room: slot.Align})
	return worst != unusableHost
}

// avoidsAny reports whether a draw has a host that the operator would avoid.
func (w wish) avoidsAny(v *census.View, hosts []placement.Host) bool {
	return slices.ContainsFunc(hosts, func(h placement.Host) bool { return w.avoids(v.Host(h.Num)) })
}

// countUnfilled finds the shelves that must not lower their hosts' weights, lest an
// operator change a draw by opening groups and leaving them empty.
func (k *Keeper) countUnfilled(v *census.View) {
	for _, id := range k.ledger.unrolledGroups() {
		if rec, ok := k.catalog.Group(id); ok && rec.Contents.Files == 0 {
			for _, seat := range rec.Seats {
				v.Host(seat.Host).Unfilled++
			}
		}
	}
}
