package promises

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/drill/ledger"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/netns"
	"github.com/ferrowood/holdfast/internal/drill/record"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/shelf"
	"github.com/ferrowood/holdfast/internal/volunteer"
	"github.com/ferrowood/holdfast/internal/wire"
)

// Run starts a swarm of processes, drills it and stops it. An error means that
// the drill itself failed; whether the swarm did is for the verdict to say.
func Run(ctx context.Context, o Options) (err error) {
	o.Swarm.Keepers = cmp.Or(o.Swarm.Keepers, keepersFor(o.Seed, o.Faults))
	p := &processes{network: o.Network, ownMounts: o.OwnMounts}
	if p.swarm, err = swarm.Start(ctx, o.Swarm); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, p.swarm.Close()) }()
	if err := p.readKeys(); err != nil {
		return err
	}
	return drill(ctx, p, o)
}

// processes is a swarm that `holdfast dev` has started.
type processes struct {
	swarm     *swarm.Swarm
	network   *netns.Network
	ownMounts bool
	adminKey  *identity.Self
	all       []*node
}

func (p *processes) readKeys() (err error) {
	if p.adminKey, err = config.LoadKey(filepath.Join(p.swarm.Dir, "network")); err != nil {
		return err
	}
	for _, sn := range p.swarm.Nodes {
		n := &node{machine: process{sn}, role: record.Role(sn.Role), label: sn.String(), addr: sn.Addr, region: sn.Region, folder: ledger.Dir(sn.DataDir())}
		if sn.Role != swarm.Gateway {
			if n.self, err = config.LoadKey(sn.Dir); err != nil {
				return err
			}
		}
		p.all = append(p.all, n)
	}
	return nil
}

func (p *processes) nodes() []*node        { return p.all }
func (p *processes) admin() *identity.Self { return p.adminKey }
func (p *processes) config() string        { return p.swarm.Config }
func (p *processes) gateway() string       { return p.swarm.Gateway }
func (p *processes) dial() wire.Dial       { return nil }

func (p *processes) listen() (net.Listener, error) { return net.Listen("tcp", "127.0.0.1:0") }

func (p *processes) lacks(needs need) string {
	switch {
	case needs&cuts != 0 && p.network == nil:
		return "it takes a network namespace"
	case needs&mounts != 0 && !p.ownMounts:
		return "it takes root, on Linux"
	case needs&simulator != 0:
		return "only the simulator has it"
	}
	return ""
}

func (p *processes) cut(from, to []netip.Addr, bothWays bool) (mend func() error, err error) {
	var c *netns.Cut
	switch {
	case to == nil:
		c, err = p.network.Isolate(from...)
	case bothWays:
		c, err = p.network.Partition(from, to)
	default:
		c, err = p.network.OneWay(from, to)
	}
	return c.Mend, err
}

func (p *processes) startPut(ctx context.Context, file load.File) (kill func(), err error) {
	path := filepath.Join(p.swarm.Dir, file.CID)
	if err := file.WriteFile(path); err != nil {
		return nil, err
	}
	put := p.swarm.Command(ctx, "put", path)
	return func() {
		put.Process.Kill()
		put.Wait()
		os.Remove(path)
	}, put.Start()
}

// process is a node of such a swarm.
type process struct{ *swarm.Node }

func (p process) powerCut() error { return p.Kill() }

func (p process) leave() error { return volunteer.Folder(p.Dir).Leave() }

func (p process) start(ctx context.Context) error {
	if err := p.Restart(); err != nil {
		return err
	}
	return p.AwaitListening(ctx)
}

func (p process) hide(ctx context.Context) (net.Listener, string, wire.Dial, error) {
	port, err := swarm.FreePort(p.IP())
	if err != nil {
		return nil, "", nil, err
	}
	hidden := port.String()
	if err := p.RestartAs(swarm.WithFlag(swarm.WithFlag(p.Argv, "--listen", hidden), "--advertise", p.Addr.String())); err != nil {
		return nil, "", nil, err
	}
	for !answers(hidden) && load.Sleep(ctx, 50*time.Millisecond) == nil {
	}
	listener, err := net.Listen("tcp", p.Addr.String())
	return listener, hidden, nil, err
}

func answers(addr string) bool {
	conn, err := net.Dial("tcp", addr)
	if err == nil {
		conn.Close()
	}
	return err == nil
}

func (p process) spare() string { return p.DataDir() + ".copy" }

func (p process) copyDisk() error { return command("cp", "-Rp", p.DataDir(), p.spare()) }

// emptyDisk keeps the folder itself, which may be a mount point.
func (p process) emptyDisk() error {
	entries, err := os.ReadDir(p.DataDir())
	for _, entry := range entries {
		err = errors.Join(err, os.RemoveAll(filepath.Join(p.DataDir(), entry.Name())))
	}
	return err
}

func (p process) restoreDisk() error {
	return errors.Join(p.emptyDisk(), command("cp", "-Rp", p.spare()+"/.", p.DataDir()), os.RemoveAll(p.spare()))
}

func (p process) misdate(wrong time.Time) error {
	return filepath.WalkDir(p.DataDir(), func(path string, _ fs.DirEntry, err error) error {
		return errors.Join(err, os.Chtimes(path, wrong, wrong))
	})
}

// shrinkDisk moves the node onto a small file system.
func (p process) shrinkDisk() error {
	usage, err := shelf.Measure(p.DataDir()) // Too small a guess fails the copy, loudly.
	size := fmt.Sprint("size=", 2*usage.Total+8<<20)
	return errors.Join(err, p.copyDisk(), command("mount", "-t", "tmpfs", "-o", size, "tmpfs", p.DataDir()), p.restoreDisk())
}

func (p process) fill(ctx context.Context) error {
	path := filepath.Join(p.DataDir(), "ballast")
	ballast, err := os.Create(path)
	if err != nil {
		return err
	}
	for block := make([]byte, 64<<10); ctx.Err() == nil; {
		if _, err := ballast.Write(block); err != nil {
			load.Sleep(ctx, 10*time.Millisecond)
		}
	}
	return errors.Join(ballast.Close(), os.Remove(path), command("mount", "-o", "remount,size=2g", p.DataDir()))
}

func command(name string, args ...string) error {
	if said, err := exec.Command(name, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", name, err, said)
	}
	return nil
}
