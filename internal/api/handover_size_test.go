package api

import (
	"slices"
	"strings"
	"testing"

	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
)

func TestNoHostsNameMakesADropTooLargeForItsSuccessor(t *testing.T) {
	const signature = 1 << 10
	code, err := erasure.NewCode(erasure.Lanes, 8, 24)
	if err != nil {
		t.Fatal(err)
	}
	places := slices.Repeat(group.List{{Offset: 1 << 40, Entry: slot.Entry{Code: code, Size: 1 << 40}}}, MaxChallenge)
	for _, n := range []int{24, 50, erasure.MaxN} {
		for length := 1; length <= 261; length += 13 {
			holder := rpc.Peer{Addr: strings.Repeat("a", length), Alt: strings.Repeat("b", length), MinScope: 1}
			drop := Drop{Label: group.Label{Code: code}, Successor: &holder}.WithHolders(slices.Repeat([]rpc.Peer{holder}, n))
			if size := len(codec.MustMarshal(drop)) + len(codec.MustMarshal(places)) + signature; size > rpc.SmallMessage {
				t.Errorf("%d names of %d bytes make a request of %d", n, length, size)
			} else if n <= 50 && drop.HolderOf(1) == nil {
				t.Errorf("of %d hosts, one with a name of %d bytes is left out", n, length)
			}
		}
	}
}
