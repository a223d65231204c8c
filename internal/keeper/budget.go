package keeper

import (
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/settings"
	"github.com/ferrowood/holdfast/internal/wire"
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
type callBudget struct{ holders, strangers *wire.Budget }

func newCallBudget(d settings.Deadline) callBudget {
	patience := max(d.Beat(), time.Second)
	return callBudget{wire.NewBudget(holderCalls, holderBytes, patience), wire.NewBudget(strangerCalls, strangerBytes, patience)}
}

// payerOf charges a call to a host with seats to that host, and one to any other
// key to the machine that is called. Calls to keepers are not limited.
func (k *Keeper) payerOf(to wire.Peer) wire.Payer {
	if slices.ContainsFunc(k.view.Load().Keepers, func(keeper catalog.Keeper) bool { return keeper.Peer == to }) {
		return wire.Payer{}
	}
	if h, ok := k.catalog.HostByID(to.ID); ok && h.Peer == to && k.catalog.ShelfCount(h.Num) > 0 {
		return wire.Payer{Budget: k.budget.holders, Name: string(to.ID[:])}
	}
	machine, _, _ := net.SplitHostPort(to.Addr)
	if ip, err := netip.ParseAddr(machine); err == nil {
		machine = machineOf(ip, to.Addr)
	}
	return wire.Payer{Budget: k.budget.strangers, Name: machine}
}
