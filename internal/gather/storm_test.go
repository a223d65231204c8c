package gather

import (
	"bytes"
	"context"
	"encoding/binary"
	"flag"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/latency"
)

var (
	stormK      = flag.Int("storm.k", 8, "of the lane code")
	stormN      = flag.Int("storm.n", 24, "of the lane code")
	stormD      = flag.Int("storm.d", 16, "of the lane code")
	stormHosts  = flag.Int("storm.hosts", 40, "hosts in the simulated storm, of which one in 20 is slow")
	stormLink   = flag.Float64("storm.mbit", 1.5, "their links")
	stormFiles  = flag.Int("storm.files", 3, "files on each shelf")
	stormSize   = flag.Int("storm.mib", 1, "the size of each")
	stormEach   = flag.Int("storm.shelves", 9, "shelves to rebuild, for each host")
	stormGone   = flag.Float64("storm.gone", 0, "share of a shelf's helpers that are gone")
	stormTold   = flag.Bool("storm.told", true, "slow hosts know that they are")
	stormAtOnce = flag.Int("storm.atonce", 3, "rebuilds that a host runs at once")
	stormPiece  = flag.Int("storm.piece", burst, "bytes that a host sends in one turn")
	stormSeeks  = flag.Float64("storm.seeks", 0, "seeks a second that a disk has left for helping; 0 is no limit")
	stormGrace  = flag.Duration("storm.grace", 0, "of the rebuilds; 0 is none")
)

// peer is a host in a storm: a helper of others, and a rebuilder itself. All
// groups hold the same files, so it can serve any shelf from the swarm's.
type peer struct {
	storm    *storm
	self     *identity.Self
	up, down link
	reads    atomic.Int32
	sent     atomic.Int64
	saidUp   int64
	disk     link     // which carries seeks
	cached   sync.Map // by diskPlace
}

type diskPlace struct {
	group  group.ID
	offset int64
}

// seek waits for the disk to read some places of a group's shelf, unless it has read them before.
func (p *peer) seek(ctx context.Context, id group.ID, offsets []int64) error {
	for _, offset := range offsets {
		if ctx.Err() != nil || p.disk.rate == 0 {
			break
		}
		read, begun := p.cached.LoadOrStore(diskPlace{id, offset}, make(chan struct{}))
		if !begun {
			_ = p.disk.carry(context.Background(), 1)
			close(read.(chan struct{}))
		}
		<-read.(chan struct{})
	}
	return ctx.Err()
}

type storm struct {
	*swarm
	peers map[identity.ID]*peer
}

// overhead is what a request's HTTP heads and their packets cost.
const overhead = 400

func (*peer) name() identity.Network { return identity.Network{} }

func (*peer) awaitRoom(context.Context, int64) (func(), error) { return func() {}, nil }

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
	var out flushed
	reply := Reply{Self: helper.self, Slot: p.storm.hosts[req.Shelf.Index].shelf.Slot, Load: helper.ownLoad(), Permitted: true}
	var seeks []int64
	for _, span := range req.Spans {
		seeks = append(seeks, span.Offset)
	}
	reply.Plan = func(from, to int64) {
		for ; from < to; to -= mib {
			seeks = append(seeks, to)
		}
	}
	if err := reply.Send(&out, req); err != nil {
		return nil, err
	}
	helper.reads.Add(1)
	done := sync.OnceFunc(func() { helper.reads.Add(-1) })
	chunks := slices.Collect(slices.Chunk(out.Bytes()[out.at:], *stormPiece))
	if out.at > 0 {
		chunks = slices.Insert(chunks, 0, out.Bytes()[:out.at])
	}
	sent := make(chan []byte, len(chunks)) // the sockets' buffers
	go func() {
		defer close(sent)
		defer done()
		for i, chunk := range chunks {
			if i == min(out.at, 1) && helper.seek(ctx, req.Shelf.Group, seeks) != nil {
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

// Every host rebuilds three shelves at a time, or one if it is slow, while it helps the others. The
// flags scale it up, for the figures in journal/choosing-sources.md and journal/what-helpers-read.md.
func TestAStormKeepsLinksFullOfUsefulBytes(t *testing.T) {
	shapes := []erasure.Code{{Kind: erasure.Regenerating, D: 15}, {Kind: erasure.Lanes, K: *stormK, N: *stormN, D: *stormD}}
	simulateUnder(t, shapes, slices.Repeat([]int{*stormSize * mib}, *stormFiles), func(t *testing.T, files *swarm) {
		s := &storm{swarm: files, peers: map[identity.ID]*peer{}}
		s.delay = 30 * time.Millisecond
		var ids []identity.ID
		var links float64
		for i := range *stormHosts {
			rate := *stormLink * mbit
			if i%20 == 0 {
				rate /= 5
			}
			p := &peer{storm: s, self: identity.NewAnyone(identity.Network{}), up: link{rate: rate}, down: link{rate: rate}, disk: link{rate: *stormSeeks}}
			if p.saidUp = int64(rate); !*stormTold {
				p.saidUp = int64(*stormLink * mbit)
			}
			s.peers[p.self.ID()], ids, links = p, append(ids, p.self.ID()), links+rate
		}

		shelves := *stormHosts * *stormEach * s.code.N / 24 // The same hosts hold more shelves of a wider code.
		var taken, made atomic.Int64
		var work sync.WaitGroup
		var most time.Duration // until nine shelves in ten are made, while links can still be full
		started := time.Now()
		for id, p := range s.peers {
			g := over(p, new(latency.Tracker), Options{})
			for range max(int(float64(*stormAtOnce)*p.down.rate/(*stormLink*mbit)), 1) {
				work.Go(func() {
					for taken.Add(1) <= int64(shelves) {
						gaps, err := g.Rebuild(t.Context(), s.jobAmong(ids, id))
						if err != nil || gaps.Holes != nil {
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
		took := time.Since(started)
		s.settle()

		lost, sent, read := float64(shelves**stormFiles)*float64(s.places[0].Entry.Layout().Body()), 0.0, 0.0
		for _, p := range s.peers {
			sent += float64(p.sent.Load())
		}
		for _, h := range s.hosts {
			read += float64(h.shelf.read.Load())
		}
		floor := lost * s.floor() / links
		t.Logf("%.3f bytes a byte, and %.2f read for each; nine in ten after %.2f times their floor, all after %.2f, which is %v", sent/lost, read/sent, most.Seconds()/floor/0.9, took.Seconds()/floor, took.Round(time.Second))
		if sent/lost > 1.1*s.floor() {
			t.Errorf("%.3f bytes a byte: more than a tenth was wasted", sent/lost)
		}
	})
}

// jobAmong returns the rebuild of a shelf whose helpers are drawn at random.
func (s *storm) jobAmong(ids []identity.ID, builder identity.ID) Job {
	var sources []api.Source
	for _, i := range rand.Perm(len(ids)) {
		if ids[i] != builder && len(sources) < s.code.N-1 {
			sources = append(sources, api.Source{Index: 1 + len(sources), Peer: rpc.Peer{ID: ids[i]}})
		}
	}
	sources = slices.DeleteFunc(sources, func(api.Source) bool { return rand.Float64() < *stormGone })
	job := Job{Shelf: new(memShelf), Places: s.places, Sources: func() []api.Source { return sources }, Progress: func(int) {}, Grace: *stormGrace}
	binary.BigEndian.PutUint64(job.ID.Group[:], rand.Uint64())
	return job
}
