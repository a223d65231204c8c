package members

import (
	"context"
	"errors"
	"net/netip"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// otherFamilyWait is how long a call back over one version of IP may go on once the other has been answered.
// Firewalls often drop inbound IPv6, and that must not use up the time that a host allows for its join.
// An address that was only slow is recorded when the host next joins.
const otherFamilyWait = 2 * time.Second

// answer is what came of calling a host back.
type answer struct {
	peer    rpc.Peer // has only the addresses that answered
	machine string
	reply   api.PingReply
}

// callBack pings a host at the addresses that it gives. If a known host answers, readers are sent
// there from then on, whether or not the catalog can be written.
func (s *Service) callBack(from rpc.Caller, req api.JoinRequest, known catalog.Host) (answer, error) {
	ctx := s.Tasks.Context()
	a, err := s.callEachFamily(ctx, from, req)
	if err != nil {
		s.Log.Debug("cannot call a host back", "host", from.ID.Short(), "addr", req.Addr, "error", err)
		return answer{}, api.NoCallBack(req.Addr)
	}
	// A record without IPv4 would move the host's shelves, which no outage shorter than the grace may do.
	if s.pingFamily(known) == rpc.IPv4 && (catalog.Host{Machine: a.machine}).Family() == rpc.IPv6 && s.heardWithinGrace(known) {
		return answer{}, api.NoCallBack(req.Addr)
	}
	if known.Peer.ID == from.ID && s.runsElsewhere(ctx, known, a.peer.Addr, a.reply.Boot) {
		return answer{}, rpc.Errorf(rpc.Denied, "another host with this key is running at %s, so one folder is a copy of the other. "+
			"Stop one of the two; a second host needs an empty folder", known.Peer.Addr)
	}
	s.table.noteCallBack(known.Num, a.peer)
	return a, nil
}

// callEachFamily pings a host over IPv4 and IPv6 at once, and fails if neither is answered. The host's machine
// goes by IPv4 if that is answered, so a second address gives it no choice of subnet.
func (s *Service) callEachFamily(ctx context.Context, from rpc.Caller, req api.JoinRequest) (answer, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var calls [2]struct {
		reached netip.AddrPort
		reply   api.PingReply
		err     error
	}
	claimed, ok := dialable(from, req)
	if !ok {
		return answer{}, errors.New("the address is more private than the caller's")
	}
	task.Each(len(calls), func(i int) {
		c := &calls[i]
		calling := rpc.WithReached(rpc.WithFamily(ctx, []rpc.Family{rpc.IPv4, rpc.IPv6}[i]), &c.reached)
		// A slow host has the grace to answer, though it gives up on its own call sooner.
		if c.reply, c.err = node.Ask(calling, s.Node, s.Deadline.Grace(), api.PingForMark, claimed, api.PingRequest{AskMark: true}); c.err == nil {
			time.AfterFunc(otherFamilyWait, cancel)
		}
	})
	best, other := calls[0], calls[1]
	if best.err != nil {
		best, other = other, best
	}
	if best.err != nil {
		return answer{}, errors.Join(other.err, best.err)
	}
	a := answer{claimed, machineAt(best.reached.Addr()), best.reply}
	if claimed.Named() {
		a.peer.Alt = altOfName(best.reached)
	} else if claimed.Alt != "" && (other.err != nil || other.reply.Boot != best.reply.Boot) {
		a.peer.Addr, a.peer.Alt = best.reached.String(), ""
	}
	return a, nil
}

// dialable returns those of a host's claimed addresses that it may have others dial, and false if there is none.
// An IP address is checked here, once. A name gets a limit, which every node checks at every dial.
func dialable(from rpc.Caller, req api.JoinRequest) (rpc.Peer, bool) {
	peer := rpc.Peer{ID: from.ID, Addr: req.Addr}
	if peer.Named() {
		peer.MinScope = minScopeFor(from.IP)
		return peer, true
	}
	peer.Addr = ""
	for _, addr := range []string{req.Alt, req.Addr} {
		if at, err := netip.ParseAddrPort(addr); err == nil && mayCallBack(from.IP, at.Addr()) {
			peer.Addr, peer.Alt = addr, peer.Addr
		}
	}
	return peer, peer.Addr != ""
}

// recorded reports whether a host's record has all that calling back its claimed addresses could give.
func (s *Service) recorded(known catalog.Host, from rpc.Caller, req api.JoinRequest) bool {
	at := known.Peer
	if (at.Named() || at.Alt != "") && !s.heardWithinGrace(known) {
		return false // It may have lost one family, and still answer over the other.
	} else if at.Named() {
		return at.Addr == req.Addr && known.Family() != rpc.IPv6 && at.MinScope != rpc.NoScope && at.MinScope <= minScopeFor(from.IP)
	}
	return at.Addr == req.Addr && at.Alt == req.Alt
}

func (s *Service) heardWithinGrace(h catalog.Host) bool {
	return time.Since(s.View().Host(h.Num).StatusAt) < s.Deadline.Grace()
}

// minScopeFor returns the most private kind of address that a caller may have others dial: its own kind,
// which it could have dialled itself.
func minScopeFor(caller netip.Addr) rpc.Scope { return max(rpc.ScopeOf(caller), rpc.ThisMachine) }

func mayCallBack(caller, target netip.Addr) bool { return rpc.ScopeOf(target) >= minScopeFor(caller) }

// altOfName returns the second address of a host that goes by a name: the public one that the name led to.
// On the host's own network the name may lead to a private address, which its neighbours may not dial.
func altOfName(reached netip.AddrPort) string {
	if rpc.ScopeOf(reached.Addr()) != rpc.Internet {
		return ""
	}
	return reached.String()
}

// machineAt names what placement takes for one machine: where a host was reached, since a call
// can be made from anywhere. Public addresses are rented by the subnet. A test bed's are private.
func machineAt(ip netip.Addr) string {
	if rpc.ScopeOf(ip) != rpc.Internet {
		return node.MachineOf(ip, "")
	}
	bits := 24
	if ip.Is6() {
		bits = 32
	}
	subnet, _ := ip.Prefix(bits)
	return subnet.String()
}

// followName corrects the record of a host that goes by a name, which it can point elsewhere once it has joined.
// An answer over IPv6 says nothing of a machine that goes by IPv4.
func (s *Service) followName(h catalog.Host, reached netip.AddrPort) {
	if !h.Peer.Named() || h.Family() == rpc.IPv4 && reached.Addr().Is6() {
		return
	}
	if machine, alt := machineAt(reached.Addr()), altOfName(reached); machine != h.Machine || alt != h.Peer.Alt {
		s.changeHost(h, func(h *catalog.Host) { h.Machine, h.Peer.Alt = machine, alt }, "host's name leads to another address", "addr", reached)
	}
}
