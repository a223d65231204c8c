package core_test

import (
	"context"
	"io"
	"testing"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	. "github.com/ferrowood/holdfast/internal/client/clienttest"
	"github.com/ferrowood/holdfast/internal/client/wiring"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestLiarIsReported(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := NewSwarm(t, 1, N)
		c := s.Client(Patient)
		heard := make(chan api.Complaint, 1)
		api.Complain.Handle(s.Keepers[0].Server, func(_ context.Context, _ rpc.Caller, complaint api.Complaint) (rpc.None, error) {
			heard <- complaint
			return rpc.None{}, nil
		})
		data := RandomFile(Small)
		loc := s.Location(s.MustPut(c, data))
		liar := s.Hosts[0]
		api.ReadShelf.Handle(liar.Server, func(ctx context.Context, from rpc.Caller, req api.ReadRequest, w io.Writer) error {
			return s.ReadShelf(liar, nil)(ctx, from, req, WriterFunc(func(p []byte) (int, error) {
				p[len(p)/2]++
				return w.Write(p)
			}))
		})
		loc.Sources = loc.Sources[:K] // so that the liar must be asked
		s.AnswerWith(func(int, bool) api.Whereabouts { return At(loc) })
		WantCode(t, c.Get(t.Context(), loc.Place.Entry.CID, io.Discard), client.Unavailable)
		wiring.Of(c).Core.Flush(Patient)
		if len(heard) == 0 || (<-heard).Host != liar.Peer.ID {
			t.Fatal("no keeper heard of the liar")
		}
	})
}
