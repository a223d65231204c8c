package fitness

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/probe"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
)

var restTask = &task.Kind{Name: "give up or take back the work", Limit: 1}

// problem says what keeps the keeper from its work just now, if anything does.
// Writes to etcd are not here: a session that cannot make them ends.
func (s *Service) problem(v *view.View) string {
	diskErr, workErr := s.Catalog.DiskError(), s.Health.WorkError()
	s.Health.NoteCall(diskErr)
	switch callErr := s.Health.CallError(); {
	case callErr != nil:
		return fmt.Sprintf("it has run out of descriptors or memory (%v)", callErr)
	case diskErr != nil:
		return fmt.Sprintf("its disk is full or failing (%v)", diskErr)
	case s.memberFailure() != nil:
		return fmt.Sprintf("its etcd has stopped (%v)", s.memberFailure())
	case v.Session == 0:
		return ""
	case s.members.Blind() || s.Health.CutOff.Load():
		return "it cannot reach many of its hosts, and no prober confirms that they are down"
	case s.Health.LinkSuspect():
		return "its own link seems to carry heartbeats and no proofs, as large messages to many hosts get no answer"
	case workErr != nil:
		return fmt.Sprintf("most of its challenges and moves fail (%v)", workErr)
	case s.load.Lag() > s.Deadline.Grace() && s.othersHaveRoom(v):
		return node.FarBehind
	}
	return ""
}

// othersHaveRoom reports whether the other keepers could bear this one's share. If all are
// overloaded, each that gave up its work would only add to the load of the others.
func (s *Service) othersHaveRoom(v *view.View) bool {
	rests := func(k catalog.Keeper) bool { return k.Peer.ID != v.Self && k.Resting != "" } // Where all rest, all work.
	return len(v.Working) > 1 && v.AllCanWork() && !slices.ContainsFunc(v.Keepers, rests) && !slices.ContainsFunc(v.Others(), func(p rpc.Peer) bool {
		g, _ := s.members.LastGossip(p.ID)
		return s.load.Behind(g.ProofLag)
	})
}

// review gives up this keeper's share of the work while it is unfit, and takes the share back
// when it is fit again.
func (s *Service) review(v *view.View) {
	was := s.Health.UnfitReason()
	s.Health.Observe(s.SteadyTime(), s.Deadline.LateTick(), s.problem(v))
	why := s.Health.UnfitReason()
	if s.Health.CallError() != nil {
		s.Client.CloseIdle() // etcd, and whoever asks for a status, need descriptors more
	}
	if err := s.CheckOpenFiles(); err != nil { // Status has it only if this keeper is the one that is asked.
		s.warnOfFiles.Do(func() { s.Log.Warn(err.Error()) })
	}
	if why != "" && was == "" {
		s.Log.Error("this keeper cannot do its work, and asks the others to", "why", why)
	}
	at := slices.IndexFunc(v.Keepers, func(keeper catalog.Keeper) bool { return keeper.Peer.ID == v.Self })
	if at >= 0 && v.Keepers[at].Resting != "" && slices.Contains(v.Working, v.Self) {
		s.Health.EndRestForLag()
	}
	switch {
	case v.Session == 0 || at < 0 || v.Keepers[at].Resting == why:
	case why != "":
		s.Tasks.Start(restTask, nil, func(ctx context.Context) error { return s.Catalog.SetResting(ctx, why) })
	default:
		s.Tasks.Start(restTask, nil, s.tryWaking)
	}
}

// tryWaking takes the work back. It first pings some hosts, since a keeper that has no hosts of
// its own would not notice that its links are still cut.
func (s *Service) tryWaking(ctx context.Context) error {
	v := s.View()
	hosts := v.SampleBySeats(node.Rand, linkSample, isGood)
	// An eighth is stricter than the third that made the keeper give up, so that it does not flap. But if all keepers
	// rest, all have work, and a few hosts must not keep this one from taking over from those that can do nothing.
	missed, allRest := len(probe.Links(ctx, s.load, hosts)), slices.Contains(v.Working, v.Self)
	if 3*missed > len(hosts) || 8*missed > len(hosts) && !allRest {
		return rpc.Errorf(rpc.Unavailable, "%d of %d hosts are still out of reach", missed, len(hosts))
	}
	s.Log.Info("this keeper can work again, and takes back its share")
	return s.Catalog.SetResting(ctx, "")
}

const keepsRestarting = "it keeps restarting, or losing its session"

// RestingReason returns why a keeper's work should go to others, if it should.
func RestingReason(keeper catalog.Keeper) string {
	if keeper.Resting == "" && keeper.Unsteady {
		return keepsRestarting
	}
	return keeper.Resting
}

// ReportKeepers warns of every keeper that cannot do its work, and says why. It goes
// first in a report, since such a keeper brings on warnings that seem to blame hosts.
func (s *Service) ReportKeepers(v *view.View, r *api.SwarmReport) {
	if v.Session == 0 {
		r.KeepersFailing, r.Warnings = true, append(r.Warnings, fmt.Sprintf(
			"keeper %s has no session, so it proves and repairs nothing, and these figures are the last that it knew: %s", s.Addr, s.WhyNoSession()))
		return
	} else if err := s.Catalog.WriteError(); errors.Is(err, catalog.ErrFull) {
		r.KeepersFailing, r.Warnings = true, append(r.Warnings, err.Error())
	}
	for _, keeper := range v.Keepers {
		if keeper.Peer.ID == v.Self { // The catalog may not have taken our word.
			keeper.Resting = cmp.Or(s.Health.UnfitReason(), keeper.Resting)
		}
		why, outcome := RestingReason(keeper), "has given its work to the others"
		if why == "" {
			continue
		} else if slices.Contains(v.Working, keeper.Peer.ID) {
			r.KeepersFailing, outcome = true, "is unfit and still has its share of the work, so repair may stop"
		}
		r.KeepersResting++
		r.Warnings = append(r.Warnings, fmt.Sprintf("keeper %s %s: %s", keeper.Peer.Addr, outcome, why))
	}
	if err := s.CheckOpenFiles(); err != nil {
		r.Warnings = append(r.Warnings, err.Error())
	}
	s.reportAbsent(r)
	s.reportVotes(v, r)
	s.reportFailingCalls(v, r)
}
