package bulk

import (
	"context"
	"sync"
	"time"
)

// restoreRounds runs a restore's rounds through its list. A round may begin while the last files of
// earlier ones are still under way, so that one slow file keeps no other from a second try.
type restoreRounds struct {
	running int // only for the goroutine that begins and awaits them
	ended   chan struct{}

	mu    sync.Mutex
	later []*download
}

func (rs *restoreRounds) begin(ctx context.Context, files []*download, round func(context.Context, []*download)) {
	rs.running++
	go func() {
		round(ctx, files)
		rs.ended <- struct{}{}
	}()
}

// putOff leaves a file for the next round.
func (rs *restoreRounds) putOff(d *download) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	rs.later = append(rs.later, d)
}

// await returns the files that have been put off, once every round has ended. If there are
// any, it returns sooner when all files have had their turn, and some are slow to end.
func (rs *restoreRounds) await(allBegun func() bool) (later []*download) {
	for rs.running > 0 && len(later) == 0 {
		select {
		case <-rs.ended:
			rs.running--
		case <-time.After(stallTime):
			if allBegun() {
				later = rs.take()
			}
		}
	}
	return append(later, rs.take()...)
}

func (rs *restoreRounds) take() (later []*download) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	later, rs.later = rs.later, nil
	return later
}
