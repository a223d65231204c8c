// Package sim runs the product's own keepers, hosts and clients in one
// [testing/synctest] bubble, over a network, disks and an etcd in memory. Time is
// fake, so a swarm lives through hours in seconds. With package seeded, a run
// replays exactly.
//
// Processor time is free here, and disks take no time. What depends on those, or
// on the kernel or real etcd, is left to the drill's processes.
package sim

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/sim/simetcd"
	"github.com/ferrowood/holdfast/internal/sim/simnet"
)

// Config is the shape of a swarm.
type Config struct {
	Settings settings.Network
	Keepers  int
	Members  int // how many of the keepers run etcd
	Hosts    int
	Regions  int       // zero for hosts without a label
	Link     int64     // of each host, in bytes a second
	Log      io.Writer `json:"-"`
	// OnSwap, if not nil, hears of each seat that a keeper logs as moved. It needs a Log.
	OnSwap func(group.ShelfID, *Node) `json:"-"`

	// Invitations is how many the invited hosts are spread over. With none the network is open.
	Invitations int
	// Sides is how many the invitations are spread over. With none the admin has signed that there are none.
	Sides int `json:",omitzero"`
	// GuestEvery makes one host in so many a guest. Zero is for none.
	GuestEvery int
	// PartSize is that of a large file's parts. Zero is the default.
	PartSize int64 `json:",omitzero"`
	// Space is what each host offers, in bytes. Zero is its whole disk.
	Space int64 `json:",omitzero"`
	// Spaces, if there are any, are what the hosts offer instead, in turn.
	Spaces []int64 `json:",omitzero"`
	// Terms are those that the set allows.
	Terms settings.Terms `json:",omitzero"`
}

// fastLink is that of keepers and clients, in bytes a second.
const fastLink = 1e9 / 8

// Swarm is a network of nodes. Make one inside a bubble, and close it there.
type Swarm struct {
	Config
	Network *simnet.Network
	Etcd    *simetcd.Etcd
	Admin   *identity.Self
	Keepers []*Node
	Hosts   []*Node

	set     identity.SignedSet // the first
	rng     *rand.Rand
	log     *slog.Logger
	clients []*simnet.Sockets
	copies  int // of the keepers, so far
	stop    context.CancelFunc

	invitations []identity.InvitationSecret
	invited     int // hosts, so far
}

// Start starts every node of a new swarm. All that it draws comes from seed.
func Start(seed uint64, c Config) *Swarm {
	s := &Swarm{Config: c, Admin: identity.NewNetwork(), rng: rand.New(rand.NewPCG(seed, 1)), log: newLog(c.Log)}
	s.Network = simnet.New(rand.New(rand.NewPCG(seed, 2)))
	s.Etcd = simetcd.New(s.Network, s.log.With("node", "etcd"))
	ctx, stop := context.WithCancel(context.Background())
	s.stop = stop
	go s.Etcd.Run(ctx)

	set := identity.Set{Number: 1, Code: c.Settings.Code, Deadline: c.Settings.Deadline, Closed: c.Invitations > 0, PartSize: c.PartSize, Terms: c.Terms}
	for i := range c.Invitations {
		secret, _ := identity.NewInvitation(s.Admin, fmt.Sprint("invitation-", i+1)) // The name is valid.
		s.invitations = append(s.invitations, secret)
	}
	set.NoSides = c.Sides == 0
	for side := 2; side <= c.Sides; side++ {
		var ids []identity.InvitationID
		for _, secret := range s.invitations {
			if s.SideOf(secret.ID()) == side {
				ids = append(ids, secret.ID())
			}
		}
		set.Sides = append(set.Sides, slices.Sorted(slices.Values(ids)))
	}
	for i := range c.Keepers {
		n := s.newNode(fmt.Sprint("keeper-", i+1), s.Admin.Issue(identity.Keeper, identity.Grant{}), address(1, i))
		set.Keepers, n.etcd = append(set.Keepers, n.Self.ID()), s.Etcd
		if s.Keepers = append(s.Keepers, n); i < c.Members {
			n.member = s.Etcd.AddMember(n.Addr.Addr())
		}
	}
	s.set = identity.SignSet(s.Admin, set)
	for _, n := range s.Keepers {
		n.Start()
	}
	for range c.Hosts {
		s.AddHost()
	}
	return s
}

// SideOf returns an invitation's side, from 1, or zero if there are none.
func (s *Swarm) SideOf(id identity.InvitationID) int {
	if s.Sides == 0 {
		return 0
	}
	return 1 + slices.IndexFunc(s.invitations, func(secret identity.InvitationSecret) bool { return secret.ID() == id })%s.Sides
}

// newLog writes the time since the start, which is all that a fake date says.
func newLog(w io.Writer) *slog.Logger {
	if w == nil {
		return slog.New(slog.DiscardHandler)
	}
	began := time.Now()
	return slog.New(slog.NewTextHandler(w, &slog.HandlerOptions{ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
		if a.Key == slog.TimeKey && a.Value.Kind() == slog.KindTime {
			return slog.String("t", fmt.Sprintf("%.3f", time.Since(began).Seconds()))
		}
		return a
	}}))
}

// address gives each machine a /24 of its own.
func address(kind byte, i int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, kind<<6 | byte(i>>8), byte(i), 1}), 7400)
}

// Log returns the log that the nodes write to.
func (s *Swarm) Log() *slog.Logger { return s.log }

// AddHost starts one more host.
func (s *Swarm) AddHost() *Node {
	i := len(s.Hosts)
	n := s.newNode(fmt.Sprint("host-", i+1), identity.NewAnyone(s.Admin.Network()), address(2, i))
	n.Link, n.Limit, n.Space = s.Link, s.Link, s.Space
	if len(s.Spaces) > 0 {
		n.Space = s.Spaces[i%len(s.Spaces)]
	}
	if s.Regions > 0 {
		n.Region = fmt.Sprint("region-", 1+i%s.Regions)
	}
	if guest := s.GuestEvery > 0 && (i+1)%s.GuestEvery == 0; !guest && s.Invitations > 0 {
		voucher, _ := s.invitations[s.invited%s.Invitations].Vouch(s.Admin.Network(), n.Self.ID()) // The secret is the admin's own.
		n.Vouchers, s.invited = identity.Vouchers{voucher}, s.invited+1
	}
	s.Hosts = append(s.Hosts, n)
	n.Start()
	return n
}

// CopyKeepers starts a second set of keepers with the same keys, at other addresses
// and with an etcd of its own. disks has a snapshot of each keeper's.
func (s *Swarm) CopyKeepers(disks []*Disk) (stop func()) {
	s.copies++
	etcd := s.Etcd.Sibling(s.log.With("node", fmt.Sprint("etcd-copy-", s.copies)))
	var copies []*Node
	for i, original := range s.Keepers {
		n := s.newNode(fmt.Sprint(original.Name, "-copy-", s.copies), original.Self, address(1, s.copies*len(s.Keepers)+i))
		if n.etcd, n.hasRun = etcd, true; original.member != nil {
			n.member = etcd.AddMember(n.Addr.Addr())
		}
		n.SetDisk(disks[i])
		n.Start()
		copies = append(copies, n)
	}
	ctx, cancel := context.WithCancel(context.Background())
	go etcd.Run(ctx)
	return func() {
		for _, n := range copies {
			n.Kill()
		}
		cancel()
	}
}

// Invitation is what a client's config needs.
func (s *Swarm) Invitation() config.Invitation {
	invitation := config.Invitation{Network: s.Admin.Network(), Set: s.set}
	for _, n := range s.Keepers {
		invitation.Keepers = append(invitation.Keepers, n.Peer())
	}
	return invitation
}

// NewMachine returns the sockets of a process on a new machine, as for a client.
func (s *Swarm) NewMachine() *simnet.Sockets {
	s.clients = append(s.clients, s.Network.Open(address(3, len(s.clients)).Addr(), fastLink))
	return s.clients[len(s.clients)-1]
}

// Close ends every process.
func (s *Swarm) Close() {
	for _, n := range slices.Concat(s.Keepers, s.Hosts) {
		n.Kill()
	}
	for _, sockets := range s.clients {
		sockets.Close()
	}
	s.stop()
}
