package host

import (
	"flag"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"sync"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/harddisk"
	"github.com/ferrowood/holdfast/internal/drill/harddisk/emulated"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/gather"
	"github.com/ferrowood/holdfast/internal/host/shelf/shelftest"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

var (
	hardDiskShelves  = flag.Int("harddisk.shelves", 6, "which take twice their size in memory")
	hardDiskShelf    = flag.Int64("harddisk.shelf", 512<<20, "bytes at which a shelf is full")
	hardDiskPrefetch = flag.Int64("harddisk.prefetch", disk.LongRead, "bytes that one request may prefetch; a USB 2 disk allows 131072")
	hardDiskRun      = flag.Int64("harddisk.run", 128, "stripes that a rebuilder asks for in one span")
	hardDiskBatch    = flag.Int64("harddisk.batch", 2*gather.RebuildMemory/3, "bytes of shelf that it asks for in one request")
	hardDiskFolder   = flag.String("harddisk.folder", "", "set by the benchmark, when it starts itself again on the disk")
)

// targetProofs is how many slots a host at the target proves in a second.
const targetProofs = 39233.0 / 1200

// A real host writes, proves and serves shelves of the target's size on an emulated hard disk, which counts its
// work. The figures are in journal/test-beds-for-healing.md.
func BenchmarkAHostOnAHardDisk(b *testing.B) {
	if *hardDiskFolder == "" {
		folder := b.TempDir()
		again := exec.Command(must(os.Executable()), append(os.Args[1:], "-test.run=^$", "-test.bench=^"+b.Name()+"$", "-test.v", "-harddisk.folder", folder)...)
		again.Stdout, again.Stderr, again.Env = os.Stdout, os.Stderr, append(os.Environ(), "TMPDIR="+b.TempDir())
		if err := emulated.Folder(folder).Run(harddisk.Usual, max(8<<30, 2*int64(*hardDiskShelves)**hardDiskShelf), again); err != nil {
			b.Fatal(err)
		}
		return
	}
	d := newHardDiskRig(b, emulated.Folder(*hardDiskFolder))
	d.measure("a rebuild's writes", "a MB", d.bodies/1e6, d.restore)
	seconds := d.slots / targetProofs
	d.measure("first proofs", "a second", seconds, d.prove)
	d.measure("proofs, calm", "a second", seconds, d.prove)
	d.host.helps.Add(1)
	d.measure("proofs, while helping", "a second", seconds, d.prove)
	d.host.helps.Add(-1)
	shares := d.bodies / float64(d.code.D) / 1e6
	d.measure("a lane", "a MB sent", shares, func(s *shelftest.Shelf, list group.List) { d.help(s, list, 8+rand.IntN(16)) })
	d.measure("a stand-in's share", "a MB sent", shares, func(s *shelftest.Shelf, list group.List) { d.help(s, list, shelftest.Index+1) })
}

// hardDiskRig has a host that does not run, so that no scrub adds to the counts.
type hardDiskRig struct {
	*rig
	folder        emulated.Folder
	code          erasure.Code
	shelves       []*shelftest.Shelf
	slots, bodies float64
}

func newHardDiskRig(t testing.TB, folder emulated.Folder) *hardDiskRig {
	d := &hardDiskRig{rig: newRig(t, 24*time.Hour), folder: folder, code: must(erasure.NewCode(erasure.Lanes, 8, 24))}
	d.stop()
	must(d.cfg.Self.Trust().Adopt(d.network.Set(2, d.code, d.host.deadline())))
	d.host = must(newOn(shortPrefetches{disk.Dir(folder.Disk())}, d.cfg))
	var encoding sync.WaitGroup
	for sizes := targetSizes(); len(d.shelves) < *hardDiskShelves; {
		s := shelftest.New(d.keeper, d.peer.ID)
		s.Code, d.shelves = d.code, append(d.shelves, s)
		count := 0
		for end := int64(0); end < *hardDiskShelf; count++ {
			place := group.Place{Offset: end, Entry: slot.Entry{Code: d.code, Size: sizes[count]}}
			end, d.slots, d.bodies = place.End(), d.slots+1, d.bodies+float64(place.Entry.Layout().Body())
		}
		own := sizes[:count]
		sizes = sizes[count:]
		encoding.Go(func() {
			for _, size := range own {
				s.Add(slot.Entry{}, size)
			}
		})
	}
	encoding.Wait()
	t.Logf("%d shelves, %.0f slots, %.0f MB", len(d.shelves), d.slots, d.bodies/1e6)
	return d
}

// shortPrefetches splits each prefetch into the requests that a device with a low limit would get.
type shortPrefetches struct{ disk.FS }

type shortPrefetchFile struct{ disk.File }

func (s shortPrefetches) Open(name string) (disk.File, error) {
	f, err := s.FS.Open(name)
	return shortPrefetchFile{f}, err
}

func (s shortPrefetches) Create(name string) (disk.File, error) {
	f, err := s.FS.Create(name)
	return shortPrefetchFile{f}, err
}

func (f shortPrefetchFile) Prefetch(off, n int64) {
	for done := int64(0); done < n; done += *hardDiskPrefetch {
		f.File.Prefetch(off+done, min(*hardDiskPrefetch, n-done))
	}
}

// targetSizes returns those of files and parts, shuffled. Files follow a power law from 64 KiB to 4 GiB, with the target's mean.
func targetSizes() (sizes []int64) {
	const files, exponent = 60_000, -0.4039
	least, most := math.Pow(64<<10, exponent), math.Pow(4<<30, exponent)
	for i := range files {
		for left := int64(math.Pow(least-(float64(i)+0.5)/files*(least-most), 1/exponent)); left > 0; left -= slot.DefaultPartSize {
			sizes = append(sizes, min(left, slot.DefaultPartSize))
		}
	}
	rand.New(rand.NewPCG(1, 2)).Shuffle(len(sizes), func(i, j int) { sizes[i], sizes[j] = sizes[j], sizes[i] })
	return sizes
}

// measure starts from a cold cache. It works on two shelves at once, so that the arm is shared as in a storm.
func (d *hardDiskRig) measure(name, unit string, units float64, work func(*shelftest.Shelf, group.List)) {
	dir := disk.Dir(d.folder.Disk())
	for file := range must(dir.List()) {
		dir.Uncache(file)
	}
	spent := must(d.folder.Spent(func() {
		var both sync.WaitGroup
		for first := range 2 {
			both.Go(func() {
				for i := first; i < len(d.shelves); i += 2 {
					var list group.List
					for _, s := range d.shelves[i].Slots {
						list = append(list, s.Place)
					}
					work(d.shelves[i], list)
				}
			})
		}
		both.Wait()
	}))
	d.t.Logf("%-22s %6.2f requests %6.2f seeks %6.2f MB %6.1f ms  %s",
		name, float64(spent.Requests)/units, float64(spent.Seeks)/units, float64(spent.Bytes)/1e6/units, spent.Busy.Seconds()*1e3/units, unit)
}

func (d *hardDiskRig) restore(s *shelftest.Shelf, list group.List) {
	must(0, d.host.store.Create(s.SignedLabel(1)))
	shelf := must(d.host.store.Get(s.ID))
	defer shelf.Close()
	must(shelf.Expect(list))
	for i, each := range s.Slots {
		must(0, shelf.Restore(each.Place, each.Head, each.Write))
		s.Slots[i].Body = nil
	}
	seal := group.Seal{Mark: s.Label(2).Mark, Group: s.ID.Group, Contents: list.Contents()}
	must(0, shelf.Seal(identity.Sign(s.Keeper, seal), list.Encode()))
}

func (d *hardDiskRig) prove(s *shelftest.Shelf, list group.List) {
	c := api.Challenge{Shelf: s.ID, Seed: slot.Seed{byte(rand.Int()), byte(rand.Int())}, List: true, ListDigest: true, Offsets: list.Offsets()}
	for i, proof := range must(d.host.prove(d.t.Context(), rpc.Caller{Role: identity.Keeper}, c)).Proofs {
		must(0, slot.Check(list[i].Entry, s.ID.Index, c.Seed, list[i].Offset, proof))
	}
}

// help asks for a whole shelf's shares for a target, in batches like those of package gather.
func (d *hardDiskRig) help(s *shelftest.Shelf, list group.List, target int) {
	permit := identity.Sign(d.keeper, api.SharePermit{Mark: s.Label(2).Mark, Group: s.ID.Group, Holder: d.operator.ID()})
	req, bytes := api.ReadRequest{Shelf: s.ID, Form: api.Shares, Target: target, Permit: &permit}, int64(0)
	send := func() {
		must(0, d.host.readShelf(d.t.Context(), rpc.Caller{ID: d.operator.ID(), Class: rpc.Repair}, req, io.Discard))
		req.Spans, bytes = nil, 0
	}
	for _, p := range list {
		layout := p.Entry.Layout()
		for from := int64(0); from < layout.Stripes(); from += *hardDiskRun {
			to := min(from+*hardDiskRun, layout.Stripes())
			start, end := layout.BodyRange(from, to)
			if len(req.Spans) == api.MaxSpans || bytes > 0 && bytes+end-start > *hardDiskBatch {
				send()
			}
			req.Spans, bytes = append(req.Spans, api.Span{Offset: p.Offset, Root: [8]byte(p.Entry.Root[:]), From: from, To: to}), bytes+end-start
		}
	}
	send()
}
