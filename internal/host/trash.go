package host

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// released is the shelves in the trash that the keepers could do without, when they were last asked.
// Any other shelf stays there, since it may have the last copies of its slots.
type released struct {
	shelves atomic.Pointer[map[group.ShelfID]bool]
}

func (r *released) omits(id group.ShelfID) bool {
	shelves := r.shelves.Load()
	return shelves == nil || !(*shelves)[id]
}

// tendTrash empties the trash once in a grace, and whenever a drop may have put it over a lowered limit.
func (h *Host) tendTrash(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-h.trashDue:
		case <-time.After(h.deadline().Grace()):
		}
		h.emptyTrash(ctx)
	}
}

func (h *Host) emptyTrash(ctx context.Context) {
	unneeded := map[group.ShelfID]bool{}
	for shelves := range slices.Chunk(h.store.InTrash(), api.InventoryPage) {
		for _, id := range h.unneededAmong(ctx, shelves) {
			unneeded[id] = true
		}
	}
	h.released.shelves.Store(&unneeded)
	if err := h.store.EmptyTrash(); err != nil {
		h.log.Warn("cannot save the age of the trash, so a restart would make it last longer", "error", err)
	}
}

// unneededAmong returns the shelves that no keeper needs. One keeper may be the thief who had those
// shelves dropped, so it asks them all, and where it knows of several it needs the answers of two.
func (h *Host) unneededAmong(ctx context.Context, shelves []group.ShelfID) (unneeded []group.ShelfID) {
	ctx, cancel := context.WithTimeout(ctx, h.deadline().Grace()/2)
	defer cancel()
	keepers := h.keepers.Ranked(nil)
	answers := make([][]bool, len(keepers))
	var calls sync.WaitGroup
	for i, keeper := range keepers {
		calls.Go(func() { answers[i], _ = api.AskNeeded.Do(ctx, h.client, keeper, shelves) })
	}
	calls.Wait()
	known, answered := map[identity.ID]bool{}, map[identity.ID]bool{} // by key, since a keeper may have two addresses
	for i, keeper := range keepers {
		if known[keeper.ID] = true; len(answers[i]) == len(shelves) {
			answered[keeper.ID] = true
		}
	}
	if len(answered) == 0 || len(answered) == 1 && len(known) > 1 {
		return nil
	}
	answers = slices.DeleteFunc(answers, func(needed []bool) bool { return len(needed) != len(shelves) })
	for i, id := range shelves {
		if !slices.ContainsFunc(answers, func(needed []bool) bool { return needed[i] }) {
			unneeded = append(unneeded, id)
		}
	}
	return unneeded
}

func (h *Host) describeTrashed(_ context.Context, _ rpc.Caller, id group.ShelfID) (api.Description, error) {
	sh, err := h.store.GetTrashed(id)
	if err != nil {
		return api.Description{}, refusal(err)
	}
	defer sh.Close()
	head, places, err := sh.Describe()
	if err != nil && !head.Sealed() { // else only the list is unreadable, and other shelves have it
		return api.Description{}, refusal(err)
	}
	return api.Description{Label: head.SignedLabel, Seal: head.SignedSeal, Places: places}, nil
}

// restoreTrash remembers the order only once all of it is done, so that a keeper
// repeats one that failed.
func (h *Host) restoreTrash(_ context.Context, _ rpc.Caller, signed identity.Signed[api.UntrashOrder]) (int, error) {
	order, err := signed.Open(h.cfg.Self.Trust())
	if err != nil {
		return 0, rpc.Errorf(rpc.Denied, "untrash: %v", err)
	} else if order.Number <= h.state.get().Untrashed {
		return 0, nil
	}
	restored, err := h.store.Untrash()
	if restored > 0 {
		h.log.Info("brought shelves back from the trash, as the admin ordered", "shelves", restored)
	}
	if err != nil {
		h.log.Warn("cannot bring a shelf back from the trash", "error", err)
		return restored, refusal(err)
	}
	h.state.update(func(r *state) { r.Untrashed = max(r.Untrashed, order.Number) })
	signal(h.state.urgent)
	return restored, nil
}

var errNotThePurgedShelf = rpc.Errorf(rpc.Conflict, "the shelf is not the one that the purge names")

func (h *Host) purgeShelf(ctx context.Context, _ rpc.Caller, order api.PurgeOrder) (rpc.None, error) {
	purge, err := order.Purge.Open(h.cfg.Self.Trust())
	switch {
	case err != nil:
		return rpc.None{}, rpc.Errorf(rpc.Denied, "purge: %v", err)
	case purge.Stray != (order.Drop != nil):
		return rpc.None{}, rpc.Errorf(rpc.Usage, "the purge of a stray shelf comes with a drop, and no other does")
	case purge.Stray:
		return rpc.None{}, h.purgeStray(ctx, purge, order)
	}
	return rpc.None{}, refusal(h.purgeUnlisted(purge))
}

func (h *Host) purgeStray(ctx context.Context, purge api.Purge, order api.PurgeOrder) error {
	ho, err := h.openDrop(*order.Drop)
	if err != nil {
		return err
	} else if ho.Label != purge.Label {
		return errNotThePurgedShelf
	}
	ho.waived, ho.nonce = purge.Slots, purge.Nonce
	reply, err := h.handOver(ctx, ho)
	if len(reply.Lacking) > 0 {
		return rpc.Errorf(rpc.Conflict, "the shelf has %d more slots that no successor has", len(reply.Lacking))
	}
	return err
}

func (h *Host) purgeUnlisted(purge api.Purge) error {
	id := purge.Label.Shelf
	sh, err := h.store.Get(id)
	if err != nil {
		return err
	}
	defer sh.Close()
	if head, err := sh.Head(); err != nil {
		return err
	} else if head.Label != purge.Label || !head.Sealed() {
		return errNotThePurgedShelf
	}
	if err := sh.Purge(purge.Slots, purge.Nonce); err != nil {
		return err
	}
	h.log.Info("purged slots, as the admin ordered", "group", id.Group, "index", id.Index, "slots", len(purge.Slots))
	return nil
}
