package host

import (
	"context"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/host/shelf"
)

// fingerprintsAtOnce may read and sum a run of blocks together. Each holds 1.4 MB meanwhile under the
// default code, and 9 KiB while it waits. A turn is one run, so a small store never waits for all of a large one.
const fingerprintsAtOnce = 4

// fingerprint sums all the slots of a challenge, or returns nil if one is lost. They are checked against their
// roots even if they have just arrived, or a failing disk would be taken for a wrong encoding, or for a lie.
func (h *Host) fingerprint(ctx context.Context, c api.Challenge, head shelf.Head, slots []*slot.Stored) ([]byte, error) {
	f := slot.NewFingerprinter(head.Label.Code, c.Fingerprint)
	for i, stored := range slots {
		if err := h.addSlot(ctx, f, stored, true); shelf.IsLoss(err) {
			h.suspect(c.Shelf, c.Offsets[i])
			return nil, nil
		} else if err != nil {
			return nil, refusal(err)
		}
	}
	return f.Sum(), nil
}

// fingerprintEach sums each slot of a challenge that has a proof. They have just been checked.
func (h *Host) fingerprintEach(ctx context.Context, c api.Challenge, proofs [][]byte) ([][]byte, error) {
	sh, err := h.store.Get(c.Shelf)
	if err != nil {
		return nil, refusal(err)
	}
	defer sh.Close()
	sums := make([][]byte, len(proofs))
	for i, proof := range proofs {
		if len(proof) == 0 {
			continue
		}
		stored, err := sh.Slot(c.Offsets[i])
		if err != nil {
			return nil, refusal(err)
		}
		f := slot.NewFingerprinter(stored.Entry.Code, c.Fingerprint)
		if err := h.addSlot(ctx, f, stored, false); err != nil {
			return nil, refusal(err)
		}
		sums[i] = f.Sum()
	}
	return sums, nil
}

func (h *Host) addSlot(ctx context.Context, f *slot.Fingerprinter, stored *slot.Stored, check bool) (err error) {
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
