package host

import (
	"bytes"
	"context"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/host/shelf"
	"github.com/ferrowood/holdfast/internal/host/shelf/shelftest"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/disk/disktest"
)

const permanent = settings.Permanent

var week = must(settings.ParseTerm("7d"))

// withTerms furnishes a shelf with a file of some size for each term. Two such shelves have the same bytes at the same offsets.
func (r *rig) withTerms(size int64, terms ...settings.Term) *shelftest.Shelf {
	s := shelftest.New(r.keeper, r.peer.ID)
	for _, term := range terms {
		s.Add(slot.Entry{Term: term}, size)
	}
	return s
}

// twin returns a shelf like s, of the same group, whose files all have a term.
func (r *rig) twin(s *shelftest.Shelf) *shelftest.Shelf {
	twin := r.withTerms(s.Slots[0].Entry.Size, slices.Repeat([]settings.Term{week}, len(s.Slots))...)
	twin.ID = s.ID
	return twin
}

// stockTerms is [rig.stock] for files of some terms.
func (r *rig) stockTerms(terms ...settings.Term) *shelftest.Shelf {
	r.t.Helper()
	s, all := r.withTerms(100_000, terms...), []int{0, 1, 2}[:len(terms)]
	r.furnish(s, all...)
	r.want("", r.seal(s, 2, all...))
	return s
}

func (r *rig) expire(s *shelftest.Shelf, successor *rpc.Peer) (api.DropReply, error) {
	return order(r, api.DropShelf, identity.Sign(r.keeper, api.Drop{Label: s.Label(1), Successor: successor, Expired: true}))
}

// wantToStay orders a shelf's expiry, and fails unless the host keeps it for the sake of just some slots.
func (r *rig) wantToStay(s *shelftest.Shelf, lacking group.List) {
	r.t.Helper()
	if reply, err := r.expire(s, nil); !slices.Equal(reply.Lacking, lacking) || !r.host.store.Has(s.ID) {
		r.t.Fatalf("%d slots lack a successor, want %d; the shelf stays: %v (%v)", len(reply.Lacking), len(lacking), r.host.store.Has(s.ID), err)
	}
}

func TestTemporarySlotsNeedASuccessorUntilTheirGroupEnds(t *testing.T) {
	r := newRig(t, time.Hour)
	s := r.stockTerms(week, week)
	if reply := must(order(r, api.DropShelf, identity.Sign(r.keeper, api.Drop{Label: s.Label(1)}))); len(reply.Lacking) != 2 {
		t.Fatalf("in a plain drop %d slots lack a successor", len(reply.Lacking))
	}
	must(r.expire(s, nil))
	r.wantProofs(s, "not_found")
	if trashed := r.reply().Trashed; trashed != 0 {
		t.Errorf("%d shelves count towards the alarm", trashed)
	}
	r.restart()
	r.want("", r.untrash(r.network.Admin, 1))
	r.wantProofs(s, "+++")
}

func TestNoKeeperEndsAPermanentSlot(t *testing.T) {
	t.Run("alone", func(t *testing.T) {
		r := newRig(t, time.Hour)
		s := r.stockTerms(permanent, permanent)
		r.wantToStay(s, s.List(0, 1))
		r.wantProofs(s, "+++")
	})
	t.Run("among temporary ones", func(t *testing.T) {
		r := newRig(t, time.Hour)
		s := r.stockTerms(week, permanent, week)
		r.wantToStay(s, s.List(1))
		r.wantProofs(s, "++++")
	})
	t.Run("that its list omits", func(t *testing.T) {
		r := newRig(t, time.Hour)
		s := r.stockTerms(week, permanent)
		r.want("", r.seal(s, 3, 0))
		r.wantToStay(s, s.List(1))
	})
	t.Run("that has only been confirmed", func(t *testing.T) {
		r := newRig(t, time.Hour)
		s := r.withTerms(5000, week, permanent)
		r.furnish(s, 0, 1)
		must(r.confirm(api.Confirmation{Shelf: s.ID, Places: s.List(1)}))
		r.wantToStay(s, s.List(1))
	})
	t.Run("that its list calls temporary", func(t *testing.T) {
		r := newRig(t, time.Hour)
		s := r.stockTerms(permanent)
		_ = r.seal(r.twin(s), 3, 0) // The host may refuse it.
		r.wantToStay(s, s.List(0))
	})
	t.Run("that a ticket would replace with its twin", func(t *testing.T) {
		r := newRig(t, time.Hour)
		s := r.withTerms(5000, permanent)
		r.furnish(s, 0)
		r.wantProofs(s, "+-")
		if twin := r.twin(s); r.put(twin, twin.Slots[0]) == nil {
			t.Error("the twin was taken")
		}
		r.wantToStay(s, s.List(0))
	})
	for name, lost := range map[string]int64{"over which its twin is to be copied": 0, "over whose lost header its twin is to be copied": slot.Align} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, time.Hour)
			s := r.stockTerms(permanent)
			twin := r.twin(s)
			source := r.successorOf(twin, 0)
			r.want("", overwrite(r.locate(s, 0).File, shelf.SlotsAt, lost))
			_, _ = r.seal(twin, 3, 0), errOf(order(r, api.CopySlots, api.CopyOrder{Shelf: s.ID, Places: twin.List(0), From: source.peer})) // It may refuse either.
			r.wantToStay(s, s.List(0))
		})
	}
	t.Run("whose header has rotted into a term", func(t *testing.T) {
		r := newRig(t, time.Hour)
		s := r.stockTerms(permanent)
		r.claimTerm(s, shelf.SlotsAt)
		r.wantToStay(s, s.List(0))
	})
	t.Run("that has lost its header and the log, under a list that calls it temporary", func(t *testing.T) {
		r := newRig(t, time.Hour)
		s := r.stockTerms(permanent)
		twin, file := r.twin(s), r.locate(s, 0).File
		r.want("", r.seal(twin, 3, 0))
		const heads, logSize = 2 * slot.Align, 330 * slot.Align
		r.want("", overwrite(file, heads, logSize))
		r.want("", overwrite(file, shelf.SlotsAt, slot.Align))
		r.restart()
		r.wantToStay(s, twin.List(0))
	})
}

func TestAMixedShelfGoesOnceItsPermanentSlotsHaveASuccessor(t *testing.T) {
	r := newRig(t, time.Hour)
	s := r.stockTerms(week, permanent)
	must(r.expire(s, &r.successorOf(s, 1).peer))
	r.wantProofs(s, "not_found")
	if trashed := r.reply().Trashed; trashed != 1 {
		t.Errorf("%d shelves count towards the alarm", trashed)
	}
}

// A file this small has one cell, so its twin's proof would be its own.
func TestATemporarySlotIsNoSuccessorToAPermanentOne(t *testing.T) {
	r := newRig(t, time.Hour)
	s := r.withTerms(1000, permanent)
	r.furnish(s, 0)
	r.wantProofs(s, "+-")
	successor := r.successorOf(r.twin(s), 0)
	if reply := must(r.drop(s, successor.peer)); !slices.Equal(reply.Lacking, s.List(0)) {
		t.Errorf("the successor lacks %d slots", len(reply.Lacking))
	}
	// It may have had the right slot when it was asked ahead.
	drop := identity.Sign(r.keeper, api.Drop{Label: s.Label(1), Successor: &successor.peer})
	_, err := api.ProveSuccessor.Do(context.Background(), r.asOperator, successor.peer, api.SuccessorRequest{Drop: drop, Places: s.List(0), Seed: slot.Seed{1}})
	r.want(rpc.NotFound, err)
}

func TestAnExpiredShelfStaysInTheTrashForADayOrASeventhOfItsTerm(t *testing.T) {
	for term, stay := range map[string]time.Duration{"30d": 24 * time.Hour, "14h": 2 * time.Hour} {
		simtest.RunNamed(t, term, func(t *testing.T) {
			r, fsys := newRig(t, 30*time.Minute), disktest.New()
			r.restartOn(fsys)
			s, needed := r.stockTerms(must(settings.ParseTerm("1h")), must(settings.ParseTerm(term))), r.stockTerms(week)
			must(r.expire(s, nil))
			time.Sleep(stay / 2)
			r.restartOn(fsys)
			if time.Sleep(stay/2 - time.Minute); !r.host.store.HasTrashed(s.ID) {
				t.Fatal("it has gone early")
			}
			if time.Sleep(time.Hour); r.host.store.HasTrashed(s.ID) {
				t.Error("it is still there")
			}
			r.need.Store(uint64(api.Needed))
			must(r.expire(needed, nil))
			if time.Sleep(25 * time.Hour); !r.host.store.HasTrashed(needed.ID) {
				t.Error("a shelf that the keepers need has gone")
			}
		})
	}
}

// claimTerm changes the entry of a shelf's first slot into its twin's, wherever the file has it from some position on.
func (r *rig) claimTerm(s *shelftest.Shelf, from int) {
	file := r.locate(s, 0).File
	all := must(os.ReadFile(file))
	copy(all[from:], bytes.ReplaceAll(all[from:], s.Slots[0].Entry.Append(nil), r.twin(s).Slots[0].Entry.Append(nil)))
	r.want("", os.WriteFile(file, all, 0o600))
	r.restart()
}

// With its header, its line of the log and its list all spoiled, nothing shows that there was a slot. Any drop then takes the shelf (B1672).
func TestAShelfWithBytesThatNobodyNamesGetsNoShorterStayInTheTrash(t *testing.T) {
	r := newRig(t, time.Hour)
	s := r.withTerms(100_000, permanent, week)
	r.furnish(s, 0, 1)
	r.want("", r.seal(s, 2, 0, 1))
	r.claimTerm(s, 0)
	if must(r.expire(s, nil)); !r.host.store.Has(s.ID) && r.reply().Trashed != 1 {
		t.Error("it went as a temporary shelf")
	}
}

func TestNoRebuildPutsATemporarySlotOverAPermanentOne(t *testing.T) {
	for name, lost := range map[string]int64{"whole": 0, "with no header": slot.Align} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, time.Hour)
			s := r.stockTerms(permanent, permanent)
			twin := r.twin(s)
			source := r.successorOf(twin, 0, 1)
			r.want("", overwrite(r.locate(s, 0).File, shelf.SlotsAt, lost))
			o := r.rebuildOrder(*twin, source.peer)
			o.Seal, o.List = twin.Seal(3, 0, 1)
			r.want("", errOf(order(r, api.Rebuild, o)))
			r.want(rpc.Conflict, errOf(order(r, api.AwaitRebuild, api.RebuildWait{Shelf: s.ID, Wait: time.Minute})))
			r.want("", errOf(order(r, api.EndRebuild, s.ID)))
			label := must(must(order(r, api.Describe, s.ID)).Label.Peek())
			for _, successor := range []*rpc.Peer{nil, &source.peer} {
				reply := must(order(r, api.DropShelf, identity.Sign(r.keeper, api.Drop{Label: label, Successor: successor, Expired: true})))
				if !slices.Equal(reply.Lacking, s.List(0, 1)) || !r.host.store.Has(s.ID) {
					t.Errorf("with the successor %v, %d slots are lacking", successor, len(reply.Lacking))
				}
			}
		})
	}
}
