package upload_test

import (
	"bytes"
	"context"
	"sync"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	. "github.com/ferrowood/holdfast/internal/client/clienttest"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B5043
func TestRefusedTemporaryStoresHoldUpNoPermanentOne(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := NewSwarm(t, 1, N)
		api.Offer.Handle(s.Keepers[0].Server, func(ctx context.Context, from rpc.Caller, req api.OfferRequest) (api.OfferReply, error) {
			if req.Files[0].Term.IsTemporary() {
				return api.OfferReply{}, &rpc.Error{Code: rpc.Busy, RetryAfter: 5 * time.Second, Message: "the swarm is full for temporary files"}
			}
			return s.Offer(ctx, from, req)
		})
		c, data := s.Client(Patient), make([]byte, Large)
		term, _ := settings.ParseTerm("1d")
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		var refused sync.WaitGroup
		for range 40 { // more than the memory admits
			refused.Go(func() {
				if _, err := c.Put(ctx, bytes.NewReader(data), Large, client.WithTerm(term)); ctx.Err() == nil {
					t.Errorf("a temporary store ended with %v", err)
				}
			})
		}
		time.Sleep(time.Second)
		soon, stop := context.WithTimeout(t.Context(), 10*time.Second)
		defer stop()
		if _, err := c.Put(soon, bytes.NewReader(data), Large); err != nil {
			t.Error(err)
		}
		cancel()
		refused.Wait()
	})
}
