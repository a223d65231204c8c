package keeper

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/settings"
	"github.com/ferrowood/holdfast/internal/wire"
)

// survey follows the check that begins each generation of the catalog.
//
// A keeper cannot tell by itself that its disk went back in time. So whenever
// etcd starts from disks, not from a running quorum, a new generation begins,
// and nobody says not_found until the hosts have shown their shelves.
type survey struct {
	absorbing sync.Mutex // many hosts bring the same unknown mark at once

	// For keepTime alone.
	generation uint64
	began      time.Duration // in fair time
	rush       time.Duration // when hosts were last coming in faster than newcomers do
	heard      int           // hosts, at that time
	done       bool
}

// mostSurvey is how many graces a catalog that is behind waits for hosts that
// are there but slow. Each of a survey's four steps may take them nearly one.
const mostSurvey = 4

// update reports whether every group must have come to light, and whether
// repairs have waited for that as long as they can.
func (s *survey) update(v *view, now time.Duration, network settings.Network) (sure, over bool) {
	if s.generation != v.generation.Number {
		s.generation, s.began, s.rush, s.heard, s.done = v.generation.Number, now, now, 0, false
	}
	grace := network.Deadline.Grace()
	over = now-s.began > mostSurvey*grace
	if s.done || v.session == 0 {
		return s.done, s.done || over
	}
	var heard, unheard int
	for h := range v.all() {
		switch {
		case h.pulse.Surveyed == s.generation:
			heard++
		case over && h.shelves == 0 && !v.generation.Behind: // anyone can join, and show nothing
		case h.record.Standing == wire.Good || h.record.Standing == wire.Leaving:
			unheard++
		}
	}
	if heard > s.heard+s.heard/100 {
		s.rush, s.heard = now, heard
	}
	// A file that is still promised is on k honest hosts, so with fewer than k
	// unheard, one of them has shown it.
	// A large swarm may have k that never will. Once they have had their time, and
	// nearly all others have answered, they are among a file's gone or lying hosts.
	s.done = heard >= network.Code.K && (unheard < network.Code.K || over && 10*unheard < heard)
	if v.generation.Behind {
		// But this catalog may not know of all the hosts, nor of the seats of those
		// that it does. It gives them the grace to join again, and time to be heard.
		s.done = s.done && now-s.rush > grace && (unheard == 0 || over)
	}
	return s.done, s.done || over
}

// surveying reports whether the catalog has gone back in time, and hosts may yet
// come with what it has forgotten.
func (v *view) surveying() bool { return v.generation.Behind && !v.surveyed }

var generationChore = &chore{"record a generation", 1}

// keepGeneration begins a generation when one is due, and records the end of a
// survey, so that the next one need not wait for hosts to join again.
func (k *Keeper) keepGeneration(v *view) {
	_, alive := k.catalog.Session()
	switch {
	case alive && v.generation.Number == 0: // The catalog begins the later ones by itself.
		k.do(generationChore, nil, func(ctx context.Context) error { return k.catalog.NewGeneration(ctx, k.cfg.HasRun) })
	case v.sure && v.generation.Behind:
		k.do(generationChore, nil, func(ctx context.Context) error { return k.catalog.CaughtUp(ctx, v.generation.Number) })
	}
}

// checkMemory compares what a host remembers of the catalog with the catalog.
func (k *Keeper) checkMemory(ctx context.Context, h catalog.Host, vitals wire.Vitals) error {
	ctx, cancel := context.WithTimeout(ctx, k.patience())
	defer cancel()
	trust := k.cfg.Self.Trust()
	trust.Revoke(vitals.Revoked...) // false or old lists change nothing
	mark, ok := openMark(trust, vitals.Mark)
	if !ok || k.catalog.Generation().Knows(mark) {
		return nil
	}
	k.survey.absorbing.Lock()
	defer k.survey.absorbing.Unlock()
	if err := k.catalog.Sync(ctx); err != nil || k.catalog.Generation().Knows(mark) {
		return err
	}
	k.log.Warn("the catalog has gone back in time; catching up from the shelves", "host", h.Peer.ID.Short(), "generation", mark.Generation, "revision", mark.Revision)
	return k.catalog.NewGeneration(ctx, true, wholeOf(mark))
}

// forgotten reports whether the catalog may lack what was written around a mark.
func forgotten(g catalog.Generation, mark group.Mark) bool {
	return !g.Knows(mark) || g.Knows(wholeOf(mark))
}

// wholeOf stands for all of a lost generation. A survey finds whatever was
// written in it, up to any revision.
func wholeOf(mark group.Mark) group.Mark {
	return group.Mark{Generation: mark.Generation, Revision: math.MaxInt64}
}

// openMark returns the mark that a host holds, if a keeper truly signed it.
func openMark(trust *identity.Trust, m *wire.SignedMark) (group.Mark, bool) {
	switch {
	case m == nil:
	case m.Mark != nil:
		mark, err := m.Mark.Open(trust)
		return mark, err == nil
	case m.Label != nil:
		label, err := m.Label.Open(trust)
		return label.Mark, err == nil
	case m.Seal != nil:
		seal, err := m.Seal.Open(trust)
		return seal.Mark, err == nil
	}
	return group.Mark{}, false
}

// knowsAll reports whether the catalog, as this keeper has it now, holds every
// file that was acknowledged before the call.
func (k *Keeper) knowsAll(ctx context.Context) bool {
	v := k.view.Load()
	if v.session == 0 || !v.sure {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, k.patience()/4)
	defer cancel()
	if k.catalog.Sync(ctx) != nil || k.catalog.Generation().Number != v.generation.Number {
		return false
	}
	keepers := k.catalog.Keepers()
	for id := range k.ledger.openGroups() {
		if rec, ok := k.catalog.Group(id); ok && orphaned(rec, keepers) {
			return false
		}
	}
	return k.catalog.Indexed()
}
