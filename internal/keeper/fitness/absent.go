package fitness

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// A keeper without a session cannot write its problem in the catalog, so the others ask it.
var (
	problemCall = rpc.Call[rpc.None, string]{Path: "/v1/keepers/problem", From: identity.Keeper}
	problemTask = &task.Kind{Name: "ask an absent keeper", Limit: 64}
)

// absences follows the keepers that should have a session and have none. Their work
// goes to the others by itself, so nothing else shows that a failure has gone unfixed.
type absences struct {
	mu    sync.Mutex
	addrs map[identity.ID]string // of every keeper that has been seen
	list  []absence              // in the order of their IDs
	saved []longAbsence          // see [Service.rememberAbsences]
}

// absence is a keeper that has no session.
type absence struct {
	Keeper rpc.Peer // with no address, if it has not been seen since we started
	since  time.Time
	why    string // in its own words; empty if it does not answer
}

// update takes in which keepers are expected and which are present, and returns the rest.
func (a *absences) update(now time.Time, expected []rpc.Peer, present []catalog.Keeper, lastStart func(identity.ID) int64) []absence {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.addrs == nil {
		a.addrs = map[identity.ID]string{}
	}
	for _, keeper := range present {
		a.addrs[keeper.Peer.ID] = keeper.Peer.Addr
	}
	var list []absence
	for _, keeper := range expected {
		if slices.ContainsFunc(present, func(k catalog.Keeper) bool { return k.Peer.ID == keeper.ID }) {
			continue
		} else if at := a.index(keeper.ID); at >= 0 {
			list = append(list, a.list[at])
		} else {
			keeper.Addr = cmp.Or(a.addrs[keeper.ID], keeper.Addr)
			list = append(list, absence{Keeper: keeper, since: a.began(keeper.ID, lastStart(keeper.ID), now)})
		}
	}
	a.list = list
	return slices.Clone(list)
}

func (a *absences) index(keeper identity.ID) int {
	return slices.IndexFunc(a.list, func(b absence) bool { return b.Keeper.ID == keeper })
}

func (a *absences) explain(keeper identity.ID, why string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if at := a.index(keeper); at >= 0 {
		a.list[at].why = why
	}
}

// longerThan returns the absences that have lasted for over d.
func (a *absences) longerThan(d time.Duration) []absence {
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(a.list), func(b absence) bool { return time.Since(b.since) <= d })
}

// Name returns the keeper's address or, failing that, its ID.
func (a absence) Name() string { return cmp.Or(a.Keeper.Addr, a.Keeper.ID.Short()) }

// expectedKeepers returns those of the signed set, which outlasts a lost catalog. The members have their addresses.
func (s *Service) expectedKeepers() []rpc.Peer {
	var keepers []rpc.Peer
	for _, m := range s.Members {
		keepers = append(keepers, m.Peer)
	}
	for _, id := range s.Self.Trust().Set().Keepers {
		keepers = append(keepers, rpc.Peer{ID: id})
	}
	slices.SortStableFunc(keepers, func(a, b rpc.Peer) int { return slices.Compare(a.ID[:], b.ID[:]) })
	keepers = slices.CompactFunc(keepers, func(a, b rpc.Peer) bool { return a.ID == b.ID })
	trust := s.Self.Trust()
	return slices.DeleteFunc(keepers, func(p rpc.Peer) bool { return trust.Omits(p.ID) || trust.Revoked(p.ID) })
}

// followAbsences asks each absent keeper why it has no session. It does nothing while this
// keeper has none, since its list of keepers is then old.
func (s *Service) followAbsences(v *view.View) {
	var expected []rpc.Peer
	if v.Session != 0 {
		expected = s.expectedKeepers()
		s.recalled.Do(s.recallAbsences)
		defer s.rememberAbsences()
	}
	for _, a := range s.absences.update(time.Now(), expected, v.Keepers, s.Catalog.LastStart) {
		if a.Keeper.Addr == "" {
			continue
		}
		s.Tasks.Start(problemTask, a.Keeper.ID, func(ctx context.Context) error {
			why, err := node.Ask(ctx, s.Node, s.Deadline.CallTimeout(), problemCall, a.Keeper, rpc.None{}) // No answer is reported too.
			if old, ok := errors.AsType[rpc.OldPeerError](err); ok {
				why = old.Error()
			}
			s.absences.explain(a.Keeper.ID, why)
			pause.For(ctx, s.Deadline.Prompt())
			return nil
		})
	}
}

func (s *Service) tellProblem(context.Context, rpc.Caller, rpc.None) (string, error) {
	return s.WhyNoSession(), nil
}

// WhyNoSession says why this keeper has no session. Its own problem goes first: to etcd's
// client, a slow disk or a lack of processor looks like a lost quorum.
func (s *Service) WhyNoSession() string {
	if err := cmp.Or(s.CheckSet(), s.awaitsFormer()); err != nil {
		return err.Error()
	} else if err := s.memberFailure(); err != nil && s.Health.UnfitReason() == "" {
		return fmt.Sprintf("its etcd has stopped (%v)", err)
	}
	why := cmp.Or(s.Health.UnfitReason(), cmp.Or(s.Catalog.WriteError(), error(node.ErrNoQuorum)).Error())
	if grace := s.Deadline.Grace(); s.Health.UnfitReason() == "" && (s.Health.LateWithin(grace) || s.load.OverloadedWithin(grace)) {
		why = node.ShortOfProcessor + "; " + why
	}
	if latency := s.Catalog.DiskLatency(); s.Health.UnfitReason() == "" && latency > s.Deadline.Election() {
		why = fmt.Sprintf("its disk is slow (a small write took %v); %s", latency.Round(time.Millisecond), why)
	}
	if s.Catalog.Unsteady() {
		return keepsRestarting + "; " + why
	} else if up := time.Since(s.Started); up < s.Deadline.Grace() { // It may never last until a session.
		return fmt.Sprintf("it started only %v ago; %s", up.Round(time.Second), why)
	}
	return why
}

// AbsentKeepers returns the keepers that have had no session for a grace, and so are not just
// restarting.
func (s *Service) AbsentKeepers() []absence { return s.absences.longerThan(s.Deadline.Grace()) }

func (s *Service) reportAbsent(r *api.SwarmReport) {
	var unseen []string
	seen := s.Catalog.KnownKeepers()
	for _, a := range s.AbsentKeepers() {
		if r.KeepersAbsent++; a.Keeper.Addr == "" && !slices.Contains(seen, a.Keeper.ID) {
			unseen = append(unseen, a.Name())
			continue
		}
		r.Warnings = append(r.Warnings, fmt.Sprintf("keeper %s has had no session for %v, and the others do its work: %s",
			a.Name(), time.Since(a.since).Round(time.Second), cmp.Or(a.why, "it is down, or out of reach")))
	}
	if len(unseen) > 0 {
		r.Warnings = append(r.Warnings, fmt.Sprintf("these keepers have not worked since they were added, or since the catalog was lost: %s. "+
			"Start or remove them; `holdfast keeper members` has their addresses", strings.Join(unseen, ", ")))
	}
}
