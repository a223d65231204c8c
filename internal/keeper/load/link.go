package load

import (
	"context"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/format/sums"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// linkPace keeps a keeper's proofs and reading within its link's budget, under sums: see [sums.Link].
type linkPace struct {
	mu     sync.Mutex
	free   time.Time // when all that has been charged will have come
	waking bool      // a task will start the next challenges
}

// linkBurst is how far ahead of the link challenges may start.
const linkBurst = 20 * time.Millisecond

// KeeperLink returns this keeper's download.
func (s *Service) KeeperLink() sums.Link {
	if s.Link > 0 {
		return sums.Link(s.Link)
	}
	return sums.UsualLink
}

// AwaitLink returns once the link has room for some bytes. They go ahead of the challenges, which wait as the keeper's own lag.
func (s *Service) AwaitLink(ctx context.Context, bytes int64) error {
	pause.For(ctx, s.charge(bytes)-linkBurst)
	return ctx.Err()
}

// charge books bytes that are to come, and returns how long those before them will take.
func (s *Service) charge(bytes int64) (wait time.Duration) {
	if bytes == 0 {
		return 0
	}
	p := &s.link
	p.mu.Lock()
	defer p.mu.Unlock()
	wait = max(time.Until(p.free), 0)
	p.free = time.Now().Add(wait + time.Duration(float64(bytes)/s.KeeperLink().Budget()*float64(time.Second)))
	return wait
}

// linkIsFull also sees to it that challenges are started once it is not.
func (s *Service) linkIsFull() bool {
	p := &s.link
	p.mu.Lock()
	defer p.mu.Unlock()
	wait := time.Until(p.free)
	if wait > linkBurst && !p.waking {
		p.waking = true
		s.Tasks.Go(func(ctx context.Context) {
			pause.For(ctx, wait-linkBurst/2)
			p.mu.Lock()
			p.waking = false
			p.mu.Unlock()
			s.startNext()
		})
	}
	return wait > linkBurst
}
