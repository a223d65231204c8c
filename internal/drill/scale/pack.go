package scale

import (
	"context"
	"errors"
	"fmt"
	"log"
	"net"
	"net/netip"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/host"
	"github.com/ferrowood/holdfast/internal/host/nat"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Pack is some consecutive hosts of a layout, in one process. They are real, but their disks are in memory.
type Pack struct {
	Layout
	Network      string // the folder that holdfast init made; a keeper's key in it signs the shelves
	First, Count int
	After        time.Duration // that it waits once the keepers work, so that packs can start in waves
	Trash        bool          // each host is short of room and has a shelf in its trash, so it asks all keepers about that once a grace
}

// packReady is what a pack logs once its hosts wait only for the keepers.
const packReady = "waiting for the keepers"

// Run fills the hosts' disks, and starts all of them at once as soon as every keeper is working.
// They run until ctx ends, or one fails.
func (p Pack) Run(ctx context.Context, log *log.Logger) error {
	if err := p.validate(); err != nil {
		return err
	} else if p.First < 0 || p.Count < 1 || p.First+p.Count > p.Hosts {
		return errors.New("the pack must lie within the swarm's hosts")
	}
	runtime.GOMAXPROCS(1) // or the packs would crowd the keepers off the processor
	invitation, secret, err := config.LoadInvitation(filepath.Join(p.Network, "invitation.txt"))
	if err != nil {
		return err
	}
	configs, disks := make([]host.Config, p.Count), make([]*memDisk, p.Count)
	for i := range configs {
		if configs[i], err = p.configOf(p.First+i, invitation, secret); err != nil {
			return err
		}
		disks[i] = newMemDisk()
		configs[i].FS = disks[i]
	}
	if err := p.fill(ctx, configs, disks); err != nil {
		return err
	}
	var inStorm atomic.Bool
	runs := make([]func(context.Context) error, p.Count)
	for i, cfg := range configs {
		slowRebuilds(disks[i], cfg.Self.Trust().Set(), p.Files, &inStorm)
		if runs[i], err = p.open(p.First+i, cfg, &inStorm); err != nil {
			return err
		}
	}
	log.Print(packReady)
	if err := awaitKeepers(ctx, invitation); err != nil {
		return err
	} else if err := load.Sleep(ctx, p.After); err != nil {
		return err
	}
	log.Printf("starting %d hosts", p.Count)
	hosts, ctx := errgroup.WithContext(ctx)
	for _, run := range runs {
		hosts.Go(func() error { return run(ctx) })
	}
	return hosts.Wait()
}

// configOf leaves the link unknown, as most volunteers do.
func (p Pack) configOf(number int, invitation config.Invitation, secret identity.InvitationSecret) (host.Config, error) {
	self, addr := identity.NewAnyone(invitation.Network), p.addr(number)
	_, err := self.Trust().Adopt(invitation.Set)
	voucher, errVouch := secret.Vouch(self.Network(), self.ID())
	cfg := host.Config{
		Self: self, Region: p.region(number), Keepers: invitation.Keepers, Vouchers: identity.Vouchers{voucher},
		// With this it asks a keeper for its address before it joins, as a volunteer's host does.
		Locate: func(context.Context, netip.Addr, []rpc.Peer) (nat.Address, error) {
			return nat.Address{Addr: addr}, nil
		},
	}
	if len(p.Machines) == 0 {
		cfg.Source = netip.MustParseAddrPort(addr).Addr()
	}
	return cfg, errors.Join(err, errVouch)
}

// open makes a host and its listener.
func (p Pack) open(number int, cfg host.Config, inStorm *atomic.Bool) (run func(context.Context) error, _ error) {
	h, err := host.New(cfg)
	if err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", p.addr(number))
	if err != nil {
		return nil, fmt.Errorf("host %d: %w", number, err)
	}
	if isSlow(number) {
		listener = slowListener{listener, slowAnswer(cfg.Self.Trust().Set().Deadline), inStorm}
	}
	return func(ctx context.Context) error { return h.Run(ctx, listener) }, nil
}

func awaitKeepers(ctx context.Context, invitation config.Invitation) error {
	client := rpc.NewClient(identity.NewAnyone(invitation.Network), rpc.ClientOptions{})
	defer client.Close()
	for {
		welcome, _ := api.Hello.Do(ctx, client, invitation.Keepers[0], rpc.None{})
		if len(welcome.Keepers)+len(welcome.Resting) >= len(invitation.Keepers) {
			return nil
		} else if err := load.Sleep(ctx, time.Second); err != nil {
			return err
		}
	}
}
