package node

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/system/disk"
	"github.com/ferrowood/holdfast/internal/system/recent"
)

// The dates in the catalog are by clocks that may have been wrong. So keepers also time each date by their
// steady clocks, from when they first see it. They save those times, and tell them to a keeper that has just started.

// Ages says for how long some dates, in Unix milliseconds, have been known.
type Ages map[int64]time.Duration

const (
	agesFile = "ages"
	// maxAges keeps the file under 20 KiB. Reports go by the oldest.
	maxAges = 1024
	// WatchBegan is timed like a date, and told to other keepers, but never saved.
	WatchBegan = -1
)

// knownDates is safe for concurrent use.
type knownDates struct {
	first recent.Times[int64]

	mu     sync.Mutex
	asked  Ages // the dates that have been asked about since the last save
	saved  Ages
	loaded Ages // from disk, until the time with no keeper has been added
}

// KnownFor returns the time since keepers first asked about a date in the catalog, less any in which none ran and the witnesses did not time. No clock need be right for that.
func (n *Node) KnownFor(unixMS int64) (known time.Duration) {
	d := &n.dates
	d.mu.Lock()
	defer d.mu.Unlock()
	if first := d.first.Get(unixMS); first.IsZero() {
		d.first.Set(unixMS)
	} else if known = time.Since(first); known > 0 {
		if d.asked[unixMS] = known; len(d.asked) > 2*maxAges {
			d.asked = d.asked.oldest()
		}
	}
	return known
}

// WatchedFor returns for how long some keeper has been running without a break, and asking this.
func (n *Node) WatchedFor() time.Duration { return n.KnownFor(WatchBegan) }

// Age returns the time since a date that any keeper may have written. It grows even if that keeper's clock was ahead.
func (n *Node) Age(unixMS int64) time.Duration {
	return max(time.Since(time.UnixMilli(unixMS)), n.KnownFor(unixMS))
}

func (a Ages) oldest() Ages {
	dates := slices.SortedFunc(maps.Keys(a), func(x, y int64) int { return cmp.Or(cmp.Compare(a[y], a[x]), cmp.Compare(x, y)) })
	oldest := Ages{}
	for _, date := range dates[:min(len(dates), maxAges)] {
		oldest[date] = a[date]
	}
	return oldest
}

// SavedAges returns what [Node.SaveAges] last had to save. The caller must not change it.
func (n *Node) SavedAges() Ages {
	n.dates.mu.Lock()
	defer n.dates.mu.Unlock()
	return n.dates.saved
}

// LearnAges takes in what another keeper knows, or this one knew before it was restarted.
func (n *Node) LearnAges(ages Ages) {
	d := &n.dates
	d.mu.Lock()
	defer d.mu.Unlock()
	for date, age := range ages.oldest() {
		if since, first := time.Now().Add(-max(0, age)), d.first.Get(date); first.IsZero() || since.Before(first) {
			d.first.SetAt(date, since)
		}
	}
}

// SaveAges writes down the ages of the dates that have been asked about since the last call, if there are any.
func (n *Node) SaveAges() error {
	d := &n.dates
	d.mu.Lock()
	ages := d.asked.oldest()
	d.asked, d.saved = Ages{}, ages
	d.mu.Unlock()
	ages = maps.Clone(ages)
	if delete(ages, WatchBegan); len(ages) == 0 || !n.IsWitnessed(n.View()) { // The witnesses are timing that silence, and it would count twice.
		return nil
	}
	return disk.WriteFile(n.Files(), agesFile, codec.MustMarshal(ages))
}

// LoadAges reads what [Node.SaveAges] wrote. If it cannot, ages go by the dates.
func (n *Node) LoadAges() {
	var ages Ages
	if data, err := disk.ReadFile(n.Files(), agesFile, 32*maxAges); err == nil && codec.Unmarshal(data, &ages) == nil {
		n.LearnAges(ages)
		n.dates.loaded = ages
	}
}

// TakeLoadedAges returns what [Node.LoadAges] read, to its first caller.
func (n *Node) TakeLoadedAges() (ages Ages) {
	n.dates.mu.Lock()
	defer n.dates.mu.Unlock()
	ages, n.dates.loaded = n.dates.loaded, nil
	return ages
}
