package storm

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/swarm"
)

// ledger is the drill's own record of who holds each slot. A slot is lost from
// the moment that the drill takes its host away, whatever the keepers say. It
// does no I/O, and is safe for concurrent use.
type ledger struct {
	grace time.Duration

	mu       sync.Mutex
	files    map[string]*holding  // by content ID; nil until the file is first reported
	departed map[string]time.Time // by host
	heals    []heal
	taken    map[string]int // slots moved off each host while it was there, or inside its grace
}

type holding struct {
	hosts []string           // by index
	said  []swarm.SlotReport // likewise: the keepers' last word, kept only to explain a wait
	// slotBytes leaves out padding and trees, which would flatter the product's
	// bytes per lost byte.
	slotBytes int64
	files     int // that it stands for
}

type slotID struct {
	cid   string
	index int
}

type heal struct {
	slotID
	onto  string
	bytes int64
	files int
	short int // the slots that its file lacked, itself among them
	took  time.Duration
}

func newLedger(deadline time.Duration) *ledger {
	return &ledger{grace: deadline / 6, files: map[string]*holding{}, departed: map[string]time.Time{}, taken: map[string]int{}}
}

// expect records that a file has been acknowledged.
func (l *ledger) expect(cid string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if _, known := l.files[cid]; !known {
		l.files[cid] = nil
	}
}

// depart records the loss of a host and all that it holds.
func (l *ledger) depart(host string, at time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.departed[host] = at
}

// observe takes in what the keepers had said of a file by now, and reports
// whether any of its slots has moved.
func (l *ledger) observe(now time.Time, r swarm.FileReport) (moved bool) {
	return l.observeGroup(now, r, 1)
}

// observeGroup is observe for a report that stands for several files.
func (l *ledger) observeGroup(now time.Time, r swarm.FileReport, files int) (moved bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !isComplete(r) {
		return false
	}
	f := l.files[r.CID]
	if f == nil {
		f = &holding{hosts: make([]string, r.N), slotBytes: (r.Size + int64(r.K) - 1) / int64(r.K), files: files}
		for i, s := range r.Slots {
			f.hosts[i] = s.Host
		}
		l.files[r.CID] = f
	}
	f.said = r.Slots
	otherCopy, short := l.isOtherCopy(f, r), l.countGone(f.hosts)
	for i, s := range r.Slots {
		old := f.hosts[i]
		lostAt, lost := l.departed[old]
		healedAt, healed := l.healedBy(now, lostAt, s)
		switch {
		case s.Host == old:
			continue
		case !lost && otherCopy:
		case !lost:
			l.taken[old] += f.files
		case !healed:
			continue // The clock runs on from the first loss.
		default:
			l.heals = append(l.heals, heal{slotID{r.CID, i}, s.Host, f.slotBytes, f.files, short, healedAt.Sub(lostAt)})
			if healedAt.Sub(lostAt) < l.grace && !otherCopy {
				l.taken[old] += f.files
			}
		}
		f.hosts[i], moved = s.Host, true
	}
	return moved
}

// healedBy returns a time by which a slot's new host held it and had passed a
// proof. If that host has left since the last poll, the proof must date from
// before. The slot was then whole by the time that the host left, and is lost anew.
func (l *ledger) healedBy(now, lostAt time.Time, s swarm.SlotReport) (time.Time, bool) {
	leftAt, left := l.departed[s.Host]
	if !left {
		return now, s.Held()
	}
	return leftAt, s.Held() && s.LastProof.After(lostAt) && s.LastProof.Before(leftAt)
}

// isOtherCopy reports whether over two thirds of the hosts have changed at once,
// though they stayed. A store that was retried can leave two copies, and stat
// shows whichever is healthier.
func (l *ledger) isOtherCopy(f *holding, r swarm.FileReport) bool {
	changed := 0
	for i, s := range r.Slots {
		if s.Host != f.hosts[i] && !l.isGone(f.hosts[i]) {
			changed++
		}
	}
	return changed > r.N*2/3
}

// isComplete reports whether r lists n slots, in order.
func isComplete(r swarm.FileReport) bool {
	for i, s := range r.Slots {
		if s.Index != i {
			return false
		}
	}
	return r.K > 0 && len(r.Slots) == r.N
}

func (l *ledger) isGone(host string) bool {
	_, gone := l.departed[host]
	return gone
}

func (l *ledger) countGone(hosts []string) (gone int) {
	for _, host := range hosts {
		if l.isGone(host) {
			gone++
		}
	}
	return gone
}

// waiting returns the files that have a lost slot, or were never reported.
// Files on the same hosts come in one batch: they are a group and move
// together, so it is enough to watch the first.
func (l *ledger) waiting() [][]string {
	l.mu.Lock()
	defer l.mu.Unlock()
	batches := map[string][]string{}
	for cid, f := range l.files {
		if f == nil {
			batches[cid] = []string{cid}
		} else if slices.ContainsFunc(f.hosts, l.isGone) {
			hosts := strings.Join(f.hosts, " ")
			batches[hosts] = append(batches[hosts], cid)
		}
	}
	return slices.Collect(maps.Values(batches))
}

// all returns every file.
func (l *ledger) all() []string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Collect(maps.Keys(l.files))
}

// held returns the bytes on each host.
func (l *ledger) held() map[string]int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	bytes := map[string]int64{}
	for _, f := range l.files {
		if f != nil {
			for _, host := range f.hosts {
				bytes[host] += f.slotBytes
			}
		}
	}
	return bytes
}

// total returns the bytes on all hosts.
func (l *ledger) total() (bytes int64) {
	for _, held := range l.held() {
		bytes += held
	}
	return bytes
}

// healedOnto returns the slots that were once lost, by the host that has them
// now. One that has left must still have all that healed onto it.
func (l *ledger) healedOnto() map[string][]slotID {
	l.mu.Lock()
	defer l.mu.Unlock()
	slots := map[string][]slotID{}
	for _, h := range l.heals {
		if l.isGone(h.onto) {
			slots[h.onto] = append(slots[h.onto], h.slotID)
		} else if host := l.files[h.cid].hosts[h.index]; !l.isGone(host) {
			slots[host] = append(slots[host], h.slotID)
		}
	}
	return slots
}

// robbed counts the hosts that had slots moved away though they stayed, or before
// they had been silent for the grace, and those slots.
func (l *ledger) robbed(except ...string) (hosts, slots int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for host, n := range l.taken {
		if !slices.Contains(except, host) {
			hosts, slots = hosts+1, slots+n
		}
	}
	return hosts, slots
}

// takenFrom returns how many slots a host was robbed of.
func (l *ledger) takenFrom(host string) int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.taken[host]
}

// Healing sums up the losses. A slot that was lost twice counts twice.
type Healing struct {
	Lost, Unhealed  int // slots
	HealedBytes     int64
	Median, Longest time.Duration // unhealed slots count with their wait so far
}

func (l *ledger) healing(now time.Time) (h Healing) {
	l.mu.Lock()
	defer l.mu.Unlock()
	var waits []time.Duration
	for _, heal := range l.heals {
		waits = append(waits, slices.Repeat([]time.Duration{heal.took}, heal.files)...)
		h.HealedBytes += heal.bytes
	}
	for _, f := range l.files {
		if f == nil {
			continue
		}
		for _, host := range f.hosts {
			if lostAt, lost := l.departed[host]; lost {
				waits = append(waits, slices.Repeat([]time.Duration{now.Sub(lostAt)}, f.files)...)
				h.Unhealed += f.files
			}
		}
	}
	if h.Lost = len(waits); h.Lost > 0 {
		slices.Sort(waits)
		h.Median, h.Longest = waits[h.Lost/2], waits[h.Lost-1]
	}
	return h
}

// byDanger returns the median wait of the healed slots, by how many their file
// lacked. After a sudden loss it falls as that rises, if files near k come first.
func (l *ledger) byDanger() map[int]time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	waits := map[int][]time.Duration{}
	for _, h := range l.heals {
		waits[h.short] = append(waits[h.short], h.took)
	}
	medians := map[int]time.Duration{}
	for short, took := range waits {
		slices.Sort(took)
		medians[short] = took[len(took)/2]
	}
	return medians
}
