package upload_test

import (
	"context"
	"fmt"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	. "github.com/ferrowood/holdfast/internal/client/clienttest"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// loseKeeperDuring has the keeper of a store's first ticket fail during an upload of some length. It returns an error
// if hosts prove, and so keep, more slots than one copy has.
func loseKeeperDuring(t *testing.T, uploading time.Duration) error {
	s := StartSwarm(t, 1, N)
	c := Connect(s.Network.Operator(), Peers(s.Keepers), client.WithDialer(rpctest.Dial(t)))
	defer c.Close()
	var proved atomic.Int32
	for _, host := range s.Hosts {
		api.PutSlot.Handle(host.Server, func(ctx context.Context, from rpc.Caller, req api.SlotUpload, body io.Reader) (rpc.None, error) {
			time.Sleep(uploading)
			return s.PutSlot(host)(ctx, from, req, body)
		})
		api.Confirm.Handle(host.Server, func(ctx context.Context, from rpc.Caller, q api.Confirmation) (api.Answer, error) {
			proved.Add(1)
			return s.Confirm(host)(ctx, from, q)
		})
	}
	failure := func() error {
		time.Sleep(time.Second)
		defer s.Lock()()
		if len(s.Offers) > 1 {
			return nil
		}
		return rpc.Errorf(client.Unavailable, "no quorum")
	}
	api.BeginCommit.Handle(s.Keepers[0].Server, func(context.Context, rpc.Caller, api.TicketID) (rpc.None, error) { return rpc.None{}, failure() })
	api.Commit.Handle(s.Keepers[0].Server, func(ctx context.Context, from rpc.Caller, id api.TicketID) (api.CommitReply, error) {
		if err := failure(); err != nil {
			return api.CommitReply{}, err
		}
		return s.Commit(ctx, from, id)
	})
	if s.MustPut(c, RandomFile(Small)); proved.Load() > N {
		return fmt.Errorf("hosts keep %d slots", proved.Load())
	}
	return nil
}

func TestAKeeperThatFailsDuringALongUploadCostsNoSecondCopy(t *testing.T) {
	simtest.Run(t, func(t *testing.T) { WantCode(t, loseKeeperDuring(t, 4*time.Second), "") })
}

func TestAKeeperThatFailsJustBeforeTheCommitCostsNoSecondCopy(t *testing.T) {
	simtest.Run(t, func(t *testing.T) { knownbug.Shows(t, "B1920", loseKeeperDuring(t, 0)) })
}
