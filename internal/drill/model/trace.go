package model

import (
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
)

// Event is something that happened to a host. The events of a run are enough
// to check the promises without trusting its [Report].
type Event struct {
	At           time.Duration
	Kind         Kind
	Host         group.HostNum // numbers are reused: see [Forgotten]
	Region       int
	Group, Index int // for Seated, Dropped and GaveWay
}

// Kind is what happened.
type Kind uint8

// The kinds.
const (
	Seated    Kind = iota // it took a seat, with a whole shelf
	Down                  // it fell silent
	Up                    // and came back
	Dropped               // it lost a shelf, and said nothing
	Corrupted             // it will not own up to that
	Banned
	GaveWay   // its seat is about to go back to a standby, to level them
	Forgotten // its number may go to another
)

func (w *world) trace(kind Kind, h *host, s seat) {
	if w.Trace != nil {
		w.Trace(Event{At: w.now, Kind: kind, Host: h.num, Region: h.region, Group: s.group(), Index: s.index()})
	}
}
