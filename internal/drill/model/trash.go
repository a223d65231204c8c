package model

import (
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
)

// trashDays is how long a host keeps a shelf in its trash if it has no need of the room.
const trashDays = 7

// trash is the shelves that a host still has, and whose seats it has lost. Each keeps its room
// for a day from when it was handed over. After that the oldest give way to new shelves.
type trash struct {
	// since has when each was handed over, or zero if the host has been away since it lost the seat.
	since map[seat]time.Duration
	away  []seat
	// recent and older are in order of time, and may have entries that since has outdated.
	recent, older []trashed
	kept          int // shelves that do not give way
}

type trashed struct {
	seat seat
	at   time.Duration
}

// displace notes that a host has lost the seat of a shelf that is still on its disk.
func (w *world) displace(h *host, s seat) {
	if h.trash.since == nil {
		h.trash.since = map[seat]time.Duration{}
	}
	h.trash.since[s], h.trash.away, h.trash.kept = 0, append(h.trash.away, s), h.trash.kept+1
}

// tidyTrash has a host that is back hand over the shelves that it has lost, and deletes those that must go.
func (w *world) tidyTrash(h *host) {
	t := &h.trash
	if w.answering(h) {
		for _, s := range t.away {
			if at, has := t.since[s]; has && at == 0 {
				t.since[s], t.recent = w.now, append(t.recent, trashed{s, w.now})
				if w.Standbys && h.vice == admits {
					g := &w.groups[s.group()]
					g.standbys = append(g.standbys, standby{int32(s.index()), h.num})
				}
			}
		}
		t.away = t.away[:0]
	}
	for ; len(t.recent) > 0 && w.now-t.recent[0].at >= w.deadline.Day(); t.recent = t.recent[1:] {
		if e := t.recent[0]; t.since[e.seat] == e.at {
			t.older, t.kept = append(t.older, e), t.kept-1
		}
	}
	fit := int(w.Space/w.ShelfSize) - h.held - int(w.links[h.num].building)
	for ; len(t.older) > 0 && (len(t.since) > fit || w.now-t.older[0].at >= w.days(trashDays)); t.older = t.older[1:] {
		if e := t.older[0]; t.since[e.seat] == e.at {
			delete(t.since, e.seat)
			w.endStandby(h, e.seat)
		}
	}
}

// untrash takes a shelf out of a host's trash, if it is there, since the host has its seat again.
func (w *world) untrash(h *host, s seat) {
	t := &h.trash
	at, has := t.since[s]
	if !has {
		return
	}
	if at == 0 || len(t.recent) > 0 && at >= t.recent[0].at {
		t.kept--
	}
	delete(t.since, s)
	w.endStandby(h, s)
}

// standby is a row of a group's table: a host that could have one of its seats back with no transfer.
type standby struct {
	index int32
	host  group.HostNum
}

func (w *world) endStandby(h *host, s seat) {
	g := &w.groups[s.group()]
	g.standbys = slices.DeleteFunc(g.standbys, func(row standby) bool { return row == standby{int32(s.index()), h.num} })
}

// standbysOf is [planner.Swarm.Standbys].
func (w *world) standbysOf(shelf group.ShelfID) (hosts []group.HostNum) {
	for _, row := range w.groups[numberOf(shelf.Group)].standbys {
		if int(row.index) == shelf.Index {
			hosts = append(hosts, row.host)
		}
	}
	return hosts
}
