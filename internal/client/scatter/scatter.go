// Package scatter is the client's side of a relayed store, which [api.AssembleSlot] describes: it sends each stripe of a ticket once, to
// the ticket's hosts in turn, and they pass the blocks on. A block that is wrong or late goes through another relay, or comes from the client.
//
// It blames nobody and acknowledges nothing. It ends where sending each host its slot would have, and the store goes on from there.
//
//	who sends which block      plan.go
//	the calls                  scatter.go, calls.go
//	how many stripes at once   uplink.go
//	how many tickets at once   room.go
//	whether to relay at all    choice.go
//
// journal/hosts-encode.md has the measurements.
package scatter

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	mathrand "math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/client/core"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/identity"
)

// ErrSendDirectly is the outcome of a slot that its host would not, or could not, put together. It must be sent by [api.PutSlot].
var ErrSendDirectly = errors.New("the host did not assemble its slot")

// Job is one ticket to send.
type Job struct {
	Ticket identity.Signed[api.Ticket]
	Heads  []byte // of its files, end to end
	// ReadStripe fills data with a stripe of one of the ticket's files. It is called concurrently, and never once [Sender.Run] has returned.
	ReadStripe func(place int, stripe int64, data []byte) error
	Slots      []Slot // by index
	// Relaying is told whether the slots are waiting for relays or for this client, and so for no host.
	Relaying func(bool)
	// IsBadRelay and NoteBadRelay are the client's memory of relays that have lost blocks.
	IsBadRelay   func(identity.ID) bool
	NoteBadRelay func(host identity.ID, until time.Time)
}

// Slot is how the caller follows one host's slot, and gives up on it.
type Slot struct {
	Context context.Context
	// Progress is told how much of the slot has come, from 0 to 1, and whether it is the host's own turn.
	Progress func(part float64, hostsTurn bool)
	// End is called once. An error other than [ErrSendDirectly] is that of the client's own connection to the host.
	End func(error)
}

// Sender has what all of a client's relayed stores share. It is safe for concurrent use.
type Sender struct {
	core   *core.Core
	uplink uplink
	choice choice
	room   *room

	probing chan struct{} // is held during [Sender.probeUplink]
}

// New returns a sender. It starts nothing.
func New(c *core.Core) *Sender {
	return &Sender{core: c, probing: make(chan struct{}, 1), uplink: newUplink(c.Throttle.Up), room: &room{maxConns: c.MaxConns, held: map[identity.ID]int{}, tickets: map[identity.ID]int{}}}
}

// maxEncoders keep up with one ticket's hosts. Each holds a codeword of 1 MiB, and a window's stripes may all begin at once.
const maxEncoders = 3

// tick is how often tries are checked for lateness.
const tick = 25 * time.Millisecond

// run is one call of [Sender.Run]. One goroutine owns it, and the calls send it events.
type run struct {
	*Sender
	Job
	ctx     context.Context
	id      api.TicketID
	ticket  api.Ticket
	stripes api.Stripes
	keys    []api.TagKey
	began   time.Time

	plan     *plan
	receiver []receiver
	relaying map[*try]*relayCall
	nextTurn *turn // that it has asked the uplink for
	events   chan func()
	encoders chan struct{}  // has an element for each stripe that is being encoded
	reading  sync.WaitGroup // calls that may yet use [Job.ReadStripe]
	err      error

	arrived, held int // stripes, and those of them that a full uplink held up
}

// receiver is the calls to one host that bring it its slot.
type receiver struct {
	ctx       context.Context
	stop      func()
	part      float64      // of the slot, as last reported
	given     atomic.Int64 // bytes of the call that is giving it blocks
	throttled atomic.Bool  // that call waits for the rate limit
}

// Run returns once every slot has ended. Its own error is one of [Job.ReadStripe], or that of ctx. The ticket must be one that [Sender.Prefers].
func (s *Sender) Run(ctx context.Context, job Job) error {
	ticket, _ := job.Ticket.Peek()
	stripes, _ := api.StripesOf(ticket)
	ctx, cancel := context.WithCancel(ctx)
	r := &run{
		Sender: s, Job: job, ctx: ctx, id: api.TicketID{Group: ticket.Group, Offset: ticket.Places[0].Offset}, ticket: ticket, stripes: stripes,
		keys: make([]api.TagKey, stripes.Code.N), plan: newPlan(stripes, mathrand.IntN(stripes.Code.N)),
		receiver: make([]receiver, stripes.Code.N), relaying: map[*try]*relayCall{}, events: make(chan func(), 4*stripes.Code.N),
		encoders: make(chan struct{}, maxEncoders),
	}
	defer r.finish(cancel)
	job.Relaying(true)
	leave, err := s.room.enter(ctx, stripes, ticket.Relays.Hosts)
	if r.err = err; err != nil {
		return err
	}
	defer leave()
	r.began = time.Now()
	r.open()
	if r.loop(); r.err == nil && 2*r.plan.count(func(h *host) bool { return int(h.at.Next) == stripes.Count() }) > stripes.Code.N {
		s.choice.noteRelayed(stripes, time.Since(r.began), 2*r.held > r.arrived)
	}
	return r.err
}

func (r *run) open() {
	for i, host := range r.ticket.Relays.Hosts {
		rand.Read(r.keys[i][:])
		r.plan.hosts[i].trip = max(r.core.RPC.Latency().LeastRoundTripTo(host.ID), r.choice.distance())
		if r.IsBadRelay(host.ID) {
			r.plan.rest(i, time.Now().Add(badRest))
		}
		r.receiver[i].ctx, r.receiver[i].stop = context.WithCancel(r.Slots[i].Context)
		go r.follow(i)
	}
}

func (r *run) loop() {
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	for r.err == nil && r.plan.live() > 0 {
		var granted <-chan struct{}
		if r.nextTurn != nil {
			granted = r.nextTurn.granted
		}
		select {
		case event := <-r.events:
			for event(); len(r.events) > 0; {
				(<-r.events)()
			}
		case <-granted:
		case <-ticker.C:
			for i, host := range r.ticket.Relays.Hosts {
				r.plan.hosts[i].tickets = r.room.ticketsOn(host.ID)
			}
		case <-r.ctx.Done():
			r.err = r.ctx.Err()
			return
		}
		r.step(time.Now())
	}
}

// post has the run's goroutine do something, unless the run has ended.
func (r *run) post(event func()) {
	select {
	case r.events <- event:
	case <-r.ctx.Done():
	}
}

// step does all that the plan now calls for.
func (r *run) step(now time.Time) {
	pace := r.uplink.pace()
	whole, late, bad := r.plan.settle(now, pace)
	for _, t := range whole {
		r.forget(t, core.FlushTime) // The relay is about to answer, and its connection can then be used again.
	}
	for _, t := range late {
		if !t.declined && t.mayBeOurs(pace) {
			r.uplink.noteStuck(t.began, now)
		}
		r.forget(t, 0)
	}
	for _, i := range bad {
		r.NoteBadRelay(r.ticket.Relays.Hosts[i].ID, now.Add(badRest))
	}
	ours := r.beginStripes(now) || len(r.plan.tries) > 0 && !r.plan.isHeldBack(r.uplink.size())
	for i := range r.plan.hosts {
		if stripes := r.plan.give(i); stripes != nil {
			r.reading.Go(func() { r.give(i, stripes) })
		}
		if r.plan.hosts[i].state != ended {
			r.report(i)
			ours = ours || r.receiver[i].throttled.Load()
		}
	}
	r.Relaying(ours)
}

// report tells the caller of a slot's progress. That counts a little for the call that brings its next block, so that a slow one is seen to move.
func (r *run) report(index int) {
	to, next := &r.receiver[index], int(r.plan.hosts[index].at.Next)
	coming := float64(to.given.Load()) / float64(maxGiven*r.stripes.Code.Block())
	for _, t := range r.plan.tries {
		if t.stripe == next {
			coming = float64(r.relaying[t].sent.Load()) / erasure.StripeSize
		}
	}
	to.part = min(max(to.part, (float64(next)+coming)/float64(r.stripes.Count())), 1)
	r.Slots[index].Progress(to.part, r.plan.awaits(index))
}

// beginStripes sends relays as many stripes as the plan and the uplink allow. It reports whether one is waiting for the uplink.
func (r *run) beginStripes(now time.Time) (waiting bool) {
	mayUpload := func() bool {
		if r.nextTurn == nil {
			r.nextTurn = r.uplink.ask()
		}
		waiting = !r.nextTurn.isGranted()
		return !waiting
	}
	for t := r.plan.begin(now, mayUpload); t != nil; t = r.plan.begin(now, mayUpload) {
		r.relay(t, r.nextTurn)
		r.nextTurn = nil
	}
	if !waiting {
		r.uplink.end(r.nextTurn)
		r.nextTurn = nil
	}
	return waiting
}

// heard takes a host's report.
func (r *run) heard(index int, at api.Assembly) {
	const besidesHeads = 3 << 10 // in a request with its ticket. That takes one round trip, as [Sender.timeHosts] has left connections
	now, wasOpening := time.Now(), r.plan.opened.IsZero()
	arrived, spread := r.plan.heard(now, index, at)
	if wasOpening && !r.plan.opened.IsZero() {
		r.uplink.noteOpening(len(r.Slots)*(len(r.Heads)+besidesHeads), now.Sub(r.began)-r.choice.distance())
	}
	for _, t := range spread {
		// A short stripe overtakes long ones on any link.
		if size, _ := r.stripes.Sizes(t.stripe); 2*size >= erasure.StripeSize || r.uplink.pace().usual == 0 {
			r.uplink.noteSpread(t.began, now.Sub(t.began))
		}
	}
	for _, t := range arrived {
		size, _ := r.stripes.Sizes(t.stripe)
		if r.arrived++; r.uplink.arrived(r.relaying[t].turn, now.Sub(t.began), r.choice.distance()) {
			r.held++
		}
		r.choice.noteSent(now, size)
	}
}

// end gives a slot its outcome, unless it has one.
func (r *run) end(index int, err error) {
	if r.plan.hosts[index].state != ended {
		r.plan.end(index)
		if stop := r.receiver[index].stop; stop != nil {
			stop()
		}
		r.Slots[index].End(err)
	}
}

// forget ends a try's turn on the uplink, and its call after a while.
func (r *run) forget(t *try, after time.Duration) {
	call := r.relaying[t]
	delete(r.relaying, t)
	r.uplink.end(call.turn)
	if t.returned.IsZero() && after > 0 {
		time.AfterFunc(after, call.hangUp)
	} else {
		call.hangUp()
	}
}

func (r *run) finish(cancel func()) {
	cancel()
	for _, t := range r.plan.tries {
		r.forget(t, 0)
	}
	r.uplink.end(r.nextTurn)
	for i := range r.Slots {
		r.end(i, errors.Join(io.ErrUnexpectedEOF, r.err))
	}
	r.reading.Wait()
}
