package census

import (
	"time"

	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/judge"
	"github.com/ferrowood/holdfast/internal/placement"
	"github.com/ferrowood/holdfast/internal/repair"
	"github.com/ferrowood/holdfast/internal/wire"
)

// Pulse is the part of a host's state that every keeper needs.
type Pulse struct {
	_           struct{} `cbor:",toarray"`
	Num         group.HostNum
	Standing    wire.Standing // good, slow or silent; empty until it has answered
	Missed      bool          // witnesses confirm its silence
	SilentMS    int64
	Surveyed    uint64 // the generation in which its inventory was last taken
	Shown       int    // the seats that it has shown in that generation, of those that are waited for
	Free        int64
	Up, Down    int64
	Disk        int64
	Spare       int
	Crowded     bool
	Shed        group.Cut
	Trashed     int             // shelves that it has dropped within a day
	Building    []group.ShelfID // by its own word
	Orders      []repair.Order  // those of them whose signed labels its keeper has checked
	BadVisits   int             // how many of its latest visits, in a row, went badly
	Word        uint32          // counts its answers
	AgeOfVitals time.Duration   // in gossip only

	// Proved is the steady time through which its shelves have been proved; see
	// [judge.Host.ProvedThrough]. Every keeper holds on to the latest that it has
	// heard, so it ages everywhere if the host's own keeper fails.
	Proved     time.Duration
	Unrecorded Unrecorded
}

// Unrecorded is what a host's keeper has found lost, and the catalog does not show yet.
type Unrecorded struct {
	_       struct{} `cbor:",toarray"`
	Gone    bool     // all its shelves
	Slots   int64    // on its shelves that have failed
	SinceMS int64    // of the oldest of those
}

// NoteSurvey takes in an inventory. A shelf that has been shown once stays heard,
// though it is then dropped or labelled again.
func (p *Pulse) NoteSurvey(generation uint64, shown int) {
	if generation != p.Surveyed || shown > p.Shown {
		p.Surveyed, p.Shown = generation, shown
	}
}

// Host is one host, as a view has it.
type Host struct {
	placement.Host
	Record   catalog.Host
	Shelves  int
	Unfilled int // those of them that are open or empty, which any offer can add to
	Feeble   bool
	Keeper   identity.ID
	Pulse    Pulse
	PulseAt  time.Time
	Dated    time.Duration // if it is ours, the first count that had this pulse
}

// Date notes whether there is news of the host since the last count.
func (h *Host) Date(last *Host, now time.Duration) {
	h.Dated = now
	if h.Keeper == last.Keeper && h.PulseAt.Equal(last.PulseAt) && h.Pulse.Standing == last.Pulse.Standing && h.Pulse.Surveyed == last.Pulse.Surveyed && h.Pulse.Shown == last.Pulse.Shown {
		h.Dated = last.Dated
	}
}

// Standing is the catalog's verdict on a host or, failing one, its keeper's.
func (h *Host) Standing() wire.Standing {
	switch {
	case h.Num == group.Vacant:
		return wire.Gone
	case h.Record.Standing != wire.Good:
		return h.Record.Standing
	case h.Pulse.Standing == "":
		return wire.Silent
	}
	return h.Pulse.Standing
}

// Answering reports whether the host may be given new shelves.
func (h *Host) Answering() bool { return h.Standing() == wire.Good || h.Standing() == wire.Slow }

// Reachable reports whether the host, whatever its standing, is there to be read.
func (h *Host) Reachable() bool {
	return h.Pulse.Standing == wire.Good || h.Pulse.Standing == wire.Slow
}

func (h *Host) holder() repair.Holder {
	if holder := HolderOf(h.Record); holder.Presence != repair.Here || !h.Pulse.Missed {
		holder.Shed = h.Pulse.Shed
		return holder
	}
	return repair.Holder{Presence: repair.Silent, SinceMS: h.Pulse.SilentMS}
}

// HolderOf goes by the catalog's record alone. The zero record is a vacant seat's.
func HolderOf(h catalog.Host) repair.Holder {
	switch h.Standing {
	case wire.Good:
		return repair.Holder{}
	case wire.Leaving:
		return repair.Holder{Presence: repair.Leaving, SinceMS: h.SinceMS}
	}
	// Lies to readers ban a host before they dismiss it.
	failedReaders := Dismissed(h) || h.Standing == wire.Banned && h.Convictions > 0
	return repair.Holder{Presence: repair.Gone, SinceMS: h.SinceMS, Dismissed: failedReaders}
}

// Source is what a reader is told of a host with that record, whatever the seat.
func (h *Host) Source(record catalog.Host) wire.Source {
	sound := h.Pulse.Standing == wire.Good && !h.Feeble && len(record.Charges) == 0 &&
		(record.Standing == wire.Good || record.Standing == wire.Leaving)
	silent := h.Pulse.Standing == wire.Silent || record.Standing == wire.Gone || record.Standing == wire.Banned
	return wire.Source{Peer: record.Peer, Doubtful: !sound, Silent: silent}
}

// Dismissed reports whether a host that is gone was sent away by trials.
func Dismissed(h catalog.Host) bool {
	return h.Convictions >= judge.DismissAt && h.ConvictedMS >= h.SinceMS
}

// Retired reports whether the catalog has given up all of the host's shelves.
func (h *Host) Retired() bool {
	return h.Record.Standing == wire.Gone || h.Record.Standing == wire.Banned
}
