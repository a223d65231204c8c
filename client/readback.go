package client

import (
	"context"
	"io"
	"math/rand/v2"
	"sync"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/erasure"
)

// WithReadBack has a file that the swarm had already be read back in full before it is
// acknowledged, and sent again if that fails. It is off because that downloads the file. Turn it
// on before deleting the file: that hosts have checked all of their slots is only their word.
// See journal/bugs/b07-damaged-duplicate-acknowledged.md.
func WithReadBack() PutOption { return func(o *putOptions) { o.readBack = true } }

// readBack reads the copy that has been confirmed, if that was asked for and this store
// did not send it. Once one copy has failed, it reads even one that it has sent,
// which may be on some of the same hosts.
func (s *store) readBack(ctx context.Context) error {
	entry := s.files[0].entry
	confirmed := s.confirmed[entry]
	if !s.options.readBack || confirmed.sent && !s.readBackFailed {
		return nil
	}
	loc := confirmed.location()
	read, err := s.client.gatherer.Fetch(ctx, loc, newSink(ctx, io.Discard), 0, entry.Size)
	if err == nil {
		return nil
	}
	delete(s.confirmed, entry)
	if ctx.Err() == nil {
		s.readBackFailed, s.challengeFailed = true, true
		s.avoidCopy(ctx, loc, read/erasure.StripeSize)
	}
	return because(err, Busy, "the swarm's copy of the file passed its proofs, but could not be read back")
}

// avoidCopy has keepers pass over a copy with a stripe that could not be read. It insists
// on avoiding the hosts that do not serve that stripe, or any one if they all do now.
func (s *store) avoidCopy(ctx context.Context, loc api.Location, stripe int64) {
	findings := make([]api.Finding, len(loc.Sources))
	var probes sync.WaitGroup
	for i, source := range loc.Sources {
		probes.Go(func() {
			req := api.ReadProbeRequest{Source: source, Group: loc.Group, Place: loc.Place, Stripe: stripe, Within: s.timing.limit}
			findings[i] = s.client.gatherer.Probe(ctx, req)
		})
	}
	probes.Wait()
	avoided := 0
	for i, finding := range findings {
		if finding != api.Served && avoided < s.mostAtFault() {
			s.avoid(loc.Sources[i].Peer.ID)
			avoided++
		}
	}
	if avoided == 0 {
		s.avoid(loc.Sources[rand.N(len(loc.Sources))].Peer.ID)
	}
	s.insists = true
}
