package client

import (
	"context"
	"net"
	"slices"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestVerifyLooksUpALongListOverASlowLink(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, storer := newProvingSwarm(t)
		var files []Stored
		for i := range 3 { // which does not divide a part, so an answer in the wrong place would show
			cid := s.mustPut(storer, randomFile(100+i))
			files = append(files, Stored{cid, s.location(cid).Place.Entry.Root})
		}
		files = slices.Repeat(files, 100)
		limit, dial := rate.NewLimiter(2<<10, 1<<10), rpctest.Dial(t)
		c := newClient(s.network.Operator(), peers(s.keepers), WithDialer(func(ctx context.Context, network, addr string) (net.Conn, error) {
			conn, err := dial(ctx, network, addr)
			if err != nil || addr != s.keepers[0].Peer.Addr {
				return conn, err
			}
			return slowLink{conn, limit}, nil
		}))
		defer c.Close()
		for v := range c.Verify(t.Context(), files, ProofsOnly) {
			if v.Err != nil {
				t.Fatalf("%+v", v)
			}
		}

		// A keeper that is silent is asked for one part, and not for each.
		api.Lookup.Handle(s.keepers[0].Server, hang[api.LookupRequest, []api.Whereabouts])
		began := time.Now()
		wantCode(t, slices.Collect(c.Verify(t.Context(), files[:api.MaxLookup], ProofsOnly))[0].Err, Unavailable)
		if took := time.Since(began); took > 2*time.Minute {
			t.Errorf("it waited %v for a silent keeper", took)
		}
	})
}
