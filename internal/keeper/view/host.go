package view

import (
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/judge"
	"github.com/ferrowood/holdfast/internal/keeper/placement"
	"github.com/ferrowood/holdfast/internal/keeper/repair/planner"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Status is what a host's keeper has learned of it from pings and challenges, and tells the
// other keepers. It is never written to the catalog.
type Status struct {
	Num          group.HostNum   `cbor:"1,keyasint"`
	Standing     api.Standing    `cbor:"2,keyasint"`            // good, slow or silent; empty until it has answered
	Missed       bool            `cbor:"3,keyasint,omitempty"`  // probers confirm its silence
	Reached      bool            `cbor:"4,keyasint,omitempty"`  // the latest probe reached it
	OnlyByHosts  bool            `cbor:"23,keyasint,omitempty"` // hosts did, and no keeper
	Vanished     bool            `cbor:"60,keyasint,omitempty"` // it is gone, and the hosts that were last sent to it missed it
	OnlySlow     bool            `cbor:"30,keyasint,omitempty"` // it has lately answered some keeper late
	InDoubt      bool            `cbor:"31,keyasint,omitempty"` // see [judge.Host.InDoubt]
	LongInDoubt  bool            `cbor:"32,keyasint,omitempty"` // and for so long that its shelves are at risk
	SilentMS     int64           `cbor:"5,keyasint,omitempty"`
	Spell        judge.Spell     `cbor:"41,keyasint"`
	Scanned      uint64          `cbor:"6,keyasint"`            // the generation in which its inventory was last taken
	Heard        uint64          `cbor:"7,keyasint"`            // the same, unless it had lost its disk
	Void         bool            `cbor:"37,keyasint,omitempty"` // at that inventory, a removed key had signed a shelf that has a seat
	SparesKnown  bool            `cbor:"92,keyasint,omitempty"` // its inventory has been taken since its keeper was long without a quorum
	NoTally      bool            `cbor:"91,keyasint,omitempty"` // see [api.PingReply.NoTally]
	Free         int64           `cbor:"8,keyasint"`
	DiskID       uint32          `cbor:"35,keyasint,omitempty"` // see [api.PingReply.DiskID]
	FreeOnDisk   int64           `cbor:"36,keyasint,omitempty"`
	Up           int64           `cbor:"9,keyasint"`
	Down         int64           `cbor:"10,keyasint"`
	Disk         int64           `cbor:"11,keyasint,omitempty"`
	Spare        int             `cbor:"12,keyasint,omitempty"`
	Crowded      bool            `cbor:"13,keyasint,omitempty"`
	Unwritable   bool            `cbor:"64,keyasint,omitempty"`
	ReadersWait  bool            `cbor:"120,keyasint,omitempty"`
	Shed         group.Cut       `cbor:"14,keyasint,omitempty"`
	Trashed      int             `cbor:"15,keyasint,omitempty"` // shelves that it has dropped within a day
	Building     []group.ShelfID `cbor:"16,keyasint,omitempty"` // by its own word
	Orders       []planner.Order `cbor:"17,keyasint,omitempty"` // those of them whose signed labels its keeper has checked
	FailedProbes int             `cbor:"18,keyasint,omitempty"` // how many of its latest routine probes, in a row, have failed
	Replies      uint32          `cbor:"19,keyasint"`           // counts its replies to pings
	Version      api.Version     `cbor:"50,keyasint,omitzero"`
	Age          time.Duration   `cbor:"20,keyasint"`           // of the reply; in gossip only
	Unsummed     bool            `cbor:"76,keyasint,omitempty"` // it keeps leaving tagged slots out of its sums, so its challenges go last
	NoReply      bool            `cbor:"93,keyasint,omitempty"` // the host has never answered, so there is no age; likewise

	TrashWithheld   int64 `cbor:"110,keyasint,omitempty"` // see [api.PingReply.TrashWithheld]
	TrashUnanswered bool  `cbor:"111,keyasint,omitempty"`

	// Proved is the steady time through which its shelves have been proved; see
	// [judge.Host.ProvedThrough]. Every keeper holds on to the latest that it has
	// heard, so it ages everywhere if the host's own keeper fails.
	Proved     time.Duration `cbor:"21,keyasint"`
	Unrecorded Unrecorded    `cbor:"22,keyasint"`
}

// Unrecorded is what a host's keeper has found lost, and the catalog does not show yet.
type Unrecorded struct {
	Gone    bool  `cbor:"1,keyasint"` // all its shelves
	Slots   int64 `cbor:"2,keyasint"` // on its shelves that have failed
	SinceMS int64 `cbor:"3,keyasint"` // of the oldest of those
	// Complaints are those that the catalog refused. They pass to the host's next keeper, since
	// readers avoid a host that they have caught, and may not complain again.
	Complaints []catalog.Complaint `cbor:"4,keyasint,omitempty"`
	// DownSinceMS dates a downtime that has reached its limit. It passes on too, since the host proves its shelves.
	DownSinceMS int64 `cbor:"5,keyasint,omitempty"`
}

// With returns a host's record with the complaints that could not be written to it.
func (u Unrecorded) With(record catalog.Host) catalog.Host {
	saved := record.Complaints
	for _, c := range u.Complaints {
		if !slices.ContainsFunc(saved, func(other catalog.Complaint) bool { return other.Group == c.Group }) {
			record.Complaints = append(slices.Clip(record.Complaints), c)
		}
	}
	return record
}

// Host is one host, as a view has it.
type Host struct {
	placement.Host
	Record     catalog.Host
	Shelves    int
	Unfilled   int  // those of them that are open or empty, which any offer can add to
	Spares     int  // groups of which it has a shelf with no seat
	MostlyDown bool // its saved downtime is within a grace of the limit
	SlowLink   bool // its link is far below the typical one
	Keeper     identity.ID
	Status     Status
	StatusAt   time.Time
	Stale      bool          // no ping has been answered for a grace, whatever Status says
	Dated      time.Duration // if it is ours, the first count that had this status

	// OfferedTwice is the part of its free bytes that others on its disk offer too, and ShelvesBeside is what those hold. See [View.ShareDisks].
	OfferedTwice  int64
	ShelvesBeside int

	// ReadersPeer is where it last answered, which the catalog may have been unable to record.
	ReadersPeer rpc.Peer
	// NeedsIPv4 means that it counts as leaving because it answers only over IPv6.
	NeedsIPv4 bool
	// NeedsPublicAddr means the same of a private address in a public network.
	NeedsPublicAddr bool
	Revoked         bool
}

// Date notes whether there is news of the host since the last count.
func (h *Host) Date(last *Host, now time.Duration) {
	h.Dated = now
	is, was := &h.Status, &last.Status
	if h.Keeper == last.Keeper && h.StatusAt.Equal(last.StatusAt) && is.Standing == was.Standing && is.Scanned == was.Scanned && is.Heard == was.Heard {
		h.Dated = last.Dated
	}
}

// Standing returns the host's standing in the catalog or, if that is good, what its keeper has
// seen.
func (h *Host) Standing() api.Standing {
	switch {
	case h.Num == group.Vacant:
		return api.Gone
	case h.Record.Standing != api.Good:
		return h.Record.Standing
	case h.Status.Standing == "":
		return api.Silent
	}
	return h.Status.Standing
}

// Silence reports whether the host's keeper finds it silent, and since when. Until a keeper that has
// just started has pinged the host, what the catalog has saved stands for that.
func (h *Host) Silence() (sinceMS int64, silent bool) {
	if h.Status.Standing == "" && h.Record.Downtime > 0 {
		return h.Record.DownSinceMS, h.Record.DownSinceMS != 0
	} else if h.Status.Standing == "" {
		return h.Status.Spell.SinceMS, h.Status.Spell.Silent()
	}
	return h.Status.SilentMS, h.Status.Standing == api.Silent
}

// ApparentSilence reports whether the host is to be shown as silent, and since when. A status
// stands still while the host's keeper is out of reach, or has stopped its clock, so an old
// one says nothing in the host's favour. That is no evidence against it, and moves no seat.
func (h *Host) ApparentSilence() (sinceMS int64, silent bool) {
	if since, silent := h.Silence(); silent {
		return since, true
	}
	return h.StatusAt.UnixMilli(), h.Stale
}

// ApparentStanding is [Host.Standing] for reports; see [Host.ApparentSilence].
func (h *Host) ApparentStanding() api.Standing {
	if h.Stale && h.Answering() {
		return api.Silent
	}
	return h.Standing()
}

// Answering reports whether the host may be given new shelves.
func (h *Host) Answering() bool {
	return (h.Standing() == api.Good || h.Standing() == api.Slow) && !h.OutOfReach()
}

// Reachable reports whether the host, whatever its standing, is there to be read.
func (h *Host) Reachable() bool {
	return h.Status.Standing == api.Good || h.Status.Standing == api.Slow
}

func (h *Host) means(siblings int) placement.Means {
	return placement.Means{Free: h.Status.Free, Up: h.Status.Up, Down: h.Status.Down, Shelves: h.Shelves - h.Unfilled, Spares: h.Spares, Siblings: siblings, Newcomer: h.Newcomer, Side: h.Side.Number}
}

func (h *Host) holder() seats.Holder {
	if holder := HolderOf(h.Record); holder.Presence != seats.Here || !h.Status.Missed && !h.Status.LongInDoubt {
		holder.Shed = h.Status.Shed
		return holder
	}
	return seats.Holder{Presence: seats.Silent, SinceMS: h.Status.SilentMS}
}

// HolderOf goes by the catalog's record alone. The zero record is a vacant seat's.
func HolderOf(h catalog.Host) seats.Holder {
	switch h.Standing {
	case api.Good:
		return seats.Holder{}
	case api.Leaving:
		if h.Stays {
			return seats.Holder{OutOfReach: true, SinceMS: h.SinceMS}
		}
		return seats.Holder{Presence: seats.Leaving, SinceMS: h.SinceMS}
	}
	// Lies to readers ban a host before they dismiss it.
	failedReaders := h.SentAway || h.Standing == api.Banned && h.Offences[judge.FailedRead].Count > 0
	return seats.Holder{Presence: seats.Gone, SinceMS: h.SinceMS, Dismissed: failedReaders}
}

// Source returns what a reader is told of a host with that record, for any seat.
func (h *Host) Source(record catalog.Host) api.Source {
	sound := h.Status.Standing == api.Good && !h.SlowLink && !h.OutOfReach() && len(record.Complaints) == 0 &&
		(record.Standing == api.Good || record.Standing == api.Leaving)
	silent := h.Status.Standing == api.Silent || record.Standing == api.Gone || record.Standing == api.Banned
	peer := record.Peer
	if peer == h.Record.Peer && h.ReadersPeer.Addr != "" {
		peer = h.ReadersPeer
	}
	return api.Source{Peer: peer, Doubtful: !sound, Silent: silent}
}

// Peers returns the keys and addresses of some hosts.
func Peers(hosts []*Host) (peers []rpc.Peer) {
	for _, h := range hosts {
		peers = append(peers, h.Record.Peer)
	}
	return peers
}

// Retired reports whether the catalog has given up all of the host's shelves.
func (h *Host) Retired() bool {
	return h.Record.Standing == api.Gone || h.Record.Standing == api.Banned
}
