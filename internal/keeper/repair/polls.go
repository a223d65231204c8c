package repair

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// longPolls bounds the calls that wait at a host for a rebuild to end. A storm has two moves on every host, and
// their polls would fill their budget of calls, which then ends those of hosts that are slow but honest.
// A move that gets no place asks by its pace instead ([rebuildPace.quietFor]), and may learn of its end a beat late.
type longPolls struct {
	limit int64
	open  atomic.Int64
}

// begin reports whether there is a place, and then end must be called. Two thirds
// of the places are kept for rebuilds that are about to end, since only those gain by one.
func (p *longPolls) begin(endsSoon bool) bool {
	if open := p.open.Add(1); open <= p.limit/3 || endsSoon && open <= p.limit {
		return true
	}
	p.end()
	return false
}

func (p *longPolls) end() { p.open.Add(-1) }

// newOrders bounds the orders that hosts have yet to answer. When a storm begins every keeper sees every host idle. If each
// sent them all an order, nearly all would be refused, and stores would wait a minute for the budget of calls.
type newOrders struct {
	limit int64
	open  atomic.Int64
}

func (o *newOrders) room() int { return int(o.limit - o.open.Load()) }

// begin counts an order until answered is called, but only for a beat, so that hosts that stall hold up no other
// repair. wake is called when half of the room has come free.
func (o *newOrders) begin(beat time.Duration, wake func()) (answered func()) {
	o.open.Add(1)
	end := sync.OnceFunc(func() {
		if o.open.Add(-1) == o.limit/2 {
			wake()
		}
	})
	late := time.AfterFunc(beat, end)
	return func() { late.Stop(); end() }
}

// rebuildPace is what a host has claimed to have made since its move's first poll.
type rebuildPace struct {
	began time.Time
	made  int64
}

// endsWithin reports whether a rebuild that keeps its pace will have made all its bytes within some time.
func (p rebuildPace) endsWithin(wait time.Duration, all int64) bool {
	return float64(all-p.made)*time.Since(p.began).Seconds() < float64(p.made)*wait.Seconds()
}

// quietFor returns for how long a rebuild need not be asked about, given its host's link in bytes a second. A storm may have more
// moves than a keeper has connections, and each poll then costs a handshake.
//
// The next poll comes a beat before the end that the pace foretells, in time for a long poll. A pace can change, but no
// download outruns its link. So the poll also comes at most half a beat after the soonest end that the link allows.
// A keeper that is short of processor may leave a longer gap than that.
// A rebuild that has made nothing has no pace, and may turn out to have its slots on disk.
func (p rebuildPace) quietFor(all, link int64, gap time.Duration, d settings.Deadline) time.Duration {
	if p.made <= 0 {
		return min(gap, 3*d.Beat())
	}
	left, beat, soonest := float64(all-p.made), d.Beat().Seconds(), 0.0
	if link > 0 {
		soonest = left / float64(link)
	}
	atPace := left * time.Since(p.began).Seconds() / float64(p.made)
	return time.Duration(max(0, min(atPace-beat, max(soonest+beat/2, gap.Seconds()), d.LongestPollGap().Seconds())) * float64(time.Second))
}

// awaitNextPoll waits until a time, in steps of a beat. It returns sooner if the move is near its limit, or its host is out of reach,
// and fails once the move is not needed.
func (s *Service) awaitNextPoll(ctx context.Context, mv *move, earliest, due, limit time.Time) error {
	for step := time.Until(earliest); ; {
		if _, _, err := s.currentNeed(mv); err != nil {
			return err
		} else if !pause.For(ctx, step) {
			return ctx.Err()
		}
		step = min(time.Until(due), s.Deadline.Beat())
		if step <= 0 || time.Until(limit) < s.Deadline.Prompt() || !s.View().Host(mv.to.Num).Reachable() {
			return nil
		}
	}
}

// pollRebuild asks a move's host for its progress. The host answers at once if there is no place for a long
// poll, and the next poll is then due after quiet.
func (s *Service) pollRebuild(ctx context.Context, mv *move, wait api.RebuildWait, answerTime time.Duration) (_ api.Progress, quiet time.Duration, _ error) {
	timeout := wait.Wait + answerTime
	ctx = s.ForPoll(ctx, mv.to)
	// Half of the budget is not always enough for the other calls, as when many hosts are slow or have no seat yet.
	if !s.Client.HalfFull(ctx, mv.to.Peer) && s.polls.begin(mv.pace.endsWithin(wait.Wait, mv.Bytes)) {
		defer s.polls.end()
	} else {
		wait.Wait = 0
	}
	mv.pace.began = cmp.Or(mv.pace.began, time.Now())
	p, err := node.Ask(ctx, s.Node, timeout, api.AwaitRebuild, mv.to.Peer, wait)
	if mv.pace.made = p.Bytes; wait.Wait == 0 && !mv.Standby && !mv.inPlace() { // Those two read their own disks.
		v := s.View()
		quiet = mv.pace.quietFor(mv.Bytes, cmp.Or(v.Host(mv.to.Num).Status.Down, v.DownLink), s.load.PollGap(), s.Deadline)
	}
	return p, quiet, err
}
