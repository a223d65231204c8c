package store_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/app/bulk"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestEachPutWithTimeForAFewFilesStoresMore(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const size = 4 << 20
		s, dir := rig.NewSwarm(t), t.TempDir()
		c := s.ClientWith(s.Network.Admin.Issue(identity.Operator, identity.Grant{}), nil, client.WithRate(1<<20))
		for i := range 12 {
			s.Must(os.WriteFile(filepath.Join(dir, fmt.Sprint(i)), rig.Random(size), 0o600))
		}
		began := time.Now()
		_, _, err := c.PutFile(t.Context(), filepath.Join(dir, "0"))
		s.Must(err)
		limit, before := 3*time.Since(began), 1
		for range 2 {
			stored := 0
			ctx, cancel := context.WithTimeout(t.Context(), limit)
			(&bulk.Store{Sink: c, Report: func(r bulk.Result) error {
				if r.Err == nil {
					stored++
				} else if !bulk.MayPassLater(r.Err) {
					t.Error(r.Err)
				}
				return nil
			}}).Run(ctx, []string{dir})
			if cancel(); stored <= before {
				err = fmt.Errorf("%d files are stored after a run of %v, and %d were before", stored, limit, before)
			}
			before = stored
		}
		knownbug.Shows(t, "B2286", err)
	})
}
