package verify_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	. "github.com/ferrowood/holdfast/internal/client/clienttest"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B645: a keeper that is cut off from the hosts finds them silent.
func TestStatCallsAFileUnavailableOnlyIfItCannotReadIt(t *testing.T) {
	for _, keepers := range []int{1, 3} {
		for _, size := range []int{1, Small, 5*erasure.StripeSize + 1} {
			simtest.RunNamed(t, fmt.Sprintf("%d keepers, %d bytes", keepers, size), func(t *testing.T) {
				s := NewSwarm(t, keepers, N)
				c := s.Client(Patient)
				cid := s.MustPut(c, RandomFile(size))
				entry := s.Stored[cid][0].Place.Entry
				report := api.FileReport{CID: cid, Root: entry.Root, Size: entry.Size, State: api.FileUnavailable}
				for _, k := range s.Keepers {
					api.Stat.Handle(k.Server, func(context.Context, rpc.Caller, client.ContentID) (api.FileReport, error) { return report, nil })
					api.StatRoot.Handle(k.Server, func(context.Context, rpc.Caller, api.RootRequest) (api.FileReport, error) { return report, nil })
				}
				for _, source := range s.Stored[cid][0].Sources[entry.Code.K-1:] {
					report.Slots = append(report.Slots, api.SlotReport{Index: source.Index, Host: source.Peer.ID, State: "lost"})
				}
				if got, err := c.Stat(t.Context(), cid); err != nil || got.State != api.FileUnavailable {
					t.Errorf("only lost slots make up k, and Stat gives %q, %v", got.State, err)
				}
				report.Slots = nil
				for up := N; up >= entry.Code.K-1; up-- {
					want := api.FileRepairing
					if up < entry.Code.K {
						want = api.FileUnavailable
					}
					for name, stat := range map[string]func(context.Context, client.ContentID) (client.FileReport, error){"Stat": c.Stat, "QuickStat": c.QuickStat} {
						if got, err := stat(t.Context(), cid); err != nil || got.State != want {
							t.Errorf("with %d hosts up, %s gives %q, %v; want %q", up, name, got.State, err, want)
						}
					}
					s.Hosts[up-1].Stop()
				}
			})
		}
	}
}
