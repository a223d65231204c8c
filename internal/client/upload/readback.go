package upload

import (
	"context"
	"io"
	"math/rand/v2"
	"sync"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/client/errs"
	"github.com/ferrowood/holdfast/internal/client/streams"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// readBack reads the copy that has been confirmed, if that was asked for and this store
// did not send it. Once one copy has failed, it reads even one that it has sent,
// which may be on some of the same hosts.
func (s *store) readBack(ctx context.Context) error {
	entry := s.files[0].entry
	confirmed := s.confirmed[entry]
	if !s.options.ReadBack || confirmed.sent && !s.readBackFailed {
		return nil
	}
	loc := confirmed.location()
	read, err := s.core.Gatherer.Fetch(ctx, loc, streams.NewSink(ctx, io.Discard), 0, entry.Size)
	if err == nil {
		return nil
	}
	delete(s.confirmed, entry)
	if ctx.Err() == nil {
		s.readBackFailed, s.challengeFailed = true, true
		s.avoidCopy(ctx, loc, read/erasure.StripeSize)
	}
	return errs.Because(err, rpc.Busy, "the swarm's copy of the file passed its proofs, but could not be read back")
}

// avoidCopy has keepers pass over a copy with a stripe that could not be read. It insists
// on avoiding the hosts that do not serve that stripe, or any one if they all do now.
func (s *store) avoidCopy(ctx context.Context, loc api.Location, stripe int64) {
	findings := make([]api.Finding, len(loc.Sources))
	var probes sync.WaitGroup
	for i, source := range loc.Sources {
		probes.Go(func() {
			req := api.ReadProbeRequest{Source: source, Group: loc.Group, Place: loc.Place, Stripe: stripe, Within: s.timing.Limit}
			findings[i] = s.core.Gatherer.Probe(ctx, req)
		})
	}
	probes.Wait()
	var atFault []api.Source
	for i, finding := range findings {
		if finding != api.Served && len(atFault) < s.mostAtFault() {
			atFault = append(atFault, loc.Sources[i])
		}
	}
	if atFault == nil {
		atFault = append(atFault, loc.Sources[rand.N(len(loc.Sources))])
	}
	for _, source := range atFault {
		s.bad.avoid(source.Peer.ID)
		s.bad.note(source.Peer.ID, hostInsistedOn, noEnd)
	}
}
