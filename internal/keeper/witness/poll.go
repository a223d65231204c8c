package witness

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// contact is what this keeper has itself heard from a witness. It makes one call to each at a time.
type contact struct {
	forgetful   bool // its last answer was that of a host that has lost its memory
	calling     bool
	calledAt    time.Time
	answeredAt  time.Time // when the last call that succeeded was sent
	failedAt    time.Time
	refusedAt   time.Time // when it last answered that it could not save a mark
	told, saved group.Mark
	charges     pageMarks // that it has saved; a call changes this and the next without the lock
	boot        uint64
}

// poll is a question to the witnesses.
type poll struct {
	list   group.Holders
	quorum int
	save   bool                  // they are to save the catalog's mark
	few    bool                  // until that is slow, it calls only [spareCalls] more than the quorum
	asks   func(*view.Host) bool // optional; leaves some out
	counts func(*view.Host, *contact) bool
}

// spareCalls lets a poll of few end without its slowest two.
const spareCalls = 2

// slowAfter is how long a witness should need to save a mark: a round trip with room to spare, and a sync.
func (s *Service) slowAfter() time.Duration {
	return s.Client.Latency().RoundTrip()*3/2 + 30*time.Millisecond
}

// poll calls the witnesses until a quorum of them counts. It gives up if the catalog may have gone back meanwhile.
func (s *Service) poll(ctx context.Context, p poll) bool {
	origin := s.Catalog.Generation().Origin()
	for slow := time.After(s.slowAfter()); ; {
		count, calling, answered := s.callMissing(p)
		if s.Catalog.Generation().Origin() != origin || s.CheckSet() != nil || count+calling < p.quorum {
			return false
		} else if count >= p.quorum {
			return true
		}
		select {
		case <-answered:
		case <-slow:
			p.few = false
		case <-ctx.Done():
			return false
		}
	}
}

// callMissing returns how many witnesses count, and how many others are being called.
func (s *Service) callMissing(p poll) (count, calling int, answered <-chan struct{}) {
	v, slowAfter, slow := s.View(), s.slowAfter(), 0
	s.mu.Lock()
	defer s.mu.Unlock()
	var idle []func()
	for _, w := range p.list {
		record, known := s.Catalog.HostByID(w.Host)
		h, c := v.Host(record.Num), s.contacts[w.Host]
		if !known || p.asks != nil && !p.asks(h) {
			continue
		} else if c == nil {
			c = &contact{}
			s.contacts[w.Host] = c
		}
		rested := func(since time.Time) bool { return time.Since(since) > s.Deadline.Retry() || h.StatusAt.After(since) }
		switch {
		case p.counts(h, c):
			count++
		case c.calling:
			if calling++; time.Since(c.calledAt) > slowAfter {
				slow++
			}
		case (mayCall(record, h) || s.Self.Trust().Revoked(w.Host)) && rested(c.failedAt) && (!p.save || rested(c.refusedAt)):
			idle = append(idle, func() {
				c.calling, c.calledAt = true, time.Now()
				scanned := h.Status.Scanned
				s.Tasks.Go(func(ctx context.Context) { s.call(ctx, record, c, scanned, p.save) })
			})
		}
	}
	if p.few {
		idle = idle[:min(len(idle), max(0, p.quorum+spareCalls-(count+calling-slow)))]
	}
	for _, call := range idle {
		call()
	}
	return count, calling + len(idle), s.answered
}

// mayCall leaves out a host that has been given up and has no seats. It joins again only while no keeper pings it.
func mayCall(latest catalog.Host, h *view.Host) bool {
	return latest.Standing == api.Good || h.Shelves > 0 || h.MayAnswer()
}

func (s *Service) call(ctx context.Context, h catalog.Host, c *contact, scanned uint64, save bool) {
	defer s.endCall(c)
	sent, mark := time.Now(), s.Catalog.Mark()
	req := api.PingRequest{Generation: mark.Generation, SetNumber: s.Self.Trust().Set().Number}
	var err error
	if save {
		req.SaveMark = s.signer.sign(s.Self, mark)
	}
	if scanned != mark.Generation { // The host's own mark may be the only sign of a loss, and ours would overwrite it.
		_, err = s.ping(ctx, api.PingForMark, h, api.PingRequest{AskMark: true})
	}
	if err == nil {
		err = s.pingWithCharges(ctx, h, c, req)
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	if _, refused := errors.AsType[*rpc.Error](err); refused && save {
		c.told, c.refusedAt = mark, time.Now()
		return // It must still be asked to answer, or it could not be replaced.
	} else if err != nil || c.forgetful && !save {
		c.failedAt = time.Now()
		return
	} else if !c.forgetful {
		c.answeredAt = sent
	}
	if save {
		c.told, c.saved, c.refusedAt = mark, mark, time.Time{}
	}
}

// markSigner signs a mark once for all the witnesses. It is safe for concurrent use.
type markSigner struct {
	mu     sync.Mutex
	mark   group.Mark
	signed *identity.Signed[group.Mark]
}

func (m *markSigner) sign(self *identity.Self, mark group.Mark) *identity.Signed[group.Mark] {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.signed == nil || m.mark != mark {
		m.mark, m.signed = mark, new(identity.Sign(self, mark))
	}
	return m.signed
}

func (s *Service) endCall(c *contact) {
	s.mu.Lock()
	defer s.mu.Unlock()
	close(s.answered)
	c.calling, s.answered = false, make(chan struct{})
}

// ping begins a generation, before it returns, if the host has heard from a catalog that came further than this one.
func (s *Service) ping(ctx context.Context, call rpc.Call[api.PingRequest, api.PingReply], h catalog.Host, req api.PingRequest) (api.PingReply, error) {
	call.ToRevoked = true // A revoked witness is needed to hand its place over. Its word counts for no more than it did.
	reply, err := node.Ask(ctx, s.Node, s.Deadline.ShortCallTimeout(), call, h.Peer, req)
	if err != nil {
		return reply, err
	}
	founded := !s.Catalog.Generation().Unfounded()
	s.mu.Lock()
	s.contacts[h.Peer.ID].forgetful = reply.NoTally && founded // A contact is kept while it is being called.
	s.mu.Unlock()
	return reply, s.generation.CheckMark(ctx, h, reply)
}
