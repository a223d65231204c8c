package host

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/disk"
	"github.com/ferrowood/holdfast/internal/system/disk/disktest"
)

func TestAHostWithRoomAsksAboutItsTrashOnlyWhenTheWeekIsOver(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r, fsys := newRig(t, 30*time.Minute), disktest.New()
		r.restartOn(fsys)
		old := r.stock(100_000)
		r.wantDropped(old, r.successorOf(old, 0).peer)
		var questions atomic.Int32
		api.AskNeeded.Handle(r.keeperNode.Server, func(context.Context, rpc.Caller, []group.ShelfID) ([]api.Need, error) {
			questions.Add(1)
			return []api.Need{api.Unneeded}, nil
		})
		r.ageTrash(fsys, 7*24*time.Hour-time.Hour)

		time.Sleep(50 * time.Minute)
		if asked, overstayed := questions.Load(), r.host.Status().Overstayed; asked != 0 || overstayed != 0 {
			t.Errorf("within the week it asked %d times, and says that %d shelves are needed", asked, overstayed)
		}
		time.Sleep(30 * time.Minute)
		if asked, left := questions.Load(), len(r.host.store.InTrash()); asked != 1 || left != 0 {
			t.Errorf("after the week it has asked %d times, and has %d shelves in its trash", asked, left)
		}
	})
}

// ageTrash restarts the host, with all that it has just dropped made older.
func (r *rig) ageTrash(fsys disk.FS, age time.Duration) {
	r.stop()
	for name := range must(fsys.List()) {
		if stem, ok := strings.CutSuffix(name, ".0.trash"); ok {
			r.want("", fsys.Rename(name, fmt.Sprintf("%s.%d.trash", stem, age/time.Second)))
		}
	}
	r.start(fsys)
}
