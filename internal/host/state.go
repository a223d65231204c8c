package host

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/merkle"
	"github.com/ferrowood/holdfast/internal/host/traffic"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

const (
	// The file holds a BLAKE3 hash, and then the state in CBOR.
	stateFile    = "memory"
	maxStateSize = 4 << 20 // mostly revocations, which fit a message of 1 MiB
	// maxDamagedSaved keeps the file readable however many shelves a keeper has made
	// seem damaged. The scrub finds the rest again.
	maxDamagedSaved = 1 << 14
)

// state is all that a host keeps on disk besides its shelves. The host can start without it.
type state struct {
	Set      identity.SignedSet `cbor:"1,keyasint"`
	Keepers  []rpc.Peer         `cbor:"2,keyasint"`
	Revoked  identity.Revoked   `cbor:"3,keyasint"`
	Mark     *api.SignedMark    `cbor:"4,keyasint"` // the highest seen
	Tally    *api.SignedTally   `cbor:"5,keyasint"` // the last that a keeper gave it
	Scrubbed group.ShelfID      `cbor:"6,keyasint"` // the last shelf that the scrub finished
	Damaged  []group.ShelfID    `cbor:"7,keyasint"` // to be scrubbed first after a restart

	Untrashed uint64 `cbor:"8,keyasint"` // the admin's last order that was obeyed
	Limit     int64  `cbor:"9,keyasint"` // on its space, to tell when the volunteer has lowered it

	Beside []group.ShelfID `cbor:"12,keyasint,omitempty"` // made while the host had another shelf of their group; the oldest first

	Ordered []group.ShelfID `cbor:"14,keyasint,omitempty"` // that keepers want scrubbed, in turn; the first is being read

	Charges map[uint8]identity.Signed[api.ChargePage] `cbor:"30,keyasint,omitempty"` // if it has been a witness; never changed in place

	Overruled []identity.SignedSet `cbor:"98,keyasint,omitempty"` // see [identity.Trust.Overruled]

	// For the host's owner.
	Month   traffic.Month `cbor:"20,keyasint,omitzero"`
	Slots   int64         `cbor:"25,keyasint,omitempty"` // about how many the host holds
	Reached time.Time     `cbor:"21,keyasint,omitzero"`  // by a keeper, last
	Moved   []Moved       `cbor:"22,keyasint,omitempty"`
}

// savedState guards the state, and writes it to disk when asked.
type savedState struct {
	fs     disk.FS
	trust  *identity.Trust
	urgent chan struct{} // signals a change that should be saved now

	saving       chan struct{}             // a lock that a caller can give up on, if the disk hangs
	saved        []byte                    // what the state file has
	marks        *markWriter               // nil unless the next mark may be written in place
	writingSince atomic.Pointer[time.Time] // nil between writes

	mu      sync.Mutex
	current state
	mark    group.Mark // what current.Mark says
}

// loadState reads the state from a disk, and starts afresh if it cannot.
func loadState(fsys disk.FS, trust *identity.Trust, log *slog.Logger) *savedState {
	m := &savedState{fs: fsys, trust: trust, urgent: make(chan struct{}, 1), saving: make(chan struct{}, 1)}
	data, err := disk.ReadFile(fsys, stateFile, maxStateSize)
	if err == nil {
		m.current, err = decodeState(data)
	}
	if err == nil {
		if err = m.current.applyMarkFile(fsys, data); err != nil {
			m.current.Tally = nil // It may have lost a mark, so it must not count as a witness that remembers.
		}
	}
	if err != nil && !disk.IsMissing(err) {
		log.Warn("starting without all of the host's saved state", "error", err)
	}
	m.saved = data
	// These fail only on another network's disk.
	_, _ = trust.Revoke(m.current.Revoked...)
	_, _ = trust.Adopt(m.current.Set)
	_, _ = trust.Adopt(m.current.Overruled...)
	m.current.Set, m.current.Overruled = trust.SignedSet(), trust.Overruled()
	m.reopenMark()
	return m
}

// KnownKeepers returns the keepers and the set that the host in a folder last heard of, if any.
func KnownKeepers(dataDir string) ([]rpc.Peer, identity.SignedSet) {
	data, _ := disk.ReadFile(disk.ReadOnly(dataDir), stateFile, maxStateSize)
	r, _ := decodeState(data)
	return r.Keepers, r.Set
}

func decodeState(data []byte) (r state, err error) {
	if err := decodeWithChecksum(data, &r); err != nil {
		return state{}, err
	}
	return r, nil
}

func withChecksum(v any) []byte {
	body := codec.MustMarshal(v)
	sum := merkle.Sum(body)
	return append(sum[:], body...)
}

func decodeWithChecksum(data []byte, into any) error {
	const n = merkle.HashSize
	if len(data) < n || merkle.Sum(data[n:]) != [n]byte(data) {
		return errors.New("its checksum is wrong")
	}
	return codec.Unmarshal(data[n:], into)
}

func (m *savedState) save() error { return m.saveWithin(context.Background(), false) }

// saveWithin makes the state durable: in the mark file if that is allowed and will do, and otherwise in a new state file.
func (m *savedState) saveWithin(ctx context.Context, inPlace bool) error {
	select {
	case m.saving <- struct{}{}:
		defer func() { <-m.saving }()
	case <-ctx.Done():
		return ctx.Err()
	}
	m.writingSince.Store(new(time.Now()))
	defer m.writingSince.Store(nil)
	now := m.get()
	if inPlace && m.marks != nil && m.marks.write(now) == nil {
		return nil
	}
	data := withChecksum(now)
	if !inPlace && bytes.Equal(data, m.saved) { // A mark needs more: the process that wrote the file may have died before its sync.
		return nil
	}
	m.saved, m.marks = nil, nil // After an error the disk may have either file.
	err := disk.WriteFile(m.fs, stateFile, data)
	if err == nil {
		m.saved, m.marks = data, newMarkWriter(m.fs, now, data)
	}
	return err
}

func (m *savedState) get() state {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.current
}

func (m *savedState) update(change func(*state)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	change(&m.current)
}

// adopt obeys a set if it is newer, now and after a restart.
func (m *savedState) adopt(set identity.SignedSet) error {
	changed, err := m.trust.Adopt(set)
	// Update even if nothing changed: a concurrent call that made the change may not have got this far.
	m.update(func(r *state) { r.Set, r.Overruled = m.trust.SignedSet(), m.trust.Overruled() })
	if changed {
		signal(m.urgent)
	}
	return err
}

// learn records which keepers are working, and their addresses, as a keeper has listed them.
func (m *savedState) learn(keepers []rpc.Peer) {
	m.update(func(r *state) {
		if len(keepers) > 0 && !slices.Equal(keepers, r.Keepers) {
			r.Keepers = keepers
			signal(m.urgent)
		}
	})
}

// revoke stops trusting some keys, now and after a restart.
func (m *savedState) revoke(lists ...identity.Signed[identity.Revocations]) error {
	changed, err := m.trust.Revoke(lists...)
	// Update even if nothing changed: a concurrent call that made the change may not have got this far.
	m.update(func(r *state) { r.Revoked = m.trust.Revocations() })
	if changed {
		m.reopenMark()
		signal(m.urgent)
	}
	return err
}

// keepTally replaces the host's tally with a keeper's. A keeper sends one only after reading the host's, so
// a tally signed by a stolen key cannot block later ones.
func (m *savedState) keepTally(signed *api.SignedTally) {
	if _, ok := signed.Open(m.trust); ok {
		m.update(func(r *state) { r.Tally = signed })
		signal(m.urgent)
	}
}

// keepCharges replaces each page that is older than a keeper's, or whose signer is no keeper any more.
func (m *savedState) keepCharges(pages []identity.Signed[api.ChargePage]) {
	for _, signed := range pages[:min(len(pages), api.ChargePages)] {
		page, err := signed.Open(m.trust)
		if err != nil {
			continue
		}
		m.update(func(r *state) {
			old, _ := r.Charges[page.Number].Peek()
			if page.Changed.Compare(old.Changed) <= 0 {
				if _, err := r.Charges[page.Number].Open(m.trust); err == nil {
					return
				}
			}
			all := map[uint8]identity.Signed[api.ChargePage]{}
			maps.Copy(all, r.Charges)
			all[page.Number], r.Charges = signed, all
		})
	}
}

// markAfter returns the host's mark if it is of a later generation, and else nil.
func (m *savedState) markAfter(generation uint64) *api.SignedMark {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.mark.Generation <= generation {
		return nil
	}
	return m.current.Mark
}

// noteMark remembers a mark if it is the highest so far, and signed by a keeper that
// has not been revoked. A new revision can wait to be saved; a new generation cannot.
func (m *savedState) noteMark(mark group.Mark, signed api.SignedMark) {
	m.raiseMark(mark, signed, false)
}

// raiseMark is [savedState.noteMark], and spares a mark whose signature was checked a second check.
func (m *savedState) raiseMark(mark group.Mark, signed api.SignedMark, checked bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.current.Mark != nil && mark.Compare(m.mark) <= 0 {
		return
	} else if !checked {
		if _, err := openMark(signed, m.trust); err != nil {
			return
		}
	}
	if mark.Generation != m.mark.Generation {
		signal(m.urgent)
	}
	m.mark, m.current.Mark = mark, &signed
}

func (m *savedState) highestMark() group.Mark {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.mark
}

// replaceMark is [savedState.noteMark] for the mark that a working keeper sends, which it does only after
// checking the host's. It also discards a removed keeper's mark, which could otherwise block all later
// ones.
func (m *savedState) replaceMark(mark group.Mark, signed api.SignedMark) {
	m.discardVoidMark()
	m.noteMark(mark, signed)
}

func (m *savedState) discardVoidMark() {
	m.update(func(r *state) {
		if r.Mark != nil && r.Mark.Void(m.trust) {
			m.mark, r.Mark = group.Mark{}, nil
		}
	})
}

// saveMark returns nil once the disk has a working keeper's mark, or a later one. It fails at once while
// an earlier write has taken longer than limit, since keepers replace a witness that refuses, and wait for one that is silent.
func (m *savedState) saveMark(ctx context.Context, signed *identity.Signed[group.Mark], limit time.Duration) error {
	mark, err := signed.Open(m.trust)
	if err != nil {
		return err
	}
	m.discardVoidMark()
	m.raiseMark(mark, api.SignedMark{Mark: signed}, true)
	if since := m.writingSince.Load(); since != nil && time.Since(*since) > limit {
		return errors.New("this host's disk hangs")
	}
	return m.saveWithin(ctx, true)
}

// reopenMark forgets a mark whose signer has been revoked. No keeper would believe that mark, and it would
// block the ones that they do believe.
func (m *savedState) reopenMark() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.current.Mark == nil {
		return
	}
	var err error
	if m.mark, err = openMark(*m.current.Mark, m.trust); err != nil {
		m.mark, m.current.Mark = group.Mark{}, nil
	}
}

func openMark(signed api.SignedMark, trust *identity.Trust) (group.Mark, error) {
	mark, _, err := signed.OpenPast(trust)
	return mark, err
}
