package quorum_test

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum/quorumtest"
	"github.com/ferrowood/holdfast/internal/rpc"
)

func TestAMemberThatReachesOnlyTheOthersEtcdGetsItsVoteBackAfterARestart(t *testing.T) {
	t.Parallel()
	c := quorumtest.Start(t, 3)
	votes := func(context.Context) error {
		if !c.Nodes[0].Votes() {
			return errors.New("the member has no vote")
		}
		return nil
	}
	retry(t, "vote", votes)
	c.Stop(0)

	members, closedPort := c.Configs[0].Members, quorumtest.New(t, 1).Configs[0].Members[0].Peer.Addr
	cut := slices.Clone(members)
	cut[1].Peer.Addr, cut[2].Peer.Addr = closedPort, closedPort
	c.Configs[0].Members = cut
	c.Start(0)
	retry(t, "vote while the main ports are closed", votes)

	c.Stop(0)
	c.Configs[0].Members = members
	c.Start(0)
	retry(t, "vote once the ports are open", votes)
}

func TestAMemberIsReplacedWithoutARestartOfAllTheOthers(t *testing.T) {
	t.Parallel()
	c := newChanging(t, 4, 3)
	c.Stop(2)
	former := []quorum.FormerMembers{{Until: 2, Count: 3, Keepers: []rpc.Peer{c.all[0].Peer, c.all[1].Peer}}}
	for _, i := range []int{0, 1, 3} {
		c.Configs[i].Members, c.Configs[i].Former = []quorum.Member{c.all[0], c.all[1], c.all[3]}, former
	}
	c.Stop(0)
	c.startEarly(3, 0)
	var lost error
	if !slices.ContainsFunc([]int{0, 3}, func(i int) bool { return c.Nodes[i].Votes() }) {
		lost = errors.New("three members run, and two of them have no vote until the third is restarted")
	}
	knownbug.Shows(t, "B1669", lost)

	c.Stop(1)
	c.Start(1)
	c.check(0, 1, 2) // by their places in the new list
}
