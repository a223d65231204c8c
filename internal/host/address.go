package host

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/host/nat"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// helloIPv4Timeout is what a dead IPv4 link adds to the join of a host that has IPv6.
const helloIPv4Timeout = minJoinTimeout / 2

// locate returns the host's addresses, and the version of IP to join over. That is IPv4 if it leads to a keeper:
// only a keeper that is called over IPv4 sees the outside of the host's router, and is sure to be able to call that back.
func (h *Host) locate(ctx context.Context, rankKey []byte) (nat.Address, rpc.Family, error) {
	if h.cfg.Locate == nil {
		return nat.Address{Addr: h.cfg.Addr, Advice: "open that port"}, rpc.AnyFamily, nil
	}
	seen, err := h.seenAs(ctx, rankKey, h.joinTimeout())
	if err != nil && rpc.CodeOf(err) != rpc.Denied { // A revoked host is still read from, so it goes on to say where it is.
		return nat.Address{}, rpc.AnyFamily, err
	}
	family := rpc.AnyFamily
	if rpc.FamilyOf(seen) == rpc.IPv6 {
		if seen4, err := h.seenAs(rpc.WithFamily(ctx, rpc.IPv4), rankKey, helloIPv4Timeout); err == nil {
			seen, family = seen4, rpc.IPv4
		}
	}
	address, err := h.cfg.Locate(ctx, seen, h.keepers.Ranked(nil))
	return address, family, err
}

// seenAs returns the address that a keeper sees the host call from. It is zero if the keeper does not say.
func (h *Host) seenAs(ctx context.Context, rankKey []byte, timeout time.Duration) (netip.Addr, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	welcome, err := api.AskPatiently(ctx, h.keepers, rankKey, min(h.deadline().Beat(), timeout/4), api.Hello, rpc.None{})
	seen, _ := netip.ParseAddr(welcome.Seen)
	return seen, err
}

// nextAddressCheck returns when to join again although pings come, or nil for never. Pings test one address,
// so they do not show that the other has changed, or has begun to work.
func (h *Host) nextAddressCheck() <-chan time.Time {
	if h.cfg.Locate == nil {
		return nil
	}
	wait := time.Duration(h.deadline())
	if h.addressIsUnfit() { // Its shelves are moving meanwhile.
		wait = h.deadline().Grace() / 2
	}
	return time.After(wait/2 + rand.N(wait))
}

func (h *Host) addressIsUnfit() bool {
	h.contact.mu.Lock()
	defer h.contact.mu.Unlock()
	return h.contact.unfit.what != ""
}

// unfitAddress returns why the keepers give no new files to a host at an address, or zero.
func unfitAddress(w api.Welcome, address nat.Address) problem {
	switch {
	case w.NeedsPublicAddr:
		return problem{
			what: "the keepers reach this host at a private address, which readers outside its network cannot call, so it gets shelves only as a last resort",
			advice: "give a public IP address and port that lead to it with --advertise, in place of " + address.Addr +
				". If every reader is inside, the network's admin can run `holdfast scope private`",
		}
	case w.NeedsIPv4:
		return problem{what: "the keepers can call this host only over IPv6, which not every reader has, so it gets shelves only as a last resort", advice: address.Advice}
	}
	return problem{}
}
