package host

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/disk"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// trashNeeds is what the keepers said of the shelves in the trash, when they were last asked.
// A shelf of which they said nothing stays there, since it may have the last copies of its slots.
type trashNeeds struct {
	rechecking pause.Mutex

	mu      sync.Mutex
	asked   time.Time
	byShelf map[group.ShelfID]api.Need
}

// set keeps the answers to a question, unless a later one has been answered sooner.
func (n *trashNeeds) set(asked time.Time, byShelf map[group.ShelfID]api.Need) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if !asked.Before(n.asked) {
		n.asked, n.byShelf = asked, byShelf
	}
}

func (n *trashNeeds) forget() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.asked, n.byShelf = time.Time{}, nil
}

func (n *trashNeeds) age() time.Duration {
	n.mu.Lock()
	defer n.mu.Unlock()
	return time.Since(n.asked)
}

// outcome reports whether the keepers have been asked, and whether enough of them answered.
func (n *trashNeeds) outcome() (asked, answered bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	return !n.asked.IsZero(), len(n.byShelf) > 0
}

func (n *trashNeeds) of(id group.ShelfID) api.Need {
	n.mu.Lock()
	defer n.mu.Unlock()
	if need, ok := n.byShelf[id]; ok {
		return need
	}
	return api.Needed
}

func (n *trashNeeds) needed(id group.ShelfID) bool { return n.of(id) >= api.Needed }
func (n *trashNeeds) useful(id group.ShelfID) bool { return n.of(id) == api.Useful }

// tendTrash empties the trash once in a grace, and whenever a drop may have put it over a lowered limit.
func (h *Host) tendTrash(ctx context.Context) {
	for wait := h.firstRound(); ; wait = h.deadline().Grace() {
		select {
		case <-ctx.Done():
			return
		case <-h.trashDue:
		case <-time.After(wait):
		}
		h.emptyTrash(ctx)
	}
}

// emptyTrash asks the keepers only if a shelf may soon have to go, since each question costs every keeper a handshake.
// Otherwise it forgets their last answers, so that no shelf is ever removed by an old one.
func (h *Host) emptyTrash(ctx context.Context) {
	if h.store.TrashMayGo() {
		h.askAboutTrash(ctx, h.deadline().Grace()/2)
	} else {
		h.trashNeeds.forget()
	}
	if err := h.store.EmptyTrash(); err != nil {
		h.log.Warn("cannot save the age of the trash, so a restart would make it last longer", "error", err)
	}
}

// recheckTrash asks the keepers again before the trash gives up room, as a seat may have been lost since
// they were last asked. A write is waiting, so they have little time. Writes that come together share one question.
func (h *Host) recheckTrash() {
	h.trashNeeds.rechecking.Lock()
	defer h.trashNeeds.rechecking.Unlock()
	if patience := h.deadline().QuickCallTimeout(); h.trashNeeds.age() > 2*patience {
		ctx, cancel := context.WithTimeout(context.Background(), patience)
		defer cancel()
		h.askAboutTrash(ctx, patience)
	}
}

func (h *Host) askAboutTrash(ctx context.Context, patience time.Duration) {
	asked, byShelf := time.Now(), map[group.ShelfID]api.Need{}
	for shelves := range slices.Chunk(h.store.InTrash(), api.InventoryPage) {
		for i, need := range h.askNeeds(ctx, shelves, patience) {
			byShelf[shelves[i]] = need
		}
	}
	h.trashNeeds.set(asked, byShelf)
}

// askNeeds returns the highest need that any keeper has of each shelf, or nil if too few answer. One keeper may be
// the thief who had those shelves dropped, so it asks them all, and where there are several it needs the answers of two.
func (h *Host) askNeeds(ctx context.Context, shelves []group.ShelfID, patience time.Duration) []api.Need {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	keepers := h.keepers.Ranked(nil)
	answers := make([][]api.Need, len(keepers))
	var calls sync.WaitGroup
	for i, keeper := range keepers {
		calls.Go(func() { answers[i] = h.askKeeper(ctx, keeper, shelves) })
	}
	calls.Wait()
	needs, answered := make([]api.Need, len(shelves)), map[identity.ID]bool{} // by key, since a keeper may have two addresses
	for k, answer := range answers {
		if len(answer) != len(shelves) {
			continue
		}
		answered[keepers[k].ID] = true
		for i, need := range answer {
			needs[i] = max(needs[i], need)
		}
	}
	// No thief can lower a host's limit, so the only member's word is enough for that. Its catalog is the only one.
	set := h.cfg.Self.Trust().Set()
	enough := h.store.OverLoweredLimit() && set.Members == 1 && answered[set.Keepers[0]]
	if !enough && len(answered) < h.keepers.DenialsNeeded() {
		return nil
	}
	return needs
}

// askKeeper returns one keeper's need of each shelf, or nil. A shelf is not needed for slots of which it has nothing.
func (h *Host) askKeeper(ctx context.Context, keeper rpc.Peer, shelves []group.ShelfID) []api.Need {
	defer h.client.HangUp(keeper)
	needs, err := api.AskNeeded.Do(ctx, h.client, keeper, shelves)
	if err != nil || len(needs) != len(shelves) {
		return nil
	}
	for i, id := range shelves {
		if needs[i] != api.NeededForHoles {
			continue
		} else if holes, err := api.AskHoles.Do(ctx, h.client, keeper, id); err == nil && h.store.TrashLacks(id, holes.Places) {
			needs[i] = holes.Otherwise
		}
	}
	return needs
}

func (h *Host) describeTrashed(_ context.Context, _ rpc.Caller, id group.ShelfID) (api.Description, error) {
	sh, err := h.store.GetTrashed(id)
	if err != nil {
		return api.Description{}, trashRefusal(err)
	}
	defer sh.Close()
	head, places, err := sh.Describe()
	if err != nil && !head.Sealed() { // else only the list is unreadable, and other shelves have it
		return api.Description{}, trashRefusal(err)
	}
	return api.Description{Label: head.SignedLabel, Seal: head.SignedSeal, Places: places}, nil
}

// trashRefusal is [refusal] for a shelf in the trash, which may have the last copies of files that the catalog
// has lost. An error of the disk may pass, so the keeper must not take it for the loss of that shelf.
func trashRefusal(err error) error {
	if disk.IsBroken(err) {
		return rpc.Errorf(rpc.Unavailable, "%v", err)
	}
	return refusal(err)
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
	_ = h.drops.clear() // Their signer has usually been removed, which voids them anyway.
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
