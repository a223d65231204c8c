// Package load decides how much work a keeper starts, so that its own work does not cost it its
// session.
//
// Challenges that are due wait in one queue for a permit. The number of permits follows two signs:
// the length of Go's run queue, and whether the session's lease has been renewed on time. Other
// work that can wait goes by the same number: first pings, inventories, routine probes and new
// callers. The renewal itself, and later pings, never wait.
package load

import (
	"net"
	"sync/atomic"
	"time"

	"github.com/ferrowood/holdfast/internal/keeper/node"
)

// Service limits a keeper's work. It is safe for concurrent use.
type Service struct {
	*node.Node

	queue        queue
	link         linkPace
	overloadedAt atomic.Int64 // steady time
	stormAt      atomic.Int64 // likewise
	pollGap      atomic.Int64 // see [Service.PollGap]
}

// New returns the service. It starts nothing.
func New(n *node.Node) *Service {
	return &Service{Node: n, queue: queue{room: firstPermits}}
}

// Lag returns how late this keeper's next challenges are.
func (s *Service) Lag() time.Duration { return s.queue.lag(s.SteadyTime()) }

// Room returns how many challenges may run at once just now.
func (s *Service) Room() int { return s.queue.size() }

// NoteAnswer records that the challenge that holds a permit has been answered.
func (s *Service) NoteAnswer(t *Permit) { s.queue.noteAnswer(t) }

// Overtaken reports whether a challenge that began a beat after t has been answered.
// Then t is waiting for its host, and not for this keeper.
func (s *Service) Overtaken(t *Permit) bool { return s.queue.overtaken(t, s.Deadline.Beat()) }

// Listener returns l, made to accept slowly while the keeper is overloaded.
func (s *Service) Listener(l net.Listener) net.Listener { return slowListener{l, s.slowsCallers} }
