package audit

import (
	"context"
	"errors"
	"sync"

	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/probe"
	"github.com/ferrowood/holdfast/internal/keeper/view"
)

// A stall is the only verdict that rests on bytes which never came, and a link that carries
// heartbeats and no proofs makes honest hosts seem to stall. So the keeper tests its own link first.

var errOwnLink = errors.New("the stall does not count, as this keeper's link has lately failed a test")

// linkSample is how many hosts a test of the link calls.
const linkSample = 32

// linkTest lets the stalls that end at about the same time share one test.
type linkTest struct {
	mu   sync.Mutex
	done chan struct{} // nil unless a test is under way
}

// checkOwnLink returns an error unless the link passes a test now, and has failed none while
// the host had to answer.
func (s *Service) checkOwnLink(ctx context.Context) error {
	select {
	case <-s.startLinkTest():
	case <-ctx.Done():
		return ctx.Err()
	}
	if s.Health.LinkSuspect() {
		return errOwnLink
	}
	return nil
}

// startLinkTest starts a test unless one is under way, and returns a channel that its end closes.
func (s *Service) startLinkTest() <-chan struct{} {
	t := &s.linkTest
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.done == nil {
		t.done = make(chan struct{})
		s.Tasks.Go(func(ctx context.Context) {
			defer func() {
				t.mu.Lock()
				defer t.mu.Unlock()
				close(t.done)
				t.done = nil
			}()
			if s.linkFails(ctx) {
				s.Health.NoteLinkFailure()
			}
		})
	}
	return t.done
}

// linkFails reports whether hosts that answer heartbeats, and have over two thirds of the
// seats, fail to return a large message. Hosts can feign that to shield a staller, so the share is
// one with which they could destroy files anyway.
func (s *Service) linkFails(ctx context.Context) bool {
	hosts := s.View().SampleBySeats(node.Rand, linkSample, func(h *view.Host) bool { return !h.SlowLink })
	missed := probe.Links(ctx, s.load, hosts)
	return len(missed) >= 2 && 3*seatsOn(missed) > 2*seatsOn(hosts)
}

func seatsOn(hosts []*view.Host) (seats int) {
	for _, h := range hosts {
		seats += h.Shelves
	}
	return seats
}
