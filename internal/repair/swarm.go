package repair

import (
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/placement"
)

// Swarm is what a [Planner] knows of the world at one moment.
type Swarm struct {
	Hosts  []Host          // by number, with gaps
	Pool   *placement.Pool // the hosts that are answering
	Limits placement.Limits
	Link   int64 // of a typical host, in bytes a second; with none, no move is ever late
	// This planner is one of several, which all give each other the same numbers.
	Planner, Planners int
	// Group returns the record of a group that this planner may work on now.
	Group func(group.ID) (*group.Record, bool)
}

// Host is what a [Planner] knows of a host.
type Host struct {
	placement.Host
	Member    bool    // neither gone, banned nor leaving
	Reachable bool    // whatever its standing, it is there to be read
	Slow      bool    // in its answers or its link; it rebuilds only what nobody else can
	Orders    []Order // of the rebuilds that it has under way

	// Its own word, as of a time.
	Free  int64
	Spare int // more rebuilds that it would take
	AsOf  time.Time
	Word  uint32 // counts them
}

// Order is a keeper's order to rebuild a shelf, whose signed label a host has shown.
type Order struct {
	_       struct{} `cbor:",toarray"`
	Shelf   group.ShelfID
	Version uint32 // of the group's record, when it was given
}

// StandsIn reports whether a shelf that is made by the order could still take its seat.
func (o Order) StandsIn(rec *group.Record) bool {
	index := o.Shelf.Index
	return index >= 0 && index < len(rec.Seats) && o.Version >= rec.Seats[index].Since
}

func (h Host) answering() bool { return h.Member && h.Reachable }
func (h Host) helps() bool     { return h.answering() && !h.Slow }

// firstCall reports whether a host's latest word is this planner's to act on. That
// goes round, or a host could choose its planner, and so its groups, by its key.
func (s Swarm) firstCall(h *Host) bool {
	return s.Planners == 0 || int((uint32(h.Num)+h.Word)%uint32(s.Planners)) == s.Planner
}

func (s Swarm) host(num group.HostNum) Host {
	if int(num) >= len(s.Hosts) {
		return Host{}
	}
	return s.Hosts[num]
}

// Seated returns the hosts that placement must reckon with in filling one of a
// group's seats: those in its other seats, unless they are both out and silent.
// One that answers may yet prove its shelf, and keep it.
func (s Swarm) Seated(rec *group.Record, except int) []placement.Host {
	hosts := make([]placement.Host, 0, len(rec.Seats))
	for i, seat := range rec.Seats {
		if h := s.host(seat.Host); i != except && (h.Member || h.Reachable) {
			hosts = append(hosts, h.Host)
		}
	}
	return hosts
}

// canRebuild reports whether enough of a group's shelves are in reach to try.
func (s Swarm) canRebuild(rec *group.Record, index int) bool {
	inReach := 0
	for i := range rec.Seats {
		if slices.ContainsFunc(Holders(rec, i), func(num group.HostNum) bool { return s.host(num).Reachable }) {
			if inReach++; i == index || inReach >= rec.Code.K {
				return true
			}
		}
	}
	return false
}

// QuickSources returns how many of a group's shelves are in reach, not known to be
// lost, and on hosts that are not slow.
func (s Swarm) QuickSources(rec *group.Record) (n int) {
	for i, seat := range rec.Seats {
		if h := s.host(seat.Host); h.Reachable && !h.Slow && TroubleOf(rec, i).Kind != group.Lost {
			n++
		}
	}
	return n
}

// Holders returns the hosts that may have some of a seat's slots, its own first.
func Holders(rec *group.Record, index int) []group.HostNum {
	return append([]group.HostNum{rec.Seats[index].Host}, TroubleOf(rec, index).Former...)
}
