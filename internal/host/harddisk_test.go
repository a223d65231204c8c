package host

import (
	"context"
	"io"
	"math"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/host/shelf/shelftest"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/disk"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// hardDisk serves reads as they come, with a seek for each. Only an open file has a cache.
type hardDisk struct {
	disk.FS
	seekTime     time.Duration
	arm          pause.Mutex
	seeks, bytes atomic.Int64
}

func (d *hardDisk) Open(name string) (disk.File, error) {
	f, err := d.FS.Open(name)
	if err != nil {
		return nil, err
	}
	return &coldFile{File: f, disk: d, cached: map[int64]bool{}}, nil
}

type coldFile struct {
	disk.File
	disk   *hardDisk
	cached map[int64]bool // by page
}

func (f *coldFile) Prefetch(off, n int64) {
	before := len(f.cached)
	for page := off / slot.Align; page*slot.Align < off+n; page++ {
		f.cached[page] = true
	}
	if len(f.cached) == before {
		return
	}
	f.disk.arm.Lock()
	defer f.disk.arm.Unlock()
	f.disk.seeks.Add(1)
	f.disk.bytes.Add(int64(len(f.cached)-before) * slot.Align)
	time.Sleep(f.disk.seekTime)
}

func (f *coldFile) ReadAt(p []byte, off int64) (int, error) {
	f.Prefetch(off, int64(len(p)))
	return f.File.ReadAt(p, off)
}

// restartOnHardDisk returns once the work of the start is done.
func (r *rig) restartOnHardDisk() *hardDisk {
	d := &hardDisk{FS: disk.Dir(r.cfg.DataDir), seekTime: time.Second / 150}
	r.restartOn(d)
	time.Sleep(time.Minute)
	return d
}

// stockUnderLanes is [rig.stock] under the default code.
func (r *rig) stockUnderLanes(sizes ...int64) *shelftest.Shelf {
	s := shelftest.New(r.keeper, r.peer.ID)
	s.Code = must(erasure.NewCode(erasure.Lanes, 8, 24))
	r.set = r.network.Set(2, s.Code, r.host.deadline())
	r.restart()
	r.want("", errOf(order(r, api.OpenShelf, s.SignedLabel(1))))
	var all []int
	for i, size := range sizes {
		s.Add(slot.Entry{}, size)
		r.want("", r.put(s, s.Slots[i]))
		all = append(all, i)
	}
	r.want("", r.seal(s, 2, all...))
	return s
}

func wholeSpans(slots ...shelftest.Slot) (spans []api.Span) {
	for _, sl := range slots {
		spans = append(spans, api.Span{Offset: sl.Offset, Root: [8]byte(sl.Entry.Root[:]), To: sl.Entry.Layout().Stripes()})
	}
	return spans
}

// drain makes a read, and returns the length of the reply.
func (r *rig) drain(ctx context.Context, reader *rpc.Client, req api.ReadRequest) (int64, error) {
	body, err := api.ReadShelf.Do(ctx, reader, r.peer, req)
	if err != nil {
		return 0, err
	}
	defer body.Close()
	return io.Copy(io.Discard, body)
}

// helpRebuilders keeps all the turns for rebuilders taken, until the test ends.
func (r *rig) helpRebuilders(s *shelftest.Shelf) {
	ctx, stop := context.WithCancel(rpc.WithClass(context.Background(), rpc.Repair))
	var storm sync.WaitGroup
	for range 8 {
		rebuilder := rpctest.Client(r.t, r.network.Anyone())
		for range 8 {
			storm.Go(func() {
				for ctx.Err() == nil {
					r.drain(ctx, rebuilder, api.ReadRequest{Shelf: s.ID, Spans: wholeSpans(s.Slots[0])})
				}
			})
		}
	}
	r.t.Cleanup(func() { stop(); storm.Wait() })
	time.Sleep(time.Second)
}

func TestB1130ProofsGoAheadOfRebuildersAtTheDisk(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const slots = 10
		r := newRig(t, 30*time.Minute)
		s := r.stock(slices.Repeat([]int64{400_000}, slots)...)
		r.restartOnHardDisk()
		prove := func() time.Duration {
			began := time.Now()
			r.wantProofs(s, "+++++++++++")
			return time.Since(began)
		}
		alone := prove()
		r.helpRebuilders(s)
		sent := r.host.Status().Rebuilders.Sent
		if took := prove(); took > 5*alone {
			t.Errorf("a challenge took %v alone, and %v among 64 rebuilders", alone, took)
		}
		if r.host.Status().Rebuilders.Sent == sent {
			t.Error("the rebuilders got nothing meanwhile")
		}
	})
}

func TestAScrubGivesWayAtTheDiskAndStillEnds(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newRig(t, 30*time.Minute)
		wanted, scrubbed := r.stock(1000), r.stock(2<<20)
		r.restartOnHardDisk()
		scrub := func() time.Duration {
			began := time.Now()
			r.host.scrubNext(t.Context(), []group.ShelfID{scrubbed.ID})
			return time.Since(began)
		}
		alone := scrub()
		r.helpRebuilders(wanted)
		if took := scrub(); alone > time.Second/2 || took < 2*time.Second || took > 3*time.Second {
			t.Errorf("a scrub of 1 MiB took %v alone, and %v on a busy disk", alone, took)
		}
		began := time.Now()
		if r.host.scrubShelf(t.Context(), scrubbed.ID); time.Since(began) > time.Second {
			t.Errorf("the scrub of a shelf under suspicion took %v", time.Since(began))
		}
	})
}

func TestReadsOfAColdDiskAreFewAndLong(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newRig(t, 24*time.Hour)
		s := r.stockUnderLanes(append(slices.Repeat([]int64{150_000}, 20), 12<<20)...)
		d := r.restartOnHardDisk()
		small, large := wholeSpans(s.Slots[:20]...), wholeSpans(s.Slots[20])
		span := s.Slots[20].Entry.Layout().Span()
		permit := identity.Sign(r.keeper, api.SharePermit{Mark: s.Label(2).Mark, Group: s.ID.Group, Holder: r.operator.ID()})
		const otherClass, ownClass = 20, 2
		read := func(form api.Form, target int, spans []api.Span) func() {
			return func() {
				req := api.ReadRequest{Shelf: s.ID, Form: form, Target: target, Spans: spans, Permit: &permit}
				if sent := must(r.drain(t.Context(), r.asOperator, req)); sent < 30_000 {
					t.Errorf("the reply has only %d bytes", sent)
				}
			}
		}
		for _, c := range []struct {
			name         string
			do           func()
			seeks, bytes int64
		}{
			{"a lane of a large file", read(api.Shares, otherClass, large), 2, span/16 + 80<<10},
			{"a lane of each small file", read(api.Shares, otherClass, small), 1, 600 << 10},
			{"a stand-in's shares", read(api.Shares, ownClass, large), 3, span + 48<<10},
			{"a reader's blocks", read(api.Blocks, 0, large), 3, span + 48<<10},
		} {
			if seeks, bytes := d.leastCostOf(c.do); seeks > c.seeks || bytes > c.bytes {
				t.Errorf("%s took %d seeks and %d bytes, want at most %d and %d", c.name, seeks, bytes, c.seeks, c.bytes)
			}
		}
	})
}

// leastCostOf does some work twice, since the routine scrub may fall into one try, but not into both.
func (d *hardDisk) leastCostOf(work func()) (seeks, bytes int64) {
	seeks, bytes = math.MaxInt64, math.MaxInt64
	for range 2 {
		seeksBefore, bytesBefore := d.seeks.Load(), d.bytes.Load()
		work()
		seeks, bytes = min(seeks, d.seeks.Load()-seeksBefore), min(bytes, d.bytes.Load()-bytesBefore)
	}
	return seeks, bytes
}

func TestAHelperReadsANearLaneWithItsSlotsFront(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newRig(t, 24*time.Hour)
		s := r.stockUnderLanes(4 << 20)
		d := r.restartOnHardDisk()
		permit := identity.Sign(r.keeper, api.SharePermit{Mark: s.Label(2).Mark, Group: s.ID.Group, Holder: r.operator.ID()})
		for _, target := range []int{2, 8, 23} { // as a stand-in, and with its first and last lanes
			seeks, _ := d.leastCostOf(func() {
				req := api.ReadRequest{Shelf: s.ID, Form: api.Shares, Target: target, Spans: wholeSpans(s.Slots...), Permit: &permit}
				if sent := must(r.drain(t.Context(), r.asOperator, req)); sent < 40_000 {
					t.Errorf("the reply has only %d bytes", sent)
				}
			})
			if seeks != 1 {
				t.Errorf("shares for slot %d took %d seeks", target, seeks)
			}
		}
	})
}

func TestProofsTradeBytesForSeeksOnlyDuringRepair(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const headAndList = 2
		r := newRig(t, 24*time.Hour)
		s := r.stockUnderLanes(4 << 20)
		d := r.restartOnHardDisk()
		prove := func() {
			c := api.Challenge{Shelf: s.ID, Seed: slot.Seed{1}, List: true, Offsets: []int64{s.Slots[0].Offset}}
			for i, proof := range must(order(r, api.Prove, c)).Proofs {
				r.want("", slot.Check(s.Slots[i].Entry, s.ID.Index, c.Seed, c.Offsets[i], proof))
			}
		}
		if seeks, bytes := d.leastCostOf(prove); seeks > headAndList+3 || bytes > 128<<10 {
			t.Errorf("in a calm, the proofs took %d seeks and %d bytes", seeks, bytes)
		}
		r.host.helps.Add(1)
		if seeks, _ := d.leastCostOf(prove); seeks > headAndList+1 {
			t.Errorf("beside a repair, the proofs took %d seeks", seeks)
		}
	})
}

func TestAnInventoryDuringRepairReadsOnlyWhatMayHaveChanged(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newRig(t, 24*time.Hour)
		s := r.stock(1000, 1000)
		d := &hardDisk{FS: disk.Dir(r.cfg.DataDir)} // Its seeks take no time, since a damaged shelf is read under a lock.
		r.restartOn(d)
		time.Sleep(time.Minute)
		var held []api.Holding
		list := func() { held = must(order(r, api.Inventory, api.InventoryRequest{Set: r.set})) }
		if seeks, _ := d.leastCostOf(list); seeks == 0 {
			t.Error("in a calm, an inventory did not read the disk")
		}
		r.host.helps.Add(1)
		before := held
		if seeks, _ := d.leastCostOf(list); seeks > 0 || len(held) != 1 || held[0] != before[0] {
			t.Errorf("beside a repair it took %d seeks, and shows %+v for %+v", seeks, held, before)
		}

		r.want("", r.seal(s, 3, 0))
		if list(); held[0].Unlisted != 1 || held[0].List == before[0].List {
			t.Errorf("under a shorter list it shows %+v", held)
		}
		r.want("", r.seal(s, 4, 0, 1))
		list()
		r.want("", os.Truncate(r.locate(s, 0).File, 0))
		r.challenge(s)
		r.awaitDamage(s)
		if list(); len(held) > 0 {
			t.Errorf("once a challenge has found the head gone, it shows %+v", held)
		}
	})
}
