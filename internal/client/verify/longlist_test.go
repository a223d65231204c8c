package verify_test

import (
	"context"
	"net"
	"slices"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	. "github.com/ferrowood/holdfast/internal/client/clienttest"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestVerifyLooksUpALongListOverASlowLink(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, storer := NewProvingSwarm(t)
		var files []client.Stored
		for i := range 3 { // which does not divide a part, so an answer in the wrong place would show
			cid := s.MustPut(storer, RandomFile(100+i))
			files = append(files, client.Stored{CID: cid, Root: s.Location(cid).Place.Entry.Root})
		}
		files = slices.Repeat(files, 100)
		limit, dial := rate.NewLimiter(2<<10, 1<<10), rpctest.Dial(t)
		c := Connect(s.Network.Operator(), Peers(s.Keepers), client.WithDialer(func(ctx context.Context, network, addr string) (net.Conn, error) {
			conn, err := dial(ctx, network, addr)
			if err != nil || addr != s.Keepers[0].Peer.Addr {
				return conn, err
			}
			return SlowLink{Conn: conn, Limit: limit}, nil
		}))
		defer c.Close()
		for v := range c.Verify(t.Context(), files, client.ProofsOnly) {
			if v.Err != nil {
				t.Fatalf("%+v", v)
			}
		}

		// A keeper that is silent is asked for one part, and not for each.
		api.Lookup.Handle(s.Keepers[0].Server, Hang[api.LookupRequest, []api.Whereabouts])
		began := time.Now()
		WantCode(t, slices.Collect(c.Verify(t.Context(), files[:api.MaxLookup], client.ProofsOnly))[0].Err, client.Unavailable)
		if took := time.Since(began); took > 2*time.Minute {
			t.Errorf("it waited %v for a silent keeper", took)
		}
	})
}
