package audit

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/judge"
	"github.com/ferrowood/holdfast/internal/keeper/keepertest"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestAHostIsNotBlamedForSharesThatQueueBehindAStorm(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newRig(t)
		api.Echo.Handle(k.Server, func(context.Context, rpc.Caller, rpc.None) (rpc.None, error) { return rpc.None{}, nil })
		api.ReadShelf.Handle(k.Server, func(ctx context.Context, _ rpc.Caller, req api.ReadRequest, w io.Writer) error {
			if req.Form == api.Shares {
				<-ctx.Done()
				return ctx.Err()
			}
			load, block := api.Load{}, make([]byte, keepertest.OneFile[0].Entry.Layout().Body())
			_, err := w.Write(slices.Concat(load[:], binary.BigEndian.AppendUint32(nil, uint32(len(block))), block))
			return err
		})
		k.load.NoteStorm()
		check(t, k.Catalog.AddList(k.Rec.ID, keepertest.OneFile))
		req, _, _ := k.probeFor(k.Host, catalog.Complaint{Group: k.Rec.ID})
		req.Within = 2 * time.Second
		found := k.judgeRead(t.Context(), k.Host, req)
		if !found.served {
			t.Fatalf("the host did not serve the reader: %+v", found)
		}
		var blamed error
		if found.outcome == judge.Stalled && !found.excusable {
			blamed = errors.New("the check counts as a stall")
		}
		knownbug.Shows(t, "B905", blamed)
	})
}
