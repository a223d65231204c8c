package host

import (
	"context"
	"slices"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/disk"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

const dropsFile = "drops"

// savedDrops has the last orders that sent shelves to the trash. From them keepers can tell that a key is stolen.
// They have a file of their own, since the state is written for each store that the host witnesses.
type savedDrops struct {
	fs disk.FS

	mu    pause.Mutex
	drops []api.ObeyedDrop // the oldest first
}

// loadDrops passes over a file that is missing or damaged. Keepers check each signature.
func loadDrops(fsys disk.FS) *savedDrops {
	d := &savedDrops{fs: fsys}
	if data, err := disk.ReadFile(fsys, dropsFile, api.MaxDropsKept*rpc.SmallMessage); err == nil && codec.Unmarshal(data, &d.drops) != nil {
		d.drops = nil
	}
	return d
}

// keepOrder records the order of a handover. One with no successor can drop only a shelf that keeps no slot for good.
// A full disk must not keep a shelf from leaving, so a failure is only logged.
func (h *Host) keepOrder(ho handover) {
	if ho.Successor == nil {
		return
	}
	if err := h.drops.record(api.ObeyedDrop{Order: ho.signed, Mark: h.state.highestMark()}); err != nil {
		h.log.Warn("cannot save the order of a handover", "error", err)
	}
}

// record keeps an order in memory even if it cannot be saved.
func (d *savedDrops) record(obeyed api.ObeyedDrop) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.drops = append(d.drops[max(0, len(d.drops)+1-api.MaxDropsKept):], obeyed)
	return disk.WriteFile(d.fs, dropsFile, codec.MustMarshal(d.drops))
}

func (d *savedDrops) clear() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.drops) == 0 {
		return nil
	}
	d.drops = nil
	return disk.WriteFile(d.fs, dropsFile, codec.MustMarshal(d.drops))
}

func (d *savedDrops) list(context.Context, rpc.Caller, rpc.None) (labels []group.Label, _ error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, obeyed := range d.drops {
		if drop, err := obeyed.Order.Peek(); err == nil {
			labels = append(labels, drop.Label)
		}
	}
	return labels, nil
}

func (d *savedDrops) show(_ context.Context, _ rpc.Caller, label group.Label) (api.ObeyedDrop, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, obeyed := range slices.Backward(d.drops) {
		if drop, err := obeyed.Order.Peek(); err == nil && drop.Label == label {
			return obeyed, nil
		}
	}
	return api.ObeyedDrop{}, rpc.Errorf(rpc.NotFound, "no drop of that shelf is kept")
}
