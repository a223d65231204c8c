package link

import (
	"time"

	"github.com/ferrowood/holdfast/internal/rpc"
)

// lane is a queue of pieces that are served in order of arrival.
type lane int

const (
	control lane = iota
	shortRead
	longRead
	repair
	extraRepair
	store
	lanes
)

// shortReadBytes is how much of a read counts as short: a block, or so.
const shortReadBytes = 32 << 10

func laneOf(class rpc.Class, moved int) lane {
	switch {
	case class == rpc.Control:
		return control
	case class == rpc.Read && moved < shortReadBytes:
		return shortRead
	case class == rpc.Read:
		return longRead
	case class == rpc.Repair:
		return repair
	case class == rpc.ExtraRepair:
		return extraRepair
	}
	return store
}

// weights divide the link among the lanes that want it. With all but control
// at their busiest, reads get 34%, repair 59% and stores 7%. Control gets four
// fifths against repair, and not all: a slow host that is catching up on its
// proofs would seem to be holding back from its readers. Extra repairs get a ninth against first ones.
var weights = [lanes]float64{control: 260, shortRead: 20, longRead: 17, repair: 65, extraRepair: 8, store: 8}

// A person waits for a read, while a repair loses nothing by a delay that is made up later. So reads may
// borrow: their weight is multiplied by readBoost while they have credit, which they earn at readFloor of
// the link. Against repair, credit lasts 6 s / (0.83 - 0.3) = 11 s.
const (
	readFloor = 0.3
	readBoost = 20
	maxCredit = 6 * time.Second // of the whole link
	maxDebt   = maxCredit / 12
)

// shares decides which lane goes next, by start-time fair queueing: each piece
// moves its lane's clock on by its length over the lane's weight, and the lane
// that is furthest behind is served. A lane that has been idle is level with
// the others, so it goes next but has saved nothing up.
type shares struct {
	clock [lanes]float64
	level float64 // the clock of the lane that was last served, before it was

	spent time.Duration // of the reads' credit
	asOf  time.Time
}

// next returns the lane to serve, of those that are waiting.
func (s *shares) next(waiting func(lane) bool) (best lane, ok bool) {
	for l := range lanes {
		if waiting(l) && (!ok || s.start(l) < s.start(best)) {
			best, ok = l, true
		}
	}
	return best, ok
}

func (s *shares) start(l lane) float64 { return max(s.clock[l], s.level) }

// serve gives a lane its turn, for a piece that takes some time.
func (s *shares) serve(now time.Time, l lane, takes time.Duration, contested bool) {
	s.level = s.start(l)
	s.charge(now, l, takes, contested)
}

// charge books a piece to a lane. Reads spend no credit on a link that nobody
// else wants.
func (s *shares) charge(now time.Time, l lane, takes time.Duration, contested bool) {
	weight := weights[l]
	if l == shortRead || l == longRead {
		earned := time.Duration(readFloor * float64(min(now.Sub(s.asOf), time.Hour)))
		s.spent, s.asOf = max(0, s.spent-earned), now
		if s.spent < maxCredit {
			weight *= readBoost
		}
		if contested {
			s.spent = min(s.spent+takes, maxCredit+maxDebt)
		}
	}
	s.clock[l] = s.start(l) + takes.Seconds()/weight
}
