package roster

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// viewOf returns a view of hosts in good standing. All have seats but the guests.
func viewOf(hosts int, guest func(num int) bool) *view.View {
	v := new(view.View)
	for num := 1; num <= hosts; num++ {
		h := view.Host{Record: catalog.Host{Standing: api.Good, Joined: group.Instant(num)}}
		h.Num, h.Guest, h.Machine = group.HostNum(num), guest != nil && guest(num), fmt.Sprint(num/10)
		h.Record.Peer.Addr = fmt.Sprintf("198.18.%d.%d:7500", num/250, num%250)
		binary.BigEndian.PutUint32(h.Record.Peer.ID[:], uint32(num))
		if !h.Guest {
			h.Shelves = 1
		}
		v.Add(h)
	}
	return v
}

func numOf(p rpc.Peer) int { return int(binary.BigEndian.Uint32(p.ID[:])) }

// missedFrom returns how many live hosts a reader cannot get to from one of them.
func missedFrom(start int, v *view.View, live func(num int) bool) (missed int) {
	l, pages := cutIntoPages(listed(v))
	reached, read := map[int]bool{start: true}, map[int]bool{}
	for queue := []int{start}; len(queue) > 0; queue = queue[1:] {
		if page, _ := l.pagesOf(v.Host(group.HostNum(queue[0]))); !read[page] {
			read[page] = true
			for _, p := range pages[page].Hosts {
				if num := numOf(p); live(num) && !reached[num] {
					reached[num], queue = true, append(queue, num)
				}
			}
		}
	}
	for h := range v.All() {
		if live(int(h.Num)) && !reached[int(h.Num)] {
			missed++
		}
	}
	return missed
}

func TestAnyHostLeadsToAllTheOthersWhenHalfAreGone(t *testing.T) {
	for _, hosts := range []int{1, 48, 64, 65, 129, 2000, 40_000} {
		lots := rand.New(rand.NewPCG(1, 2)).Perm(hosts + 1)
		for name, live := range map[string]func(int) bool{
			"at random":   func(num int) bool { return num == 1 || lots[num] < hosts/2 },
			"the latest":  func(num int) bool { return num <= hosts/2+1 },
			"every other": func(num int) bool { return num%2 == 1 },
		} {
			if missed := missedFrom(1, viewOf(hosts, nil), live); missed > 0 {
				t.Errorf("%d hosts, half gone (%s): %d are missed", hosts, name, missed)
			}
		}
	}
}

func TestGuestsWithoutSeatsHideNoHost(t *testing.T) {
	invited := func(num int) bool { return num%100 == 0 }
	v := viewOf(50_000, func(num int) bool { return !invited(num) })
	if missed := missedFrom(100, v, invited); missed > 0 {
		t.Errorf("%d invited hosts are missed", missed)
	}
	_, pages := cutIntoPages(listed(v))
	for _, page := range pages {
		if err := page.Validate(); err != nil {
			t.Error(err)
		}
	}
	if seeds := chooseSeeds(listed(v)); len(seeds) != api.MaxSeeds || slices.ContainsFunc(seeds, func(p rpc.Peer) bool { return !invited(numOf(p)) }) {
		t.Errorf("the %d seeds are not all invited", len(seeds))
	}
}

func TestAJoinChangesTwoSmallPages(t *testing.T) {
	_, before := cutIntoPages(listed(viewOf(40_000, nil)))
	_, after := cutIntoPages(listed(viewOf(40_001, nil)))
	changed, size := 0, 0
	for i, page := range after {
		if page.Digest() != before[i].Digest() {
			changed, size = changed+1, size+len(codec.MustMarshal(page))
		}
	}
	if changed != 2 || size > 12<<10 {
		t.Errorf("%d pages changed, with %d bytes", changed, size)
	}
}

func BenchmarkRefreshAmong40000Hosts(b *testing.B) {
	v, s := viewOf(40_000, nil), New(nil)
	for b.Loop() {
		s.refresh(listed(v))
	}
}
