// Package ledger keeps account of the good slots on a host's disk by reading
// the bytes. It asks no node anything, and believes no label or packing list: a
// slot is there if it lies in a shelf's file and matches its root.
package ledger

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/record"
)

const (
	// sweepEvery is how finely the ledger tells time.
	sweepEvery = 200 * time.Millisecond
	// settleTime is how long after a change a shelf is still read at every
	// sweep. A file's time stamp is coarse, and is set before the bytes are.
	settleTime = 500 * time.Millisecond
)

// Disk is one host's data folder. It is safe for concurrent use.
type Disk struct {
	host, dir string
	report    func(record.Sweep)

	mu      sync.Mutex
	shelves map[string]*shelf // by file name
	last    record.Time       // when the last sweep began; zero before the first
}

// shelf is what was last seen in one file.
type shelf struct {
	info    fs.FileInfo
	changed record.Time
	settled bool // it has been read in full since it stopped changing
	spots   []Spot
}

// NewDisk returns a ledger of the shelves in dir, which reports each change.
func NewDisk(host, dir string, report func(record.Sweep)) *Disk {
	return &Disk{host: host, dir: dir, report: report}
}

// Watch sweeps until ctx ends, and once more.
func (d *Disk) Watch(ctx context.Context) error {
	tick := time.NewTicker(sweepEvery)
	defer tick.Stop()
	for {
		ending := ctx.Err() != nil
		d.mu.Lock()
		err := d.sweep(false)
		d.mu.Unlock()
		if err != nil || ending {
			return err
		}
		select {
		case <-tick.C:
		case <-ctx.Done():
		}
	}
}

// Alter lets change do as it likes to the disk between two sweeps, so that the
// ledger sees all that was there before, and nothing half done.
func (d *Disk) Alter(change func([]Spot) error) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if err := d.sweep(false); err != nil {
		return err
	}
	return errors.Join(change(d.spots()), d.sweep(true))
}

// Spots returns the good slots as of the last sweep.
func (d *Disk) Spots() []Spot {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.spots()
}

// Holds reports whether the last sweep found a good slot in a shelf whose
// file's name begins with prefix.
func (d *Disk) Holds(prefix string) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	for name, s := range d.shelves {
		if len(s.spots) > 0 && strings.HasPrefix(name, prefix) {
			return true
		}
	}
	return false
}

func (d *Disk) sweep(thorough bool) error {
	sweep := record.Sweep{Host: d.host, First: d.last == 0}
	began := record.Now()
	names, err := ShelfFiles(d.dir)
	if err != nil {
		return err
	}
	now := make(map[string]*shelf, len(names))
	for _, name := range names {
		s, err := look(filepath.Join(d.dir, name), d.shelves[name], thorough)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return err
		}
		now[name] = s
	}
	sweep.Gained, sweep.Lost = onlyIn(now, d.shelves), onlyIn(d.shelves, now)
	sweep.Span = record.Since(d.last)
	if sweep.First || len(sweep.Gained)+len(sweep.Lost) > 0 {
		d.report(sweep)
	}
	d.shelves, d.last = now, began
	return nil
}

// look returns what a shelf holds now: was itself, if nothing can have changed.
func look(path string, was *shelf, thorough bool) (*shelf, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	s := &shelf{info: info, changed: record.Now()}
	var trusted []Spot
	if was != nil {
		if os.SameFile(info, was.info) && info.Size() == was.info.Size() && info.ModTime().Equal(was.info.ModTime()) {
			if was.settled {
				return was, nil
			}
			s.changed, s.settled = was.changed, record.Now().Sub(was.changed) > settleTime
		}
		if !s.settled && !thorough {
			trusted = was.spots
		}
	}
	s.spots, err = scan(path, trusted)
	return s, err
}

// onlyIn returns the slots that are in a and not in b.
func onlyIn(a, b map[string]*shelf) (slots []record.Slot) {
	for name, s := range a {
		if b[name] == s {
			continue
		}
		inB := map[record.Slot]bool{}
		if other := b[name]; other != nil {
			for _, spot := range other.spots {
				inB[spot.Slot] = true
			}
		}
		for _, spot := range s.spots {
			if !inB[spot.Slot] {
				slots = append(slots, spot.Slot)
			}
		}
	}
	return slots
}

// ShelfFiles returns the names of the shelves in a data folder, in order. The
// trash is left out: a host may empty it whenever it likes.
func ShelfFiles(dir string) ([]string, error) {
	entries, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var names []string
	for _, entry := range entries {
		if strings.HasSuffix(entry.Name(), ".shelf") {
			names = append(names, entry.Name())
		}
	}
	return names, nil
}
