package node

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"

	"golang.org/x/sync/semaphore"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// The most calls that a keeper has open to hosts, and the most bytes of large replies
// that it reads from them at once. With minIdle and maxCallers, the calls fit a limit
// of 20,000 open files, and leave 1,300 for calls to keepers and for connections that are closing.
const (
	heartbeats, heartbeatBytes   = 1536, 64 << 20
	ownCalls, ownBytes           = 2560, 320 << 20
	holderCalls, holderBytes     = 2048, 128 << 20
	pollCalls, pollBytes         = 3072, 64 << 20
	silentCalls, silentBytes     = 1024, 64 << 20
	strangerCalls, strangerBytes = 768, 64 << 20
	readProbes                   = 192 // as many as the checks that package audit runs at once
)

// minIdle is the room for idle connections while every budget is full. They also borrow the
// descriptors that calls are not using, since a call on a new connection costs as much as fifteen on a kept one.
const minIdle = 1_300

// idleBytes bounds their memory, however many descriptors there are. One takes 9 to 49 KiB.
const idleBytes = 512 << 20

// usualOpenFiles is the limit on descriptors that a keeper's limits on connections are made to fit.
const usualOpenFiles = 20_000

// furtherFiles returns the descriptors beyond the usual.
func (c *Config) furtherFiles() int { return min(max(0, c.OpenFiles-usualOpenFiles), 1<<20) }

// ownHolders returns this keeper's share of the hosts that have seats. Free keys do not raise it.
func (n *Node) ownHolders() int {
	v := n.View()
	return int(v.Holdings.Hosts) / max(1, len(v.Working))
}

// FurtherCallers returns the room for a connection from each of this keeper's hosts, which measure their links against it.
func (n *Node) FurtherCallers() int { return min(n.furtherFiles()/4, n.ownHolders()) }

func (n *Node) mostIdle() int {
	return n.Connections(minIdle+heartbeats+ownCalls+holderCalls+pollCalls+silentCalls+strangerCalls) + n.furtherFiles()
}

func (n *Node) idleRoom() int {
	b := n.budget
	unused := b.pings.Unused() + b.own.Unused() + b.holders.Unused() + b.polls.Unused() + b.silent.Unused() + b.strangers.Unused()
	return n.Connections(minIdle) + unused + n.furtherFiles() - n.FurtherCallers()
}

// CheckOpenFiles says if the keeper has too few descriptors to stay connected to the hosts that it calls in a storm: its own, and up
// to three times as many that rebuild its groups' shelves.
func (n *Node) CheckOpenFiles() error {
	own := n.ownHolders()
	called := min(4*own, int(n.View().Holdings.Hosts))
	if n.OpenFiles == 0 || called <= n.mostIdle()-n.FurtherCallers() {
		return nil
	}
	return fmt.Errorf("keeper %s may open only %d files, too few to stay connected to its hosts, so a large repair would slow its proofs and stores; raise its limit to %d",
		n.Addr, n.OpenFiles, usualOpenFiles+own+called)
}

// callBudget bounds all of a keeper's calls to hosts. It is in parts, so that no work can crowd out the calls
// by which hosts are judged. Keys are free and seats are not, so hosts with seats share no part with other keys.
type callBudget struct {
	pings     *rpc.Budget         // see [Node.ForHeartbeat]
	own       *rpc.Budget         // this keeper's hosts with seats: mostly challenges and inventories
	holders   *rpc.Budget         // other keepers' hosts with seats: mostly orders, first proofs and stores
	polls     *rpc.Budget         // see [Node.ForPoll]
	silent    *rpc.Budget         // hosts with seats that answer no ping. Calls pile up at each, and would fill any budget
	strangers *rpc.Budget         // any other key
	reads     *semaphore.Weighted // see [Node.BeginReadProbe]
}

func newCallBudget(cfg *Config) callBudget {
	d := cfg.Settings.Deadline
	// To end a ping makes its host seem silent, and to end an order wastes a rebuild. So a host that is only slow gets time to answer those.
	patient := 2 * d.BudgetWait()
	return callBudget{
		pings:     rpc.NewBudget(cfg.Connections(heartbeats), heartbeatBytes, patient),
		own:       rpc.NewBudget(cfg.Connections(ownCalls), ownBytes, d.BudgetWait()),
		holders:   rpc.NewBudget(cfg.Connections(holderCalls), holderBytes, patient),
		polls:     rpc.NewBudget(cfg.Connections(pollCalls), pollBytes, patient),
		silent:    rpc.NewBudget(cfg.Connections(silentCalls), silentBytes, d.BudgetWait()),
		strangers: rpc.NewBudget(cfg.Connections(strangerCalls), strangerBytes, d.BudgetWait()),
		reads:     semaphore.NewWeighted(int64(cfg.Connections(readProbes))),
	}
}

// ForHeartbeat returns the context in which to ping one of this keeper's hosts. Each host that has
// frozen may have dozens of challenges open, and those must neither delay nor end the pings of others.
func (n *Node) ForHeartbeat(ctx context.Context, host catalog.Host) context.Context {
	return n.ifSeated(ctx, host, n.budget.pings, rpc.Spare)
}

// ForPoll returns the context in which to ask a host how its rebuild is going. A storm has thousands of
// such calls open, and no proof, order or store may wait behind them.
func (n *Node) ForPoll(ctx context.Context, host catalog.Host) context.Context {
	return n.ifSeated(ctx, host, n.budget.polls, rpc.Polled)
}

// ForProbe returns the context in which to ping a host that another keeper finds silent. A wait
// among the calls that pile up at silent hosts would pass for a miss.
func (n *Node) ForProbe(ctx context.Context, to rpc.Peer) context.Context {
	if host, ok := n.Catalog.HostByID(to.ID); ok && host.Peer == to {
		return n.ifSeated(ctx, host, n.budget.holders, rpc.Spare)
	}
	return ctx
}

func (n *Node) ifSeated(ctx context.Context, host catalog.Host, budget *rpc.Budget, claim rpc.Claim) context.Context {
	if n.Catalog.ShelfCount(host.Num) == 0 {
		return ctx
	}
	return rpc.WithBudget(ctx, budget, claim)
}

// BeginReadProbe waits for room for a read probe, and then end must be called. The probe's calls need no [Node.PayerOf]:
// a budget that is full ends slow calls, and a read that the keeper ended would count as one that its host had failed.
func (n *Node) BeginReadProbe(ctx context.Context) (end func(), _ error) {
	return func() { n.budget.reads.Release(1) }, n.budget.reads.Acquire(ctx, 1)
}

// MaxLongPolls returns how many calls may be waiting for rebuilds to end. The rest of their budget is left for the polls that do not wait.
func (c *Config) MaxLongPolls() int { return c.Connections(pollCalls) / 2 }

// MaxNewOrders returns how many orders to rebuild may be waiting for their answers.
func (c *Config) MaxNewOrders() int { return c.Connections(holderCalls / 8) }

// Connections scales one of a keeper's limits on connections down to its descriptors. Some must
// always be left for files, since etcd stops for good at the first that it cannot open.
func (c *Config) Connections(usual int) int {
	const reserved, fewest = 160, 4
	if c.OpenFiles == 0 || c.OpenFiles >= usualOpenFiles {
		return usual
	}
	return max(fewest, usual*(c.OpenFiles-reserved)/(usualOpenFiles-reserved))
}

// PayerOf charges a call to a host with seats to that host, and one to any other
// key to the machine that is called. Calls to keepers are not limited.
func (n *Node) PayerOf(to rpc.Peer) rpc.Payer {
	v := n.View()
	if slices.ContainsFunc(v.Keepers, func(keeper catalog.Keeper) bool { return keeper.Peer == to }) {
		return rpc.Payer{}
	}
	if h, ok := n.Catalog.HostByID(to.ID); ok && h.Peer == to && n.Catalog.ShelfCount(h.Num) > 0 {
		if host := v.Host(h.Num); host.Status.Standing == api.Silent && !host.Status.OnlySlow && !host.Status.Reached {
			return rpc.Payer{Budget: n.budget.silent, Name: string(to.ID[:])}
		} else if host.Keeper == n.ID() {
			return rpc.Payer{Budget: n.budget.own, Name: string(to.ID[:]), Claim: rpc.Regular}
		}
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
