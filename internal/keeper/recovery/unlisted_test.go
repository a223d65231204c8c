package recovery

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/belief"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/intake"
	"github.com/ferrowood/holdfast/internal/keeper/judge"
	"github.com/ferrowood/holdfast/internal/keeper/keepertest"
	"github.com/ferrowood/holdfast/internal/keeper/lookup"
	"github.com/ferrowood/holdfast/internal/keeper/node/nodetest"
	"github.com/ferrowood/holdfast/internal/keeper/report"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// growing is an indexed group of one file. The holders of its first k seats keep
// two more, which its list omits.
type growing struct {
	rig
	t       *testing.T
	extra   group.List
	holders []catalog.Host
	rotten  map[int64]bool    // the slots that the last of them cannot prove
	disks   []keepertest.Disk // of the first k+1 indexes
	proving func()            // is called when any of them is challenged
}

func newGrowing(t *testing.T) *growing {
	r := newRig(t)
	check(t, r.Catalog.AddList(r.Rec.ID, keepertest.OneFile))
	return growingOn(t, r)
}

func growingOn(t *testing.T, r rig) *growing {
	g := &growing{rig: r, t: t, rotten: map[int64]bool{}, proving: func() {}}
	for range 3 {
		g.disks = append(g.disks, make(keepertest.Disk, 4*slot.Align))
	}
	for i, content := range []string{"one file", "another"} {
		var blocks [][]byte
		head, err := slot.Encode(nodetest.TwoOfFour, bytes.NewReader([]byte(content)), int64(len(content)), func(b [][]byte) error {
			blocks = [][]byte{bytes.Clone(b[0]), bytes.Clone(b[1]), bytes.Clone(b[2])}
			return nil
		})
		check(t, err)
		g.extra = append(g.extra, group.Place{Offset: int64(1+i) * slot.Align, Entry: head.Entry})
		for index, disk := range g.disks {
			check(t, slot.Write(disk, g.extra[i].Offset, head, index, bytes.NewReader(blocks[index])))
		}
	}
	second, server := g.AddHost()
	g.holders = []catalog.Host{g.Host, second}
	g.serve(g.Server, 0, bytes.NewReader(g.disks[0]))
	g.serve(server, 1, bytes.NewReader(g.disks[1]))
	var err error
	g.Rec, err = g.Catalog.UpdateGroup(t.Context(), g.Rec.ID, func(rec *group.Record) error { rec.Seats[1].Host = second.Num; return nil })
	check(t, err)
	return g
}

func (g *growing) serve(s *rpc.Server, index int, disk io.ReaderAt) {
	seal := identity.Sign(g.Self, group.Seal{Group: g.Rec.ID, Contents: g.Rec.Contents})
	listed, _ := g.Catalog.Places(g.Rec.ID)
	d := api.Description{Label: g.groups.Label(g.Rec, index, g.holders[index]), Seal: &seal, Places: listed, Unlisted: g.extra}
	api.Describe.Handle(s, func(context.Context, rpc.Caller, group.ShelfID) (api.Description, error) { return d, nil })
	api.Prove.Handle(s, func(_ context.Context, _ rpc.Caller, q api.Challenge) (a api.Answer, _ error) {
		g.proving()
		for _, offset := range q.Offsets {
			proof := []byte("no proof")
			if stored, err := slot.Open(disk, offset); err == nil && !(index == 1 && g.rotten[offset]) {
				proof, _ = stored.Prove(q.Seed, offset)
			}
			a.Proofs = append(a.Proofs, proof)
		}
		return a, nil
	})
}

func (g *growing) lookUp(cids ...slot.ContentID) []api.Whereabouts {
	found, err := lookup.New(g.Node, lookup.Deps{Groups: g.Groups, Intake: intake.New(g.Node, intake.Deps{Groups: g.Groups})}).Lookup(g.t.Context(), rpc.Caller{}, api.LookupRequest{CIDs: cids})
	check(g.t, err)
	return found
}

// inventory has each holder show its shelf after the recovery scan, and returns the list that comes of it.
func (g *growing) inventory() group.List {
	g.EndScan()
	for index, h := range g.holders {
		held := api.Holding{Shelf: group.ShelfID{Group: g.Rec.ID, Index: index}, Sealed: true, List: g.Rec.Contents.List, Unlisted: len(g.extra)}
		err := g.compareOne(g.t.Context(), h, held)
		check(g.t, err)
		g.Tasks.Wait()
	}
	list, _ := g.Catalog.Places(g.Rec.ID)
	return list
}

func TestTheHostsWordStopsADenialAndOnlyTheirProofsListAFile(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		g := newGrowing(t)
		g.rotten[g.extra[0].Offset] = true
		if list := g.inventory(); !slices.Equal(list, group.List{keepertest.OneFile[0], g.extra[1]}) {
			t.Errorf("the list has the offsets %v", list.Offsets())
		}
		check(t, g.Catalog.NewGeneration(t.Context(), false))
		check(t, g.Catalog.Found(t.Context(), g.Catalog.Generation().Number))
		v := *g.Members.Look()
		v.Phase, v.Heard = view.Complete, time.Now()
		g.SetView(&v)
		found := g.lookUp(g.extra[0].Entry.CID, slot.ContentID{1})
		if found[0].Never || len(found[0].Locations) != 1 || !found[1].Never {
			t.Errorf("the unproved file and an unknown one are found as %+v", found)
		}
		if h, _ := g.Catalog.Host(g.holders[1].Num); h.Offences[judge.Lie].Count > 0 {
			t.Error("a host was blamed for a slot that it was never held to")
		}
	})
}

// fillRoom has strangers take all the room for unlisted files.
func (g *growing) fillRoom() {
	var junk group.List
	for i := range int64(group.MaxFiles) {
		junk = append(junk, group.Place{Offset: (100 + i) * slot.Align, Entry: keepertest.OneFile[0].Entry})
	}
	for host := range group.HostNum(32) {
		_, err := g.Catalog.SetUnlisted(g.t.Context(), 100+host, []catalog.Unlisted{{Shelf: group.ShelfID{Group: group.NewID()}, Host: 100 + host, Places: junk}})
		check(g.t, err)
	}
	// Only the allowance is left, and the first holder has more than that to show.
	g.extra = append(g.extra, junk[:catalog.UnlistedAllowance]...)
	seal := identity.Sign(g.Self, group.Seal{Group: g.Rec.ID, Contents: g.Rec.Contents})
	d := api.Description{Label: g.groups.Label(g.Rec, 0, g.Host), Seal: &seal, Places: keepertest.OneFile, Unlisted: g.extra}
	api.Describe.Handle(g.Server, func(context.Context, rpc.Caller, group.ShelfID) (api.Description, error) { return d, nil })
}

func TestAListGrowsThoughStrangersHaveFilledTheRoomForUnlistedFiles(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		g := newGrowing(t)
		g.fillRoom()
		g.holders = g.holders[:1]
		if list := g.inventory(); len(list) != 3 {
			t.Errorf("the list has the offsets %v", list.Offsets())
		}
	})
}

// Otherwise the wait could end, and the files that were left out would be denied.
func TestAHostIsNotHeardUntilAllItsUnlistedFilesAreOnRecord(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		g := newGrowing(t)
		g.fillRoom()
		api.Inventory.Handle(g.Server, func(context.Context, rpc.Caller, api.InventoryRequest) ([]api.Holding, error) {
			return []api.Holding{{Shelf: group.ShelfID{Group: g.Rec.ID}, Assigned: true, Sealed: true, Unlisted: len(g.extra)}}, nil
		})
		v, monitor := *g.View(), g.Members.MonitorOf(g.Host.Num)
		v.Generation.Number = 7
		for range 2 { // The second time there is room.
			own, _ := monitor.Snapshot()
			check(t, g.runInventory(t.Context(), v.Generation, own))
			g.Tasks.Wait()
			own, _ = monitor.Snapshot()
			_, cut := g.Catalog.UnlistedGroups()
			if heard := own.Status.Heard == v.Generation.Number; heard != (cut == 0) {
				t.Errorf("%d hosts have files that are not on record, and this one is heard: %v", cut, heard)
			}
			_, err := g.Catalog.SetUnlisted(t.Context(), 100, nil)
			check(t, err)
		}
	})
}

// With holes for those files it would not be challenged for them, and so never be found to stall.
func TestAHolderThatNamesFilesAndGivesNoAnswerIsHeldToThem(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		g := newGrowing(t)
		staller, server := g.AddHost()
		_, err := g.Catalog.UpdateGroup(t.Context(), g.Rec.ID, func(rec *group.Record) error { rec.Seats[2].Host = staller.Num; return nil })
		check(t, err)
		d := api.Description{Label: g.groups.Label(g.Rec, 2, staller), Places: g.extra[:1]}
		api.Describe.Handle(server, func(context.Context, rpc.Caller, group.ShelfID) (api.Description, error) { return d, nil })
		api.Prove.Handle(server, func(context.Context, rpc.Caller, api.Challenge) (api.Answer, error) {
			return api.Answer{}, rpc.Errorf(rpc.Unavailable, "not now")
		})
		g.inventory()
		if rec, _ := g.Catalog.Group(g.Rec.ID); !slices.Equal(seats.FaultOf(rec, 2).Holes, g.extra[1:].Offsets()) {
			t.Errorf("its seat has %+v", seats.FaultOf(rec, 2))
		}
	})
}

// Between two late answers it counts as silent. With holes that it does not have, it would lose the race to fill them, and its seat.
func TestASlowHolderIsAskedBeforeItIsTakenToLackAFile(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		g := newGrowing(t)
		slow, server := g.AddHost()
		g.Edit(func(rec *group.Record) { rec.Seats[2].Host = slow.Num })
		d := api.Description{Label: g.groups.Label(g.Rec, 2, slow), Places: g.extra}
		api.Describe.Handle(server, func(ctx context.Context, _ rpc.Caller, _ group.ShelfID) (api.Description, error) {
			pause.For(ctx, g.Deadline.Prompt())
			return d, nil
		})
		api.Prove.Handle(server, func(context.Context, rpc.Caller, api.Challenge) (api.Answer, error) {
			return api.Answer{}, rpc.Errorf(rpc.Unavailable, "not yet")
		})
		g.Members.MonitorOf(slow.Num).Publish(func(p *view.Status) { p.OnlySlow = true })
		g.SetStanding(slow, api.Silent)
		list := g.inventory()
		if rec, _ := g.Catalog.Group(g.Rec.ID); len(list) != 3 || len(seats.FaultOf(rec, 2).Holes) > 0 {
			t.Errorf("%d files are listed, and its seat has %+v", len(list), seats.FaultOf(rec, 2))
		}
	})
}

// Its own inventory then finds nothing unlisted, and repairs leave holes alone until the scan is over.
func TestAHolderThatGetsItsSeatBackWhileTheListGrowsKeepsNoFalseHoles(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		g := newGrowing(t)
		late, server := g.AddHost()
		g.holders = append(g.holders, late)
		g.serve(server, 2, bytes.NewReader(g.disks[2]))
		g.holders = g.holders[:2]
		var seated atomic.Bool
		g.proving = func() {
			if !seated.Swap(true) {
				g.Edit(func(rec *group.Record) { rec.Seats[2].Host = late.Num })
			}
		}
		list := g.inventory()
		if rec, _ := g.Catalog.Group(g.Rec.ID); len(list) != 3 || rec.Seats[2].Host != late.Num || seats.FaultOf(rec, 2).Kind != 0 {
			t.Errorf("%d files are listed, and seat 2 is host %d's, with %+v", len(list), rec.Seats[2].Host, seats.FaultOf(rec, 2))
		}
	})
}

func TestAHostsWordOutlastsItByAWeek(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		g := newGrowing(t)
		g.holders = g.holders[:1]
		g.inventory()
		synctest.Wait()
		g.Deadline = settings.Deadline(time.Second / 2) // so that two days pass while the rig's catalog runs
		for _, days := range []time.Duration{6, 8} {
			_, err := g.Catalog.UpdateHost(t.Context(), g.Host.Num, func(h *catalog.Host) error {
				h.Standing, h.SinceMS = api.Gone, time.Now().Add(-days*g.Deadline.Day()+g.Deadline.Day()).UnixMilli()
				return nil
			})
			time.Sleep(time.Second)
			check(t, errors.Join(err, g.expireUnlisted(t.Context())))
			if len(g.lookUp(g.extra[0].Entry.CID)[0].Locations) == 0 {
				t.Error("a date that a wrong clock may have given has ended the host's word at once")
			}
			time.Sleep(g.Deadline.Day() + time.Second)
			check(t, g.expireUnlisted(t.Context()))
			if found := g.lookUp(g.extra[0].Entry.CID)[0].Locations; (len(found) > 0) != (days < 7) {
				t.Errorf("after %d days, its unlisted file is found at %v", days, found)
			}
		}
	})
}

func TestNoShelfIsChallengedForFilesThatWereListedAfterItsRecordWasRead(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		g := newGrowing(t)
		g.inventory()
		if q, ok := g.audit.QuestionFor(g.Rec, 2, rpc.Peer{}); ok {
			t.Errorf("by the old record, it is asked for the offsets %v", q.Places.Offsets())
		}
		rec, _ := g.Catalog.Group(g.Rec.ID)
		if q, ok := g.audit.QuestionFor(rec, 2, rpc.Peer{}); !ok || !slices.Equal(q.Places, keepertest.OneFile) {
			t.Errorf("by the new one, it is asked for the offsets %v", q.Places.Offsets())
		}
	})
}

// As a shelf whose host was off while the list grew, and that a lost catalog hears last.
func TestAShelfWithAShorterListTakesAVacantSeatWithHoles(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		g := newGrowing(t)
		g.inventory()
		late, _ := g.AddHost()
		rec, _ := g.Catalog.Group(g.Rec.ID)
		shown := seats.Shown{Label: group.Label{Shelf: group.ShelfID{Group: rec.ID, Index: 2}, Assigned: true}, Sealed: true, Places: keepertest.OneFile, Unlisted: g.extra[:1]}
		_, err := g.record(t.Context(), finding{Evidence: Evidence{Host: late, Held: api.Holding{Shelf: shown.Label.Shelf}, Shelf: &shown}, seen: rec})
		check(t, err)
		if rec, _ = g.Catalog.Group(rec.ID); rec.Seats[2].Host != late.Num || !slices.Equal(seats.FaultOf(rec, 2).Holes, g.extra[1:].Offsets()) {
			t.Errorf("the seat is host %d's, with %+v", rec.Seats[2].Host, seats.FaultOf(rec, 2))
		}
	})
}

// The shelf that a successor copies them to has a label that the catalog remembers.
func TestAFileOfLostHistoryIsStillWarnedOfAfterAHandover(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		g := newGrowing(t)
		check(t, g.Catalog.NewGeneration(t.Context(), false))
		old, shelf := g.holders[1], group.ShelfID{Group: g.Rec.ID}
		keeps := func(h catalog.Host, mark group.Mark, places group.List) {
			shown := seats.Shown{Label: group.Label{Shelf: shelf, Mark: mark}}
			_, err := g.recordExtras(t.Context(), h, &comparison{extras: []extras{{Host: h.Num, Shown: shown, Kept: places}}})
			check(t, err)
		}
		keeps(old, group.Mark{Generation: 1}, g.extra)
		keeps(g.Host, g.Catalog.Mark(), g.extra)
		keeps(old, group.Mark{Generation: 1}, nil)
		keeps(g.Host, g.Catalog.Mark(), g.extra)
		var r api.SwarmReport
		if report.New(g.Node, report.Deps{}).ReportUnprotected(&r); r.FilesUnprotected != int64(len(g.extra)) {
			t.Errorf("%d files are counted", r.FilesUnprotected)
		}
	})
}

// B2641: the catalog knows all of the label's generation, and the file was listed in a later one.
func TestAFileOnAShelfFromBeforeLostHistoryIsWarnedOf(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		g := newGrowing(t)
		check(t, g.Catalog.NewGeneration(t.Context(), false))
		counted := func(labelled group.Mark) int64 {
			shown := seats.Shown{Label: group.Label{Shelf: group.ShelfID{Group: g.Rec.ID}, Mark: labelled}}
			_, err := g.recordExtras(t.Context(), g.Host, &comparison{})
			check(t, err)
			_, err = g.recordExtras(t.Context(), g.Host, &comparison{extras: []extras{{Host: g.Host.Num, Shown: shown, Kept: g.extra}}})
			check(t, err)
			var r api.SwarmReport
			report.New(g.Node, report.Deps{}).ReportUnprotected(&r)
			return r.FilesUnprotected
		}
		before := g.Catalog.Mark()
		check(t, g.Catalog.NewGeneration(t.Context(), false))
		if got := counted(before); got != 0 {
			t.Errorf("with nothing lost, %d files of a failed store are counted", got)
		}
		lost := g.Catalog.Mark()
		lost.Revision += 1000
		check(t, g.Catalog.CatchUp(t.Context(), belief.Memory{Mark: lost}))
		if got := counted(before); got != int64(len(g.extra)) {
			t.Errorf("%d files are counted on a shelf from before the loss", got)
		}
		if got := counted(g.Catalog.Mark()); got != 0 {
			t.Errorf("%d files are counted on a shelf from after the loss", got)
		}
	})
}

func TestAListIsTakenFromAStrayShelfThatAnInventoryFinds(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newRig(t)
		k.SetStanding(k.Host, api.Silent)
		other, server := k.AddHost()
		api.Describe.Handle(server, func(context.Context, rpc.Caller, group.ShelfID) (api.Description, error) {
			return api.Description{Label: k.groups.Label(k.Rec, 1, other), Places: keepertest.OneFile}, nil
		})
		err := k.compareOne(t.Context(), other, api.Holding{Shelf: group.ShelfID{Group: k.Rec.ID, Index: 1}})
		if err != nil || !k.Catalog.HasAllLists() {
			t.Errorf("the index is complete: %v (%v)", k.Catalog.HasAllLists(), err)
		}
	})
}

// Its hosts come after the keepers have stopped waiting, and it may have been acknowledged.
func TestAFileOfLostHistoryIsRepairedInFullUntilTheAdminGivesTheWord(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		g := newGrowing(t)
		check(t, g.Catalog.CatchUp(t.Context(), belief.Memory{Mark: group.Mark{Revision: 1 << 40}}))
		check(t, g.Catalog.EndWait(t.Context(), g.Catalog.Generation().Number))
		list := g.inventory()
		if rec, _ := g.Catalog.Group(g.Rec.ID); len(list) != 3 || len(rec.Partial) > 0 {
			t.Errorf("of %d files, those at %v are partial", len(list), rec.Partial)
		}
	})
}

// partialAfterTheWord has hosts show files of lost history once the admin has given the word.
func (g *growing) partialAfterTheWord() error {
	ctx := g.t.Context()
	check(g.t, g.Catalog.CatchUp(ctx, belief.Memory{Mark: group.Mark{Revision: 1 << 40}}))
	check(g.t, g.Catalog.GiveWord(ctx, g.Catalog.Generation().Number))
	if list := g.inventory(); len(g.extra.Without(list)) > 0 {
		g.t.Fatalf("only %d files are listed", len(list))
	}
	if rec, _ := g.Catalog.Group(g.Rec.ID); len(rec.Partial) > 0 {
		return fmt.Errorf("the files at %v are partial, so no seat will move for them", rec.Partial)
	}
	return nil
}

func TestAFileWhoseWholeGroupComesAfterTheWordIsRepairedInFull(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newRig(t)
		r.CreateGroup(group.NewID(), 0, group.List{}.Contents(), group.List{})
		check(t, growingOn(t, r).partialAfterTheWord())
	})
}

// Its own group moves no seat for it, or k hosts could have that group's honest holders replaced.
func TestAFileThatComesAfterTheWordToAGroupWithOthersIsRepairedInFull(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		g := newGrowing(t)
		if g.partialAfterTheWord() == nil {
			t.Error("seats of its own group may move for it")
		}
		if rescues := g.rescues(); len(rescues) != 1 || rescues[0].Contents != g.extra.Contents() || len(rescues[0].Partial) > 0 || rescues[0].ChosenBy == nil {
			t.Errorf("it is rescued to %+v", rescues)
		}
	})
}

func (g *growing) rescues() []*group.Record {
	return slices.DeleteFunc(slices.Collect(g.Catalog.Groups()), func(rec *group.Record) bool { return !rec.Rescue })
}

// The catalog would know if it had been acknowledged.
func TestAFileThatIsNotFromLostHistoryIsNotRescued(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newRig(t)
		check(t, r.Catalog.AddList(r.Rec.ID, keepertest.OneFile))
		check(t, r.Catalog.NewGeneration(t.Context(), false))
		g := growingOn(t, r)
		if list := g.inventory(); len(list) != 3 || len(g.rescues()) > 0 {
			t.Errorf("%d files are listed, and there are %d rescues", len(list), len(g.rescues()))
		}
	})
}

func TestHostsThatShowNewJunkAgainAndAgainHaveOneRescueEachAndUseUpNoOthers(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		g := newGrowing(t)
		show := func(name byte, hosts ...group.HostNum) {
			place := keepertest.OneFile[0]
			place.Entry.CID[0] = name
			var proved []extras
			for index, host := range hosts {
				shown := seats.Shown{Label: group.Label{Shelf: group.ShelfID{Group: g.Rec.ID, Index: index}}}
				proved = append(proved, extras{Host: host, Shown: shown, Kept: group.List{place}, Forgotten: true})
			}
			check(t, g.rescue(t.Context(), g.Rec.ID, proved, nil))
		}
		for name := range byte(5) {
			show(100+name, 11, 12)
		}
		if got := len(g.rescues()); got != 2 {
			t.Errorf("two hosts have had %d rescues", got)
		}
		show(200, 13)
		show(201, 12, 13, 14)
		show(201, 12, 13, 14)
		if got := len(g.rescues()); got != 3 {
			t.Errorf("with one file that enough others prove, there are %d", got)
		}
	})
}

// A revoked key's labels make no record, and the host does not answer when it is asked about one.
func TestAShelfOfAGroupWithNoRecordThatIsNotDescribedFailsTheInventory(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newRig(t)
		api.Describe.Handle(r.Server, func(context.Context, rpc.Caller, group.ShelfID) (api.Description, error) {
			return api.Description{}, rpc.Errorf(rpc.Unavailable, "shutting down")
		})
		err := r.compareOne(t.Context(), r.Host, api.Holding{Shelf: group.ShelfID{Group: group.NewID()}, Void: true})
		if rpc.CodeOf(err) != rpc.Unavailable {
			t.Errorf("got %v", err)
		}
	})
}
