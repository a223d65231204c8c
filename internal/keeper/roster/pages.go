package roster

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// maxOwnHosts is the most hosts, on average, whose own page is the same. As each host is also named on one
// other page, a page has twice as many, which is half of [api.MaxRosterPage].
const maxOwnHosts = 64

// layout says on which pages a host is named. It goes by the host's key, and by its number and time of joining, which
// the keepers choose. So it is hard to aim a host at a page. A host that joins or leaves changes only its two pages.
type layout struct{ pages uint64 } // a power of two, so that it seldom changes

func layoutFor(hosts int) layout {
	return layout{1 << bits.Len(uint(max(hosts-1, 0)/maxOwnHosts))}
}

// pagesOf returns the page that a host is given, and a second one that names it. Both are as good as random. So hosts
// that leave together leave every page some others, and a reader gets from any page to any other in a few steps.
func (l layout) pagesOf(h *view.Host) (own, other int) {
	draw := rand.NewPCG(binary.BigEndian.Uint64(h.Record.Peer.ID[:]), uint64(h.Record.Joined)<<20^uint64(h.Num))
	first, step := draw.Uint64(), 1+draw.Uint64()%max(l.pages-1, 1)
	return int(first % l.pages), int((first + step) % l.pages)
}

// listed returns the hosts that may have a slot to serve, with the most dependable first. Those that a
// stranger can make for nothing come last: guests that have no seat.
func listed(v *view.View) (hosts []*view.Host) {
	for h := range v.All() {
		if !h.Retired() || h.Shelves > 0 || h.Reachable() {
			hosts = append(hosts, h)
		}
	}
	slices.SortFunc(hosts, func(a, b *view.Host) int {
		return cmp.Or(cmp.Compare(rankOf(a), rankOf(b)), cmp.Compare(a.Record.Joined, b.Record.Joined), cmp.Compare(a.Num, b.Num))
	})
	return hosts
}

const (
	invitedWithSeats = iota
	guestWithSeats
	invitedWithoutSeats
	guestWithoutSeats
)

func rankOf(h *view.Host) int {
	switch {
	case h.Shelves > 0 && !h.Guest:
		return invitedWithSeats
	case h.Shelves > 0:
		return guestWithSeats
	case !h.Guest:
		return invitedWithoutSeats
	}
	return guestWithoutSeats
}

// cutIntoPages takes hosts in the order of [listed]. Guests without seats add no pages, and are left off a page that is
// full, so no number of them thins out or displaces the others.
func cutIntoPages(hosts []*view.Host) (layout, []api.RosterPage) {
	counted, _ := slices.BinarySearchFunc(hosts, guestWithoutSeats, func(h *view.Host, rank int) int { return cmp.Compare(rankOf(h), rank) })
	l := layoutFor(counted)
	pages := make([]api.RosterPage, l.pages)
	for _, h := range hosts {
		own, other := l.pagesOf(h)
		for _, i := range slices.Compact([]int{own, other}) {
			if len(pages[i].Hosts) < api.MaxRosterPage {
				pages[i].Hosts = append(pages[i].Hosts, h.Source(h.Record).Peer)
			}
		}
	}
	for _, page := range pages { // so that a change of rank changes no page
		slices.SortFunc(page.Hosts, func(a, b rpc.Peer) int { return bytes.Compare(a.ID[:], b.ID[:]) })
	}
	return l, pages
}

// chooseSeeds takes hosts in the order of [listed], and returns the first in good standing, on different machines as far as can be.
func chooseSeeds(hosts []*view.Host) []rpc.Peer {
	var first, again []rpc.Peer
	seen := map[string]bool{}
	for _, h := range hosts {
		switch {
		case h.Record.Standing != api.Good:
		case !h.Guest && !seen[h.Machine] && len(first) < api.MaxSeeds:
			first, seen[h.Machine] = append(first, h.Record.Peer), true
		case len(again) < api.MaxSeeds:
			again = append(again, h.Record.Peer)
		}
	}
	return append(first, again[:min(len(again), api.MaxSeeds-len(first))]...)
}
