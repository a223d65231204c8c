package members

import (
	"fmt"
	"testing"

	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/rpc"
)

func TestWorkGoesToTheKeepersThatCanDoIt(t *testing.T) {
	// A keeper is fit, resting or unsteady.
	for states, want := range map[string]string{
		"fff": "012", "frf": "02", "rrf": "2", "rrr": "012", "r": "0",
		"ffu": "01", "fu": "0", "u": "0", "rru": "012", "rrru": "0123", "ruu": "12", "fuu": "012", "rfu": "1", "": "",
	} {
		var keepers []catalog.Keeper
		for i, state := range states {
			keeper := catalog.Keeper{Peer: rpc.Peer{ID: identity.ID{byte(i)}}, Unsteady: state == 'u'}
			if state == 'r' {
				keeper.Resting = "its disk is full"
			}
			keepers = append(keepers, keeper)
		}
		got := ""
		for _, id := range working(keepers) {
			got += fmt.Sprint(id[0])
		}
		if got != want {
			t.Errorf("of %q, keepers %q work; want %q", states, got, want)
		}
	}
}
