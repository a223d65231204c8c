package shelf

import (
	"os"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

func TestALingeringShelfIsClosedByItsLastReader(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newRig(t, disk.Dir(t.TempDir()), Options{}, 1000).putAll()
		first, second := must(r.store.GetLingering(r.ID)), must(r.store.GetLingering(r.ID))
		if first.file != second.file {
			t.Error("the shelf was opened twice")
		}
		first.Close()
		time.Sleep(2 * lingerTime)
		_, err := second.Slot(0)
		r.want(nil, err)
		second.Close()
		_, err = second.Slot(0)
		r.want(os.ErrClosed, err)
	})
}

func TestALingeringShelfServesNothingOnceItIsDropped(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newRig(t, disk.Dir(t.TempDir()), Options{}, 1000).putAll()
		must(r.store.GetLingering(r.ID)).Close()
		r.drop(1)
		sh := must(r.store.GetLingering(r.ID))
		_, err := sh.Slot(0)
		r.want(ErrBusy, err)
		sh.Close()
		time.Sleep(2 * lingerTime)
		_, err = r.store.GetLingering(r.ID)
		r.want(ErrMissing, err)
	})
}
