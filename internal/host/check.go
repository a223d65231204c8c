package host

import (
	"context"
	"io"
	"sync"
	"sync/atomic"

	"golang.org/x/time/rate"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/host/shelf"
	"github.com/ferrowood/holdfast/internal/rpc"
)

const (
	// maxCheckCallers may be waiting for checks. Most of so many want the same few slots.
	maxCheckCallers = 1024
	// maxChecks slots may be under way, and a quarter of them for one operator.
	maxChecks = 64
	// checkFloor is the bytes a second that checks read together while the host has other
	// work for its disk: a tenth of a hard disk, and more than a 100 Mbit/s link could upload.
	checkFloor = 16 << 20
	// checkBurst lets a batch of small files pass without a pause.
	checkBurst = 1 << 20
)

var errTooManyChecks = &rpc.Error{Code: rpc.Busy, Message: "too many slots are being checked", RetryAfter: busyRetry / 4}

// checker reads slots in full for operators who are about to rely on them. One cell
// says little of a slot that may have lain on the disk for a year.
//
// A caller is answered only by a check that began after it arrived, and all who
// wait for one slot share that check.
type checker struct {
	busy    func() bool // proofs, reads or rebuilds are using the disk
	callers *operatorQuota
	running *operatorQuota
	disk    limiter // one read at a time, so a small slot never waits for all of a large one
	floor   *rate.Limiter
	clock   atomic.Uint64 // orders arrivals and the beginnings of checks

	mu     sync.Mutex
	wanted map[slotAt]*slotCheck
}

// slotAt names a slot on this host.
type slotAt struct {
	shelf  group.ShelfID
	offset int64
}

// slotCheck is the last check of a slot that somebody still wants.
type slotCheck struct {
	callers int // guarded by checker.mu

	turn  limiter // guards the rest
	began uint64
	loss  error
}

func newChecker(busy func() bool) *checker {
	return &checker{
		busy: busy, callers: newOperatorQuota(maxCheckCallers, maxConfirmsEach), running: newOperatorQuota(maxChecks, maxChecks/4),
		disk: make(limiter, 1), floor: rate.NewLimiter(checkFloor, checkBurst), wanted: map[slotAt]*slotCheck{},
	}
}

// checkWhole checks the slots at some offsets, and returns for each why it is lost, or nil.
func (h *Host) checkWhole(ctx context.Context, operator identity.ID, id group.ShelfID, offsets []int64) (losses []error, _ error) {
	c := h.checker
	if !c.callers.join(operator) {
		return nil, errTooManyChecks
	}
	defer c.callers.leave(operator)
	sh, err := h.store.Get(id)
	if err != nil {
		return nil, err
	}
	defer sh.Close()
	defer h.watchForDamage(id)()
	arrived, checks := c.clock.Add(1), make([]*slotCheck, len(offsets))
	for i, offset := range offsets {
		checks[i] = c.want(slotAt{id, offset})
		defer c.release(slotAt{id, offset})
	}
	losses = make([]error, len(offsets))
	for i, check := range checks {
		if losses[i], err = c.outcome(ctx, operator, arrived, check, sh, offsets[i]); err != nil {
			return nil, err
		} else if losses[i] != nil {
			h.suspect(id, offsets[i])
		}
	}
	return losses, nil
}

// outcome returns that of a check that began after a caller arrived, and runs one if there has
// been none. A check that fails for a reason that may pass has no outcome.
func (c *checker) outcome(ctx context.Context, operator identity.ID, arrived uint64, check *slotCheck, sh *shelf.Shelf, offset int64) (loss, err error) {
	if err := check.turn.enter(ctx); err != nil {
		return nil, err
	}
	defer check.turn.leave()
	if check.began > arrived {
		return check.loss, nil
	} else if !c.running.join(operator) {
		return nil, errTooManyChecks
	}
	defer c.running.leave(operator)
	began := c.clock.Add(1)
	err = sh.CheckAt(offset, func(file io.ReaderAt) io.ReaderAt { return yieldingReader{ctx, c, file} })
	if err != nil && !shelf.IsLoss(err) {
		return nil, err
	}
	check.began, check.loss = began, err
	return check.loss, nil
}

func (c *checker) want(at slotAt) *slotCheck {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.wanted[at] == nil {
		c.wanted[at] = &slotCheck{turn: make(limiter, 1)}
	}
	c.wanted[at].callers++
	return c.wanted[at]
}

func (c *checker) release(at slotAt) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.wanted[at].callers--; c.wanted[at].callers == 0 {
		delete(c.wanted, at)
	}
}

// yieldingReader reads in turn with the other checks, and slowly while the host is busy.
type yieldingReader struct {
	ctx context.Context
	*checker
	file io.ReaderAt
}

func (r yieldingReader) ReadAt(p []byte, offset int64) (int, error) {
	if err := r.disk.enter(r.ctx); err != nil {
		return 0, err
	}
	defer r.disk.leave()
	if r.busy() {
		if err := r.floor.WaitN(r.ctx, min(len(p), checkBurst)); err != nil {
			return 0, err
		}
	}
	return r.file.ReadAt(p, offset)
}

// diskInUse reports whether the host has work that comes before checks.
func (h *Host) diskInUse() bool {
	return h.proofs.Load() > 0 || h.reads.Load() > 0 || h.helps.Load() > 0 || h.rebuilder.Owed() > 0
}
