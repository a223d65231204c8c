package scale

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/host"
	"github.com/ferrowood/holdfast/internal/host/nat"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/cpu"
	"github.com/ferrowood/holdfast/internal/system/disk/disktest"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// maxPackedHosts is how many addresses a subnet has for them.
const maxPackedHosts = 256 * 250

// Pack is many hosts in one process. They are numbered from First, and lie in 127.Subnet.0.0/16.
type Pack struct {
	Invitation   string // a file
	Subnet       uint8
	First, Count int
}

// Run runs the hosts until ctx ends, or one of them fails. It starts them as fast as its own processor allows.
// Real hosts have one each, and do not time out in each other's run queue.
func (p Pack) Run(ctx context.Context) error {
	invitation, _, err := config.LoadInvitation(p.Invitation)
	if err != nil {
		return err
	}
	runtime.GOMAXPROCS(1) // or the packs would crowd the keepers off the processor
	hosts, ctx := errgroup.WithContext(ctx)
	for i := range p.Count {
		hosts.Go(func() error { return p.runHost(ctx, invitation, p.First+i) })
		for pause.For(ctx, time.Millisecond) && cpu.Overloaded() {
		}
	}
	return hosts.Wait()
}

func (p Pack) runHost(ctx context.Context, invitation config.Invitation, number int) error {
	addr := netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, p.Subnet, byte(number / 250), byte(1 + number%250)}), 17400)
	self := identity.NewAnyone(invitation.Network)
	if _, err := self.Trust().Adopt(invitation.Set); err != nil {
		return err
	}
	h, err := host.New(host.Config{
		Self: self, FS: disktest.New(), Source: addr.Addr(), Region: fmt.Sprint("region-", number%regions),
		Keepers: invitation.Keepers, Up: view.AssumedLink, Down: view.AssumedLink,
		// With this it asks a keeper for its address before it joins, as a volunteer's host does.
		Locate: func(context.Context, netip.Addr, []rpc.Peer) (nat.Address, error) {
			return nat.Address{Addr: addr.String()}, nil
		},
	})
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", addr.String())
	if err != nil {
		return err
	}
	return h.Run(ctx, listener)
}
