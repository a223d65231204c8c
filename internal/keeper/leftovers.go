package keeper

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/census"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/wire"
)

// leftovers remembers what hosts hold that the catalog has no use for. It is all
// their own word, and is only counted and shown. Inventories bring it all back.
type leftovers struct {
	mu    sync.Mutex
	hosts map[identity.ID]map[group.ShelfID]leftoverNote
}

// maxLeftovers bounds what one host can make a keeper remember. A typical host
// has 600 shelves.
const maxLeftovers = 2048

// leftoverNote is of a shelf that has no seat, or else has unlisted slots.
type leftoverNote struct {
	seen     time.Time
	seatless bool
	unlisted int  // its kept slots that no packing list names
	stuck    bool // it has slots that no successor can take
	headless bool
}

// noteLeftovers takes in a host's inventory.
func (k *Keeper) noteLeftovers(h catalog.Host, holdings []wire.Holding) {
	notes, building := map[group.ShelfID]leftoverNote{}, k.view.Load().Host(h.Num).Pulse.Building
	for _, held := range holdings {
		rec, ok := k.catalog.Group(held.Shelf.Group)
		if !ok || len(notes) == maxLeftovers || slices.Contains(building, held.Shelf) {
			continue
		}
		if seatless := rec.IndexOf(h.Num) != held.Shelf.Index; seatless || held.Unlisted > 0 {
			notes[held.Shelf] = leftoverNote{seen: time.Now(), seatless: seatless, unlisted: min(max(held.Unlisted, 0), group.MaxFiles)}
		}
	}
	k.leftovers.replace(h.Peer.ID, notes)
}

// replace takes a host's new notes. A stuck shelf stays so. One that has lost its
// head is in no inventory, and stays until its note expires.
func (l *leftovers) replace(host identity.ID, notes map[group.ShelfID]leftoverNote) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for shelf, old := range l.hosts[host] {
		if note, listed := notes[shelf]; old.headless && !listed {
			notes[shelf] = old
		} else if old.stuck && note.seatless {
			note.stuck, note.unlisted = true, max(note.unlisted, old.unlisted)
			notes[shelf] = note
		}
	}
	if delete(l.hosts, host); len(notes) > 0 {
		maps.Copy(l.of(host), notes)
	}
}

// markStuck notes that no successor can take some of a shelf's slots, and reports
// whether that is news. An inventory counts no slots of a shelf that has no list.
func (l *leftovers) markStuck(host identity.ID, label group.Label, slots int, now time.Time) bool {
	shelf, headless := label.Shelf, label.Mark == group.Mark{}
	l.mu.Lock()
	defer l.mu.Unlock()
	notes := l.of(host)
	old, known := notes[shelf]
	if known || len(notes) < maxLeftovers {
		notes[shelf] = leftoverNote{seen: now, seatless: true, stuck: true, headless: headless, unlisted: max(old.unlisted, slots)}
	}
	return !old.stuck
}

func (l *leftovers) forget(host identity.ID, shelf group.ShelfID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.hosts[host], shelf)
}

// of returns a host's notes, to be added to. The caller holds l.mu.
func (l *leftovers) of(host identity.ID) map[group.ShelfID]leftoverNote {
	if l.hosts == nil {
		l.hosts = map[identity.ID]map[group.ShelfID]leftoverNote{}
	}
	if l.hosts[host] == nil {
		l.hosts[host] = map[group.ShelfID]leftoverNote{}
	}
	return l.hosts[host]
}

// visit forgets the notes from before a time, and shows f the others.
func (l *leftovers) visit(since time.Time, f func(identity.ID, group.ShelfID, leftoverNote)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for host, notes := range l.hosts {
		for shelf, note := range notes {
			if note.seen.Before(since) {
				delete(notes, shelf)
			} else {
				f(host, shelf, note)
			}
		}
		if len(notes) == 0 {
			delete(l.hosts, host)
		}
	}
}

// eachLeftover shows f the notes on this keeper's own hosts that have not expired.
// Every inventory renews them, and there is one in each period.
func (k *Keeper) eachLeftover(f func(catalog.Host, group.ShelfID, leftoverNote)) {
	v, h := k.view.Load(), catalog.Host{}
	k.leftovers.visit(time.Now().Add(-2*k.cfg.Settings.ProofPeriod()), func(id identity.ID, shelf group.ShelfID, note leftoverNote) {
		if h.Peer.ID != id {
			h, _ = k.catalog.HostByID(id)
		}
		if v.Host(h.Num).Keeper == v.Self {
			f(h, shelf, note)
		}
	})
}

// leftoverCounts is one keeper's share of the figures in a report.
type leftoverCounts struct {
	Shelves, Stuck   int64 // on its hosts
	UnlistedSlots    int64 // likewise
	AwaitingHandover int64 // among its groups
}

func (k *Keeper) countLeftovers() (c leftoverCounts) {
	k.eachLeftover(func(_ catalog.Host, _ group.ShelfID, note leftoverNote) {
		if note.seatless {
			c.Shelves++
		}
		if note.stuck {
			c.Stuck++
		}
		c.UnlistedSlots += int64(note.unlisted)
	})
	c.AwaitingHandover = k.mover.awaitingHandover.Load()
	return c
}

// reportLeftovers adds up every keeper's counts.
func (k *Keeper) reportLeftovers(v *census.View, r *wire.SwarmReport) {
	counts := []leftoverCounts{k.countLeftovers()}
	for _, keeper := range v.Others() {
		g, _ := k.lastGossip(keeper.ID)
		counts = append(counts, g.Leftovers)
	}
	for _, c := range counts {
		r.SlotsUnlisted += c.UnlistedSlots
		r.Leftovers, r.StuckLeftovers, r.AwaitingHandover = r.Leftovers+c.Shelves, r.StuckLeftovers+c.Stuck, r.AwaitingHandover+c.AwaitingHandover
	}
	if r.AwaitingHandover > 0 {
		r.Warnings = append(r.Warnings, fmt.Sprintf("the repair of %d shelves waits for a handover: every host that could take them still has an old shelf of the same group. Add hosts, or see what `holdfast purge` would free", r.AwaitingHandover))
	}
}
