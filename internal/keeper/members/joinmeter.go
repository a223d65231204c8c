package members

import (
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/recent"
)

const (
	// callBacksPerMachine, in a grace, lets a large machine's hosts all join at once.
	callBacksPerMachine = 1024
	// maxJoining bounds the call backs under way, which outlive their callers, to 56 MiB. There is
	// as much room again for the first of each machine, and hosts with seats have room for one each.
	maxJoining = 2048
	// changesPerHost, in a grace, is enough for an address that changes often.
	changesPerHost = 4

	// A keeper pings every host that has joined, so those with no seat are limited:
	// to about what it keeps connections for, and in all to a little over the next target's
	// 100,000, which have no seat when a network begins or its catalog is lost.
	seatlessPerKeeper = 10_000
	maxSeatless       = 125_000
)

// joinMeter bounds what joins can make a keeper dial, write and ping.
type joinMeter struct {
	retry     time.Duration
	callBacks *recent.Limiter[string]      // by machine
	changes   *recent.Limiter[identity.ID] // of the records of hosts that have joined before

	mu         sync.Mutex
	counted    time.Duration  // of the view that the rest is from
	seatless   map[string]int // by machine: hosts that have no seat and are not gone, and applicants since
	total      int
	joining    map[string]int // call backs under way: by machine, or by key for a host with seats
	allJoining int
	recording  map[identity.ID]bool // the joins that are being written to the catalog
}

func newJoinMeter(d settings.Deadline) *joinMeter {
	return &joinMeter{
		retry:     d.Prompt(),
		callBacks: recent.NewLimiter[string](callBacksPerMachine, d.Grace()),
		changes:   recent.NewLimiter[identity.ID](changesPerHost, d.Grace()),
		seatless:  map[string]int{},
		joining:   map[string]int{},
		recording: map[identity.ID]bool{},
	}
}

// admitCallBack refuses a machine that has had the keeper dial too often.
func (m *joinMeter) admitCallBack(machine string, now time.Time) error {
	if !m.callBacks.Take(machine, now) {
		return m.busy("too many hosts are joining from this address; it may try again soon")
	}
	return nil
}

// beginJoin refuses a join when too many are under way. Otherwise end must be called.
func (m *joinMeter) beginJoin(name string, hasSeats bool) (end func(), _ error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.allJoining >= maxJoining && m.joining[name] > 0 || m.allJoining >= 2*maxJoining && !hasSeats {
		return nil, m.busy("too many hosts are joining at once; this one may try again soon")
	}
	m.joining[name]++
	m.allJoining++
	return func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.allJoining--
		if m.joining[name]--; m.joining[name] == 0 {
			delete(m.joining, name)
		}
	}, nil
}

const stillRecording = "the keepers have yet to record this host, as many are joining; it may ask again soon"

// beginRecord refuses a join when too many are waiting for the catalog, or one of the same host is. Otherwise end must be called.
func (m *joinMeter) beginRecord(id identity.ID) (end func(), _ error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.recording[id] || len(m.recording) >= 2*maxJoining {
		return nil, m.busy(stillRecording)
	}
	m.recording[id] = true
	return func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		delete(m.recording, id)
	}, nil
}

func (m *joinMeter) isRecording(id identity.ID) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.recording[id]
}

// admitChange refuses a host that has had its record rewritten too often.
func (m *joinMeter) admitChange(id identity.ID, now time.Time) error {
	if !m.changes.Take(id, now) {
		return m.busy("this host has changed its address or region too often; it may try again soon")
	}
	return nil
}

// admitSeatless refuses a new host when too many hold nothing. Past the limit, there is as much
// room again for the first host of each machine, so that a flood from a few addresses shuts out
// only those addresses.
func (m *joinMeter) admitSeatless(v *view.View, machine string) error {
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
	return &rpc.Error{Code: rpc.Busy, Message: why, RetryAfter: m.retry}
}
