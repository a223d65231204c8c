package e2e

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/host/shelf/shelftest"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
)

// The only free host has a stray shelf that no successor can take. The repair does not wait for it,
// and it can then be purged.
func TestAStrayShelfThatNoSuccessorCanTakeHoldsUpNoRepairAndCanBePurged(t *testing.T) {
	t.Parallel()
	d := startDev(t, swarm.Options{Hosts: 5, K: 2, N: 4, Keepers: 3, Code: "rs", Deadline: deadline})
	f := someFiles(34, 3<<20)[0]
	d.put(f)
	holders := d.holders(f)
	free := d.peerOf(d.Hosts()[slices.IndexFunc(d.Hosts(), func(h *swarm.Node) bool { return !slices.Contains(holders, h) })])
	key, err := config.LoadKey(d.Keepers()[0].Dir)
	check(t, err)
	ctx, keeper := t.Context(), rpctest.Client(t, key)

	// Another file at the same offset, as when two catalogs have each given it out.
	other := shelftest.New(key, free.ID, 5000)
	other.ID.Group = d.usageOf(holders[0]).Shelves[0].Group
	described, err := api.Describe.Do(ctx, keeper, d.peerOf(holders[other.ID.Index]), other.ID)
	check(t, err)
	label, _ := described.Label.Peek()
	label.Host = free.ID
	sl := other.Slots[0]
	upload := api.SlotUpload{Ticket: identity.Sign(key, api.Ticket{Group: other.ID.Group, Places: group.List{sl.Place}, Operator: key.ID()}), Index: other.ID.Index}
	body, _ := io.ReadAll(sl.Upload(sl.Reader()))
	before(t, time.Now().Add(waitLimit), func() (err error) { // While it is empty, a keeper may drop it.
		if _, err = api.OpenShelf.Do(ctx, keeper, free, identity.Sign(key, label)); err == nil {
			_, err = api.PutSlot.Do(ctx, keeper, free, upload, bytes.NewReader(body), int64(len(body)))
		}
		if err == nil {
			_, err = api.Prove.Do(ctx, keeper, free, api.Challenge{Shelf: other.ID, Offsets: []int64{sl.Offset}})
		}
		return err
	})

	d.kill(holders[3])
	d.awaitStatus("the repair", func(r api.SwarmReport) bool {
		return r.SlotsLost == 0 && r.AwaitingHandover == 0 && r.StuckStrays == 1
	})
	before(t, time.Now().Add(waitLimit), func() error {
		if got := want(t, done, "purge", "--dir", d.networkDir()); !strings.Contains(got.stdout.String(), sl.Entry.CID.String()) {
			return fmt.Errorf("the stray shelf is not shown: %v", got)
		}
		return nil
	})
	want(t, done, "purge", "--dir", d.networkDir(), "--yes")
	d.awaitStatus("the stray to go", func(r api.SwarmReport) bool { return r.SlotsLost == 0 && r.Strays == 0 })
	want(t, done, "verify", "--config", d.Config, f.CID)
}
