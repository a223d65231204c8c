package keeper

import (
	"net"
	"time"

	"github.com/ferrowood/holdfast/internal/strain"
)

// starved reports whether the keeper's own work may be about to cost it its
// session, or be keeping it from a new one. A renewal goes to the back of Go's run
// queue many times, so the only way to hurry it is to start nothing else.
//
// Either sign alone means little: renewals are late in any election, and with
// whole cores a long queue is soon gone. But once both are seen, it is starved
// until a renewal comes: a short queue is then only the effect of its fast.
func (k *Keeper) starved(strained bool) bool {
	return k.catalog.RenewalLate() && (strained || k.starvedWithin(2*k.deadline.Beat()))
}

func (k *Keeper) starvedWithin(d time.Duration) bool {
	return k.steady()-time.Duration(k.starvedAt.Load()) < d
}

// wary reports whether the keeper is short of processor now, and is starved or has
// yet to earn its usual room. A new session is on time, yet cannot bear much.
func (k *Keeper) wary() bool {
	return (k.catalog.RenewalLate() || k.docket.size() < usualHearings) && strain.High()
}

// upkeep returns the time between rounds of the work that grows with the swarm,
// and not with the keeper's share of it. One that has lately been starved makes
// do with older news of other keepers' hosts.
func (k *Keeper) upkeep(usual time.Duration) time.Duration {
	if k.starvedWithin(k.deadline.Grace()) {
		return 2 * k.deadline.Beat()
	}
	return usual
}

// hasRoomFor reports whether to start one more of a chore that can wait. Their
// number shrinks with the docket, as all of a keeper's hosts may fall due at once.
func (k *Keeper) hasRoomFor(kind *chore) bool {
	return k.chores.count(kind) < max(1, k.docket.size()/2)
}

// acceptPause is some fifty times what a handshake costs.
const acceptPause = 20 * time.Millisecond

// door is a listener that lets callers in slowly while the keeper is wary. Hosts
// that miss their pings call on every keeper in turn, and the others wait better
// in the kernel than as handshakes in the run queue. It never shuts, as a caller
// may be the member that a quorum lacks.
type door struct {
	net.Listener
	wary func() bool
}

func (d door) Accept() (net.Conn, error) {
	if d.wary() {
		time.Sleep(acceptPause)
	}
	return d.Listener.Accept()
}
