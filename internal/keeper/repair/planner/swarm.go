package planner

import (
	"iter"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/placement"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
)

// Swarm is what a [Planner] knows of the world at one moment.
type Swarm struct {
	Hosts  []Host           // by host number, with gaps
	Pool   *placement.Pool  // the hosts that are answering
	Limits placement.Limits // for new groups; see [Swarm.LimitsOf]
	Closed bool             // most seats are for invited hosts
	Sides  int              // how many are in force
	Link   int64            // of a typical host, in bytes a second
	// UnsignedInvitations is how many have had hosts, if the set is silent on sides; see [Swarm.AwaitsSides].
	UnsignedInvitations int
	// SomeOutOfReach is set if any host is [Host.OutOfReach].
	SomeOutOfReach bool
	// EarlierLimits has the limits for the groups that are under another code than new ones.
	EarlierLimits map[erasure.Code]placement.Limits
	// Planner is this keeper's position among the Planners keepers that are working. All keepers agree on the
	// order.
	Planner, Planners int
	// MaxOrders, if not zero, is the most hosts that one round may draw.
	MaxOrders int
	// Group returns the record of a group that this planner may work on now.
	Group func(group.ID) (*group.Record, bool)
	// OtherSource, if not nil, reports whether a seat's slots may be had from any but a holder that answers pings.
	OtherSource func(rec *group.Record, index int) bool
	// Spares, if not nil, returns the hosts that have a shelf without its seat, or in their trash.
	Spares func(group.ShelfID) []group.HostNum
	// Standbys, if not nil, returns those of them that may have the seat back, the best first; see standby.go.
	Standbys func(group.ShelfID) []group.HostNum
	// SaveTried, if not nil, is to call [seats.AddTried] on the group's record. It must not block.
	SaveTried func(seats.Need, []group.HostNum)
}

// LimitsOf returns the limits for the groups of a code.
func (s Swarm) LimitsOf(code erasure.Code) placement.Limits {
	if limits, earlier := s.EarlierLimits[code]; earlier {
		return limits
	}
	return s.Limits
}

// Host is what a [Planner] knows of a host.
type Host struct {
	placement.Host
	Member          bool    // neither gone nor banned, nor has it asked to leave
	OutOfReach      bool    // a member that some readers cannot call, so it can only stand in
	Reachable       bool    // whatever its standing, its shelves can be read
	ReachedByOthers bool    // probers reach it though its keeper does not, so a rebuilder may
	Slow            bool    // in its answers or its link; it rebuilds only what nobody else can
	MostlyDown      bool    // it may answer now, but will soon be gone again
	BanWaits        bool    // it would be banned, but for the pause in bans
	Orders          []Order // of the rebuilds that it has under way
	ForLosses       int64   // bytes of its room that no shelf may take while that is only at risk
	Seats           int     // that have files, by the catalog
	Surplus         float64 // of its machine's seats; see [placement.Means.Surplus]

	// The host's own report, as of a time.
	Free        int64
	Up          int64 // bytes a second; zero if unknown
	Unwritable  bool  // it can fill no hole
	Shedding    bool  // it wants some of its shelves moved
	Spare       int   // more rebuilds that it would take
	AsOf        time.Time
	StatusCount uint32 // how many statuses the host has sent
}

// Order is a keeper's order to rebuild a shelf, whose signed label a host has shown.
type Order struct {
	Shelf   group.ShelfID `cbor:"1,keyasint"`
	Version uint32        `cbor:"2,keyasint"` // of the group's record, when it was given
}

// StandsIn reports whether the order is still valid: a shelf that is made by it could take its seat.
func (o Order) StandsIn(rec *group.Record) bool {
	index := o.Shelf.Index
	return index >= 0 && index < len(rec.Seats) && o.Version >= rec.Seats[index].Since
}

func (h *Host) answering() bool { return h.Member && h.Reachable }
func (h *Host) present() bool   { return h.Member || h.Reachable }
func (h *Host) unheard() bool   { return h.Member && !h.Reachable && h.StatusCount == 0 } // since the keepers started
func (h *Host) helps() bool     { return h.answering() && !h.Slow }
func (h *Host) unsound() bool   { return h.BanWaits || h.MostlyDown } // so a shelf there is likely to be lost again

// suits reports whether the host would be more than a stand-in in a seat.
func (h *Host) suits(code erasure.Code, index int) bool {
	return !h.OutOfReach && h.MaySit(code, index)
}

// hasPriority reports whether this planner has the first use of the capacity in a host's latest status.
// Priority rotates with each status. Otherwise a host could choose its planner, and so its groups, by
// choosing its key.
func (s Swarm) hasPriority(h *Host) bool {
	return s.Planners == 0 || int((uint32(h.Num)+h.StatusCount)%uint32(s.Planners)) == s.Planner
}

// host returns no copy, as a storm's round looks at millions. The caller must not change it.
func (s *Swarm) host(num group.HostNum) *Host {
	if int(num) >= len(s.Hosts) {
		return &unknownHost
	}
	return &s.Hosts[num]
}

var unknownHost Host

// Seated returns the hosts that count against the placement limits when one of a group's seats is filled:
// the holders of the other seats, except those that are neither members nor reachable. A reachable one may
// yet prove its shelf, and keep it.
func (s Swarm) Seated(rec *group.Record, except int) []placement.Host {
	hosts := make([]placement.Host, 0, len(rec.Seats))
	for i, seat := range rec.Seats {
		if h := s.host(seat.Host); i != except && h.present() {
			hosts = append(hosts, h.Host)
		}
	}
	return hosts
}

// canRebuild reports whether enough of a group's shelves are in reach to try.
func (s Swarm) canRebuild(rec *group.Record, index int) bool {
	inReach := 0
	for i := range rec.Seats {
		if slices.ContainsFunc(seats.Holders(rec, i), func(num group.HostNum) bool { return s.host(num).Reachable || s.host(num).ReachedByOthers }) ||
			s.OtherSource != nil && s.OtherSource(rec, i) {
			if inReach++; i == index || inReach >= rec.Code.K {
				return true
			}
		}
	}
	return false
}

// sources yields the holders of those of a group's shelves that are in reach, and not known to be lost.
func (s Swarm) sources(rec *group.Record) iter.Seq[*Host] {
	return func(yield func(*Host) bool) {
		for i, seat := range rec.Seats {
			if s.host(seat.Host).Reachable && seats.FaultOf(rec, i).Kind != group.Lost && !yield(&s.Hosts[seat.Host]) {
				return
			}
		}
	}
}

// QuickSources returns how many of a group's shelves are in reach, not known to be
// lost, and on hosts that are not slow.
func (s Swarm) QuickSources(rec *group.Record) (n int) {
	for h := range s.sources(rec) {
		if !h.Slow {
			n++
		}
	}
	return n
}
