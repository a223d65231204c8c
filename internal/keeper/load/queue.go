package load

import (
	"context"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/system/cpu"
)

// The bounds on how many challenges run at once. At the target a keeper starts 625 a second.
// maxPermits allows each of those three seconds, and their answers 400 MiB. usualPermits take a
// tenth of a second of a core to check. There are fewer only after an overload, and in the first
// seconds, when each challenge needs a handshake.
const (
	MinPermits   = 8
	firstPermits = 16
	usualPermits = 128
	maxPermits   = 2048
)

// lastEvery keeps a host from putting its challenges off for ever. Those that go last are twenty times as long, so they get over half of the link.
const lastEvery = 16

// queue holds the challenges that are due, and starts no more than the keeper can finish. A
// host's timer starts only with its challenge's permit, so the wait here counts against no host:
// it is the keeper's own lag.
//
// The queue's length is bounded by the challenges that may be open on each host.
type queue struct {
	mu               sync.Mutex
	room, running    int // permits in all, and those that are taken
	waiting          []Challenge
	last             []Challenge   // see [Challenge.Last]
	sinceLast        int           // how many others have begun since one of those
	backedUp         time.Duration // when the queue was last empty
	keptUp           time.Duration // when the latest challenge that began promptly was queued
	left             time.Duration // when a permit was last returned
	begun, begunLast int           // challenges in this beat, and in the one before
	beatBegan        time.Duration
	answered         time.Duration // when the latest challenge that has had an answer began
}

// Challenge is a challenge that is due.
type Challenge struct {
	Due time.Duration
	// Last has it wait for the others, but for one turn in [lastEvery], and its wait is no part of the keeper's lag.
	// It is for a host that makes its answers longer than they need be, and must not delay others' by that.
	Last  bool
	Bytes int64 // of its answer, to charge to the link; zero under Merkle proofs
	Run   func(context.Context, *Permit)

	queued time.Duration
}

// A Permit is the right to run one challenge.
type Permit struct {
	began time.Duration
	Leave func() // gives the permit to the next challenge; may be called again
}

func (q *queue) add(now time.Duration, s Challenge) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if s.queued = now; s.Last {
		q.last = append(q.last, s)
		return
	} else if len(q.waiting) == 0 {
		q.backedUp = now
	}
	q.waiting = append(q.waiting, s)
}

// next takes the first challenge from the queue, if a permit is free. It is prompt if it was queued since the given time.
func (q *queue) next(prompt time.Duration) (s Challenge, ok bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.waiting)+len(q.last) == 0 || q.running >= q.room {
		return Challenge{}, false
	}
	from := &q.waiting
	if q.sinceLast++; len(q.last) > 0 && (len(q.waiting) == 0 || q.sinceLast >= lastEvery) {
		from, q.sinceLast = &q.last, 0
	}
	s, (*from)[0] = (*from)[0], Challenge{}
	if from == &q.waiting && s.queued >= prompt {
		q.keptUp = s.queued
	}
	*from, q.running, q.begun = (*from)[1:], q.running+1, q.begun+1
	return s, true
}

func (q *queue) leave(now time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.running, q.left = q.running-1, now
}

// stuck reports whether challenges have been waiting for some time, and no permit has been returned. The
// running challenges are then not what loads the keeper: their hosts are stalling, and must not
// keep all other hosts from being challenged.
func (q *queue) stuck(now, wait time.Duration) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return len(q.waiting) > 0 && now-max(q.left, q.backedUp) > wait
}

// pressure is what the number of permits goes by.
type pressure struct {
	busy, overloaded, stuck bool
	hosts                   int // the keeper's own
}

// hostsPerPermit leaves a busy keeper a quarter of a second for each challenge, as each host has one due every two seconds.
// With fewer permits, proofs alone would give way, and moves would take the processor that they left.
const hostsPerPermit = 8

// resize adds permits while the keeper is waiting for hosts, and takes them away when answers are
// waiting for the keeper. Those answers would delay its pings and its lease, and good hosts
// would seem silent. An overloaded keeper has no time to shrink by steps. It stops at once, but
// still starts a few challenges in each beat, since the load may have another cause.
func (q *queue) resize(p pressure) {
	q.mu.Lock()
	defer q.mu.Unlock()
	switch {
	case p.overloaded && !p.stuck:
		q.room = 0
	case p.overloaded || q.room < MinPermits:
		q.room = MinPermits
	case p.busy && !p.stuck:
		q.room = max(min(q.room, max(usualPermits, p.hosts/hostsPerPermit)), q.room*3/4)
	case len(q.waiting)+len(q.last) > 0 || q.room < usualPermits:
		q.room = min(maxPermits, q.room+q.room/8)
	}
}

func (q *queue) size() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.room
}

// lag returns how late the next challenges are. It leaves out any delay from before the queue
// backed up or while it was quick, as when a host was silent or slow, since that is not the keeper's doing.
func (q *queue) lag(now time.Duration) time.Duration {
	q.mu.Lock()
	defer q.mu.Unlock()
	due := now
	for _, s := range q.waiting[:min(len(q.waiting), usualPermits)] {
		due = min(due, s.Due)
	}
	return max(0, now-max(due, q.backedUp, q.keptUp))
}

func (q *queue) noteAnswer(t *Permit) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.answered = max(q.answered, t.began)
}

// overtaken reports whether a challenge that began well after t has had its answer. Then t is
// waiting for its host, and not for this keeper.
func (q *queue) overtaken(t *Permit, by time.Duration) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.answered > t.began+by
}

// Enqueue runs a challenge as soon as there is a permit for it.
func (s *Service) Enqueue(c Challenge) {
	s.queue.add(s.SteadyTime(), c)
	s.startNext()
}

// RoomAhead returns how many challenges to queue before leaving out those that can wait. The queue then holds about a beat of work, so
// that those whose turn has come are not late, and stores need not wait for them. A storm needs the processor, and leaves them little.
func (s *Service) RoomAhead() int {
	q, now := &s.queue, s.SteadyTime()
	q.mu.Lock()
	defer q.mu.Unlock()
	if since, beat := now-q.beatBegan, s.Deadline.Beat(); since >= beat {
		q.begun, q.begunLast, q.beatBegan = 0, int(float64(q.begun)*float64(beat)/float64(since)), now
	}
	room := 2*usualPermits - len(q.waiting)
	if !s.InStorm() {
		room += q.begunLast
	}
	return room
}

// Tick sets the number of permits by the keeper's load, and starts the challenges that fit.
func (s *Service) Tick() {
	now, busy := s.SteadyTime(), cpu.Overloaded()
	overloaded := s.overloaded(busy)
	if overloaded {
		s.overloadedAt.Store(int64(now))
	}
	s.queue.resize(pressure{busy: busy, overloaded: overloaded, stuck: s.queue.stuck(now, s.Deadline.Beat()), hosts: len(s.View().Own)})
	s.spacePolls(busy)
	s.startNext()
}

// startNext starts a challenge for each free permit.
func (s *Service) startNext() {
	for s.Tasks.Context().Err() == nil && !s.linkIsFull() {
		c, ok := s.queue.next(s.SteadyTime() - s.Deadline.Prompt())
		if !ok {
			return
		}
		s.charge(c.Bytes)
		s.Tasks.Go(func(ctx context.Context) {
			t := &Permit{began: s.SteadyTime(), Leave: sync.OnceFunc(func() { s.queue.leave(s.SteadyTime()); s.startNext() })}
			defer t.Leave()
			c.Run(ctx, t)
		})
	}
}

// Behind reports whether a lag puts the deadline at risk. The period, the grace and a move leave
// a little over twice this much of the deadline to spare.
func (s *Service) Behind(lag time.Duration) bool { return lag > s.Deadline.Move() }
