// Package peak times the slowest requests: fetches while stores use up the processors, and stores while a node is silent.
package peak

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/netns"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
	"github.com/ferrowood/holdfast/internal/format/unit"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Params are the flags of `drill peak`.
type Params struct {
	Swarm     swarm.Options
	Plain     int // keepers, besides the members
	RoundTrip time.Duration
	Seed      uint64
	Cases     []string
	Size      unit.Size
	For       time.Duration

	Operators     int
	Peak, Fetches float64 // each second
	Pauses        int
}

var trials = []struct {
	name string
	run  func(*stage, context.Context) error
}{
	{"flood", (*stage).flood},
	{"hosts", (*stage).silentHosts},
	{"leader", (*stage).silentLeader},
	{"follower", (*stage).silentFollower},
	{"trips", (*stage).roundTrips},
}

// Cases returns the names of all cases, in the order in which they run.
func Cases() (names []string) {
	for _, t := range trials {
		names = append(names, t.name)
	}
	return names
}

// stage is one case's swarm.
type stage struct {
	Params
	swarm   *swarm.Swarm
	out     io.Writer
	name    string
	streams atomic.Uint64 // seeds given out
}

// Run runs the cases, and writes a line to out for each figure.
func Run(ctx context.Context, network *netns.Network, p Params, out io.Writer) error {
	if p.RoundTrip > 0 {
		if err := errors.Join(network.Begin(p.RoundTrip, p.RoundTrip), network.SpeakAs(swarm.OperatorIP(0))); err != nil {
			return err
		}
	}
	for _, t := range trials {
		if !slices.Contains(p.Cases, t.name) {
			continue
		}
		options := p.Swarm
		if options.Dir != "" {
			options.Dir = filepath.Join(options.Dir, t.name)
		}
		started, err := swarm.Start(ctx, options)
		if err != nil {
			return err
		}
		if p.RoundTrip > 0 {
			err = capLinks(network, started)
		}
		if err == nil {
			err = addPlainKeepers(ctx, started, p.Swarm.Keepers, p.Plain)
		}
		if err == nil {
			err = t.run(&stage{Params: p, swarm: started, out: out, name: t.name}, ctx)
		}
		if err = errors.Join(err, started.Close()); err != nil {
			return fmt.Errorf("%s: %w", t.name, err)
		}
	}
	return nil
}

func addPlainKeepers(ctx context.Context, s *swarm.Swarm, members, plain int) error {
	for i := range plain {
		if _, err := s.StartPlainKeeper(ctx, members+1+i); err != nil {
			return err
		}
	}
	const settling = 15 * time.Second // Three beats, in which they take over their hosts.
	return load.Sleep(ctx, time.Duration(min(plain, 1))*settling)
}

func capLinks(network *netns.Network, s *swarm.Swarm) error {
	var links []netns.Link
	for _, ip := range append(swarm.IPs(s.Hosts()...), swarm.OperatorIP(0)) {
		links = append(links, netns.Link{Addr: ip, Up: 100 * unit.Mbit, Down: 100 * unit.Mbit})
	}
	return network.CapInstead(links)
}

func (s *stage) newRand() *rand.Rand { return load.NewRand(s.Seed, s.streams.Add(1)) }

func (s *stage) newFile(size unit.Size) load.File {
	return load.NewFile(s.newRand().Uint64(), int64(size))
}

func (s *stage) printf(format string, args ...any) {
	fmt.Fprintf(s.out, "%-9s"+format+"\n", append([]any{s.name}, args...)...)
}

// newOperator makes a key, and starts a gateway with it.
func (s *stage) newOperator(ctx context.Context, number int) (*load.Gateway, error) {
	name := fmt.Sprint("peak-", number)
	if _, err := swarm.Run(s.swarm.Command(ctx, "operator", "add", "--dir", s.swarm.Admin, name)); err != nil {
		return nil, err
	}
	node, err := s.swarm.StartClient(ctx, name, s.swarm.Holdfast, "gateway", "--open",
		"--config", filepath.Join(s.swarm.Admin, name+".toml"), "--source", swarm.OperatorIP(number).String())
	if err != nil {
		return nil, err
	}
	g := load.NewGateway(node.URL())
	return g, g.Store(ctx, s.newFile(s.Size))
}

// callLimit is when a caller gives up.
const callLimit = time.Minute

// calls is how the calls of one kind have ended. It is safe for concurrent use.
type calls struct {
	mayBeBusy       bool
	served, refused load.Latencies

	mu       sync.Mutex
	failures int
	example  error
}

// time makes one call, and reports whether it was served.
func (c *calls) time(ctx context.Context, call func(context.Context, load.File) error, f load.File) bool {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	began := time.Now()
	err := call(ctx, f)
	switch {
	case err == nil:
		c.served.Add(time.Since(began))
	case c.mayBeBusy && rpc.CodeOf(err) == rpc.Busy:
		c.refused.Add(time.Since(began))
	default:
		c.mu.Lock()
		defer c.mu.Unlock()
		c.failures, c.example = c.failures+1, err
	}
	return err == nil
}

// err is for when all calls have ended.
func (c *calls) err() error {
	if c.failures == 0 {
		return nil
	}
	return fmt.Errorf("%d calls failed, such as: %w", c.failures, c.example)
}

func (c *calls) String() string {
	text := spread(&c.served)
	if c.refused.Len() > 0 {
		text += "; refused " + spread(&c.refused)
	}
	return fmt.Sprintf("%s; %d failed", text, c.failures)
}

func spread(l *load.Latencies) string {
	return fmt.Sprintf("%d, ms p50/p99/max %d/%d/%d", l.Len(), l.Percentile(50).Milliseconds(), l.Percentile(99).Milliseconds(), l.Percentile(100).Milliseconds())
}

// repeat has some callers each make one call after another for a time, and returns how long that took.
func repeat(ctx context.Context, callers int, length time.Duration, call func(caller int)) time.Duration {
	began := time.Now()
	var all sync.WaitGroup
	for i := range callers {
		all.Go(func() {
			for time.Since(began) < length && ctx.Err() == nil {
				call(i)
			}
		})
	}
	all.Wait()
	return time.Since(began)
}
