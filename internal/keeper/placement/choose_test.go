package placement

import (
	"cmp"
	"slices"
	"testing"

	"github.com/ferrowood/holdfast/internal/format/group"
)

func TestARankingIsInOrderButSortsOnlyAsFarAsItIsRead(t *testing.T) {
	hosts := make([]Host, 5000)
	for i := range hosts {
		hosts[i] = Host{Num: group.HostNum(i + 1), Weight: 0.02 + float64(i%7)/4}
	}
	order := NewPool(hosts).rank(Key{1}, 0, func(Host) bool { return true })
	want := slices.SortedFunc(slices.Values(order.hosts), func(a, b ranked) int { return cmp.Compare(a.score, b.score) })
	for i := range want {
		if got := order.at(i); got != want[i].at {
			t.Fatalf("place %d has host %d, want %d", i, got, want[i].at)
		} else if i == 100 && order.sorted > 2*sortedAtFirst {
			t.Errorf("%d hosts were sorted to find the first 100", order.sorted)
		}
	}
}
