package host

import (
	"context"
	"fmt"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// checkOtherSeats fails unless a handover leaves some files' slots on as many different hosts as before. A successor
// that also keeps a file's slot of another seat may have its last copy. So that seat's holder must pass the same check, and
// may in its turn keep the slot of a third seat. The keeper only names the holders, since its catalog may be behind the disks.
func (h *Host) checkOtherSeats(ctx context.Context, ho handover, places group.List, ask holderCheck) error {
	type step struct {
		index  int
		places group.List
	}
	type slotOfSeat struct {
		index  int
		offset int64
	}
	own := ho.Label.Shelf.Index
	seatOf, checked := map[identity.ID]int{ho.Successor.ID: own}, map[slotOfSeat]bool{}
	for steps := []step{{own, places}}; len(steps) > 0; steps = steps[1:] {
		at := steps[0]
		others, err := retryFor(ctx, h.deadline().Move(), h.deadline().Beat(), func(ctx context.Context) ([]api.OtherSlots, error) {
			return askHolder(ctx, h, ho, api.AskOtherShelves, h.askOtherShelves, at.index, api.SuccessorRequest{Places: at.places})
		})
		if err != nil {
			return err
		}
		for _, other := range others {
			next := step{index: other.Index}
			for _, p := range atOffsets(at.places, other.Offsets) {
				if key := (slotOfSeat{next.index, p.Offset}); next.index != own && !checked[key] {
					checked[key], next.places = true, append(next.places, p)
				}
			}
			if len(next.places) == 0 {
				continue
			} else if err := ho.checkHolder(next.index, next.places, seatOf, ask); err != nil {
				return fmt.Errorf("the holder of seat %d may have the last slots of seat %d: %v", at.index, next.index, err)
			}
			steps = append(steps, next)
		}
	}
	return nil
}

// checkHolder fails unless a seat has a holder that has some slots, and that is counted for no other seat in seatOf.
func (ho handover) checkHolder(index int, places group.List, seatOf map[identity.ID]int, ask holderCheck) error {
	holder := ho.HolderOf(index)
	if holder == nil || index >= places[0].Entry.Code.N {
		return fmt.Errorf("the drop names no host for seat %d", index)
	} else if seat, counted := seatOf[holder.ID]; counted && seat != index {
		return fmt.Errorf("the drop names %v for two seats", holder)
	}
	seatOf[holder.ID] = index
	lacking, err := ask(index, places)
	if err == nil && len(lacking) > 0 {
		return fmt.Errorf("%v lacks %d of them", holder, len(lacking))
	}
	return err
}

// askHolder puts a request to the host that a drop names for a seat. If that is this host, which
// may not be able to dial its own address, local answers it.
func askHolder[Reply any](ctx context.Context, h *Host, ho handover, call rpc.Call[api.SuccessorRequest, Reply],
	local func(context.Context, rpc.Caller, api.SuccessorRequest) (Reply, error), index int, req api.SuccessorRequest) (Reply, error) {
	if req.Drop = ho.signed; index != ho.Label.Shelf.Index {
		req.OtherSeat = &index
	}
	if holder := ho.HolderOf(index); holder.ID != h.cfg.Self.ID() {
		return call.Do(ctx, ho.client, *holder, req)
	}
	return local(ctx, rpc.Caller{}, req)
}
