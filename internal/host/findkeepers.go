package host

import (
	"context"
	"slices"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// learnWelcome is [Host.learn] with the keepers that rest too, since they may be all that are left later.
func (h *Host) learnWelcome(welcome api.Welcome) {
	_ = h.state.adopt(welcome.Set) // so that none of them is dropped as a stranger. A false set is warned of below.
	h.keepers.Learn(welcome.Keepers, welcome.Resting...)
	h.learn(welcome.Set, welcome.Keepers)
}

// searchForKeepers is for a host whose keepers may all have been replaced while it was off. The new ones
// call no host that is gone and has no seat, nor one that has never joined.
func (h *Host) searchForKeepers(ctx context.Context) {
	hosts := slices.Clone(h.cfg.Hosts)
	for _, saved := range *h.roster.pages.Load() {
		page, _ := saved.signed.Peek() // It was checked when it came.
		hosts = append(hosts, page.Hosts...)
	}
	hosts = slices.DeleteFunc(hosts, func(p rpc.Peer) bool { return p.ID == h.cfg.Self.ID() })
	ctx, cancel := context.WithTimeout(ctx, 2*h.joinTimeout()) // The host makes no try to join meanwhile.
	defer cancel()
	h.keepers.FindThrough(ctx, hosts, api.ScopeOfKeepers(h.cfg.Keepers), h.joinTimeout())
}
