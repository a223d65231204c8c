package members

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B1941, B2130. The dates in the record are by the clock of whichever keeper wrote it.
func TestNoDateMakesAHostOldOrKeepsItNew(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, network := newService(t)
		for _, wrongBy := range []time.Duration{-60 * s.Deadline.Day(), 365 * s.Deadline.Day()} {
			h, err := s.Catalog.AddHost(t.Context(), catalog.Host{
				Peer: rpc.Peer{ID: network.Anyone().ID(), Addr: "127.0.0.1:1"}, Standing: api.Gone,
				SinceMS: time.Now().Add(wrongBy).UnixMilli(), Joined: s.Catalog.Clock().Add(10*time.Second - s.Deadline.Day()),
			})
			check(t, err)
			for _, want := range []bool{true, false} {
				time.Sleep(6 * time.Second)
				v := view.View{Self: s.ID()}
				if s.shareOut(&v); v.Host(h.Num).Newcomer != want {
					t.Errorf("with a date that is wrong by %v, newcomer: %v", wrongBy, !want)
				}
			}
		}
	})
}
