package verdict

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/record"
)

// Losses times the slots that a storm takes. A slot is lost from the moment that its
// host is taken away, whatever the keepers say, until stat shows it held by a live one.
// A drill feeds one as it goes, to know what to ask and when to stop, and
// [JudgeStorm] feeds another from the record. It is safe for concurrent use.
type Losses struct {
	grace time.Duration

	mu       sync.Mutex
	files    map[string]*holders    // by content ID; nil until the file is first reported
	departed map[string]record.Time // by host
	heals    []heal
	taken    map[string]int // slots moved off each host while it was there, or inside its grace
}

type holders struct {
	hosts []string     // by index
	said  record.Seats // the keepers' last word, kept only to explain a wait
	// slotBytes leaves out padding and trees, which would flatter the product's
	// bytes per lost byte.
	slotBytes int64
	files     int // that it stands for
}

type heal struct {
	record.FileSlot
	onto  string
	bytes int64
	files int
	short int // the slots that its file lacked, itself among them
	took  time.Duration
	at    record.Time
}

// NewLosses returns the account of a swarm with this deadline.
func NewLosses(deadline time.Duration) *Losses {
	return &Losses{grace: deadline / 6, files: map[string]*holders{}, departed: map[string]record.Time{}, taken: map[string]int{}}
}

// Expect notes that a file has been acknowledged.
func (l *Losses) Expect(cid string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if _, known := l.files[cid]; !known {
		l.files[cid] = nil
	}
}

// Depart notes the loss of a host and all that it holds.
func (l *Losses) Depart(host string, at record.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.isGone(host) {
		l.departed[host] = at
	}
}

// Observe takes in what stat said of a file. It reports whether that was news: the
// first report of the file, or one in which a slot has moved. No other changes a figure.
func (l *Losses) Observe(s record.Seats) (news bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	f := l.files[s.CID]
	if s.K == 0 || f != nil && len(f.hosts) != len(s.Hosts) {
		return false
	} else if f == nil {
		f, news = &holders{hosts: slices.Clone(s.Hosts), slotBytes: (s.Size + int64(s.K) - 1) / int64(s.K), files: s.Files}, true
		l.files[s.CID] = f
	}
	f.said = s
	otherCopy, short := l.isOtherCopy(f, s), l.countGone(f.hosts)
	for i, host := range s.Hosts {
		old := f.hosts[i]
		lostAt, lost := l.departed[old]
		healedAt, healed := l.healedBy(s, i, lostAt)
		switch {
		case host == old:
			continue
		case !lost && otherCopy:
		case !lost:
			l.taken[old] += f.files
		case !healed:
			continue // The clock runs on from the first loss.
		default:
			l.heals = append(l.heals, heal{record.FileSlot{CID: s.CID, Index: i}, host, f.slotBytes, f.files, short, healedAt.Sub(lostAt), healedAt})
			if healedAt.Sub(lostAt) < l.grace && !otherCopy {
				l.taken[old] += f.files
			}
		}
		f.hosts[i], news = host, true
	}
	return news
}

// healedBy returns a time by which a slot's new host held it and had passed a
// proof. If that host has left since the last poll, the proof must date from
// before. The slot was then whole by the time that the host left, and is lost anew.
func (l *Losses) healedBy(s record.Seats, index int, lostAt record.Time) (record.Time, bool) {
	leftAt, left := l.departed[s.Hosts[index]]
	if !left {
		return s.To, s.Held(index)
	}
	return leftAt, s.Held(index) && lostAt < s.Proved[index] && s.Proved[index] < leftAt
}

// isOtherCopy reports whether over two thirds of the hosts have changed at once,
// though they stayed. A store that was retried can leave two copies, and stat
// shows whichever is healthier.
func (l *Losses) isOtherCopy(f *holders, s record.Seats) bool {
	changed := 0
	for i, host := range s.Hosts {
		if host != f.hosts[i] && !l.isGone(f.hosts[i]) {
			changed++
		}
	}
	return changed > len(s.Hosts)*2/3
}

func (l *Losses) isGone(host string) bool {
	_, gone := l.departed[host]
	return gone
}

func (l *Losses) countGone(hosts []string) (gone int) {
	for _, host := range hosts {
		if l.isGone(host) {
			gone++
		}
	}
	return gone
}

// Files returns every file's content ID.
func (l *Losses) Files() []string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Sorted(maps.Keys(l.files))
}

// Waiting returns the files that have a lost slot, or were never reported.
// Files on the same hosts come in one batch: they are a group and move
// together, so it is enough to watch the first.
func (l *Losses) Waiting() [][]string {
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

// Outstanding describes each slot that is lost, and names each file that was never reported.
func (l *Losses) Outstanding() (lost, unreported []string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, cid := range slices.Sorted(maps.Keys(l.files)) {
		f := l.files[cid]
		if f == nil {
			unreported = append(unreported, cid)
			continue
		}
		for i, host := range f.hosts {
			if named := f.said.Hosts[i]; l.isGone(host) && l.isGone(named) {
				lost = append(lost, fmt.Sprintf("%d of %s is on %s, which has left", i, cid, named))
			} else if l.isGone(host) {
				lost = append(lost, fmt.Sprintf("%d of %s is on %s, but in doubt", i, cid, named))
			}
		}
	}
	return lost, unreported
}

// Held returns the bytes on each host, and on all.
func (l *Losses) Held() (byHost map[string]int64, total int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	byHost = map[string]int64{}
	for _, f := range l.files {
		if f != nil {
			for _, host := range f.hosts {
				byHost[host], total = byHost[host]+f.slotBytes, total+f.slotBytes
			}
		}
	}
	return byHost, total
}

// HealedOnto returns the slots that were once lost, by the host that has them
// now. One that has left must still have all that healed onto it.
func (l *Losses) HealedOnto() map[string][]record.FileSlot {
	l.mu.Lock()
	defer l.mu.Unlock()
	slots := map[string][]record.FileSlot{}
	for _, h := range l.heals {
		if l.isGone(h.onto) {
			slots[h.onto] = append(slots[h.onto], h.FileSlot)
		} else if host := l.files[h.CID].hosts[h.Index]; !l.isGone(host) {
			slots[host] = append(slots[host], h.FileSlot)
		}
	}
	return slots
}

// Healing sums up the losses. A slot that was lost twice counts twice.
type Healing struct {
	Lost, Unhealed  int // slots
	HealedBytes     int64
	Median, Longest time.Duration // unhealed slots count with their wait so far
	// ByDanger is the median wait of the healed slots, by how many their file
	// lacked. After a sudden loss it falls as that rises, if files near k come first.
	ByDanger map[int]time.Duration
}

// Healing returns the sums so far.
func (l *Losses) Healing(now record.Time) Healing {
	l.mu.Lock()
	defer l.mu.Unlock()
	h := Healing{ByDanger: map[int]time.Duration{}}
	var waits []time.Duration
	byDanger := map[int][]time.Duration{}
	for _, heal := range l.heals {
		waits = append(waits, slices.Repeat([]time.Duration{heal.took}, heal.files)...)
		byDanger[heal.short] = append(byDanger[heal.short], heal.took)
		h.HealedBytes += heal.bytes
	}
	for short, took := range byDanger {
		slices.Sort(took)
		h.ByDanger[short] = took[len(took)/2]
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
