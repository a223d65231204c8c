// Package scale holds the benchmarks of the target's counts: proofs, files,
// moves and slots. No test bed holds the target's bytes, so unlike the other
// drills these build their shelves and catalogs with the product's packages.
// What they then time is the product's binary, except in [Storm].
package scale

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/app/admin"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// filesPerGroup is the target's: 60 million files in a million groups.
const filesPerGroup = 60

// Bench is what every benchmark needs.
type Bench struct {
	Holdfast string // the binary
	Dir      string // under which it makes a folder, and removes it; empty for the system's
	Seed     uint64
	Log      *log.Logger
}

// Figure is one result.
type Figure struct {
	Name  string
	Value float64
	Unit  string
}

func (f Figure) String() string { return fmt.Sprintf("%-56s %12.2f %s", f.Name, f.Value, f.Unit) }

func mebibytes(name string, bytes int64) Figure {
	return Figure{name, float64(bytes) / (1 << 20), "MiB"}
}
func seconds(name string, d time.Duration) Figure { return Figure{name, d.Seconds(), "s"} }

// rig is a network on loopback addresses of its own, with no node started yet.
type rig struct {
	Bench
	dir      string
	block    [2]byte
	admin    *admin.Network
	settings settings.Network
	keys     []*identity.Self // the keepers'
	keepers  []*swarm.Node
	hosts    []*swarm.Node
	client   *rpc.Client
}

// newRig makes a network whose first few keepers are etcd's members.
func newRig(b Bench, s config.Settings, keepers, members int) (*rig, error) {
	return newRigBy(admin.InitOpen, b, s, keepers, members)
}

// newRigBy is [newRig] for a network that is made by [admin.Init] or [admin.InitOpen].
func newRigBy(create func(string, config.Settings, []string, int, ...admin.Term) (*admin.Network, error), b Bench, s config.Settings, keepers, members int) (_ *rig, err error) {
	r := &rig{Bench: b, block: [2]byte{200 + rand.N[byte](50), 8 * rand.N[byte](32)}}
	if r.settings, err = s.Network(); err != nil {
		return nil, err
	}
	if r.dir, err = os.MkdirTemp(b.Dir, "drill-scale-"); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, os.RemoveAll(r.dir))
		}
	}()
	addrs := make([]string, keepers)
	for i := range addrs {
		addrs[i] = r.addr(i).String()
	}
	if r.admin, err = create(r.networkDir(), s, addrs, members); err != nil {
		return nil, err
	}
	for i := range keepers {
		key, err := config.LoadKey(r.admin.KeeperDir(i))
		if err != nil {
			return nil, err
		}
		r.keys, r.keepers = append(r.keys, key), append(r.keepers, r.node(swarm.Keeper, r.admin.KeeperDir(i), i))
	}
	r.client = rpc.NewClient(r.stranger(), rpc.ClientOptions{})
	return r, nil
}

func (r *rig) networkDir() string { return filepath.Join(r.dir, "network") }

// firstHost is the number of the first node that is no keeper.
const firstHost = 100

// addr returns the address of the i-th of up to 2,000 nodes.
func (r *rig) addr(i int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, r.block[0], r.block[1] + byte(i/250), byte(1 + i%250)}), 17400)
}

func (r *rig) node(role swarm.Role, dir string, i int) *swarm.Node {
	return &swarm.Node{Role: role, Dir: dir, Addr: r.addr(i), Argv: []string{r.Holdfast, string(role), "--dir", dir, "--listen", r.addr(i).String()}}
}

func (r *rig) stranger() *identity.Self { return identity.NewAnyone(r.admin.Invitation().Network) }

func (r *rig) peer(keeper int) rpc.Peer {
	return rpc.Peer{ID: r.keys[keeper].ID(), Addr: r.keepers[keeper].Addr.String()}
}

// invitation names only the keepers that are processes.
func (r *rig) invitation() config.Invitation {
	invitation := r.admin.Invitation()
	invitation.Keepers = nil
	for i := range r.keepers {
		invitation.Keepers = append(invitation.Keepers, r.peer(i))
	}
	return invitation
}

// close returns the run's failure, and any of its own. A run that failed leaves
// its keepers' logs behind.
func (r *rig) close(failure error) error {
	r.client.Close()
	errs := []error{failure}
	for _, n := range slices.Concat(r.keepers, r.hosts) {
		errs = append(errs, n.Kill())
	}
	for i, keeper := range r.keepers {
		if kept := fmt.Sprintf("%s-keeper-%d.log", r.dir, i); failure != nil && os.Rename(keeper.LogFile(), kept) == nil {
			r.Log.Print("kept ", kept)
		}
	}
	return errors.Join(append(errs, os.RemoveAll(r.dir))...)
}

func start(nodes ...*swarm.Node) error {
	for _, n := range nodes {
		if err := n.Restart(); err != nil {
			return err
		}
	}
	return nil
}

func cpuOf(nodes ...*swarm.Node) (total time.Duration) {
	for _, n := range nodes {
		total += n.CPU()
	}
	return total
}

// await polls until done says so, for at most an hour.
func await(ctx context.Context, what string, done func() bool) error {
	ctx, cancel := context.WithTimeout(ctx, time.Hour)
	defer cancel()
	for !done() {
		if err := load.Sleep(ctx, 100*time.Millisecond); err != nil {
			return fmt.Errorf("wait for %s: %w", what, err)
		}
	}
	return nil
}

// awaitStatus returns the first keeper's first report that is ok.
func (r *rig) awaitStatus(ctx context.Context, what string, ok func(api.SwarmReport) bool) (report api.SwarmReport, err error) {
	err = await(ctx, what, func() bool {
		var err error
		report, err = api.Status.Do(ctx, r.client, r.peer(0), rpc.None{})
		return err == nil && ok(report)
	})
	return report, err
}

// watchMemory samples a node's anonymous memory until peak is called.
func watchMemory(ctx context.Context, n *swarm.Node) (peak func() int64) {
	ctx, stop := context.WithCancel(ctx)
	result := make(chan int64, 1)
	go func() {
		most := n.Memory()
		for load.Sleep(ctx, 50*time.Millisecond) == nil {
			most = max(most, n.Memory())
		}
		result <- most
	}()
	return func() int64 {
		stop()
		return <-result
	}
}
