package tagging

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/format/sums"
	"github.com/ferrowood/holdfast/internal/gather"
	"github.com/ferrowood/holdfast/internal/keeper/groups"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/guard"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// reader paces the reading of all groups together.
type reader struct {
	mu   sync.Mutex
	free time.Time // when the replies that have been asked for will have had their time
}

func (s *Service) rate() float64 {
	v, untagged := s.View(), 1.0
	if found := s.surveyed.Load(); found != nil {
		untagged = 1 - found.share(found.all)
	}
	return s.load.KeeperLink().ReadRate(s.Deadline, s.merkleRate(v)/float64(max(len(v.Working), 1)), untagged)
}

// merkleRate returns the bytes a second that all keepers together would take in if nothing were tagged.
func (s *Service) merkleRate(v *view.View) float64 {
	return float64(v.Holdings.Slots) * sums.MerkleBytes / s.Settings.ProofPeriod().Seconds()
}

func (s *Service) awaitTurn(ctx context.Context, reply int64) error {
	r, takes := &s.reader, time.Duration(float64(reply)/s.rate()*float64(time.Second))
	r.mu.Lock()
	wait := max(time.Until(r.free), 0)
	r.free = time.Now().Add(wait + takes)
	r.mu.Unlock()
	pause.For(ctx, wait)
	return s.load.AwaitLink(ctx, reply)
}

// newGatherer returns one with connections of its own, which take nothing from the budget for proofs. It complains of no host:
// these reads yield to all others, so their failures mean nothing.
func (s *Service) newGatherer() (_ *gather.Gatherer, done func()) {
	const idle = 48
	client := rpc.NewClient(s.Self, rpc.ClientOptions{MaxIdle: s.Connections(idle), Dial: s.Dial, Source: s.Source})
	return gather.New(client, gather.Options{Rate: int64(s.rate()), AwaitTurn: s.awaitTurn}), client.Close
}

// read gives a file to use, which may stop early. Every byte has been checked against the content ID.
func (s *Service) read(ctx context.Context, gatherer *gather.Gatherer, rec *group.Record, p group.Place, use func(io.Reader) error) error {
	ctx, cancel := context.WithCancel(gather.WithSilenceTimeout(rpc.WithClass(ctx, rpc.Background), s.Deadline.Recheck()))
	defer cancel()
	location := api.Location{Group: rec.ID, Place: p, Sources: s.groups.Sources(s.View(), rec, groups.Reach{Fresh: true})}
	file, w := io.Pipe()
	var fetching guard.Group
	var failure error
	fetching.Go(func() {
		defer w.Close()
		_, failure = gatherer.Fetch(ctx, location, w, 0, p.Entry.Size)
	})
	err := use(file)
	file.Close()
	cancel()
	if fetching.Wait(); err != nil && (errors.Is(failure, gather.ErrTooFew) || errors.Is(failure, gather.ErrFalse)) {
		return failure
	}
	return err
}

// transferLimit is how long a host has to get its slot of a tag file.
func (s *Service) transferLimit(tags slot.Entry) time.Duration {
	return s.Deadline.Recheck() + settings.TransferAllowance(tags.Layout().Span())
}
