package recovery

import (
	"context"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// endWait takes the admin's word that the catalog knows of every file, whatever hosts are unheard.
// Those that are in reach are heard first, which takes a bounded time.
func (s *Service) endWait(ctx context.Context, _ rpc.Caller, _ rpc.None) (api.WaitEnded, error) {
	ctx, cancel := context.WithTimeout(ctx, s.Deadline.CallTimeout())
	defer cancel()
	v := s.View()
	switch {
	case v.Session == 0:
		return api.WaitEnded{}, node.ErrNoQuorum
	case v.Phase == view.Scanning:
		return api.WaitEnded{}, rpc.Errorf(rpc.Unavailable,
			"the keepers are still hearing the hosts that are in reach, which takes at most two thirds of the deadline")
	case s.Catalog.Sync(ctx) != nil || s.dropSilentWitnesses(ctx, v) != nil || s.Catalog.GiveWord(ctx, v.Generation.Number) != nil:
		return api.WaitEnded{}, node.ErrNoQuorum
	}
	ended := api.WaitEnded{}
	if v.Generation.Word.State != catalog.Given || v.LostWitnesses() {
		ended = api.WaitEnded{Waiting: true, SeatsUnheard: v.Progress().Unheard(), HostsUnheard: len(v.Unheard())}
	}
	for _, id := range s.groups.LostLists(v) {
		if s.groups.FetchList(ctx, id) {
			continue
		} else if s.setGivenUp(ctx, id, true) != nil {
			return ended, node.ErrNoQuorum
		}
		ended.Waiting, ended.GroupsGivenUp = true, ended.GroupsGivenUp+1
	}
	if ended.Waiting {
		s.Log.Warn("the admin has ended the wait for hosts",
			"hosts_unheard", ended.HostsUnheard, "seats_unheard", ended.SeatsUnheard, "groups_given_up", ended.GroupsGivenUp)
	}
	return ended, nil
}

// dropSilentWitnesses acts on the admin's word that the hosts which do not answer are with no other keepers.
func (s *Service) dropSilentWitnesses(ctx context.Context, v *view.View) error {
	lately, old := time.Now().Add(-s.Deadline.HeardLately()), s.Catalog.Generation().Witnesses
	if v.WitnessedSince(old).After(lately) {
		return nil
	}
	return s.Catalog.SetWitnesses(ctx, v.Generation.Number, old, v.Witnesses(s.Catalog.SeatsByHost(), lately))
}

func (s *Service) setGivenUp(ctx context.Context, id group.ID, givenUp bool) error {
	_, err := s.Catalog.UpdateGroup(ctx, id, func(rec *group.Record) error { rec.GivenUp = givenUp; return nil })
	return err
}
