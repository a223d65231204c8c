package intake

import (
	"cmp"
	"context"
	"crypto/rand"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/merkle"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/placement"
	"github.com/ferrowood/holdfast/internal/keeper/view"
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
func (s *Service) keyOf(ctx context.Context, entry slot.Entry) (placement.Key, error) {
	shared, err := s.Catalog.Secret(ctx)
	if err != nil {
		return placement.Key{}, s.Unavailable()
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

func (tt *ticketTable) key(num int) placement.Key {
	tt.mu.Lock()
	defer tt.mu.Unlock()
	return tt.keys[num].key
}

// inUse reports whether a key's last group of a term still gives out places.
func (tt *ticketTable) inUse(num int, term settings.Term) bool {
	tt.mu.Lock()
	defer tt.mu.Unlock()
	for _, g := range tt.groups {
		if g.forAnyone() && g.keyNum == num && g.term == term && !g.closed {
			return true
		}
	}
	return false
}

// keysByUse returns the numbers of the shared keys: first the idle ones; then those
// whose groups are full but have stores under way, as a burst should spread over more
// hosts; and last those in use, the longest unused first.
func (tt *ticketTable) keysByUse(term settings.Term) []int {
	tt.mu.Lock()
	defer tt.mu.Unlock()
	var tickets [maxShared]int
	var lastUsed [maxShared]time.Time
	for _, g := range tt.groups {
		if !g.forAnyone() || g.term != term {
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
	failingHost       // it has failed this keeper's test, or misses its pings; see hostcheck.go and prompt.go
	unusableHost
)

// constraints are what a store asks of its hosts.
type constraints struct {
	code  erasure.Code
	term  settings.Term
	room  int64
	avoid []identity.ID
	// insist means that the operator would rather have a copy that nobody else
	// counts on than a host that it avoids.
	insist bool
	// noGuests means that the operator avoids every guest too, but for those in guests.
	noGuests bool
	guests   []group.HostNum
	// seat is the index of the one seat that is being filled, or nil for a whole group.
	seat *int
}

func (w constraints) fitsSeat(h placement.Host) bool {
	return w.seat == nil || h.MaySit(w.code, *w.seat)
}

func (w constraints) avoids(h *view.Host) bool {
	return w.noGuests && h.Guest && !slices.Contains(w.guests, h.Num) || slices.Contains(w.avoid, h.Record.Peer.ID)
}

func (w constraints) avoidsNobody() bool { return len(w.avoid) == 0 && !w.noGuests }

// withoutAvoid returns the constraints without what rests on the operator's word.
func (w constraints) withoutAvoid() constraints {
	return constraints{code: w.code, term: w.term, room: w.room}
}

// gradeOf returns how well a host meets some constraints.
func (s *Service) gradeOf(h *view.Host, w constraints) grade {
	switch {
	case !h.Answering() || h.Status.Crowded || !s.hasRoom(h, w) || w.avoids(h):
		return unusableHost
	case s.hostChecks.failing(h.Num, s.Deadline):
		return failingHost
	case h.Standing() != api.Good:
		return slowHost
	}
	return goodHost
}

func (s *Service) hasRoom(h *view.Host, w constraints) bool {
	room := s.View().Room
	return room.ForStores(h, h.Status.Free) >= w.room+w.keptForPermanent(room, h)
}

// limitsAmongFit returns the tightest limits under which the hosts that answer, have room and do not fail stores can fill
// some seats. Neither load nor an operator's word loosens them, nor a host that the keepers have yet to hear.
func (s *Service) limitsAmongFit(v *view.View, key placement.Key, w constraints, seated []placement.Host, count int) (placement.Limits, bool) {
	for h := range v.All() {
		if h.Record.Standing == api.Good && !h.Guest && h.StatusAt.IsZero() {
			return v.Limits, false
		}
	}
	return v.Limits.LeastThatFill(w.code, func(l placement.Limits) bool {
		_, ok := v.Pool.Choose(key, l, seated, count, func(h placement.Host) bool {
			return s.hasRoom(v.Host(h.Num), w) && !s.hostChecks.failing(h.Num, s.Deadline) && w.fitsSeat(h)
		})
		return ok
	})
}

// Limits returns those under which a group would be opened now.
func (s *Service) Limits(v *view.View) placement.Limits {
	code := s.CodeForNewFiles()
	limits, _ := s.limitsAmongFit(v, placement.Key{}, constraints{code: code, room: slot.Align}, nil, code.N)
	return limits
}

// worstSeat returns the grade of the worst of an open group's hosts.
func (s *Service) worstSeat(v *view.View, rec *group.Record, w constraints) grade {
	worst := s.promptness(rec)
	for _, seat := range rec.Seats {
		worst = max(worst, s.gradeOf(v.Host(seat.Host), w))
	}
	return worst
}

// choose returns count hosts to join those seated, and how little it had to settle
// for: unusableHost if there are too few.
func (s *Service) choose(v *view.View, key placement.Key, w constraints, seated []placement.Host, count int, except []group.HostNum) ([]placement.Host, grade) {
	fill := func(worst grade, limits ...placement.Limits) []placement.Host {
		for _, l := range limits {
			if hosts, ok := v.Pool.Choose(key, l, seated, count, func(h placement.Host) bool {
				return s.gradeOf(v.Host(h.Num), w) <= worst && w.fitsSeat(h) && !slices.Contains(except, h.Num)
			}); ok {
				return hosts
			}
		}
		return nil
	}
	code := w.code
	for worst := range failingHost {
		if hosts := fill(worst, v.Limits.StrictFirst(code)...); hosts != nil {
			return hosts, worst
		}
	}
	// Older hosts that fail stores must not stop them. Newcomers may stand in for those, with as many seats as a file can spare.
	failing := fill(failingHost, v.Limits.StrictFirst(code)...)
	if lax := v.Limits; lax.Newcomers < code.N-code.K && (failing != nil || len(w.avoid)+len(except) > 0) {
		lax.Newcomers = code.N - code.K
		if hosts := fill(slowHost, lax); hosts != nil {
			return hosts, slowHost
		}
	}
	if limits, ok := s.limitsAmongFit(v, key, w, seated, count); ok {
		if hosts := fill(slowHost, limits.StrictFirst(code)...); hosts != nil {
			return hosts, slowHost
		}
	}
	if failing != nil {
		return failing, failingHost
	}
	// The limits are as tight as all hosts allow, so hosts that fail one operator alone could stop its stores for good. Its own
	// copy is spread as widely as the other hosts allow, if that leaves no region over half of the seats that a file can spare.
	for seats := v.Limits.PerRegion + 1; w.insist && len(w.avoid) > 0 && seats <= placement.OneOwner(code); seats++ {
		if hosts := fill(slowHost, v.Limits.WithRegionsOf(seats).StrictFirst(code)...); hosts != nil {
			return hosts, slowHost
		}
	}
	return nil, unusableHost
}

// draw is [Service.choose] for a whole group.
func (s *Service) draw(v *view.View, key placement.Key, w constraints) ([]placement.Host, grade) {
	return s.choose(v, key, w, nil, w.code.N, nil)
}

// avoidsAny reports whether a draw has a host that the operator would avoid.
func (w constraints) avoidsAny(v *view.View, hosts []placement.Host) bool {
	return slices.ContainsFunc(hosts, func(h placement.Host) bool { return w.avoids(v.Host(h.Num)) })
}
