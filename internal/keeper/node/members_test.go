package node_test

import (
	"fmt"
	"testing"

	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/node"
)

// B2431.
func TestAKeeperThatMissedAChangeOfMembersAndItsReversalStartsAgain(t *testing.T) {
	admin := identity.NewNetwork()
	cfg := node.Config{Self: admin.Issue(identity.Keeper, identity.Grant{})}
	code, _ := erasure.UsualCode(erasure.ReedSolomon, 2, 6)
	set := identity.Set{Keepers: []identity.ID{{1}, {2}, cfg.Self.ID()}, Members: 3, Code: code, Deadline: settings.DefaultDeadline}
	for i := range set.Keepers {
		set.Addrs = append(set.Addrs, fmt.Sprintf("k%d:7400", i))
	}
	toOne, toThree := identity.FormerMembers{Until: 2, Count: 3, Left: []uint{0, 1, 2}}, identity.FormerMembers{Until: 3, Count: 1, Left: []uint{0}}
	for _, step := range []struct {
		number   uint64
		former   []identity.FormerMembers
		restarts bool
	}{
		{1, nil, true}, // It has no members yet.
		{3, []identity.FormerMembers{toOne, toThree}, true},
		{4, []identity.FormerMembers{toOne, toThree}, false},
	} {
		set.Number, set.Former = step.number, step.former
		if _, err := cfg.Self.Trust().Adopt(identity.SignSet(admin, set)); err != nil {
			t.Fatal(err)
		} else if err := cfg.CheckSet(); (err != nil) != step.restarts {
			t.Errorf("on hearing of set %d: %v", set.Number, err)
		}
		if cfg.FollowSet() != nil || cfg.CheckSet() != nil {
			t.Fatalf("it cannot follow set %d", set.Number)
		}
	}
}
