package members

import (
	"testing"

	"github.com/ferrowood/holdfast/internal/keeper/load"
	"github.com/ferrowood/holdfast/internal/keeper/node/nodetest"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
)

var check = nodetest.Check

// idle is a keeper that has no moves and no strays.
type idle struct{ Above }

func (idle) Moves() int64        { return 0 }
func (idle) Strays() StrayCounts { return StrayCounts{} }

// newService returns one that can time silences and count hosts.
func newService(t *testing.T) (*Service, rpctest.Network) {
	n := nodetest.New(t)
	s := New(n.Node, Deps{Load: load.New(n.Node), Above: idle{}})
	n.Open(s.Note, nil)
	return s, n.Network
}
