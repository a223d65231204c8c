package load

import (
	"net"
	"time"

	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/system/cpu"
)

// overloaded reports whether the keeper's own work may cost it its session, or keep it from a
// new one. A renewal of the lease goes to the back of Go's run queue many times, so the only way
// to hurry it is to start nothing else.
//
// Either sign alone means little: renewals are late in any election, and with whole cores a long
// run queue is soon gone. Once both are seen, the keeper stays overloaded until the lease
// renews. The run queue is short meanwhile only because nothing is being added to it.
func (s *Service) overloaded(busy bool) bool {
	return s.Catalog.RenewalLate() && (busy || s.OverloadedWithin(s.Deadline.OverloadHold()))
}

// OverloadedWithin reports whether the keeper was overloaded at any tick in the last d.
func (s *Service) OverloadedWithin(d time.Duration) bool {
	return s.SteadyTime()-time.Duration(s.overloadedAt.Load()) < d
}

// slowsCallers reports whether the processor is busy, while the lease is late or the queue has
// yet to grow back. The lease of a new session is on time, but cannot bear all callers at once.
func (s *Service) slowsCallers() bool {
	return (s.Catalog.RenewalLate() || s.queue.size() < usualPermits) && cpu.Overloaded()
}

// UpkeepInterval returns the time between rounds of the work that grows with the whole swarm:
// gossip, and counting hosts. A keeper that has lately been overloaded does it less often.
func (s *Service) UpkeepInterval(usual time.Duration) time.Duration {
	if s.OverloadedWithin(s.Deadline.Grace()) {
		return s.Deadline.OverloadHold()
	}
	return usual
}

// HasRoomFor reports whether to start one more of a task that can wait. The limit shrinks with
// the challenge queue's, since all of a keeper's hosts may fall due at once.
func (s *Service) HasRoomFor(kind *task.Kind) bool {
	return s.Tasks.Count(kind) < max(1, s.queue.size()/2)
}

// PollGap returns how long a rebuild that is not about to end may go without a poll. Polls are most of a storm's
// calls, and the only ones that can be left out, so they give way to proofs and stores when the processor is short.
func (s *Service) PollGap() time.Duration { return time.Duration(s.pollGap.Load()) }

// spacePolls widens the gap until the run queue is long at no more than a fifth of the ticks.
func (s *Service) spacePolls(busy bool) {
	gap := s.PollGap() * 49 / 50
	if busy {
		gap = min(max(gap, s.Deadline.Beat())*11/10, s.Deadline.LongestPollGap())
	}
	s.pollGap.Store(int64(gap))
}

// AwaitProcessor returns once the run queue is short, or after a twentieth of a second. It is for work that comes in
// millions of small pieces. Thousands of those at once would do no more, and every step of a write or a ping would wait behind them all.
func (s *Service) AwaitProcessor() {
	const step, steps = 5 * time.Millisecond, 10
	for i := 0; i < steps && cpu.Overloaded(); i++ {
		time.Sleep(step)
	}
}

// acceptPause is some fifty times what a handshake costs.
const acceptPause = 20 * time.Millisecond

// slowListener accepts callers slowly while the keeper is overloaded. Hosts that miss their
// pings call every keeper in turn, and they are better left in the kernel's backlog than as
// handshakes in the run queue. It never stops accepting, since a caller may be the member of
// etcd that a quorum lacks.
//
// A caller that has given up by its turn costs no handshake. Otherwise a backlog of such callers would take all
// the keeper's time, and those behind them would give up too.
type slowListener struct {
	net.Listener
	slow func() bool
}

func (l slowListener) Accept() (net.Conn, error) {
	if l.slow() {
		time.Sleep(acceptPause)
	}
	for {
		conn, err := l.Listener.Accept()
		if err != nil || !hasHungUp(conn) {
			return conn, err
		}
		conn.Close()
	}
}

// NoteStorm records that the repairs that are waiting would take much of the deadline.
func (s *Service) NoteStorm() { s.stormAt.Store(int64(s.SteadyTime())) }

// InStorm reports whether there has been such a backlog within the last grace.
func (s *Service) InStorm() bool {
	return s.SteadyTime()-time.Duration(s.stormAt.Load()) < s.Deadline.Grace()
}
