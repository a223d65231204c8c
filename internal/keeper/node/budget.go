package node

import (
	"net"
	"net/netip"
	"slices"

	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// The most calls that a keeper has open to hosts, and the most bytes of large replies
// that it reads from them at once. With maxIdle and maxCallers, the calls fit a limit
// of 20,000 open files.
const (
	holderCalls, holderBytes     = 3072, 384 << 20
	strangerCalls, strangerBytes = 768, 64 << 20
)

// callBudget bounds all of a keeper's calls to hosts. Keys are free and seats are
// not, so hosts with seats have a part of it that no other key can use.
type callBudget struct{ holders, strangers *rpc.Budget }

func newCallBudget(cfg *Config) callBudget {
	minAge := cfg.Settings.Deadline.BudgetWait()
	return callBudget{
		rpc.NewBudget(cfg.Connections(holderCalls), holderBytes, minAge),
		rpc.NewBudget(cfg.Connections(strangerCalls), strangerBytes, minAge),
	}
}

// MaxLongPolls returns how many calls may be waiting for rebuilds to end. The rest of the budget is left for pings, challenges and orders.
func (c *Config) MaxLongPolls() int { return c.Connections(holderCalls) / 2 }

// MaxNewOrders returns how many orders to rebuild may be waiting for their answers.
func (c *Config) MaxNewOrders() int { return c.Connections(holderCalls / 12) }

// Connections scales one of a keeper's limits on connections down to its descriptors. Some must
// always be left for files, since etcd stops for good at the first that it cannot open.
func (c *Config) Connections(usual int) int {
	const enough, reserved, fewest = 20_000, 160, 4
	if c.OpenFiles == 0 || c.OpenFiles >= enough {
		return usual
	}
	return max(fewest, usual*(c.OpenFiles-reserved)/(enough-reserved))
}

// PayerOf charges a call to a host with seats to that host, and one to any other
// key to the machine that is called. Calls to keepers are not limited.
func (n *Node) PayerOf(to rpc.Peer) rpc.Payer {
	if slices.ContainsFunc(n.View().Keepers, func(keeper catalog.Keeper) bool { return keeper.Peer == to }) {
		return rpc.Payer{}
	}
	if h, ok := n.Catalog.HostByID(to.ID); ok && h.Peer == to && n.Catalog.ShelfCount(h.Num) > 0 {
		return rpc.Payer{Budget: n.budget.holders, Name: string(to.ID[:])}
	}
	machine, _, _ := net.SplitHostPort(to.Addr)
	if ip, err := netip.ParseAddr(machine); err == nil {
		machine = MachineOf(ip, to.Addr)
	}
	return rpc.Payer{Budget: n.budget.strangers, Name: machine}
}

// MachineOf names the machine that a call came from. One IPv6 machine has a
// whole /64 to choose its addresses in. Our own machine may call us over
// loopback, and must not count as another than the one that other keepers see.
func MachineOf(ip netip.Addr, advertised string) string {
	if public, err := netip.ParseAddrPort(advertised); err == nil && ip.IsLoopback() && !public.Addr().IsLoopback() {
		ip = public.Addr().Unmap()
	}
	if ip.Is6() {
		prefix, _ := ip.Prefix(64)
		return prefix.String()
	}
	return ip.String()
}
