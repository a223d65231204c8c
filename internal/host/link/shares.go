package link

import (
	"time"

	"github.com/ferrowood/holdfast/internal/rpc"
)

// lane is a queue of pieces that are served in order of arrival.
type lane int

const (
	control lane = iota // heartbeats, and other short control messages
	proofs              // and other long ones
	shortRead
	longRead
	repair
	extraRepair
	store
	background
	lanes
)

const (
	// shortControlBytes has room for a ping that fills a packet. If that waited behind
	// a piece of every open challenge, a slow host would seem to be silent.
	shortControlBytes = 2500
	// shortReadBytes is how much of a read counts as short: a block, or so.
	shortReadBytes = 48 << 10
)

// laneOf returns the lane for the next n bytes of a call that has moved some already.
func laneOf(class rpc.Class, moved, n int) lane {
	switch {
	case class == rpc.Control && moved+n <= shortControlBytes:
		return control
	case class == rpc.Control:
		return proofs
	case class == rpc.Read && moved < shortReadBytes:
		return shortRead
	case class == rpc.Read:
		return longRead
	case class == rpc.Repair:
		return repair
	case class == rpc.ExtraRepair:
		return extraRepair
	case class == rpc.Background:
		return background
	}
	return store
}

// weights divide the link among the lanes that want it. With all but control and proofs
// at their busiest, reads get 34%, repair 59% and stores 7%. Extra repairs get a ninth against first ones.
// Background work gets a seventeenth against stores alone, and far less against any other lane.
var weights = [lanes]float64{control: 260, proofs: 260, shortRead: 20, longRead: 17, repair: 65, extraRepair: 8, store: 8, background: 0.5}

// A person waits for a read, while a repair loses nothing by a delay that is made up later. So reads may
// borrow: their weight is multiplied by readBoost while they have credit, which they earn at readFloor of
// the link. Against repair, credit lasts 6 s / (0.83 - 0.3) = 11 s.
const (
	readFloor = 0.3
	readBoost = 20
	maxCredit = 6 * time.Second // of the whole link
	maxDebt   = maxCredit / 12
)

// A host that is late with its proofs loses its shelves. So once they have lately needed over proofsUsual of the
// link, they get proofsFirst times as much as all other traffic together, whatever credit reads have. They do not get all: the
// host would then seem to be holding back from its readers.
const (
	proofsUsual  = 0.2
	proofsFirst  = 7
	proofsBehind = 500 * time.Millisecond // of the whole link, beyond the usual
)

// shares decides which lane goes next, by start-time fair queueing: each piece
// moves its lane's clock on by its length over the lane's weight, and the lane
// that is furthest behind is served. A lane that has been idle is level with
// the others, so it goes next but has saved nothing up.
type shares struct {
	clock [lanes]float64
	level float64 // the clock of the lane that was last served, before it was

	spent      time.Duration // of the reads' credit
	proofsOver time.Duration // what proofs have lately taken beyond proofsUsual
	asOf       time.Time     // of both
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
func (s *shares) serve(now time.Time, l lane, takes time.Duration, waiting func(lane) bool) {
	s.level = s.start(l)
	s.charge(now, l, takes, waiting)
}

// charge books a piece to a lane. Reads spend no credit on a link that nobody
// else wants.
func (s *shares) charge(now time.Time, l lane, takes time.Duration, waiting func(lane) bool) {
	s.spent = max(0, s.spent-partOf(readFloor, now.Sub(s.asOf)))
	s.proofsOver = max(0, s.proofsOver-partOf(proofsUsual, now.Sub(s.asOf)))
	if s.asOf = now; l == proofs {
		s.proofsOver = min(s.proofsOver+takes, 4*proofsBehind)
	}
	weight := s.weight(l)
	switch {
	case l <= proofs && s.behind():
		weight = max(weight, proofsFirst*s.weightAfterProofs(waiting))
	case l.isRead() && (waiting(control) || waiting(proofs) || waiting(repair) || waiting(store)):
		s.spent = min(s.spent+takes, maxCredit+maxDebt)
	}
	s.clock[l] = s.start(l) + takes.Seconds()/weight
}

func partOf(share float64, d time.Duration) time.Duration {
	return time.Duration(share * float64(min(d, time.Hour)))
}

func (l lane) isRead() bool { return l == shortRead || l == longRead }

func (l lane) isRepair() bool { return l == repair || l == extraRepair }

func (s *shares) behind() bool { return s.proofsOver > proofsBehind }

func (s *shares) weight(l lane) float64 {
	switch {
	case !l.isRead() || s.spent >= maxCredit:
		return weights[l]
	case s.behind(): // Reads would never use up their credit, and would leave repair nothing.
		return weights[repair]
	}
	return weights[l] * readBoost
}

// weightAfterProofs returns the weight of all the less urgent lanes that are waiting.
func (s *shares) weightAfterProofs(waiting func(lane) bool) (total float64) {
	for l := proofs + 1; l < lanes; l++ {
		if waiting(l) {
			total += s.weight(l)
		}
	}
	return total
}
