package members

import (
	"slices"
	"strings"
	"testing"

	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum"
)

func TestMembersWorkOnlyWherePlainKeepersCannot(t *testing.T) {
	// A letter is a keeper: m a member, h one that helps, p a plain one. In upper case it rests.
	for _, c := range []struct{ keepers, workers, reserve string }{
		{"mmm", "mmm", ""},
		{"mmmpp", "mmmpp", ""},
		{"mpp", "mpp", ""},
		{"mppp", "ppp", "m"},
		{"mmmppp", "ppp", "mmm"},
		{"mmmmmpppp", "mmmmmpppp", ""},
		{"mmmppP", "mmmpp", ""},
		{"Mmhppp", "hppp", "m"},
		{"MMMPPP", "MMMPPP", ""},
	} {
		var keepers []catalog.Keeper
		var members []quorum.Member
		for i, letter := range []byte(c.keepers) {
			k := catalog.Keeper{Helping: letter == 'h'}
			if k.Peer.ID = (identity.ID{byte(i), letter}); letter < 'a' {
				k.Resting = "its disk is full"
			}
			if keepers = append(keepers, k); !strings.ContainsRune("pP", rune(letter)) {
				members = append(members, quorum.Member{Peer: k.Peer})
			}
		}
		letters := func(ids []identity.ID) (text string) {
			for id := range slices.Values(ids) {
				text += string(id[1])
			}
			return text
		}
		if workers, reserve := shareWork(keepers, members); letters(workers) != c.workers || letters(reserve) != c.reserve {
			t.Errorf("of %s, %q work and %q are in reserve", c.keepers, letters(workers), letters(reserve))
		}
	}
}
