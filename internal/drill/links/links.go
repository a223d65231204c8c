// Package links times what people wait on, over links like the real ones: capped
// by the kernel, and far apart.
package links

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/netip"
	"path/filepath"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/netns"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
	"github.com/ferrowood/holdfast/internal/format/unit"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Params describe the links, and the size of each case.
type Params struct {
	Swarm     swarm.Options // its Link is everyone's but the keepers'
	RoundTrip time.Duration
	Seed      uint64
	Cases     []string

	OperatorLink unit.Rate // in place of Swarm.Link, unless it is zero
	Big          unit.Size // of the file in the cases that store one

	Bulk    unit.Size // of files in a bulk store; a restore has three times as much
	Samples int       // files behind each p99
	Readers int       // of the popular file
	Popular unit.Size

	Calm, For time.Duration // how long a case with a fault measures before it, and after
	Timeline  time.Duration // between the samples of a timeline; zero for none
}

// A trial is one case, which prints its own figures.
type trial struct {
	name string
	run  func(*stage, context.Context) error
	// own shapes the swarm of a case whose fault would outlast it. The other cases share one.
	own func(*swarm.Options)
}

var trials = []trial{
	{name: "restore", run: (*stage).restore},
	{name: "get-big", run: (*stage).getBig},
	{name: "get-small", run: (*stage).getSmall},
	{name: "store", run: (*stage).store},
	{name: "duplicate", run: (*stage).duplicate},
	{name: "trips", run: (*stage).roundTrips},
	{name: "dying", run: (*stage).dyingHost},
	{name: "popular", run: (*stage).popular},
	{name: "slow", run: (*stage).slowHosts},
	{"silent-hosts", (*stage).silentHosts, threeKeepers},
	{"silent-keeper", (*stage).silentKeeper, threeKeepers},
	{"paused-keeper", (*stage).pausedKeeper, threeKeepers},
	{"unreachable", (*stage).unreachableHost, threeKeepers},
	{"damaged", (*stage).damaged, asGiven},
	{"flood", (*stage).flood, slowHostLinks},
	{"big", (*stage).big, asGiven},
	{"big-pipe", (*stage).bigByPipe, asGiven},
	{"big-gateway", (*stage).bigByGateway, asGiven},
	{"big-package", (*stage).bigByPackage, asGiven},
	{"aws-cli", (*stage).awsCLI, asGiven},
	{"bad-relay", (*stage).badRelay, oneGroup},
}

// Cases returns the names of all cases, in the order in which they run.
func Cases() (names []string) {
	for _, t := range trials {
		names = append(names, t.name)
	}
	return names
}

// stage is a swarm on its links.
type stage struct {
	Params
	network   *netns.Network
	swarm     *swarm.Swarm
	rng       *rand.Rand
	out       io.Writer
	operators int // addresses given out
}

// maxOperators is how many addresses have an operator's link. The first is that
// of the holdfast commands, and the second that of a long put, which would make them wait behind it.
const maxOperators = 250

var commandsIP, longPutIP = swarm.OperatorIP(0), swarm.OperatorIP(1)

// Run runs the cases, and writes a line to out for each figure.
func Run(ctx context.Context, network *netns.Network, p Params, out io.Writer) (err error) {
	p.OperatorLink = cmp.Or(p.OperatorLink, p.Swarm.Link)
	s := &stage{Params: p, network: network, out: out, operators: 1}
	if err := errors.Join(network.Begin(p.RoundTrip, p.RoundTrip), network.SpeakAs(commandsIP)); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.closeSwarm()) }()
	for i, t := range trials {
		if s.rng = load.NewRand(p.Seed, uint64(i)); !slices.Contains(p.Cases, t.name) {
			continue
		}
		if s.swarm == nil || t.own != nil {
			if err := s.startSwarm(ctx, t); err != nil {
				return err
			}
		}
		if err := t.run(s, ctx); err != nil {
			return fmt.Errorf("%s: %w", t.name, err)
		}
	}
	return nil
}

// startSwarm replaces the swarm, if there is one, with a new one for a case.
func (s *stage) startSwarm(ctx context.Context, t trial) (err error) {
	options := s.Swarm
	if t.own != nil {
		if t.own(&options); options.Dir != "" {
			options.Dir = filepath.Join(options.Dir, t.name)
		}
	}
	s.network.Late(nil, 0)
	if err := errors.Join(s.closeSwarm(), s.network.HealAll()); err != nil {
		return err
	}
	if s.swarm, err = swarm.Start(ctx, options); err != nil {
		return err
	}
	var links []netns.Link
	for _, h := range s.swarm.Hosts() {
		links = append(links, netns.Link{Addr: h.IP(), Up: options.Link, Down: options.Link})
	}
	for i := range maxOperators {
		links = append(links, netns.Link{Addr: swarm.OperatorIP(i), Up: s.OperatorLink, Down: s.OperatorLink})
	}
	return s.network.CapInstead(links)
}

func (s *stage) closeSwarm() error {
	if s.swarm == nil {
		return nil
	}
	defer func() { s.swarm = nil }()
	return s.swarm.Close()
}

func (s *stage) report(name, format string, args ...any) {
	fmt.Fprintf(s.out, "%-14s %s\n", name+":", fmt.Sprintf(format, args...))
}

// fill stores files through the swarm's own gateway, whose link has no cap.
func (s *stage) fill(ctx context.Context, files []load.File) error {
	gateway := load.NewGateway(s.swarm.Gateway)
	return load.Each(ctx, files, 8, func(ctx context.Context, _ int, f load.File) error { return gateway.Store(ctx, f) })
}

// operator is a gateway on a link of its own.
type operator struct {
	*load.Gateway
	node *swarm.Node
	ip   netip.Addr
}

// newOperator returns one that has met nobody.
func (s *stage) newOperator(ctx context.Context) (*operator, error) {
	ip := swarm.OperatorIP(2 + s.operators%(maxOperators-2))
	s.operators++
	node, err := s.swarm.StartGateway(ctx, ip)
	if err != nil {
		return nil, err
	}
	return &operator{load.NewGateway(node.URL()), node, ip}, nil
}

// meetKeeper has the operator ask for a file that does not exist, and gives it
// time to ask whatever else a new client asks.
func (s *stage) meetKeeper(ctx context.Context, o *operator) error {
	err := o.Fetch(ctx, load.NewFile(rand.Uint64(), 32))
	if _, refused := errors.AsType[*rpc.Error](err); refused {
		return load.Sleep(ctx, 2*s.RoundTrip)
	}
	return err
}

// traffic runs do, and returns the time that it took and the bytes, as the kernel
// counts them, that went from one set of addresses to another meanwhile.
func (s *stage) traffic(from, to netns.Addrs, do func() error) (time.Duration, int64, error) {
	counter, err := s.network.Count(from, to)
	if err != nil {
		return 0, 0, err
	}
	start := time.Now()
	if err := do(); err != nil {
		return 0, 0, err
	}
	took := time.Since(start)
	bytes, err := counter.Bytes()
	return took, bytes, err
}

func (s *stage) hostIPs() netns.Addrs { return swarm.IPs(s.swarm.Hosts()...) }

// percent returns how much of one link some bytes took.
func (s *stage) percent(bytes int64, took time.Duration) float64 {
	return 100 * float64(bytes) / float64(s.Swarm.Link.In(took))
}

// diskCost returns the bytes of slots for each byte of a new file.
func (s *stage) diskCost() (float64, error) {
	operator, err := config.LoadClient(s.swarm.Config)
	if err != nil {
		return 0, err
	}
	return operator.Self.Trust().Set().Code.DiskCost(), nil
}

// shape returns a stored file's code and hosts.
func (s *stage) shape(ctx context.Context, f load.File) (swarm.FileReport, error) {
	reports, err := s.swarm.Stat(ctx, f.CID)
	if len(reports) == 0 {
		return swarm.FileReport{}, fmt.Errorf("stat %s: %w", f.CID, err)
	}
	return reports[0], nil
}
