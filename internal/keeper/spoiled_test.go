package keeper_test

import (
	"bytes"
	"context"
	"errors"
	"testing"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// Four hosts of the seven pass the keeper's first proof, and fail the client's. So every try has one.
func TestAStoreThatHostsKeepSpoilingLeavesFewCopies(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmWith(t, settings.DefaultDeadline)
		for _, h := range s.hosts[:4] {
			api.Confirm.Handle(s.putFrontOn(h).Server, func(context.Context, rpc.Caller, api.Confirmation) (api.Answer, error) {
				return api.Answer{}, errors.New("no")
			})
		}
		ctx, cancel := context.WithTimeout(t.Context(), trueDeadline)
		defer cancel()
		if _, err := s.client.Put(ctx, bytes.NewReader(random(1000)), 1000); client.CodeOf(err) != client.Busy {
			t.Fatalf("the store got %v", err)
		}
		status, err := s.client.Status(t.Context())
		if s.must(err); status.Files > 9 {
			t.Errorf("the store left %d copies", status.Files)
		}
	})
}
