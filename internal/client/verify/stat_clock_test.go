package verify_test

import (
	"context"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	. "github.com/ferrowood/holdfast/internal/client/clienttest"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B2133
func TestStatDatesProofsByTheClientsClock(t *testing.T) {
	for _, wrongBy := range []time.Duration{time.Hour, -time.Hour, 0} {
		simtest.RunNamed(t, wrongBy.String(), func(t *testing.T) {
			s := NewSwarm(t, 1, N)
			proved := time.Now().Add(-time.Minute)
			api.Stat.Handle(s.Keepers[0].Server, func(context.Context, rpc.Caller, client.ContentID) (api.FileReport, error) {
				told := proved.Add(wrongBy)
				report := api.FileReport{Slots: []api.SlotReport{{LastProof: told}, {ProvedAfter: told}}}
				report.NowMS = time.Now().Add(wrongBy).UnixMilli()
				return report, nil
			})
			report, err := s.Client(Patient).QuickStat(t.Context(), client.ContentID{1})
			if err != nil {
				t.Fatal(err)
			}
			for _, slot := range report.Slots {
				if slot.ProvedSince().Sub(proved).Abs() > time.Second || slot.LastProof.IsZero() == slot.ProvedAfter.IsZero() {
					t.Errorf("a proof at %v is given as %+v", proved, slot)
				}
			}
		})
	}
}
