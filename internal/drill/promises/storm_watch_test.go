package promises

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

func TestAPollWaitsForSeveralFilesAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		reports, err := statEach(t.Context(), make([]string, 160), func(context.Context, slot.ContentID) (api.FileReport, error) {
			time.Sleep(10 * time.Millisecond)
			return api.FileReport{N: 24}, nil
		})
		if took := time.Since(began); err != nil || len(reports) != 160 || reports[159].N != 24 || took > 100*time.Millisecond {
			t.Errorf("%d reports after %v: %v", len(reports), took, err)
		}
	})
}
