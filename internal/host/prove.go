package host

import (
	"context"
	"slices"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/merkle"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/host/shelf"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

// prove answers a challenge, reading in the order of the disk. Each proof has
// been checked before it is sent, so rot is admitted and never taken for a lie.
// A passing problem fails the whole call, which admits nothing.
func (h *Host) prove(ctx context.Context, from rpc.Caller, c api.Challenge) (api.Answer, error) {
	return h.proveBy(ctx, from, c, (*slot.Stored).Prove)
}

// A prover is [slot.Stored.Prove], or another kind of proof.
type prover func(_ *slot.Stored, _ slot.Seed, offset int64) ([]byte, error)

func (h *Host) proveBy(ctx context.Context, from rpc.Caller, c api.Challenge, prove prover) (api.Answer, error) {
	if from.Role == identity.Keeper {
		h.handovers.noteChallenge(c.Shelf)
	}
	if err := checkChallenge(c); err != nil {
		return api.Answer{}, err
	}
	h.proofs.Add(1)
	defer h.proofs.Add(-1)
	strict := c.Strict && from.Role == identity.Keeper
	wantsFingerprint := c.Fingerprint != slot.Seed{} && from.Role == identity.Keeper
	sh, err := h.store.Get(c.Shelf)
	if strict && disk.IsBroken(err) {
		return api.Answer{}, errMayHaveSlot
	} else if err != nil {
		return api.Answer{}, refusal(err)
	}
	defer sh.Close()
	h.planChallenge(sh, from, c)

	// admit turns a loss into an empty proof, and has it looked into.
	admit := func(offset int64, err error) error {
		if shelf.IsLoss(err) {
			h.suspect(c.Shelf, offset)
			return ctx.Err()
		} else if err != nil {
			return refusal(err)
		}
		return ctx.Err()
	}
	head, headErr := sh.Head()
	if err := admit(noSlot, headErr); err != nil {
		return api.Answer{}, err
	}
	answer := api.Answer{Proofs: make([][]byte, len(c.Offsets))}
	proved := make([]*slot.Stored, len(c.Offsets))
	for i, offset := range c.Offsets {
		var stored *slot.Stored
		stored, answer.Proofs[i], err = proveSlot(sh, c, offset, prove)
		if refused := admit(offset, err); refused != nil {
			return api.Answer{}, refused
		} else if strict && err != nil && !sh.Lacks(offset) {
			return api.Answer{}, errMayHaveSlot
		} else if err == nil && wantsFingerprint {
			proved[i] = stored
			sh.Plan(stored.BodyAt(), stored.BodyAt()+stored.Entry.Layout().Body())
		}
		if err == nil && stored.Entry.Term.IsTemporary() {
			answer.Temporary = append(answer.Temporary, offset)
		}
	}
	if c.List {
		list, err := sh.List()
		if err := admit(noSlot, err); err != nil {
			return api.Answer{}, err
		}
		answer.List = c.ProveList(list)
	}
	if wantsFingerprint && headErr == nil && !slices.Contains(proved, nil) {
		if answer.Fingerprint, err = h.fingerprint(ctx, c, head, proved); err != nil {
			return api.Answer{}, err
		}
		answer.ShortOfProcessor = h.processor.Short()
	}
	return answer, nil
}

func (h *Host) planChallenge(sh *shelf.Shelf, from rpc.Caller, c api.Challenge) {
	sh.Schedule(h.disk.forChallenge(from))
	if h.isHelping() && c.List {
		// Repair needs the seeks that this spares. At other times its longer reads would only wear the disk.
		sh.PlanProofs(c.Offsets, c.Seed)
	} else {
		sh.PlanSlots(c.Offsets, func(int) []merkle.Range { return nil })
	}
}

var errMayHaveSlot = rpc.Errorf(rpc.Unavailable, "the disk has failed to read a slot, which may yet be whole")

func checkChallenge(c api.Challenge) error {
	if len(c.Offsets) > api.MaxChallenge || !slices.IsSorted(c.Offsets) {
		return rpc.Errorf(rpc.Usage, "a challenge has at most %d offsets, rising", api.MaxChallenge)
	} else if c.Form > slot.WithHead {
		return rpc.Errorf(rpc.Usage, "proofs have no form %d", c.Form)
	}
	return nil
}

func proveSlot(sh *shelf.Shelf, c api.Challenge, offset int64, prove prover) (*slot.Stored, []byte, error) {
	stored, err := sh.Keep(offset)
	if err != nil {
		return nil, nil, err
	}
	proof, err := prove(stored, c.Seed, offset)
	if err == nil {
		proof = slot.Abridge(c.Form, stored.Entry, stored.Index, c.Seed, offset, proof)
	}
	return stored, proof, err
}
