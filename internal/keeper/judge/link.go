package judge

import (
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
)

const (
	// modestLink is 1 Mbit/s. A host may overrate its link, so no more is counted on unless its proofs need more.
	modestLink = 125_000
	// leastLink keeps a host with a few slots from having them challenged minutes apart, by naming a tiny link.
	leastLink = modestLink / 16
)

// Link is what the keeper knows of the way that a host's answers must take.
type Link struct {
	Up    int64              // in bytes a second, by the host's own word; zero if it has met no limit
	Slots func(group.ID) int // on one of its shelves
	Storm bool               // repairs, or the keeper's own queue, may be making any host late
	// KeeperFull means that the keeper has no room just now for challenges that can wait for their turn.
	KeeperFull bool
	// KeeperBehind means that challenges wait in the keeper's own queue for longer than they may.
	KeeperBehind bool
}

// backlog estimates how long a host's link needs for the answers that it owes. Answers share the link, so each
// further challenge makes all of them later.
type backlog struct {
	link      Link
	allSlots  int
	openSlots int           // in the challenges that are open
	clearAt   time.Duration // real; when the link will have carried their answers
	// quickestLate is the least time that an unqueued proof has taken since the last prompt one, or zero.
	quickestLate time.Duration
}

// SetLink gives [Host.Due] what it needs to pace the challenges. Without it they take no time on the link.
func (h *Host) SetLink(l Link) { h.link = l }

// weigh brings a shelf's size up to date. It must not be open.
func (h *Host) weigh(s *shelf) {
	if h.link.Slots != nil {
		s.slots = h.link.Slots(s.id)
	}
}

// answerTime returns how long the link is left to carry some proofs. It leaves an eighth of a period for catching up.
func (h *Host) answerTime(slots int) time.Duration {
	rate := max(modestLink, float64(api.ProofBytes(h.allSlots))/(h.period*7/8).Seconds())
	if h.link.Up > 0 {
		rate = min(rate, float64(max(h.link.Up, leastLink)))
	}
	return time.Duration(float64(api.ProofBytes(slots)) / rate * float64(time.Second))
}

// linkBusyFor returns how long the link still needs. Answers that have come need none, however early.
func (h *Host) linkBusyFor(now Time) time.Duration {
	return min(max(h.clearAt-now.Real, 0), h.answerTime(h.openSlots))
}

// queueGrows reports whether an answer is taking much longer than the host's quickest late one. Challenges then wait for each other, on
// a link or a disk that is slower than the keeper knows.
func (h *Host) queueGrows(oldest time.Duration) bool {
	return h.lagging && oldest > h.quickestLate+h.deadline.Prompt()
}
