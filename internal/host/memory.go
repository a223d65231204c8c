package host

import (
	"bytes"
	"errors"
	"log/slog"
	"slices"
	"sync"

	"github.com/ferrowood/holdfast/internal/codec"
	"github.com/ferrowood/holdfast/internal/disk"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/merkle"
	"github.com/ferrowood/holdfast/internal/wire"
)

const (
	// The file is a recollection in CBOR, after its BLAKE3.
	memoryFile = "memory"
	maxMemory  = 4 << 20 // mostly revocations, which fit a message of 1 MiB
	// maxDamagedSaved keeps the file readable however many shelves a keeper has made
	// seem damaged. The scrub finds the rest again.
	maxDamagedSaved = 1 << 14
)

// recollection is all that a host keeps besides its shelves. It can do without.
type recollection struct {
	Set      identity.SignedSet
	Keepers  []wire.Peer
	Revoked  identity.Revoked
	Mark     *wire.SignedMark // the highest seen
	Scrubbed group.ShelfID    // the last shelf that the scrub finished
	Damaged  []group.ShelfID  // to be scrubbed first after a restart

	Untrashed uint64 // the admin's last order that was obeyed
	Limit     int64  // on its space, to tell when the volunteer has lowered it
}

// memory holds a recollection, and writes it down when asked.
type memory struct {
	fs     disk.FS
	trust  *identity.Trust
	urgent chan struct{} // signals a change that should be saved now

	saving sync.Mutex
	saved  []byte

	mu   sync.Mutex
	now  recollection
	mark group.Mark // what now.Mark says
}

// recall reads the memory on a disk, and starts afresh if it cannot.
func recall(fsys disk.FS, trust *identity.Trust, log *slog.Logger) *memory {
	m := &memory{fs: fsys, trust: trust, urgent: make(chan struct{}, 1)}
	data, err := disk.ReadFile(fsys, memoryFile, maxMemory)
	if err == nil {
		m.now, err = decodeRecollection(data)
	}
	if err != nil && !disk.IsMissing(err) {
		log.Warn("starting without the host's memory", "error", err)
	}
	m.saved = data
	// These fail only on another network's disk.
	_, _ = trust.Revoke(m.now.Revoked...)
	_, _ = trust.Adopt(m.now.Set)
	m.now.Set = trust.SignedSet()
	m.reopenMark()
	return m
}

// KnownKeepers returns the keepers and the set that the host in a folder last heard of, if any.
func KnownKeepers(dataDir string) ([]wire.Peer, identity.SignedSet) {
	data, _ := disk.ReadFile(disk.ReadOnly(dataDir), memoryFile, maxMemory)
	r, _ := decodeRecollection(data)
	return r.Keepers, r.Set
}

func decodeRecollection(data []byte) (r recollection, err error) {
	const n = merkle.HashSize
	if len(data) < n || merkle.Sum(data[n:]) != [n]byte(data) {
		return r, errors.New("its checksum is wrong")
	}
	if err := codec.Unmarshal(data[n:], &r); err != nil {
		return recollection{}, err
	}
	return r, nil
}

func (m *memory) save() error {
	m.saving.Lock()
	defer m.saving.Unlock()
	body := codec.MustMarshal(m.get())
	sum := merkle.Sum(body)
	data := append(sum[:], body...)
	if bytes.Equal(data, m.saved) {
		return nil
	}
	err := disk.WriteFile(m.fs, memoryFile, data)
	if err == nil {
		m.saved = data
	}
	return err
}

func (m *memory) get() recollection {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.now
}

func (m *memory) update(change func(*recollection)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	change(&m.now)
}

// adopt obeys a set if it is newer, now and after a restart.
func (m *memory) adopt(set identity.SignedSet) error {
	changed, err := m.trust.Adopt(set)
	// Even if nothing changed: whoever changed it may not have got this far.
	m.update(func(r *recollection) { r.Set = m.trust.SignedSet() })
	if changed {
		nudge(m.urgent)
	}
	return err
}

// learn takes a keeper's word for which keepers are working, and where.
func (m *memory) learn(keepers []wire.Peer) {
	m.update(func(r *recollection) {
		if len(keepers) > 0 && !slices.Equal(keepers, r.Keepers) {
			r.Keepers = keepers
			nudge(m.urgent)
		}
	})
}

// revoke stops trusting some keys, now and after a restart.
func (m *memory) revoke(lists ...identity.Signed[identity.Revocations]) error {
	changed, err := m.trust.Revoke(lists...)
	// Even if nothing changed: whoever changed it may not have got this far.
	m.update(func(r *recollection) { r.Revoked = m.trust.Revocations() })
	if changed {
		m.reopenMark()
		nudge(m.urgent)
	}
	return err
}

// see remembers a mark if it is the highest so far, and signed by a keeper that
// has not been revoked. A new revision can wait to be saved; a new generation cannot.
func (m *memory) see(mark group.Mark, signed wire.SignedMark) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.now.Mark != nil && mark.Compare(m.mark) <= 0 {
		return
	}
	if _, err := openMark(signed, m.trust); err != nil {
		return
	}
	if mark.Generation != m.mark.Generation {
		nudge(m.urgent)
	}
	m.mark, m.now.Mark = mark, &signed
}

// supersede is [memory.see] for a working keeper's own mark, which it sends only
// once it has checked ours. That replaces any mark of a removed keeper, which could
// otherwise stand in the way of all later ones.
func (m *memory) supersede(mark group.Mark, signed wire.SignedMark) {
	m.update(func(r *recollection) {
		if r.Mark != nil && r.Mark.Void(m.trust) {
			m.mark, r.Mark = group.Mark{}, nil
		}
	})
	m.see(mark, signed)
}

// reopenMark forgets a mark whose signer has been revoked. No keeper would
// believe it, and it would stand in the way of those that they do believe.
func (m *memory) reopenMark() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.now.Mark == nil {
		return
	}
	var err error
	if m.mark, err = openMark(*m.now.Mark, m.trust); err != nil {
		m.mark, m.now.Mark = group.Mark{}, nil
	}
}

func openMark(signed wire.SignedMark, trust *identity.Trust) (group.Mark, error) {
	mark, _, err := signed.OpenPast(trust)
	return mark, err
}
