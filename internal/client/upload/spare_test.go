package upload_test

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	. "github.com/ferrowood/holdfast/internal/client/clienttest"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B5047
func TestFilesThatAreStoredTogetherEachLeaveTheirOwnSpareQuota(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := NewSwarm(t, 1, N)
		api.Offer.Handle(s.Keepers[0].Server, func(ctx context.Context, from rpc.Caller, req api.OfferRequest) (api.OfferReply, error) {
			if req.Following > 0 {
				return api.OfferReply{}, rpc.Errorf(rpc.Denied, "over quota")
			} else if len(req.Files) > 1 {
				t.Error("a batch was offered with no spare quota")
			}
			return s.Offer(ctx, from, req)
		})
		storeFourTogether(s, func(c *client.Client, data []byte) {
			var spare int64
			if len(data) != len(batchFile(0)) {
				spare = 1 << 40
				time.Sleep(time.Second) // The file that needs none begins the batch.
			}
			_, err := c.Put(t.Context(), bytes.NewReader(data), int64(len(data)), client.WithSpareQuota(spare))
			if spare == 0 && err != nil || spare > 0 && client.CodeOf(err) != client.Denied {
				t.Errorf("a store that was to leave %d bytes gave %v", spare, err)
			}
		})
	})
}
