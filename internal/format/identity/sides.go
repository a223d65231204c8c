package identity

import (
	"errors"
	"fmt"
	"slices"

	"github.com/ferrowood/holdfast/internal/format/erasure"
)

// Sides divides the private invitations of a closed network, so that whoever has one cannot destroy a file. A group's first
// seats go to each side in turn, until the other sides have k of them whichever side is left out. Neither guests nor a count
// of the hosts that are up has any part in that, so a client or a host can check it from one voucher.
//
// It lists the invitations of each side after the first, in rising order. All others are of the first side, so that
// an invitation can be added with no new set. It is empty if there are no sides, and is never changed in place.
type Sides [][]InvitationID

const (
	// MaxSides is how many sides there can be: each has a letter.
	MaxSides = 26
	// MaxSidedInvitations keeps a set small enough to go with any message. Each takes 9 bytes.
	MaxSidedInvitations = 1024
)

// Count returns how many sides there are: none, or at least two.
func (s Sides) Count() int {
	if len(s) == 0 {
		return 0
	}
	return 1 + len(s)
}

// Equal reports whether two divisions are the same.
func (s Sides) Equal(other Sides) bool { return slices.EqualFunc(s, other, slices.Equal) }

// Validate fails unless a set may have these sides.
func (s Sides) Validate() error {
	all := slices.Sorted(slices.Values(slices.Concat(s...)))
	switch listed := len(all); {
	case s.Count() > MaxSides || listed > MaxSidedInvitations:
		return fmt.Errorf("there can be %d sides, with %d invitations outside the first", MaxSides, MaxSidedInvitations)
	case len(slices.Compact(all)) < listed:
		return errors.New("an invitation can be on only one side")
	case slices.ContainsFunc(s, func(side []InvitationID) bool { return len(side) == 0 || !slices.IsSorted(side) }):
		return errors.New("a side lists one or more invitations, in rising order")
	}
	return nil
}

// SidedSeats returns how many of a group's seats, from index 0, belong to one of so many sides: 2k for two.
// It is zero if the code has too few seats for the sides to protect a file.
func SidedSeats(code erasure.Code, sides int) int {
	if sides < 2 {
		return 0
	}
	seats := code.K + (code.K+sides-2)/(sides-1) // k, and the most that any one side has
	if seats > code.N {
		return 0
	}
	return seats
}

// Side is where a host stands among a network's sides. It is zero if there are none.
type Side struct {
	Number uint8 // from 1; zero for a guest
	Of     uint8 // so many sides
}

// SideOfSeat returns the side that one of the [SidedSeats] belongs to.
func SideOfSeat(index, sides int) Side { return Side{uint8(1 + index%sides), uint8(sides)} }

// String returns the side's letter.
func (s Side) String() string {
	if s.Number == 0 {
		return ""
	}
	return string(rune('A' + s.Number - 1))
}

// Seats returns how many of a group's seats belong to the side.
func (s Side) Seats(code erasure.Code) int {
	if s.Number == 0 {
		return 0
	}
	return (SidedSeats(code, int(s.Of)) + int(s.Of) - int(s.Number)) / int(s.Of)
}

// MaySit reports false if a seat belongs to another side.
func (s Side) MaySit(code erasure.Code, index int) bool {
	return index >= SidedSeats(code, int(s.Of)) || s == SideOfSeat(index, int(s.Of))
}

// EachSide returns every one of so many sides.
func EachSide(sides int) (all []Side) {
	for i := range sides {
		all = append(all, SideOfSeat(i, sides))
	}
	return all
}

// SidesInForce returns how many sides decide who may sit where. In an open network none do.
func (s Set) SidesInForce() int {
	if !s.Closed {
		return 0
	}
	return s.Sides.Count()
}

// SideOf returns the side of an invitation's hosts.
func (s Set) SideOf(id InvitationID) Side {
	sides := s.SidesInForce()
	if sides == 0 || !s.Honours(id) {
		return Side{Of: uint8(sides)}
	}
	lists := func(side []InvitationID) bool {
		_, listed := slices.BinarySearch(side, id)
		return listed
	}
	return SideOfSeat(1+slices.IndexFunc(s.Sides, lists), sides)
}

// SilentOnSides reports whether a closed network's admin has signed neither sides nor their absence, as in the sets of earlier releases.
func (s Set) SilentOnSides() bool { return s.Closed && len(s.Sides) == 0 && !s.NoSides }
