package recovery

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/belief"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
)

var errStillAsking = rpc.Errorf(rpc.Unavailable, "the keepers are still hearing the hosts that are in reach, which takes at most two thirds of the deadline")

// endWait founds a new network's catalog, or has the keepers go on without what they are waiting for. That might
// have shown files which the catalog lacks, so the catalog then counts as lost, and the admin must have accepted that.
func (s *Service) endWait(ctx context.Context, _ rpc.Caller, req api.EndWaitRequest) (api.WaitEnded, error) {
	ctx, cancel := context.WithTimeout(ctx, s.Deadline.CallTimeout())
	defer cancel()
	caughtUp, v := s.CatchUp(ctx), s.View()
	g, latest := v.Generation, s.Catalog.Generation()
	switch {
	case !caughtUp || !g.SameVerdict(latest):
		return api.WaitEnded{}, node.ErrNoQuorum
	case v.Phase == view.Scanning:
		return api.WaitEnded{}, errStillAsking
	}

	ended, incomplete := s.countMissing(ctx, v)
	var err error
	switch {
	case !ended.Waiting:
	case incomplete && v.Asking: // What seems to be missing may only not have been asked for.
		return api.WaitEnded{}, errStillAsking
	case g.NeverLost() && s.missesWitnessesInReach(ctx, v):
		return api.WaitEnded{}, errStillAsking
	case g.WasLost() && v.RivalMayHaveQuorum() && !req.AcceptLoss:
		return api.WaitEnded{}, mayHaveRival(ended)
	case g.WasLost():
		err = s.goOnWithout(ctx, v)
	case isFirstCatalog(g, req) && (!incomplete || s.Catalog.Totals().Files == 0):
		ended.Founded, err = true, s.found(ctx, v)
	case g.NeverLost() && !incomplete:
		ended.Resuming = true // To cut the grace short would cost not_found, and gain only minutes.
		return ended, nil
	case !req.AcceptLoss:
		return api.WaitEnded{}, wouldLoseCatalog(g, ended)
	default:
		err = s.goOnWithout(ctx, v)
	}
	if err != nil {
		return api.WaitEnded{}, node.ErrNoQuorum
	}
	ended.CatalogLost = g.WasLost() || ended.Waiting && !ended.Founded
	return ended, nil
}

// countMissing returns what the keepers would go on without. incomplete means that it is too
// much for them to end the wait by themselves, even with a catalog that was never lost.
func (s *Service) countMissing(ctx context.Context, v *view.View) (missing api.WaitEnded, incomplete bool) {
	hosts := map[identity.ID]bool{}
	for _, h := range v.MissedWitnesses(time.Now().Add(-s.Deadline.HeardLately())) {
		hosts[h.Host], incomplete = true, true
		if record, known := s.Catalog.HostByID(h.Host); known {
			missing.SeatsUnheard += int64(s.Catalog.ShelfCount(record.Num))
		}
	}
	if !v.Generation.HasWord() {
		for _, h := range v.Unheard() {
			hosts[h.Host] = true
		}
		missing.Waiting, missing.SeatsUnheard = true, max(missing.SeatsUnheard, v.Progress().Unheard())
		incomplete = incomplete || v.Phase != view.Complete || v.TooManyUnheard(s.Self.Trust().Set())
	}
	for _, id := range s.groups.LostLists(v) {
		if !s.groups.FetchList(ctx, id) {
			missing.GroupsGivenUp, incomplete = missing.GroupsGivenUp+1, true
		}
	}
	missing.Waiting, missing.HostsUnheard = missing.Waiting || incomplete, len(hosts)
	return missing, incomplete
}

// missesWitnessesInReach reports whether too few witnesses have answered lately, though enough are not away. It calls
// them now, since their silence may be the keepers' own: a pause, a lost quorum or a cut that has just ended.
func (s *Service) missesWitnessesInReach(ctx context.Context, v *view.View) bool {
	missed := v.MissedWitnesses(time.Now().Add(-s.Deadline.HeardLately()))
	answered := make([]identity.ID, len(missed))
	var calls sync.WaitGroup
	for i, h := range missed {
		calls.Go(func() {
			if record, known := s.Catalog.HostByID(h.Host); !known {
				return
			} else if _, err := node.Ask(ctx, s.Node, s.Deadline.CallTimeout()/2, api.Echo, record.Peer, rpc.None{}); err == nil {
				answered[i] = h.Host
			}
		})
	}
	calls.Wait()
	return len(missed) > 0 && v.WitnessesInReach(answered)
}

// isFirstCatalog reports whether a catalog may be founded. Release 0f04413 kept no note in the admin's
// folder of whether the network is new, so a catalog that it began, with no sign of a loss, needs none.
func isFirstCatalog(g belief.Generation, req api.EndWaitRequest) bool {
	return g.Unfounded() && req.NewNetwork || g.Unrecorded()
}

func (s *Service) found(ctx context.Context, v *view.View) error {
	if err := s.dropSilentWitnesses(ctx, v); err != nil {
		return err
	} else if err := s.Catalog.Found(ctx, v.Generation.Number); err != nil {
		return err
	}
	s.Log.Info("the admin has founded the catalog")
	return nil
}

// goOnWithout records the loss first, so that no keeper denies a file if the rest is cut off.
func (s *Service) goOnWithout(ctx context.Context, v *view.View) error {
	if s.isNewLoss(v) {
		if err := s.Catalog.RecordLoss(ctx, v.Generation.Number, belief.WaitEnded); err != nil {
			return err
		}
	}
	if err := s.dropSilentWitnesses(ctx, v); err != nil {
		return err
	} else if err := s.Catalog.GiveWord(ctx, v.Generation.Number); err != nil {
		return err
	}
	s.Log.Warn("the admin has ended the wait for hosts; an unknown file is unavailable from now on",
		"hosts_unheard", len(v.Unheard()), "seats_unheard", v.Progress().Unheard())
	return nil
}

// isNewLoss reports whether to end the wait now is a loss that has not been counted. In a catalog that was lost before,
// that is so if the keepers have restarted since, and too few hosts are back to show that their disks are not old.
func (s *Service) isNewLoss(v *view.View) bool {
	g := v.Generation
	return !g.WasLost() || !g.WentBack() && (v.Phase != view.Complete || !s.IsWitnessed(v) && !g.UnbrokenSinceLoss())
}

// wouldLoseCatalog tells the admin what there is to accept.
func wouldLoseCatalog(g belief.Generation, missing api.WaitEnded) error {
	why := fmt.Sprintf("%d hosts, with %d seats, are away or have lost their disks, and %d groups have lost their packing lists",
		missing.HostsUnheard, missing.SeatsUnheard, missing.GroupsGivenUp)
	if !g.NeverLost() {
		why = "nothing shows that this is the network's first catalog; " + why
	}
	err := *api.ErrWouldLoseCatalog
	err.Message = why + ". If the keepers go on, their catalog counts as lost: an unknown file will be unavailable for good, and never not_found"
	return &err
}

func mayHaveRival(missing api.WaitEnded) error {
	err := *api.ErrWouldLoseCatalog
	err.Message = fmt.Sprintf("many hosts may be away: %d are known of, with %d seats. If the keepers that these replace still run with those hosts, "+
		"they would deny the files that these acknowledge, so make sure that they are stopped", missing.HostsUnheard, missing.SeatsUnheard)
	return &err
}

// dropSilentWitnesses acts on the admin's word that the hosts which do not answer are with no other keepers.
func (s *Service) dropSilentWitnesses(ctx context.Context, v *view.View) error {
	lately, old := time.Now().Add(-s.Deadline.HeardLately()), s.Catalog.Generation().Witnesses()
	if v.WitnessedSince(old, s.CodeForNewFiles()).After(lately) {
		return nil
	}
	return s.Catalog.SetWitnesses(ctx, v.Generation.Number, old, v.ChooseWitnesses(s.CodeForNewFiles(), func(h *view.Host) bool { return h.StatusAt.After(lately) }))
}
