package keeper

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/judge"
	"github.com/ferrowood/holdfast/internal/wire"
)

func (k *Keeper) hello(_ context.Context, from wire.Caller, _ wire.None) (wire.Welcome, error) {
	w := k.welcome()
	w.Seen = from.IP.String()
	return w, nil
}

func (k *Keeper) welcome() wire.Welcome {
	v, w := k.view.Load(), wire.Welcome{Set: k.cfg.Self.Trust().SignedSet(), Settings: k.cfg.Settings}
	for _, keeper := range v.Keepers {
		if slices.Contains(v.Working, keeper.Peer.ID) {
			w.Keepers = append(w.Keepers, keeper.Peer)
		}
	}
	return w
}

// maxLabel bounds what a stranger can have written into the catalog.
const maxLabel = 128

// join enrols a host, or follows it to a new address.
func (k *Keeper) join(_ context.Context, from wire.Caller, req wire.JoinRequest) (wire.Welcome, error) {
	if _, _, err := net.SplitHostPort(req.Addr); err != nil || len(req.Addr) > maxLabel || len(req.Region) > maxLabel {
		return wire.Welcome{}, wire.Errorf(wire.Usage, "a host's address must be host:port, and it and the region at most %d bytes", maxLabel)
	}
	if k.view.Load().Session == 0 {
		return wire.Welcome{}, k.unavailable()
	}
	applicant := catalog.Host{
		Peer: wire.Peer{ID: from.ID, Addr: req.Addr}, Region: req.Region, Machine: machineOf(from.IP, req.Addr),
		Standing: wire.Good, SinceMS: time.Now().UnixMilli(),
	}
	known, enrolled := k.catalog.HostByID(from.ID)
	// One that is gone and still has shelves must prove them to be good again.
	starting := !enrolled || known.Standing == wire.Gone && k.catalog.ShelfCount(known.Num) == 0
	if err := k.refusal(known, starting); err != nil {
		k.startClearing(known)
		return wire.Welcome{}, err
	}
	if !starting && known.Peer == applicant.Peer && known.Region == applicant.Region {
		return k.welcome(), nil
	}

	if err := k.joins.admitCallBack(applicant.Machine, time.Now()); err != nil {
		return wire.Welcome{}, err
	}
	// A slow host has the grace to answer, though it gives up on its own call sooner.
	ctx := k.chores.ctx
	calling := wire.WithDialCheck(ctx, func(target netip.Addr) bool { return mayCallBack(from.IP, target) })
	vitals, err := ask(calling, k, k.deadline.Grace(), wire.PingForMark, applicant.Peer, wire.PingRequest{AskMark: true})
	if err != nil {
		k.log.Debug("cannot call a host back", "host", from.ID.Short(), "addr", req.Addr, "error", err)
		return wire.Welcome{}, wire.NoCallBack(req.Addr)
	}
	if starting {
		err = k.joins.admitSeatless(k.view.Load(), applicant.Machine)
	} else {
		err = k.joins.admitChange(from.ID, time.Now())
	}
	if err != nil {
		return wire.Welcome{}, err
	}
	// Before anything is written, so that a catalog that is behind knows it first.
	if err = k.checkMemory(ctx, applicant, vitals); err == nil {
		err = k.enrol(ctx, applicant, starting)
	}
	if err != nil {
		return wire.Welcome{}, k.unavailable()
	}
	k.log.Info("host joined", "host", from.ID.Short(), "addr", req.Addr, "region", req.Region)
	return k.welcome(), nil
}

// refusal says why a host that was sent away may not come back, if it may not.
func (k *Keeper) refusal(h catalog.Host, starting bool) error {
	switch {
	case h.Standing == wire.Banned:
		return wire.Errorf(wire.Denied, "this host is banned: it was caught giving wrong bytes %d times", h.Strikes)
	case starting && h.Convictions >= judge.DismissAt && judge.OnProbation(k.deadline, h.Convictions, time.Since(time.UnixMilli(h.ConvictedMS))):
		return wire.Errorf(wire.Denied, "this host was dismissed because it failed its readers again and again; check its link and disk. It may join again after %v", k.deadline.Day())
	}
	return nil
}

func (k *Keeper) enrol(ctx context.Context, applicant catalog.Host, starting bool) error {
	ctx, cancel := context.WithTimeout(ctx, k.patience())
	defer cancel()
	known, enrolled := k.catalog.HostByID(applicant.Peer.ID)
	if !enrolled {
		_, err := k.catalog.AddHost(ctx, applicant)
		return err
	}
	_, err := k.catalog.UpdateHost(ctx, known.Num, func(h *catalog.Host) error {
		if h.Peer.ID != applicant.Peer.ID {
			return catalog.ErrConflict // its number has just gone to a newcomer
		}
		h.Peer, h.Region, h.Machine = applicant.Peer, applicant.Region, applicant.Machine
		if starting && h.Standing == wire.Gone {
			h.Standing, h.SinceMS, h.Keeper = wire.Good, applicant.SinceMS, identity.ID{}
		}
		return nil
	})
	return err
}

// machineOf names the machine that a call came from. One IPv6 machine has a
// whole /64 to choose its addresses in. Our own machine may call us over
// loopback, and must not count as another than the one that other keepers see.
func machineOf(ip netip.Addr, advertised string) string {
	if public, err := netip.ParseAddrPort(advertised); err == nil && ip.IsLoopback() && !public.Addr().IsLoopback() {
		ip = public.Addr().Unmap()
	}
	if ip.Is6() {
		prefix, _ := ip.Prefix(64)
		return prefix.String()
	}
	return ip.String()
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

// mayCallBack reports whether a caller may have the keeper dial an address: only one
// that is no more private than its own, which it could have dialled itself.
func mayCallBack(caller, target netip.Addr) bool {
	return scopeOf(target) >= max(scopeOf(caller), thisMachine)
}
