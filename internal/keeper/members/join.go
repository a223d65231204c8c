package members

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/judge"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/rpc"
)

func (s *Service) hello(_ context.Context, from rpc.Caller, _ rpc.None) (api.Welcome, error) {
	w := s.welcome()
	w.Seen = from.IP.String()
	return w, nil
}

func (s *Service) welcome() api.Welcome {
	v, w := s.View(), api.Welcome{Set: s.Self.Trust().SignedSet(), Settings: s.Settings}
	for _, keeper := range v.Keepers {
		if slices.Contains(v.Working, keeper.Peer.ID) {
			w.Keepers = append(w.Keepers, keeper.Peer)
		} else {
			w.Resting = append(w.Resting, keeper.Peer)
		}
	}
	return w
}

// maxLabel bounds what a stranger can have written into the catalog.
const maxLabel = 128

// Join enrols a host, or records its new address, region or voucher.
func (s *Service) Join(_ context.Context, from rpc.Caller, req api.JoinRequest) (api.Welcome, error) {
	if _, _, err := net.SplitHostPort(req.Addr); err != nil || len(req.Addr) > maxLabel || len(req.Region) > maxLabel {
		return api.Welcome{}, rpc.Errorf(rpc.Usage, "a host's address must be host:port, and it and the region at most %d bytes", maxLabel)
	}
	if s.Self.Trust().Revoked(from.ID) {
		s.noteRevoked(from, req.Addr)
		return api.Welcome{}, rpc.Errorf(rpc.Denied, "host %s: %v", from.ID.Short(), identity.ErrRevoked)
	} else if s.View().Session == 0 {
		s.followForReaders(from, req.Addr)
		return api.Welcome{}, s.Unavailable()
	}
	now := time.Now().UnixMilli()
	applicant := catalog.Host{
		Peer: rpc.Peer{ID: from.ID, Addr: req.Addr}, Region: req.Region, Voucher: req.Voucher,
		Standing: api.Good, SinceMS: now, JoinedMS: now,
	}
	known, enrolled := s.Catalog.HostByID(from.ID)
	// A host that is gone and still has shelves must prove them to be good again.
	starting := !enrolled || known.Standing == api.Gone && s.Catalog.ShelfCount(known.Num) == 0
	if err := s.refusal(known, starting); err != nil {
		s.Hooks.Refused(known)
		return api.Welcome{}, err
	}
	if !starting && known.Peer == applicant.Peer && known.Region == applicant.Region && known.Voucher.Equal(req.Voucher) {
		return s.welcome(), nil
	}

	end, err := s.beginJoin(from, req.Addr, known)
	if err != nil {
		return api.Welcome{}, err
	}
	defer end()
	if _, err := req.Voucher.Open(s.Self.Network(), from.ID); err != nil && len(req.Voucher) > 0 {
		return api.Welcome{}, rpc.Errorf(rpc.Denied, "%v", err)
	}
	reply, reached, err := s.callBack(from, req.Addr, known)
	if err != nil {
		return api.Welcome{}, err
	}
	applicant.Machine = machineAt(reached)
	if starting {
		err = s.joins.admitSeatless(s.View(), applicant.Machine)
	} else {
		err = s.joins.admitChange(from.ID, time.Now())
	}
	if err != nil {
		return api.Welcome{}, err
	}
	ctx := s.Tasks.Context()
	// Before anything is written, so that a catalog that is behind knows it first.
	if err = s.generation.CheckMark(ctx, applicant, reply); err == nil {
		err = s.enrol(ctx, applicant, starting)
	}
	if err != nil {
		return api.Welcome{}, s.Unavailable()
	}
	s.Log.Info("host joined", "host", from.ID.Short(), "addr", req.Addr, "region", req.Region)
	return s.welcome(), nil
}

// noteRevoked records as gone a revoked host that the catalog lacks, since a lost one may have had its shelves, which
// are still read from. A record that exists is left alone, or whoever stole the key could lead readers away from them.
func (s *Service) noteRevoked(from rpc.Caller, addr string) {
	if _, enrolled := s.Catalog.HostByID(from.ID); enrolled || s.View().Session == 0 {
		return
	}
	end, err := s.beginJoin(from, addr, catalog.Host{})
	if err != nil {
		return
	}
	defer end()
	ctx, peer, now := s.Tasks.Context(), rpc.Peer{ID: from.ID, Addr: addr}, time.Now().UnixMilli()
	calling := rpc.WithDialCheck(ctx, func(target netip.Addr) bool { return mayCallBack(from.IP, target) })
	held, err := node.Ask(calling, s.Node, s.Deadline.Grace(), api.Inventory, peer, api.InventoryRequest{WithTrash: true})
	if err == nil && len(held) > 0 {
		err = s.enrol(ctx, catalog.Host{Peer: peer, Standing: api.Gone, SinceMS: now, JoinedMS: now}, false)
	}
	if err != nil {
		s.Log.Debug("cannot record a revoked host", "host", from.ID.Short(), "addr", addr, "error", err)
	}
}

// followForReaders calls back a host that has changed its address while this keeper cannot write, since reads go on.
// It refuses nobody: this catalog may be old, and the host must go on to ask the other keepers.
func (s *Service) followForReaders(from rpc.Caller, addr string) {
	known, enrolled := s.Catalog.HostByID(from.ID)
	if !enrolled || known.Standing == api.Banned || s.table.readersAddr(known) == addr {
		return
	}
	if end, err := s.beginJoin(from, addr, known); err == nil {
		defer end()
		_, _, _ = s.callBack(from, addr, known)
	}
}

// beginJoin refuses a call back that is over the limits. Otherwise end must be called. A new host has the zero record.
func (s *Service) beginJoin(from rpc.Caller, addr string, known catalog.Host) (end func(), _ error) {
	caller, hasSeats := node.MachineOf(from.IP, addr), known.Peer.ID == from.ID && s.Catalog.ShelfCount(known.Num) > 0
	if err := s.joins.admitCallBack(caller, time.Now()); err != nil {
		return nil, err
	} else if hasSeats {
		caller = from.ID.String()
	}
	return s.joins.beginJoin(caller, hasSeats)
}

// callBack pings a host at the address that it gives. If a known host answers, readers are sent
// there from then on, whether or not the catalog can be written.
func (s *Service) callBack(from rpc.Caller, addr string, known catalog.Host) (reply api.PingReply, reached netip.Addr, err error) {
	// A slow host has the grace to answer, though it gives up on its own call sooner.
	ctx, peer := s.Tasks.Context(), rpc.Peer{ID: from.ID, Addr: addr}
	calling := rpc.WithDialCheck(ctx, func(target netip.Addr) bool { return mayCallBack(from.IP, target) })
	reply, err = node.Ask(rpc.WithReached(calling, &reached), s.Node, s.Deadline.Grace(), api.PingForMark, peer, api.PingRequest{AskMark: true})
	if err != nil {
		s.Log.Debug("cannot call a host back", "host", from.ID.Short(), "addr", addr, "error", err)
		return reply, reached, api.NoCallBack(addr)
	}
	if known.Peer.ID == from.ID && s.runsElsewhere(ctx, known, addr, reply.Boot) {
		return reply, reached, rpc.Errorf(rpc.Denied, "another host with this key is running at %s, so one folder is a copy of the other. "+
			"Stop one of the two; a second host needs an empty folder", known.Peer.Addr)
	}
	s.table.noteCallBack(known.Num, peer)
	return reply, reached, nil
}

// runsElsewhere reports whether another process answers with a host's key at the address that it wants to leave. Two
// that took turns would each be given slots, and be asked for those of the other.
func (s *Service) runsElsewhere(ctx context.Context, known catalog.Host, addr string, boot uint64) bool {
	if known.Peer.Addr == addr || s.View().Host(known.Num).Status.Standing == api.Silent {
		return false
	}
	reply, err := node.Ask(ctx, s.Node, s.Deadline.QuickCallTimeout(), api.Ping, known.Peer, api.PingRequest{})
	return err == nil && reply.Boot != boot
}

// refusal returns the reason why a banned or dismissed host may not join, or nil.
func (s *Service) refusal(h catalog.Host, starting bool) error {
	switch offence, dismissed := h.Offences.Dismissal(s.Deadline, time.Now()); {
	case h.Standing == api.Banned:
		return rpc.Errorf(rpc.Denied, "this host is banned: it was caught giving wrong bytes %d times", h.Offences[judge.Lie].Count)
	case starting && dismissed:
		return rpc.Errorf(rpc.Denied, "this host was dismissed after one %v too many; "+
			"check its link and disk. It may join again after %v", offence, s.Deadline.Day())
	}
	return nil
}

func (s *Service) enrol(ctx context.Context, applicant catalog.Host, starting bool) error {
	ctx, cancel := context.WithTimeout(ctx, s.Deadline.CallTimeout())
	defer cancel()
	known, enrolled := s.Catalog.HostByID(applicant.Peer.ID)
	if !enrolled {
		_, err := s.Catalog.AddHost(ctx, applicant)
		return err
	}
	_, err := s.Catalog.UpdateHost(ctx, known.Num, func(h *catalog.Host) error {
		if h.Peer.ID != applicant.Peer.ID {
			return catalog.ErrConflict // its number has just gone to a newcomer
		}
		h.Peer, h.Region, h.Machine = applicant.Peer, applicant.Region, applicant.Machine
		h.Voucher = applicant.Voucher
		if starting && h.Standing == api.Gone {
			h.Standing, h.SinceMS, h.JoinedMS, h.Keeper = api.Good, applicant.SinceMS, applicant.JoinedMS, identity.ID{}
		}
		return nil
	})
	return err
}

// A scope is how far an address can be reached from.
type scope int

const (
	nowhere scope = iota // not one machine's address
	thisMachine
	thisLink
	privateNetwork
	internet
)

// sharedSpace is what carriers and overlay networks number their private sides from.
var sharedSpace = netip.MustParsePrefix("100.64.0.0/10")

func scopeOf(ip netip.Addr) scope {
	switch ip = ip.Unmap(); {
	case ip.IsLoopback():
		return thisMachine
	case ip.IsLinkLocalUnicast():
		return thisLink
	case ip.IsPrivate() || sharedSpace.Contains(ip):
		return privateNetwork
	case ip.IsGlobalUnicast():
		return internet
	}
	return nowhere
}

// machineAt names what placement takes for one machine: where a host was reached, since a call
// can be made from anywhere. Public addresses are rented by the subnet. A test bed's are private.
func machineAt(ip netip.Addr) string {
	if scopeOf(ip) != internet {
		return node.MachineOf(ip, "")
	}
	bits := 24
	if ip.Is6() {
		bits = 32
	}
	subnet, _ := ip.Prefix(bits)
	return subnet.String()
}

// followName corrects the machine of a host that goes by a name, which it can point elsewhere once it has joined.
func (s *Service) followName(h catalog.Host, reached netip.Addr) {
	machine := machineAt(reached)
	if _, err := netip.ParseAddrPort(h.Peer.Addr); err != nil && machine != h.Machine {
		s.changeHost(h, func(h *catalog.Host) { h.Machine = machine }, "host's name leads to another machine", "machine", machine)
	}
}

// mayCallBack reports whether a caller may have the keeper dial an address: only one
// that is no more private than its own, which it could have dialled itself.
func mayCallBack(caller, target netip.Addr) bool {
	return scopeOf(target) >= max(scopeOf(caller), thisMachine)
}
