package keeper

import (
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/census"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/settings"
	"github.com/ferrowood/holdfast/internal/wire"
)

const (
	// callBacksPerMachine, in a grace, lets a large machine's hosts all join at once.
	callBacksPerMachine = 1024
	// changesPerHost, in a grace, is enough for an address that changes often.
	changesPerHost = 4

	// A keeper pings every host that has joined, so those with no seat are limited:
	// to about what it keeps connections for, and in all to a little over the target's
	// 40,000, which have no seat when a network begins or its catalog is lost.
	seatlessPerKeeper = 10_000
	maxSeatless       = 50_000
)

// joinMeter bounds what joins can make a keeper dial, write and watch.
type joinMeter struct {
	retry     time.Duration
	callBacks *ration[string]      // by machine
	changes   *ration[identity.ID] // of a record that a host has already

	mu       sync.Mutex
	counted  time.Duration  // of the view that the rest is from
	seatless map[string]int // by machine: hosts that have no seat and are not gone, and applicants since
	total    int
}

func newJoinMeter(d settings.Deadline) *joinMeter {
	return &joinMeter{
		retry:     2 * d.Beat(),
		callBacks: newRation[string](callBacksPerMachine, d.Grace()),
		changes:   newRation[identity.ID](changesPerHost, d.Grace()),
		seatless:  map[string]int{},
	}
}

// admitCallBack refuses a machine that has had the keeper dial too often.
func (m *joinMeter) admitCallBack(machine string, now time.Time) error {
	if !m.callBacks.take(machine, now) {
		return m.busy("too many hosts are joining from this address; it may try again soon")
	}
	return nil
}

// admitChange refuses a host that has had its record rewritten too often.
func (m *joinMeter) admitChange(id identity.ID, now time.Time) error {
	if !m.changes.take(id, now) {
		return m.busy("this host has changed its address or region too often; it may try again soon")
	}
	return nil
}

// admitSeatless refuses one more host when too many hold nothing. Past the limit there
// is as much room again for each machine's first, so that a flood from a few
// addresses shuts out only those.
func (m *joinMeter) admitSeatless(v *census.View, machine string) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.counted != v.Counted {
		m.counted, m.total = v.Counted, 0
		clear(m.seatless)
		for h := range v.All() {
			if h.Shelves == 0 && !h.Retired() {
				m.seatless[h.Machine]++
				m.total++
			}
		}
	}
	limit := min(seatlessPerKeeper*max(1, len(v.Working)), maxSeatless)
	if m.total >= 2*limit || m.total >= limit && m.seatless[machine] > 0 {
		return m.busy("too many hosts are waiting for their first shelf; this one may try again later")
	}
	m.seatless[machine]++
	m.total++
	return nil
}

func (m *joinMeter) busy(why string) error {
	return &wire.Error{Code: wire.Busy, Message: why, RetryAfter: m.retry}
}
