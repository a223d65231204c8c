package keeper_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/app/bulk"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B1415
func TestNoFileIsRemovedIntoANameWhoseListingIsLost(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, files := newSwarm(t), contents{}
		for i := range 1000 {
			files[fmt.Sprint(i)] = fmt.Sprint(i)
		}
		s.write(s.name("n"), files)
		holdings, _, _, err := s.snapshotOf("n").Holdings(t.Context(), "")
		s.must(err)
		top := holdings[slices.IndexFunc(holdings, func(h client.Holding) bool { return h.Key == "" && h.Root == client.Root{} })]
		s.spoilSlots(s.whereabouts(file{cid: top.CID}).Locations[0].Place.Entry)

		path, c := filepath.Join(t.TempDir(), "new"), s.clientOf(s.operator)
		s.must(os.WriteFile(path, []byte("new"), 0o600))
		name, err := c.OpenName("n")
		s.must(err)
		var reported error
		job := &bulk.Store{Sink: c, Remove: true, Report: func(r bulk.Result) error { reported = r.Err; return nil }}
		_, err = job.Publish(t.Context(), c, name, "", []string{filepath.Dir(path)})
		s.must(err)
		if _, missing := os.Stat(path); missing != nil || client.CodeOf(reported) != client.Unavailable {
			t.Errorf("the store gave %v, and a look at the file %v", reported, missing)
		}
	})
}
