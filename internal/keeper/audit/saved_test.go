package audit

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/gather"
	"github.com/ferrowood/holdfast/internal/host/shelf/shelftest"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/groups"
	"github.com/ferrowood/holdfast/internal/keeper/judge"
	"github.com/ferrowood/holdfast/internal/keeper/keepertest"
	"github.com/ferrowood/holdfast/internal/keeper/members"
	"github.com/ferrowood/holdfast/internal/keeper/node/nodetest"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// slowHost is a keeper whose one host has just been complained of in a storm.
type slowHost struct{ rig }

// oneSlot is what such a host holds.
var oneSlot = shelftest.New(nil, identity.ID{}, 1000).Slots[0]

func complainedOfInAStorm(t *testing.T, as api.Standing, serve func(rig)) slowHost {
	k, list := newRig(t), group.List{oneSlot.Place}
	k.Deadline = settings.Deadline(30 * time.Second)
	k.CreateGroup(group.NewID(), shelftest.Index, list.Contents(), list)
	serve(k)
	k.View().Session, _ = k.Catalog.Session()
	k.SetStanding(k.Host, as)
	k.Load.NoteStorm()
	_, err := k.complain(t.Context(), rpc.Caller{}, api.Complaint{Host: k.Host.Peer.ID, Group: k.Rec.ID})
	check(t, err)
	return slowHost{rig: k}
}

// pass checks the host's complaints again and again, as its keeper's ticks do.
func (k slowHost) pass(graces float64, storm bool) {
	for end := time.Now().Add(time.Duration(graces * float64(k.Deadline.Grace()))); time.Now().Before(end); time.Sleep(k.Deadline.Beat()) {
		if storm {
			k.Load.NoteStorm()
		}
		k.Members.AdvanceClock(k.SteadyTime(), true)
		record, _ := k.Catalog.Host(k.Host.Num)
		h, _ := k.Members.MonitorOf(record.Num).Snapshot()
		k.startChecks(h.Status.Unrecorded.With(record))
	}
}

// standing is how a host's checks have gone so far.
type standing struct {
	complaints   int
	lost, warned bool
}

func (k slowHost) expect(t *testing.T, when string, want standing) {
	t.Helper()
	k.Recount()
	h, _ := k.Catalog.Host(k.Host.Num)
	rec, _ := k.Catalog.Group(k.Rec.ID)
	var report api.SwarmReport
	k.ReportComplaints(k.View(), &report)
	warned := slices.ContainsFunc(report.Warnings, func(w string) bool { return strings.Contains(w, "without a verdict") })
	if got := (standing{len(h.Complaints), seats.FaultOf(rec, shelftest.Index).Kind == group.Lost, warned}); got != want {
		t.Errorf("%s: got %+v, want %+v", when, got, want)
	}
}

// B1131: only a host whose pings were late was excused.
func TestAStormExcusesAHostThatFailsItsReadersOnlyOnce(t *testing.T) {
	for _, as := range []api.Standing{api.Slow, api.Good} {
		t.Run(string(as), func(t *testing.T) {
			simtest.Run(t, func(t *testing.T) {
				k := complainedOfInAStorm(t, as, func(k rig) { k.withhold(func() {}) })
				k.pass(2, true)
				k.expect(t, "after one check", standing{complaints: 1})
				k.pass(1, true)
				k.expect(t, "after two", standing{lost: true})
			})
		})
	}
}

// queueRebuilders has the host serve readers at once, and never get to a rebuilder.
func queueRebuilders(t *testing.T, k rig) {
	disk, err := os.Create(filepath.Join(t.TempDir(), "shelf"))
	check(t, err)
	t.Cleanup(func() { disk.Close() })
	check(t, slot.Write(disk, 0, oneSlot.Head, shelftest.Index, oneSlot.Reader()))
	api.Echo.Handle(k.Server, func(context.Context, rpc.Caller, rpc.None) (rpc.None, error) { return rpc.None{}, nil })
	api.ReadShelf.Handle(k.Server, func(ctx context.Context, from rpc.Caller, req api.ReadRequest, w io.Writer) error {
		if from.Class == rpc.Repair {
			<-ctx.Done()
			return ctx.Err()
		}
		reply := gather.Reply{Slot: func(at int64) (*slot.Stored, error) { return slot.Open(disk, at) }}
		return reply.Send(w, req)
	})
}

// B905: only a slow host was excused.
func TestAHostThatServesItsReadersKeepsItsSeatThroughAStormAndStatusWarns(t *testing.T) {
	for _, as := range []api.Standing{api.Slow, api.Good} {
		t.Run(string(as), func(t *testing.T) {
			simtest.Run(t, func(t *testing.T) {
				k := complainedOfInAStorm(t, as, func(k rig) { queueRebuilders(t, k) })
				k.pass(2.4, true)
				k.expect(t, "in the time that a check may take", standing{complaints: 1})
				k.pass(6, true)
				k.expect(t, "after several void checks", standing{complaints: 1, warned: true})
				k.pass(5, false)
				k.expect(t, "after the storm and a verdict", standing{lost: true})
			})
		})
	}
}

// countRoutineProbes returns how many probes a keeper that has run for uptime sends to its host in a further time.
func countRoutineProbes(t *testing.T, deadline, uptime, during time.Duration, storm bool) int {
	k := newRig(t)
	check(t, k.Catalog.AddList(k.Rec.ID, keepertest.OneFile))
	k.Deadline, k.Started, k.Origin = settings.Deadline(deadline), k.Started.Add(-uptime), k.Origin-uptime
	k.Settings.Deadline = k.Deadline
	_, prober := k.AddHost()
	probes := make(chan struct{}, 100)
	api.ReadProbe.Handle(prober, func(context.Context, rpc.Caller, api.ReadProbeRequest) (api.Finding, error) {
		probes <- struct{}{}
		return api.Served, nil
	})
	for end := time.Now().Add(during); time.Now().Before(end); time.Sleep(time.Second) {
		if storm {
			k.Load.NoteStorm()
		}
		k.withAudit(k.Host.Num, func(a *hostAudit) {
			k.startRoutineProbe(members.OwnHost{Record: k.Host, Now: judge.Time{Real: k.SteadyTime()}}, a)
		})
	}
	return len(probes)
}

func TestAStormDoesNotSpaceOutRoutineProbes(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		if probes := countRoutineProbes(t, time.Minute, time.Hour, 65*time.Second, true); probes < 3 || probes > 7 { // They come 10 to 20 s apart.
			t.Errorf("it had %d probes", probes)
		}
	})
}

// The keeper may have known of a host that fails its readers, and been unable to write that down.
func TestAKeeperThatHasJustStartedProbesItsHostsAtOnce(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		if probes := countRoutineProbes(t, 30*time.Minute, 0, 30*time.Second, true); probes < 1 || probes > 2 { // Its regular turn may come too.
			t.Errorf("it had %d probes", probes)
		}
	})
}

func TestARoutineProbeAsksForASlotThatTheShelfOwes(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newRig(t)
		hole, owed := keepertest.OneFile[0], keepertest.OneFile[0]
		owed.Offset = hole.End()
		list := group.List{hole, owed}
		rec := &group.Record{ID: group.NewID(), Code: nodetest.TwoOfFour, Stage: group.Indexed, Contents: list.Contents(), Seats: make([]group.Seat, nodetest.TwoOfFour.N)}
		h, _ := k.AddHost()
		rec.Seats[0].Host = h.Num
		seats.AddHoles(rec, 0, []int64{hole.Offset}, time.Now().UnixMilli())
		check(t, k.Catalog.CreateGroup(t.Context(), rec, list))
		for range 30 {
			var got catalog.Complaint
			for got = range k.randomStripes(h, evenly) {
			}
			if got.Offset != owed.Offset {
				t.Fatalf("the complaint is %+v", got)
			}
		}
	})
}

func TestADismissedHostsLossesAreAsOldAsItsEarlierFailedRead(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newRig(t)
		check(t, k.Catalog.AddList(k.Rec.ID, keepertest.OneFile))
		_, err := k.Catalog.UpdateHost(t.Context(), k.Host.Num, func(h *catalog.Host) error {
			h.Offences[judge.FailedRead].Count, h.Offences[judge.FailedRead].Last = judge.DismissAt-1, k.Catalog.Clock().Add(-k.Deadline.AnswerLimit()) // No keeper ran for the rest.
			h.FailedReadMS = time.Now().Add(-time.Duration(k.Deadline)).UnixMilli()
			return nil
		})
		check(t, err)
		check(t, k.recordFailedRead(t.Context(), k.Host, judge.ReadFailure{}, false))
		k.Recount()
		v := k.View()
		need, _ := v.NeedOf(k.Rec, 0, v.Holder)
		if age := time.Since(time.UnixMilli(need.SinceMS)); !v.Host(k.Host.Num).Record.SentAway || need.SinceMS == 0 || age < time.Duration(k.Deadline) {
			t.Errorf("it is %v, and its loss is %v old", v.Host(k.Host.Num).Standing(), age)
		}
	})
}

func TestAComplaintIsNotDroppedForWantOfItsList(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newRig(t)
		entry := catalog.Complaint{Group: k.Rec.ID}
		check(t, k.saveComplaint(t.Context(), k.Host, entry))
		k.EditView(func(v *view.View) { v.Working = []identity.ID{{1}} })
		k.Recount() // It is now another keeper's, so no check can be judged.
		err := k.checkComplaint(t.Context(), k.Host, entry, nil)
		if h, _ := k.Catalog.Host(k.Host.Num); !slices.Contains(h.Complaints, entry) {
			t.Errorf("the complaint was dropped unchecked (%v)", err)
		}
	})
}

// A host may serve its many small files, and withhold the few large ones that are most of its bytes.
func TestRoutineProbesReadBothLargeAndSmallFiles(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newRig(t)
		list := group.List{keepertest.OneFile[0]}
		list[0].Entry.Size = 1 << 30
		for range 400 {
			small := keepertest.OneFile[0]
			small.Offset = list[len(list)-1].End()
			list = append(list, small)
		}
		rec := &group.Record{ID: group.NewID(), Code: nodetest.TwoOfFour, Stage: group.Indexed, Contents: list.Contents(), Seats: make([]group.Seat, nodetest.TwoOfFour.N)}
		h, _ := k.AddHost()
		rec.Seats[0].Host = h.Num
		check(t, k.Catalog.CreateGroup(t.Context(), rec, list))
		_, prober := k.AddHost()
		var large, small atomic.Int64
		for _, server := range []*rpc.Server{k.Server, prober} {
			api.ReadProbe.Handle(server, func(_ context.Context, _ rpc.Caller, req api.ReadProbeRequest) (api.Finding, error) {
				if req.Place == list[0] {
					large.Add(1)
				} else {
					small.Add(1)
				}
				return api.Served, nil
			})
		}
		const rounds = 20
		for range rounds {
			k.routineProbe(t.Context(), h)
		}
		if large.Load() < rounds/2 || small.Load() < rounds/2 {
			t.Errorf("in %d rounds the large file was read %d times, and small ones %d", rounds, large.Load(), small.Load())
		}
	})
}

// B1562: a ban dates all of a host's losses that have no date yet.
func TestALossThatTheCatalogRefusedKeepsItsDateWhenItsHostIsBanned(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newRig(t)
		rec, _ := k.Catalog.Group(k.Rec.ID)
		held, _ := groups.HoldingOf(rec, k.Host.Num)
		found := time.Now().UnixMilli()
		k.EditView(func(v *view.View) { v.Session, v.Working = 1, []identity.ID{v.Self} })
		k.Recount()
		k.withAudit(k.Host.Num, func(a *hostAudit) { set(&a.unrecorded, held, k.SteadyTime().Milliseconds()) })
		time.Sleep(time.Second)
		for range judge.BanAt {
			check(t, k.RecordOffence(t.Context(), k.Host, judge.Lie, group.NewID()))
		}
		host, _ := k.Catalog.Host(k.Host.Num)
		rec, _ = k.Catalog.Group(k.Rec.ID)
		need := seats.Needs(rec, func(group.HostNum) seats.Holder { return view.HolderOf(host) })[held.Shelf.Index]
		if host.Standing != api.Banned || need.SinceMS > found {
			t.Errorf("the host is %s, and the loss is dated %d ms after it was found", host.Standing, need.SinceMS-found)
		}
	})
}

// B1422: its other shelves were looked at only after the first had failed twice.
func TestAHostThatFailsAllItsReadersInAStormIsDismissedAfterTwoChecks(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := complainedOfInAStorm(t, api.Good, func(k rig) {
			for list := (group.List{oneSlot.Place}); k.Catalog.ShelfCount(k.Host.Num) < 8; {
				k.CreateGroup(group.NewID(), shelftest.Index, list.Contents(), list)
			}
			k.withhold(func() {})
		})
		complained := time.Now()
		k.pass(3, true)
		if h, _ := k.Catalog.Host(k.Host.Num); h.Standing != api.Gone {
			t.Errorf("it is %s, with %d failed reads", h.Standing, h.Offences[judge.FailedRead].Count)
		} else if late := time.UnixMilli(h.SinceMS).Sub(complained); late > 0 { // B1943
			t.Errorf("the loss of its shelves is dated %v after the first complaint", late)
		}
	})
}
