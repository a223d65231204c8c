package relay

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// reportGap lets one report tell of a block's arrival and of its writing. Each costs the client's uplink an acknowledgement.
const reportGap = 10 * time.Millisecond

// assembly is one slot that is being put together. Reading it yields each file's head and then its body, and waits for blocks as it needs them.
type assembly struct {
	ctx     context.Context
	id      api.TicketID
	ticket  api.Ticket
	stripes api.Stripes
	index   int
	key     api.TagKey
	stall   time.Duration

	// These are the reader's.
	heads  []byte // yet to be read
	places int    // whose heads have been read
	unread []byte // of a head or a block

	arrived, changed chan struct{} // signal to the reader, and to the reporter

	mu      sync.Mutex
	begun   bool // the shelf has taken the upload, and is reading
	at      api.Assembly
	window  [][]byte // by stripe, modulo its length
	callers map[identity.ID]int
	relayed int // stripes
}

func newAssembly(ctx context.Context, ticket api.Ticket, stripes api.Stripes, req api.AssembleRequest, stall time.Duration) *assembly {
	return &assembly{
		ctx: ctx, id: api.TicketID{Group: ticket.Group, Offset: ticket.Places[0].Offset}, ticket: ticket, stripes: stripes,
		index: req.Upload.Index, key: req.Key, stall: stall, heads: req.Heads,
		arrived: make(chan struct{}, 1), changed: make(chan struct{}, 1),
		window: make([][]byte, stripes.Window()), callers: map[identity.ID]int{},
	}
}

func (a *assembly) progress() api.Assembly {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.at
}

func (a *assembly) hasBegun() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.begun
}

// checkWindow refuses a stripe that is not the ticket's, or is too far ahead. One that passes always will.
func (a *assembly) checkWindow(stripe int) error {
	if stripe < 0 || stripe >= min(a.stripes.Count(), int(a.progress().Next)+len(a.window)) {
		return rpc.Errorf(rpc.Usage, "stripe %d is outside the window", stripe)
	}
	return nil
}

// add takes the block of a stripe that has passed [assembly.checkWindow], unless it has had one.
func (a *assembly) add(stripe int, block []byte) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if !a.at.Has(stripe) {
		a.window[stripe%len(a.window)] = block
		a.at.Add(stripe)
		signal(a.arrived)
		signal(a.changed)
	}
}

// enter bounds the blocks that one caller can have half sent. One more than a relay needs allows for a call that it has given up.
func (a *assembly) enter(caller identity.ID) (leave func(), _ error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.callers[caller] > api.MaxRelaying {
		return nil, rpc.Errorf(rpc.Busy, "this caller is sending too many blocks at once")
	}
	a.callers[caller]++
	return func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.callers[caller]--
	}, nil
}

// spendAllowance reports whether the host may relay one more stripe.
func (a *assembly) spendAllowance() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.relayed++
	return a.relayed <= a.stripes.Allowance()
}

// Read implements [io.Reader].
func (a *assembly) Read(p []byte) (n int, err error) {
	for len(a.unread) == 0 && err == nil {
		a.unread, err = a.nextPiece()
	}
	n = copy(p, a.unread)
	a.unread = a.unread[n:]
	return n, err
}

var errStalled = errors.New("the next block has not come")

// nextPiece returns the head or the block that comes next in the slots.
func (a *assembly) nextPiece() ([]byte, error) {
	next, place := int(a.progress().Next), len(a.stripes.Places)-1
	if next < a.stripes.Count() {
		place, _ = a.stripes.Find(next)
	}
	if a.places <= place { // An empty file has a head too.
		return a.nextHead()
	} else if next == a.stripes.Count() {
		return nil, io.EOF
	}
	for giveUp := time.After(a.stall); ; {
		if block := a.takeNext(); block != nil {
			return block, nil
		}
		select {
		case <-a.arrived:
		case <-giveUp:
			return nil, errStalled
		case <-a.ctx.Done():
			return nil, a.ctx.Err()
		}
	}
}

func (a *assembly) nextHead() (head []byte, _ error) {
	size := int(a.stripes.Places[a.places].Entry.Layout().Head())
	if size > len(a.heads) {
		return nil, io.ErrUnexpectedEOF
	}
	head, a.heads, a.places = a.heads[:size], a.heads[size:], a.places+1
	a.mu.Lock()
	defer a.mu.Unlock()
	a.begun = true
	signal(a.changed)
	return head, nil
}

// takeNext moves the window on by one block, or returns nil if that has not come.
func (a *assembly) takeNext() (block []byte) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if cell := &a.window[int(a.at.Next)%len(a.window)]; *cell != nil {
		block, *cell = *cell, nil
		a.at.Advance()
		signal(a.changed)
	}
	return block
}

// report tells the client of every change, until the assembly's context ends or the client has gone.
func (a *assembly) report(w io.Writer) {
	for {
		select {
		case <-a.changed:
		case <-a.ctx.Done():
			return
		}
		if !pause.For(a.ctx, reportGap) {
			return
		}
		select {
		case <-a.changed: // This report has it.
		default:
		}
		if a.progress().Write(w) != nil || w.(interface{ Flush() error }).Flush() != nil {
			return
		}
	}
}

// signal sends on a channel of capacity one, without waiting.
func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
