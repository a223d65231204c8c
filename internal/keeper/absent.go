package keeper

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/census"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/pause"
	"github.com/ferrowood/holdfast/internal/wire"
)

// A keeper without a session cannot write its trouble in the catalog, so the others ask it.
var (
	troubleCall  = wire.Call[wire.None, string]{Path: "/v1/keepers/trouble", From: identity.Keeper}
	troubleChore = &chore{"ask an absent keeper", 64}
)

// absences follows the keepers that should have a session and have none. Their work
// goes to the others by itself, so nothing else shows that a failure has gone unmended.
type absences struct {
	mu    sync.Mutex
	addrs map[identity.ID]string // of every keeper that has been seen
	list  []absence              // in the order of their IDs
}

type absence struct {
	keeper wire.Peer // with no address, if it has not been seen since we started
	since  time.Time
	why    string // in its own words; empty if it does not answer
}

// update takes in which keepers are expected and which are present, and returns the rest.
func (a *absences) update(now time.Time, expected []wire.Peer, present []catalog.Keeper) []absence {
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
			list = append(list, absence{keeper: keeper, since: now})
		}
	}
	a.list = list
	return slices.Clone(list)
}

func (a *absences) index(keeper identity.ID) int {
	return slices.IndexFunc(a.list, func(b absence) bool { return b.keeper.ID == keeper })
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

func (a absence) name() string { return cmp.Or(a.keeper.Addr, a.keeper.ID.Short()) }

// expectedKeepers returns the members, and all others that have ever had a session,
// less those that the admin has removed.
func (k *Keeper) expectedKeepers() []wire.Peer {
	var keepers []wire.Peer
	for _, m := range k.cfg.Members {
		keepers = append(keepers, m.Peer)
	}
	for _, id := range k.catalog.KnownKeepers() {
		keepers = append(keepers, wire.Peer{ID: id})
	}
	slices.SortStableFunc(keepers, func(a, b wire.Peer) int { return slices.Compare(a.ID[:], b.ID[:]) })
	keepers = slices.CompactFunc(keepers, func(a, b wire.Peer) bool { return a.ID == b.ID })
	trust := k.cfg.Self.Trust()
	return slices.DeleteFunc(keepers, func(p wire.Peer) bool { return trust.Omits(p.ID) || trust.Revoked(p.ID) })
}

// followAbsences needs a session, as without one our list of keepers is old.
func (k *Keeper) followAbsences(v *census.View) {
	var expected []wire.Peer
	if v.Session != 0 {
		expected = k.expectedKeepers()
	}
	for _, a := range k.absences.update(time.Now(), expected, v.Keepers) {
		if a.keeper.Addr == "" {
			continue
		}
		k.do(troubleChore, a.keeper.ID, func(ctx context.Context) error {
			why, _ := ask(ctx, k, k.patience(), troubleCall, a.keeper, wire.None{}) // No answer is reported too.
			k.absences.explain(a.keeper.ID, why)
			pause.For(ctx, 2*k.deadline.Beat())
			return nil
		})
	}
}

func (k *Keeper) tellTrouble(context.Context, wire.Caller, wire.None) (string, error) {
	return k.whyNoSession(), nil
}

// whyNoSession puts the keeper's own trouble first: a disk that hangs looks, to
// etcd's client, like a lost quorum.
func (k *Keeper) whyNoSession() string {
	why := cmp.Or(k.fitness.reason(), cmp.Or(k.catalog.WriteError(), error(errNoQuorum)).Error())
	if k.catalog.Unsteady() {
		return keepsRestarting + "; " + why
	} else if up := time.Since(k.started); up < k.deadline.Grace() { // It may never last until a session.
		return fmt.Sprintf("it started only %v ago; %s", up.Round(time.Second), why)
	}
	return why
}

// absentKeepers leaves out those that may only be restarting.
func (k *Keeper) absentKeepers() []absence { return k.absences.longerThan(k.deadline.Grace()) }

func (k *Keeper) reportAbsent(r *wire.SwarmReport) {
	for _, a := range k.absentKeepers() {
		r.KeepersAbsent++
		r.Warnings = append(r.Warnings, fmt.Sprintf("keeper %s has had no session for %v, and the others do its work: %s",
			a.name(), time.Since(a.since).Round(time.Second), cmp.Or(a.why, "it is down, or out of reach")))
	}
}
