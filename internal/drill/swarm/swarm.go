// Package swarm runs a holdfast swarm on this machine and does things to it.
// It knows only the product's commands and swarm.json, so it works with any
// version's binary. Whoever starts or attaches to a swarm must close it.
package swarm

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/format/unit"
	"github.com/ferrowood/holdfast/internal/system/guard"
)

// Options are the flags of `holdfast dev`. Zero leaves the product's default.
type Options struct {
	Holdfast string // the binary
	Dir      string // resumed if it holds a swarm; if empty, a temporary one that Close removes

	Hosts, Keepers, Regions int
	Deadline                time.Duration
	Period, ProbePeriod     unit.Duration
	Link                    unit.Rate
	HostSpace, ShelfSize    unit.Size
	PartSize                unit.Size
	Code, Terms             string
	K, N, Helpers           int
	Open                    bool // guests may take any seat
}

func (o Options) argv() []string {
	argv := []string{o.Holdfast, "dev", "--dir", o.Dir}
	add := func(flag string, given bool, value any) {
		if given {
			argv = append(argv, flag, fmt.Sprint(value))
		}
	}
	add("--hosts", o.Hosts != 0, o.Hosts)
	add("--keepers", o.Keepers != 0, o.Keepers)
	add("--regions", o.Regions != 0, o.Regions)
	add("--deadline", o.Deadline != 0, o.Deadline)
	add("--period", o.Period != 0, o.Period)
	add("--probe-period", o.ProbePeriod != 0, o.ProbePeriod)
	add("--link", true, o.Link) // or a resumed swarm would keep its last
	add("--host-space", o.HostSpace != 0, o.HostSpace)
	add("--shelf-size", o.ShelfSize != 0, o.ShelfSize)
	add("--part-size", o.PartSize != 0, o.PartSize)
	add("--code", o.Code != "", o.Code)
	add("--terms", o.Terms != "", o.Terms)
	add("--k", o.K != 0, o.K)
	add("--n", o.N != 0, o.N)
	add("--helpers", o.Helpers != 0, o.Helpers)
	if o.Open {
		argv = append(argv, "--open")
	}
	return argv
}

// Swarm is a running swarm.
type Swarm struct {
	Holdfast  string  `json:"-"` // the binary
	Dir       string  `json:"-"`
	Config    string  `json:"config"` // an operator's
	Admin     string  `json:"admin"`  // the network's folder
	Gateway   string  `json:"gateway"`
	Dashboard string  `json:"dashboard"`
	Nodes     []*Node `json:"nodes"` // as dev listed them

	dev       *process // nil if somebody else started it
	temporary bool

	mu    sync.Mutex
	added []*Node // by the drill
}

// Start runs `holdfast dev`, and returns once the swarm can take stores.
func Start(ctx context.Context, o Options) (_ *Swarm, err error) {
	s := &Swarm{Holdfast: o.Holdfast, temporary: o.Dir == ""}
	if s.temporary {
		if o.Dir, err = os.MkdirTemp("", "drill-"); err != nil {
			return nil, err
		}
	}
	if s.Dir, err = filepath.Abs(o.Dir); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			s.Close()
		}
	}()
	// The last run's listing must not pass for this one's.
	listing := filepath.Join(s.Dir, "swarm.json")
	stale, _ := os.Stat(listing)
	if s.dev, err = spawn(o.argv(), nil, filepath.Join(s.Dir, "dev.log")); err != nil {
		return nil, err
	}
	err = s.dev.await(ctx, func() bool {
		info, err := os.Stat(listing)
		return err == nil && (stale == nil || !info.ModTime().Equal(stale.ModTime()))
	})
	if err != nil {
		return nil, fmt.Errorf("start a swarm: %w", err)
	}
	return s, s.read(listing)
}

// Attach takes up the running swarm that a swarm.json describes. Close leaves
// it running, but for the nodes that the drill has started or restarted.
func Attach(holdfast, listing string) (*Swarm, error) {
	s := &Swarm{Holdfast: holdfast, Dir: filepath.Dir(listing)}
	if err := s.read(listing); err != nil {
		return nil, err
	}
	return s, nil
}

func (s *Swarm) read(listing string) error {
	text, err := os.ReadFile(listing)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(text, s); err != nil {
		s.Nodes = nil
		return fmt.Errorf("read %s: %w", listing, err)
	}
	for _, n := range s.Nodes {
		n.process = adopt(n.FirstPID)
		n.env = n.process.environment()
	}
	return nil
}

// Close ends every process that the drill started, and waits for that. It fails if a node has panicked.
func (s *Swarm) Close() error {
	var errs []error
	for _, n := range s.all() {
		n.Resume() // A paused node would hold up dev, or outlast the drill paused.
		if n.current().isChild() {
			errs = append(errs, n.Kill())
		}
	}
	if s.dev != nil {
		errs = append(errs, s.dev.stop())
		for _, n := range s.Nodes {
			errs = append(errs, n.Kill())
		}
	}
	errs = append(errs, panicIn(filepath.Join(s.Dir, "dev.log")))
	for _, n := range s.all() {
		for _, log := range n.logFiles() {
			errs = append(errs, panicIn(log))
		}
	}
	if s.temporary {
		errs = append(errs, os.RemoveAll(s.Dir))
	}
	return errors.Join(errs...)
}

// panicIn returns the first panic in a node's log. The node outlives it, so nothing else would fail the run.
func panicIn(log string) error {
	text, _ := os.ReadFile(log) // A node that never started has none.
	for line := range bytes.Lines(text) {
		if bytes.Contains(line, []byte(guard.ErrPanic.Error())) {
			return fmt.Errorf("%s: %s", log, line)
		}
	}
	return nil
}

// Hosts returns the hosts, dead or alive.
func (s *Swarm) Hosts() []*Node { return s.withRole(Host) }

// Keepers returns the keepers, dead or alive.
func (s *Swarm) Keepers() []*Node { return s.withRole(Keeper) }

// Node returns the node with this ID, or nil.
func (s *Swarm) Node(id string) *Node {
	if i := slices.IndexFunc(s.Nodes, func(n *Node) bool { return n.ID == id }); i >= 0 {
		return s.Nodes[i]
	}
	return nil
}

// Regions returns the hosts of each region, in dev's order.
func (s *Swarm) Regions() (regions [][]*Node) {
	for _, h := range s.Hosts() {
		i := slices.IndexFunc(regions, func(r []*Node) bool { return r[0].Region == h.Region })
		if i < 0 {
			i, regions = len(regions), append(regions, nil)
		}
		regions[i] = append(regions[i], h)
	}
	return regions
}

// CPU returns the processor time that all of the product's processes have used.
func (s *Swarm) CPU() (total time.Duration) {
	for _, n := range s.all() {
		total += n.CPU()
	}
	return total + s.dev.cpu()
}

// IPs returns the addresses of nodes.
func IPs(nodes ...*Node) []netip.Addr {
	ips := make([]netip.Addr, len(nodes))
	for i, n := range nodes {
		ips[i] = n.IP()
	}
	return ips
}

func (s *Swarm) withRole(role Role) []*Node {
	return slices.DeleteFunc(slices.Clone(s.Nodes), func(n *Node) bool { return n.Role != role })
}

func (s *Swarm) all() []*Node {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Concat(s.Nodes, s.added)
}
