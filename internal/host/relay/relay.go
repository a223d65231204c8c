// Package relay is a host's part in relayed stores, which [api.AssembleSlot] describes. It puts the host's slot together from
// blocks that come in any order, and it encodes the stripes that the client sends here and passes their blocks on.
//
// It judges nobody. A slot reaches the shelf as the bytes that [api.PutSlot] would have carried, and is checked there in the same way.
// A host calls only the hosts on a keeper's ticket, only while it takes its own slot of that ticket, and only for [api.Stripes.Allowance] stripes.
package relay

import (
	"bytes"
	"context"
	"crypto/subtle"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/buffers"
	"github.com/ferrowood/holdfast/internal/system/recent"
)

// Config is what a [Service] needs of its host.
type Config struct {
	Client *rpc.Client
	// Hold charges some bytes of memory to an operator's uploads, until end is called.
	Hold func(ctx context.Context, operator identity.ID, bytes int) (end func(), _ error)
	// Spare returns an error unless the host can spare its link for so many bytes. The caller calls done once they are sent.
	Spare func(bytes int64) (done func(), _ error)
	// Stall returns how long a store may keep the host waiting.
	Stall func() time.Duration
}

// Service is safe for concurrent use.
type Service struct {
	cfg Config

	mu         sync.Mutex
	assemblies map[api.TicketID]*assembly
	used       recent.Times[usedTicket]
}

type usedTicket struct {
	id     api.TicketID
	serial int64
}

// New returns a service. It starts nothing.
func New(cfg Config) *Service {
	return &Service{cfg: cfg, assemblies: map[api.TicketID]*assembly{}}
}

var (
	errNotRelayed = rpc.Errorf(rpc.Denied, "the ticket does not let this host relay")
	errNoAssembly = rpc.Errorf(rpc.Conflict, "this host is not assembling a slot of that ticket")
)

// Assemble answers [api.AssembleSlot], for a ticket that the caller has checked. It has put store the slot from its bytes.
func (s *Service) Assemble(ctx context.Context, ticket api.Ticket, req api.AssembleRequest, w io.Writer, put func(slot io.Reader) error) error {
	stripes, ok := api.StripesOf(ticket)
	if index := req.Upload.Index; !ok || index >= stripes.Code.N || ticket.Relays.Hosts[index].ID != s.cfg.Client.Self().ID() {
		return errNotRelayed
	}
	end, err := s.cfg.Hold(ctx, ticket.Operator, stripes.Window()*stripes.Code.Block()+len(req.Heads))
	if err != nil {
		return err
	}
	defer end()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	a := newAssembly(ctx, ticket, stripes, req, s.cfg.Stall())
	if err := s.add(a); err != nil {
		return err
	}
	defer s.remove(a)
	reported := make(chan struct{})
	go func() {
		defer close(reported)
		defer stop()
		a.report(w)
	}()
	defer func() { stop(); <-reported }() // Nothing may be written once this has returned, even if put panics.
	err = put(a)
	stop()
	<-reported
	if last := a.progress(); err == nil {
		last.State = api.Assembled
		return last.Write(w)
	} else if a.hasBegun() {
		last.State = api.NotAssembled
		return last.Write(w)
	}
	return err
}

// add refuses a ticket that has been relayed before. Tickets do not expire, so a client could otherwise use hosts' uploads without end.
func (s *Service) add(a *assembly) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	used := usedTicket{a.id, a.ticket.Relays.Serial}
	if s.assemblies[a.id] != nil || !s.used.Get(used).IsZero() {
		return rpc.Errorf(rpc.Conflict, "a ticket is relayed only once")
	}
	s.used.Set(used)
	s.assemblies[a.id] = a
	return nil
}

func (s *Service) remove(a *assembly) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.assemblies, a.id)
}

// find returns nil unless the host is taking blocks for that ticket.
func (s *Service) find(id api.TicketID) *assembly {
	s.mu.Lock()
	defer s.mu.Unlock()
	if a := s.assemblies[id]; a != nil && a.hasBegun() {
		return a
	}
	return nil
}

// TakeBlocks answers [api.GiveBlocks].
func (s *Service) TakeBlocks(_ context.Context, from rpc.Caller, req api.GivenBlocks, body io.Reader) (rpc.None, error) {
	a := s.find(req.Ticket)
	if a == nil {
		return rpc.None{}, errNoAssembly
	}
	fromOperator := from.ID == a.ticket.Operator
	if !fromOperator && !slices.ContainsFunc(a.ticket.Relays.Hosts, func(p rpc.Peer) bool { return p.ID == from.ID }) {
		return rpc.None{}, rpc.Errorf(rpc.Denied, "the ticket does not name this caller")
	}
	leave, err := a.enter(from.ID)
	if err != nil {
		return rpc.None{}, err
	}
	defer leave()
	for _, stripe := range req.Stripes {
		if err := a.checkWindow(stripe); err != nil {
			return rpc.None{}, err
		}
		_, size := a.stripes.Sizes(stripe)
		block := make([]byte, size)
		if _, err := io.ReadFull(body, block); err != nil {
			return rpc.None{}, rpc.Errorf(rpc.Usage, "read a block: %v", err)
		} else if !fromOperator && !a.isTagged(stripe, block, req.Tag) {
			return rpc.None{}, rpc.Errorf(rpc.Usage, "the block does not match its tag")
		}
		a.add(stripe, block)
	}
	return rpc.None{}, nil
}

func (a *assembly) isTagged(stripe int, block []byte, tag api.Tag) bool {
	want := a.key.Tag(stripe, block)
	return subtle.ConstantTimeCompare(want[:], tag[:]) == 1
}

// Relay answers [api.RelayStripe]. Its success says nothing of who got a block: the client hears that from each host itself.
func (s *Service) Relay(ctx context.Context, from rpc.Caller, req api.RelayRequest, body io.Reader) (rpc.None, error) {
	a := s.find(req.Ticket)
	if a == nil || from.ID != a.ticket.Operator {
		return rpc.None{}, errNoAssembly
	} else if err := a.checkWindow(req.Stripe); err != nil {
		return rpc.None{}, err
	} else if len(req.Tags) != a.stripes.Code.N {
		return rpc.None{}, rpc.Errorf(rpc.Usage, "a stripe needs a tag for each host")
	}
	code := a.stripes.Code
	size, block := a.stripes.Sizes(req.Stripe)
	sent, err := s.cfg.Spare(int64(size + (code.N-1)*block))
	if err != nil {
		return rpc.None{}, err
	}
	defer sent()
	end, err := s.cfg.Hold(ctx, from.ID, buffers.Size(code.CodewordSize(size)))
	if err != nil {
		return rpc.None{}, err
	}
	defer end()
	if !a.spendAllowance() {
		return rpc.None{}, rpc.Errorf(rpc.Denied, "this host has relayed its share of the ticket")
	}
	buf := buffers.Borrow(code.CodewordSize(size))
	defer buffers.GiveBack(buf)
	if _, err := io.ReadFull(body, (*buf)[:size]); err != nil {
		return rpc.None{}, rpc.Errorf(rpc.Usage, "read the stripe: %v", err)
	}
	word, err := code.EncodeInPlace(*buf, size)
	if err != nil {
		return rpc.None{}, err
	}
	return rpc.None{}, s.passOn(ctx, a, req, word, block)
}

// callMemory is what a call holds of its request until it is answered.
const callMemory = 64 << 10

// passOn gives each host that has a tag its block, all at once.
func (s *Service) passOn(ctx context.Context, a *assembly, req api.RelayRequest, word erasure.Codeword, size int) error {
	end, err := s.cfg.Hold(ctx, a.ticket.Operator, (len(req.Tags)-1)*callMemory)
	if err != nil {
		return err
	}
	defer end()
	ctx, cancel := context.WithTimeout(ctx, a.stall)
	defer cancel()
	var calls sync.WaitGroup
	for i, tag := range req.Tags {
		if tag == (api.Tag{}) {
			continue
		} else if i != a.index {
			calls.Go(func() {
				var pieces []io.Reader
				for piece := range word.Block(i) {
					pieces = append(pieces, bytes.NewReader(piece))
				}
				given := api.GivenBlocks{Ticket: a.id, Stripes: []int{req.Stripe}, Tag: tag}
				_, _ = api.GiveBlocks.Do(ctx, s.cfg.Client, a.ticket.Relays.Hosts[i], given, io.MultiReader(pieces...), int64(size))
			})
		} else if own := word.AppendBlock(make([]byte, 0, size), i); a.isTagged(req.Stripe, own, tag) {
			a.add(req.Stripe, own)
		}
	}
	calls.Wait()
	return nil
}
