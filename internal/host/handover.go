package host

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/host/shelf"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// maxHandovers is how many shelves a host hands over at once, and also how many it
// answers for, or copies to, as a successor. Each answer has a time
// limit, so they should not share a link with many others.
const maxHandovers = 4

// handovers bounds the work of handing shelves over, on both sides.
type handovers struct {
	giving, answering, copying limiter

	mu         sync.Mutex
	challenged map[group.ShelfID]time.Time // when each shelf's successor was last challenged
	lacked     map[group.ShelfID]int       // how many drops of each shelf found slots without a successor

	unreached unreachedSuccessors
}

func newHandovers() *handovers {
	return &handovers{
		giving: make(limiter, maxHandovers), answering: make(limiter, maxHandovers), copying: make(limiter, maxHandovers),
		challenged: map[group.ShelfID]time.Time{}, lacked: map[group.ShelfID]int{},
	}
}

// takeTurn allows each shelf one challenge of a successor in a period. More would let a keeper keep the
// shelf busy, and let a successor that has only some of the cells try until it got lucky.
func (hs *handovers) takeTurn(id group.ShelfID, period time.Duration) bool {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	maps.DeleteFunc(hs.challenged, func(_ group.ShelfID, at time.Time) bool { return time.Since(at) >= period })
	if _, tooSoon := hs.challenged[id]; tooSoon {
		return false
	}
	hs.challenged[id] = time.Now()
	return true
}

func (hs *handovers) forget(id group.ShelfID) {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	delete(hs.challenged, id)
	delete(hs.lacked, id)
}

// stuckAfter is how many drops must find slots without a successor before a shelf counts as stuck. The
// first only tells the keeper what to have copied.
const stuckAfter = 2

func (hs *handovers) noteLacking(ho handover) {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	if hs.lacked[ho.Label.Shelf]++; ho.Successor == nil {
		hs.lacked[ho.Label.Shelf] = stuckAfter
	}
}

// noteChallenge records that a keeper has challenged a shelf, which is therefore not a stray.
func (hs *handovers) noteChallenge(id group.ShelfID) {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	delete(hs.lacked, id)
}

// stuck returns the shelves that have slots that no successor could take.
func (hs *handovers) stuck() (ids []group.ShelfID) {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	for id, drops := range hs.lacked {
		if drops >= stuckAfter {
			ids = append(ids, id)
		}
	}
	return ids
}

// limiter lets as many run at once as it has capacity.
type limiter chan struct{}

func (l limiter) enter(ctx context.Context) error {
	select {
	case l <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (l limiter) leave() { <-l }

// handover is one attempt to hand one shelf over.
type handover struct {
	api.Drop
	signed identity.Signed[api.Drop]
	client *rpc.Client
	trust  *identity.Trust
	waived group.List // slots that the network's key has purged, and nobody need prove
	nonce  uint64     // that the purge quotes

	unnamed group.List // see [shelf.Store.Unnamed]
}

func (h *Host) dropShelf(ctx context.Context, _ rpc.Caller, signed identity.Signed[api.Drop]) (api.DropReply, error) {
	ho, err := h.openDrop(signed)
	if err != nil {
		return api.DropReply{}, err
	}
	return h.handOver(ctx, ho)
}

func (h *Host) openDrop(signed identity.Signed[api.Drop]) (handover, error) {
	drop, err := signed.Open(h.cfg.Self.Trust())
	if err != nil {
		return handover{}, rpc.Errorf(rpc.Denied, "drop: %v", err)
	} else if drop.Successor != nil && drop.Successor.ID == h.cfg.Self.ID() {
		return handover{}, rpc.Errorf(rpc.Denied, "a host cannot be its own successor")
	}
	return handover{Drop: drop, signed: signed, client: h.client, trust: h.cfg.Self.Trust()}, h.checkOurs(drop.Label)
}

// checkSigner refuses a drop whose signer has been removed or revoked since it arrived. A thief could keep
// a drop waiting for days, by stalling the successors of the drops ahead of it.
func (h *Host) checkSigner(ho handover) error {
	if ho.signed.Void(h.cfg.Self.Trust()) {
		return rpc.Errorf(rpc.Denied, "the drop's signer is no longer a keeper")
	}
	return nil
}

func (h *Host) checkWaiver(ho handover) error {
	if len(ho.waived) == 0 {
		return nil
	}
	return h.store.CheckWaiver(ho.Label.Shelf, ho.waived, ho.nonce)
}

// handOver moves a shelf to the trash once its successor has proved every kept slot, but for temporary ones in a group that has ended. It first asks the
// successor what it lacks. That reveals no challenge, so the shelf goes on serving meanwhile, and keeps its
// turn.
func (h *Host) handOver(ctx context.Context, ho handover) (api.DropReply, error) {
	id := ho.Label.Shelf
	if err := h.handovers.giving.enter(ctx); err != nil {
		return api.DropReply{}, err
	}
	defer h.handovers.giving.leave()
	if err := h.checkSigner(ho); err != nil {
		return api.DropReply{}, err
	} else if slices.Contains(h.rebuilder.Building(), id) {
		return api.DropReply{}, errBeingRebuilt
	}
	owedUnder := h.store.KeptUnder
	if ho.Expired {
		owedUnder = h.store.PermanentUnder
	}
	kept, err := owedUnder(ho.Label)
	if errors.Is(err, shelf.ErrMissing) {
		return api.DropReply{}, nil
	} else if err != nil {
		return api.DropReply{}, refusal(err)
	}
	if ho.unnamed, err = h.store.Unnamed(id, func() (group.List, error) { return h.successorsSlots(ctx, ho) }); err != nil {
		return api.DropReply{}, refusal(err)
	}
	if err = h.askAhead(ctx, ho, kept); err == nil {
		err = h.checkWaiver(ho) // here too, so that an old purge does not use up the turn
	}
	if err == nil {
		err = h.challengeAndDrop(ctx, ho)
	}
	if lacking, ok := errors.AsType[lackingError](err); ok {
		h.handovers.noteLacking(ho)
		_ = h.store.DiscardUnproved(id) // The next drop tries again.
		shown := group.List(lacking[:min(len(lacking), group.MaxFiles)])
		return api.DropReply{Lacking: shown, PurgeNonce: h.store.WaiverNonce(id, shown)}, nil
	}
	return api.DropReply{}, refusal(err)
}

func (h *Host) challengeAndDrop(ctx context.Context, ho handover) error {
	id, deadline := ho.Label.Shelf, h.deadline()
	if !h.handovers.takeTurn(id, settings.Network{Deadline: deadline}.ProofPeriod()) {
		return rpc.Errorf(rpc.Busy, "a handover of this shelf failed less than a period ago")
	}
	cause, drop := h.causeOfMove(id), h.store.Drop
	if ho.Expired {
		drop = h.store.Expire
	}
	dropped, err := drop(ho.Label, func(kept group.List) error {
		if err := h.challengeSuccessor(ctx, ho, kept); err != nil {
			return err
		} else if err := h.checkWaiver(ho); err != nil {
			return err
		}
		h.keepOrder(ho)                             // before the drop, of which the next ping tells
		return cmp.Or(h.checkSigner(ho), ctx.Err()) // The keeper calls a drop off if the group is no longer whole.
	})
	if dropped && ho.Expired && ho.Successor == nil {
		h.handovers.forget(id)
		h.log.Info("moved a shelf to the trash, as its term has ended", "group", id.Group, "index", id.Index)
	} else if dropped {
		h.handovers.forget(id)
		h.noteMove(cause)
		h.log.Info("moved a shelf to the trash", "group", id.Group, "index", id.Index, "successor", ho.Successor, "cause", cause)
		if h.store.OverLoweredLimit() {
			signal(h.trashDue)
		}
	} else if err != nil {
		h.log.Warn("cannot hand a shelf over", "group", id.Group, "index", id.Index, "successor", ho.Successor, "error", err)
	}
	return err
}

// lackingError lists kept slots that the successor says that it lacks.
type lackingError group.List

func (e lackingError) Error() string { return fmt.Sprintf("the successor lacks %d slots", len(e)) }

// successorsSlots returns the slots that the successor says that it keeps.
func (h *Host) successorsSlots(ctx context.Context, ho handover) (group.List, error) {
	if ho.Successor == nil {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, h.deadline().Move())
	defer cancel()
	places, err := api.ListSuccessor.Do(ctx, ho.client, *ho.Successor, api.SuccessorRequest{Drop: ho.signed})
	if err = h.noteReach(ctx, ho, err); err != nil {
		return nil, ho.successorFailed(err)
	}
	return places, nil
}

// successorFailed drops the successor's error code, which a keeper would take for this host's own.
func (ho handover) successorFailed(err error) error {
	failure := rpc.Errorf(rpc.Unavailable, "successor %v: %v", ho.Successor, err)
	if _, ok := errors.AsType[outOfReachError](err); ok {
		failure.Cause = api.ErrSuccessorOutOfReach.Cause
	}
	return failure
}

// askAhead returns nil if the successor says that it has all the kept slots, and the holders say so too of those that it keeps for other seats.
func (h *Host) askAhead(ctx context.Context, ho handover, kept group.List) error {
	ctx, cancel := context.WithTimeout(ctx, h.deadline().Move())
	defer cancel()
	return h.inParts(ctx, ho, kept, func(index int, places group.List) (group.List, error) {
		offsets, err := askHolder(ctx, h, ho, api.AskSuccessor, h.askSuccessor, index, api.SuccessorRequest{Places: places})
		if index == ho.Label.Shelf.Index {
			err = h.noteReach(ctx, ho, err)
		}
		return atOffsets(places, offsets), err
	})
}

func atOffsets(places group.List, offsets []int64) group.List {
	return slices.DeleteFunc(slices.Clone(places), func(p group.Place) bool { return !slices.Contains(offsets, p.Offset) })
}

// challengeSuccessor returns nil once the successor has proved all the kept slots, at our own index and against our own
// roots. Each part has its own time limit, so a slow link can finish, and a successor that stalls is soon given up.
// A call that fails is repeated with the same seed, since there is no other turn for a period.
func (h *Host) challengeSuccessor(ctx context.Context, ho handover, kept group.List) error {
	var seed slot.Seed
	rand.Read(seed[:])
	return h.inParts(ctx, ho, kept, func(index int, places group.List) (group.List, error) {
		if err := h.checkSigner(ho); err != nil {
			return nil, err
		}
		bytes := api.SuccessorProofBytes(places[0].Entry.Code, len(places))
		answer, err := retryFor(ctx, h.deadline().Move()+settings.TransferAllowance(bytes), h.deadline().Beat(), func(ctx context.Context) (api.Answer, error) {
			return askHolder(ctx, h, ho, api.ProveSuccessor, h.proveSuccessor, index, api.SuccessorRequest{Places: places, Seed: seed})
		})
		if err != nil {
			return nil, err
		}
		return checkAnswer(answer, index, seed, places)
	})
}

// retryFor repeats a call that fails for no stated reason, until a time limit.
func retryFor[Reply any](ctx context.Context, limit, gap time.Duration, call func(context.Context) (Reply, error)) (Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	for {
		if reply, err := call(ctx); err == nil || rpc.CodeOf(err) != rpc.Failed || !pause.For(ctx, gap) {
			return reply, err
		}
	}
}

// checkAnswer returns the places whose loss an answer admits.
func checkAnswer(answer api.Answer, index int, seed slot.Seed, places group.List) (lacking group.List, _ error) {
	if len(answer.Proofs) != len(places) {
		return nil, fmt.Errorf("%d proofs for %d slots", len(answer.Proofs), len(places))
	}
	for i, p := range places {
		if len(answer.Proofs[i]) == 0 {
			lacking = append(lacking, p)
		} else if err := slot.CheckForHandover(p.Entry, index, seed, p.Offset, answer.Proofs[i]); err != nil {
			return nil, err
		}
	}
	return lacking, nil
}

// checkInvited refuses a guest, or a host of another side, as the successor for slots of an invited seat. The code comes from the slots,
// since a keeper writes the label.
func (ho handover) checkInvited(owed group.List) error {
	for _, p := range owed {
		if !ho.trust.MaySit(p.Entry.Code, ho.Label.Shelf.Index, ho.Successor.ID, ho.Voucher) {
			return rpc.Errorf(rpc.Denied, "successor %v is a guest or of another side, and may not have seat %d", ho.Successor, ho.Label.Shelf.Index)
		}
	}
	return nil
}

// holderCheck returns those of some places that the holder of a seat lacks.
type holderCheck func(index int, places group.List) (lacking group.List, _ error)

// inParts calls ask for the slots that need a successor, one challenge's worth at a time. It returns a
// [lackingError] if the successor lacks any. Otherwise it goes on to [Host.checkOtherSeats].
func (h *Host) inParts(ctx context.Context, ho handover, kept group.List, ask holderCheck) error {
	owed := append(ho.unnamed.Without(kept), kept...)
	slices.SortFunc(owed, func(a, b group.Place) int { return cmp.Compare(a.Offset, b.Offset) })
	owed = owed.Without(ho.waived)
	if len(owed) == 0 {
		return nil
	} else if ho.Successor == nil {
		return lackingError(owed)
	} else if err := ho.checkInvited(owed); err != nil {
		return err
	}
	var lacking lackingError
	parts := slices.Chunk(owed, api.SuccessorPlaces(owed[0].Entry.Code))
	for places := range parts {
		part, err := ask(ho.Label.Shelf.Index, places)
		if err != nil {
			return ho.successorFailed(err)
		}
		lacking = append(lacking, part...)
	}
	if len(lacking) > 0 {
		return lacking
	}
	for places := range parts {
		if err := h.checkOtherSeats(ctx, ho, places, ask); err != nil {
			return ho.successorFailed(err)
		}
	}
	return nil
}
