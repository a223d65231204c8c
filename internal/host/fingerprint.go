package host

import (
	"context"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/host/shelf"
)

// fingerprintsAtOnce may read and sum a run of blocks together. Each holds 0.6 MB meanwhile under the
// default code, and 5 KB while it waits. A turn is one run, so a small store never waits for all of a large one.
const fingerprintsAtOnce = 4

// fingerprint sums all the slots of a challenge. Those on an open shelf were checked against their
// roots as they arrived. Those on a sealed one may be years old, so they are checked again, and rot
// is reported rather than taken for a wrong encoding.
func (h *Host) fingerprint(ctx context.Context, sh *shelf.Shelf, c api.Challenge) ([]byte, error) {
	head, err := sh.Head()
	if err != nil {
		return nil, err
	}
	f := slot.NewFingerprinter(head.Label.Code, c.Fingerprint)
	for _, offset := range c.Offsets {
		if err := h.addSlot(ctx, f, sh, offset, head.Sealed()); err != nil {
			if shelf.IsLoss(err) {
				h.suspect(c.Shelf, offset)
			}
			return nil, err
		}
	}
	return f.Sum(), nil
}

func (h *Host) addSlot(ctx context.Context, f *slot.Fingerprinter, sh *shelf.Shelf, offset int64, check bool) error {
	stored, err := sh.Slot(offset)
	for stripe := int64(0); err == nil && stripe < stored.Entry.Layout().Stripes(); {
		stripe, err = h.addRun(ctx, f, stored, stripe, check)
	}
	return err
}

func (h *Host) addRun(ctx context.Context, f *slot.Fingerprinter, stored *slot.Stored, stripe int64, check bool) (next int64, _ error) {
	if err := h.fingerprints.enter(ctx); err != nil {
		return 0, err
	}
	defer h.fingerprints.leave()
	return f.AddRun(stored, stripe, check)
}
