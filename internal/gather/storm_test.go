package gather

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"runtime/metrics"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/harddisk"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/latency"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

// stormCase describes a storm. [stormCase.bind] says what its fields mean.
type stormCase struct {
	k, n, d, hosts, files, mib, shelves, atOnce, piece, turns int
	mbit, gone, seeks, busy, proofs                           float64
	seats, links                                              factors
	long                                                      int64
	told                                                      bool
	grace                                                     time.Duration
}

var (
	quickStorm = stormCase{k: 8, n: 24, d: 16, hosts: 40, mbit: 1.5, files: 3, mib: 1, shelves: 9, told: true, atOnce: 3, piece: burst, turns: 48, long: disk.Sweep}
	// targetStorm has the target's rates and sizes. Its links are what repair gets of 100 Mbit/s.
	targetStorm = stormCase{
		k: 8, n: 24, d: 16, hosts: 40, mbit: 84, files: 3, mib: 160, shelves: 8, gone: 0.05, atOnce: 2, piece: 64 << 10, turns: 48,
		seeks: harddisk.Usual.Seeks, busy: 0.27, long: disk.Sweep, grace: 5 * time.Minute,
	}
	flaggedStorm = quickStorm.bind()
)

// factors are dealt to the hosts in turn. With none, all hosts are alike.
type factors []float64

func (f *factors) set(list string) error { return json.Unmarshal([]byte("["+list+"]"), f) }

// of returns a host's factor, in times their mean. Every twentieth host is slow, so the turn slips there.
func (f factors) of(host int) (factor float64) {
	if len(f) == 0 {
		return 1
	}
	for _, each := range f {
		factor += each
	}
	return f[(host+host/20)%len(f)] * float64(len(f)) / factor
}

// targetFloor is the share of the deadline that the target's links need when 5% of 2 PB are lost at once.
const targetFloor = 0.55

// bind returns a copy that the flags change.
func (c stormCase) bind() *stormCase {
	flag.BoolFunc("storm.target", "start from the target's rates and sizes, on hard disks; give it first", func(string) error { c = targetStorm; return nil })
	flag.IntVar(&c.k, "storm.k", c.k, "of the lane code")
	flag.IntVar(&c.n, "storm.n", c.n, "of the lane code")
	flag.IntVar(&c.d, "storm.d", c.d, "of the lane code")
	flag.IntVar(&c.hosts, "storm.hosts", c.hosts, "hosts in the simulated storm, of which one in 20 is slow")
	flag.Float64Var(&c.mbit, "storm.mbit", c.mbit, "their links")
	flag.IntVar(&c.files, "storm.files", c.files, "files on each shelf")
	flag.IntVar(&c.mib, "storm.mib", c.mib, "the size of each")
	flag.IntVar(&c.shelves, "storm.shelves", c.shelves, "shelves to rebuild, for each host")
	flag.Float64Var(&c.gone, "storm.gone", c.gone, "share of a shelf's helpers that are gone")
	flag.BoolVar(&c.told, "storm.told", c.told, "slow hosts know that they are")
	flag.IntVar(&c.atOnce, "storm.atonce", c.atOnce, "rebuilds that a host runs at once")
	flag.IntVar(&c.piece, "storm.piece", c.piece, "bytes that a host sends in one turn")
	flag.IntVar(&c.turns, "storm.turns", c.turns, "reads that a host serves at once; the others are queued")
	flag.Float64Var(&c.seeks, "storm.seeks", c.seeks, "seeks a second of each hard disk; 0 is a disk that takes no time")
	flag.Float64Var(&c.busy, "storm.busy", c.busy, "share of a hard disk's time that proofs and other work take, in bursts")
	flag.Float64Var(&c.proofs, "storm.proofs", c.proofs, "a further share of the mean host's disk, which goes by each host's seats")
	flag.Func("storm.seats", "that hosts hold, in proportion, such as 4,1,1,1,1", c.seats.set)
	flag.Func("storm.links", "that hosts have, likewise", c.links.set)
	flag.Int64Var(&c.long, "storm.long", c.long, "bytes that one seek reads or writes")
	flag.DurationVar(&c.grace, "storm.grace", c.grace, "of the rebuilds; 0 is none")
	return &c
}

func (c stormCase) lanes() erasure.Code {
	return erasure.Code{Kind: erasure.Lanes, K: c.k, N: c.n, D: c.d}
}

func (c stormCase) sizes() []int { return slices.Repeat([]int{c.mib * mib}, c.files) }

// peer is a host in a storm: a helper of others, and a rebuilder itself. All
// groups hold the same files, so it can serve any shelf from the swarm's.
type peer struct {
	storm    *storm
	self     *identity.Self
	up, down link
	reads    atomic.Int32 // being served, or queued
	turns    chan struct{}
	sent     atomic.Int64
	saidUp   int64
	seats    float64 // in times the mean
	disk     *stormDisk
}

type storm struct {
	*swarm
	shape stormCase
	peers map[identity.ID]*peer

	replies   sync.Map     // by request, each a func() (stormReply, error)
	readBytes atomic.Int64 // of helpers' shelves
}

// stormReply is what the real [Reply] makes of a request, without the load and the signature, which are each helper's own.
type stormReply struct {
	body    []byte
	flushed bool // the load goes ahead, before the disk is read
	receipt api.Receipt
	extents []disk.Extent
	read    int64
}

// reply makes each reply once, since hashing is most of what a storm costs to run.
func (s *storm) reply(req api.ReadRequest) (stormReply, error) {
	made, _ := s.replies.LoadOrStore(fmt.Sprint(req.Shelf.Index, req.Form, req.Target, req.Spans), sync.OnceValues(func() (r stormReply, _ error) {
		shelf := &memShelf{bytes: s.hosts[req.Shelf.Index].shelf.bytes}
		for _, span := range req.Spans {
			r.extents = append(r.extents, disk.Extent{From: span.Offset, To: span.Offset + frontBytes})
		}
		reply := Reply{Self: s.hosts[0].self, Slot: shelf.Slot, Permitted: true}
		reply.Plan = func(from, to int64) { r.extents = append(r.extents, disk.Extent{From: from, To: to}) }
		var out flushed
		if err := reply.Send(&out, req); err != nil {
			return r, err
		}
		if r.body = out.Bytes()[len(api.Load{}):]; req.Form == api.Shares {
			r.body = r.body[:len(r.body)-api.SignatureSize]
		}
		r.flushed, r.receipt, r.read = out.at > 0, reply.receipt, shelf.read.Load()
		return r, nil
	}))
	return made.(func() (stormReply, error))()
}

// overhead is what a request's HTTP heads and their packets cost.
const overhead = 400

func (*peer) name() identity.Network { return identity.Network{} }

func (*peer) awaitRoom(context.Context, int64) (func(), error) { return func() {}, nil }

func (p *peer) whenQueued(ctx context.Context, f func()) context.Context {
	return p.storm.whenQueued(ctx, f)
}

// awaitTurn is the server's queue for rebuilders.
func (p *peer) awaitTurn(ctx context.Context) (done func(), _ error) {
	if p.reads.Add(1); len(p.turns) == cap(p.turns) {
		sayQueued(ctx)
	}
	select {
	case p.turns <- struct{}{}:
		return func() { p.reads.Add(-1); <-p.turns }, nil
	case <-ctx.Done():
		p.reads.Add(-1)
		return nil, ctx.Err()
	}
}

func (p *peer) answers(context.Context, rpc.Peer) bool { return true }

func (p *peer) ownLoad() api.Load { return api.NewLoad(int(p.reads.Load()), p.saidUp) }

func (p *peer) load(ctx context.Context, to rpc.Peer) (api.Load, error) {
	helper := p.storm.peers[to.ID]
	helper.sent.Add(overhead)
	return helper.ownLoad(), sleep(ctx, p.storm.delay)
}

func (p *peer) read(ctx context.Context, to rpc.Peer, req api.ReadRequest) (io.ReadCloser, error) {
	if err := sleep(ctx, p.storm.delay); err != nil {
		return nil, err
	}
	helper := p.storm.peers[to.ID]
	helper.sent.Add(overhead)
	reply, err := p.storm.reply(req)
	if err != nil {
		return nil, err
	}
	done, err := helper.awaitTurn(ctx)
	if err != nil {
		return nil, err
	}
	load, chunks := helper.ownLoad(), slices.Collect(slices.Chunk(reply.body, p.storm.shape.piece))
	if req.Form == api.Shares {
		last := &chunks[len(chunks)-1]
		*last = slices.Concat(*last, identity.Signature(helper.self, reply.receipt))
	}
	if reply.flushed {
		chunks = slices.Insert(chunks, 0, load[:])
	} else {
		chunks[0] = slices.Concat(load[:], chunks[0])
	}
	p.storm.readBytes.Add(reply.read)
	sent := make(chan []byte, len(chunks)) // the sockets' buffers
	go func() {
		defer close(sent)
		defer done()
		for i, chunk := range chunks {
			if (i == 1 && reply.flushed || i == 0 && !reply.flushed) && helper.disk.read(ctx, req.Shelf.Group, reply.extents) != nil {
				return
			} else if helper.up.carry(ctx, len(chunk)) != nil {
				return
			}
			helper.sent.Add(int64(len(chunk)))
			sent <- chunk
		}
	}()
	return io.NopCloser(&arrival{ctx: ctx, sent: sent, over: &p.down}), nil
}

type arrival struct {
	ctx  context.Context
	sent chan []byte
	over *link
	bytes.Reader
}

func (a *arrival) Read(p []byte) (int, error) {
	if a.Len() == 0 {
		chunk := <-a.sent
		if a.ctx.Err() != nil || chunk != nil && a.over.carry(a.ctx, len(chunk)) != nil {
			return 0, a.ctx.Err()
		}
		a.Reset(chunk)
	}
	return a.Reader.Read(p)
}

// Every host rebuilds three shelves at a time, or one if it is slow, while it helps the others. The flags scale it up, for
// the figures in journal/choosing-sources.md, journal/what-helpers-read.md and journal/test-beds-for-healing.md.
func TestAStormKeepsLinksFullOfUsefulBytes(t *testing.T) {
	c := *flaggedStorm
	simulateUnder(t, []erasure.Code{{Kind: erasure.Regenerating, D: 15}, c.lanes()}, c.sizes(), func(t *testing.T, files *swarm) {
		if f := c.play(t, files); f.sent > 1.1*files.floor() {
			t.Errorf("%.3f bytes a byte: more than a tenth was wasted", f.sent)
		}
	})
}

func TestAStormOnHardDisksIsChargedForThem(t *testing.T) {
	c := targetStorm
	c.files, c.mib, c.shelves = 1, 8, 3
	simulateUnder(t, []erasure.Code{c.lanes()}, c.sizes(), func(t *testing.T, files *swarm) {
		c.busy = 0
		f := c.play(t, files)
		// Each shelf takes two seeks at each of d helpers, for the front and for the lane.
		if least := harddisk.Usual.Time(float64(2*c.d*c.shelves), 0); f.diskTime < least || f.took < least {
			t.Errorf("the storm took %v, and a disk was busy for %v; its seeks alone take %v", f.took, f.diskTime, least)
		}
		c.busy = 0.5
		if busy := c.play(t, files); busy.diskTime < f.diskTime+harddisk.Burst/2 {
			t.Errorf("a disk was busy for %v with other work, and for %v without", busy.diskTime, f.diskTime)
		}
	})
}

// stormFigures are those that tests judge. [stormCase.play] logs more.
type stormFigures struct {
	sent           float64       // bytes for each that was lost
	took, diskTime time.Duration // the second is the mean host's
}

func newStorm(c stormCase, files *swarm) (s *storm, ids []identity.ID, links float64) {
	s = &storm{swarm: files, shape: c, peers: map[identity.ID]*peer{}}
	s.delay = 30 * time.Millisecond
	for i := range c.hosts {
		rate := c.mbit * mbit * c.links.of(i)
		if i%20 == 0 {
			rate /= 5
		}
		p := &peer{storm: s, self: identity.NewAnyone(identity.Network{}), up: link{rate: rate}, down: link{rate: rate}, disk: newStormDisk(c), turns: make(chan struct{}, c.turns), seats: c.seats.of(i)}
		if p.saidUp = int64(rate); !c.told {
			p.saidUp = int64(c.mbit * mbit * c.links.of(i))
		}
		s.peers[p.self.ID()], ids, links = p, append(ids, p.self.ID()), links+rate
	}
	return s, ids, links
}

func (c stormCase) play(t *testing.T, files *swarm) stormFigures {
	s, ids, links := newStorm(c, files)
	shelves := c.hosts * c.shelves * s.code.N / 24 // The same hosts hold more shelves of a wider code.
	var taken, made atomic.Int64
	var work sync.WaitGroup
	var most time.Duration // until nine shelves in ten are made, while links can still be full
	raging, end := context.WithCancel(t.Context())
	started, heap := time.Now(), watchHeap(raging)
	for id, p := range s.peers {
		g := over(p, new(latency.Tracker), Options{Lender: &lender{free: MaxBorrowed}})
		go p.disk.doOtherWork(raging, min(0.95, c.busy+c.proofs*p.seats))
		for range max(int(float64(c.atOnce)*p.down.rate/(c.mbit*mbit)), 1) {
			work.Go(func() {
				for taken.Add(1) <= int64(shelves) {
					job := s.jobAmong(ids, id)
					job.Made = func(_, _ int64, block []byte) { p.disk.write(raging, len(block)) }
					if gaps, err := g.Rebuild(t.Context(), job); err != nil || gaps.Holes != nil {
						t.Errorf("%+v, %v", gaps, err)
					}
					if made.Add(1) == int64(shelves*9/10) {
						most = time.Since(started)
					}
				}
			})
		}
	}
	work.Wait()
	end()
	f := stormFigures{took: time.Since(started)}
	s.settle()

	lost, sent, read := float64(shelves*c.files)*float64(s.places[0].Entry.Layout().Body()), 0.0, float64(s.readBytes.Load())
	for _, p := range s.peers {
		if sent += float64(p.sent.Load()); p.disk != nil {
			f.diskTime += time.Duration(p.disk.busy.Load()) / time.Duration(c.hosts)
		}
	}
	floor := lost * s.floor() / links
	f.sent = sent / lost
	t.Logf("heal time %.2f of the target's deadline, on %.0f MiB a host; %.3f bytes a byte, and %.2f read for each; disks busy %.2f; nine in ten after %.2f times their floor, all after %.2f, which is %v; until the nine, %.2f MB of shares a second for each host",
		targetFloor*f.took.Seconds()/floor, float64(<-heap)/mib/float64(c.hosts), f.sent, read/sent, f.diskTime.Seconds()/f.took.Seconds(),
		most.Seconds()/floor/0.9, f.took.Seconds()/floor, f.took.Round(time.Second), 0.9*lost*s.code.RepairCost()/most.Seconds()/float64(c.hosts)/1e6)
	return f
}

// watchHeap sends, once ctx has ended, the most that the live heap has grown by. That includes replies that are on their way.
func watchHeap(ctx context.Context) <-chan int64 {
	live := func() int64 {
		sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
		metrics.Read(sample)
		return int64(sample[0].Value.Uint64())
	}
	runtime.GC()
	before, growth := live(), make(chan int64, 1)
	go func() {
		most := before
		for sleep(ctx, 100*time.Millisecond) == nil {
			most = max(most, live())
		}
		growth <- most - before
	}()
	return growth
}

// jobAmong returns the rebuild of a shelf whose helpers are drawn at random, by their seats.
func (s *storm) jobAmong(ids []identity.ID, builder identity.ID) Job {
	var sources []api.Source
	var seats float64
	ids = slices.DeleteFunc(slices.Clone(ids), func(id identity.ID) bool { return id == builder })
	rand.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
	for _, id := range ids {
		seats += s.peers[id].seats
	}
	// Evenly spaced points draw each host in proportion. Draws that skip those taken would favour the emptier ones.
	gap, indexes := seats/float64(s.code.N-1), rand.Perm(s.code.N-1)
	next := rand.Float64() * gap
	for _, id := range ids {
		if next -= s.peers[id].seats; next < 0 && len(sources) < len(indexes) {
			sources, next = append(sources, api.Source{Index: 1 + indexes[len(sources)], Peer: rpc.Peer{ID: id}}), next+gap
		}
	}
	sources = slices.DeleteFunc(sources, func(api.Source) bool { return rand.Float64() < s.shape.gone })
	job := Job{Shelf: checkingShelf{}, Places: s.places, Sources: func() []api.Source { return sources }, Progress: func(int) {}, Grace: s.shape.grace}
	binary.BigEndian.PutUint64(job.ID.Group[:], rand.Uint64())
	return job
}
