package quorum_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum/quorumtest"
)

// changing is some keepers, of which the first few are the members.
type changing struct {
	*quorumtest.Cluster
	*ledger
	all []quorum.Member
}

func newChanging(t *testing.T, keepers, members int) changing {
	cluster := quorumtest.New(t, keepers)
	c := changing{cluster, newLedger(t, cluster), cluster.Configs[0].Members}
	for i := range c.Configs {
		c.Configs[i].Members = c.all[:members]
	}
	c.Start(c.All()[:members]...)
	c.write(5)
	c.check(c.All()[:members]...)
	return c
}

// setMembers stops all keepers, and changes their settings.
func (c changing) setMembers(count int) {
	c.Stop(c.All()...)
	old := c.Configs[0]
	former := quorum.FormerMembers{Until: uint64(len(old.Former) + 2), Count: len(old.Members)}
	for _, m := range old.Members {
		former.Keepers = append(former.Keepers, m.Peer)
	}
	for i := range c.Configs {
		c.Configs[i].Members, c.Configs[i].Former = c.all[:count], append(old.Former, former)
	}
}

// startEarly starts some keepers, and gives them the time to go on without the rest.
func (c changing) startEarly(indexes ...int) {
	c.Start(indexes...)
	time.Sleep(2 * quorumtest.Deadline.FoundingWait())
}

func TestALoneMemberGetsTheWritesThatItMissedAmongThree(t *testing.T) {
	t.Parallel()
	c := newChanging(t, 3, 3)
	c.Stop(0)
	c.write(5)
	c.setMembers(1)
	c.startEarly(0)
	c.Start(2) // With it, a majority of the old members is heard.
	c.check(0)
}

func TestThreeMembersGetTheWritesThatTwoMissedAmongFive(t *testing.T) {
	t.Parallel()
	c := newChanging(t, 5, 5)
	c.Stop(0, 1)
	c.write(5)
	c.setMembers(3)
	c.startEarly(0, 1)
	c.Start(4)
	c.check(0, 1)
}

func TestNewMembersThatStartFirstWaitForTheCatalog(t *testing.T) {
	t.Parallel()
	c := newChanging(t, 3, 1)
	c.setMembers(3)
	c.startEarly(1, 2)
	c.Start(0)
	c.check(c.All()...)

	c.Stop(c.All()...)
	c.Start(1, 2) // The change is over, so any majority will do.
	c.check(1, 2)
}

// Status shows the words of whichever keeper answers first.
func TestEveryNewMemberNamesTheFormerOneThatIsAwaited(t *testing.T) {
	t.Parallel()
	c := newChanging(t, 3, 1)
	c.setMembers(3)
	c.startEarly(1, 2)
	for end := time.Now().Add(3 * quorumtest.Deadline.FoundingWait()); time.Now().Before(end); { // Meanwhile the founder is taken for stalled.
		if time.Sleep(quorumtest.Deadline.Retry()); c.Nodes[1].Waiting() == nil || c.Nodes[2].Waiting() == nil {
			t.Error("a member does not say whom it waits for")
			break
		}
	}
}

func TestMembersThatReturnDoNotGoOnFromTheirOldDisks(t *testing.T) {
	t.Parallel()
	c := newChanging(t, 3, 3)
	c.setMembers(1)
	c.Start(0, 1)
	c.write(5)
	retry(t, "erase a former member's disk", func(context.Context) error {
		if _, err := os.Stat(filepath.Join(c.Configs[1].Dir, "current")); err == nil {
			return errors.New("it is still there")
		}
		return nil
	})
	c.setMembers(3)
	c.startEarly(1, 2)
	c.Start(0)
	c.check(c.All()...)
}

func TestTheAdminCanEndTheWaitForFormerMembers(t *testing.T) {
	t.Parallel()
	for name, giveUp := range map[string]func(changing) error{
		"by removing them": func(c changing) error {
			code, _ := erasure.UsualCode(erasure.ReedSolomon, 2, 6)
			set := identity.Set{Number: 3, Keepers: []identity.ID{c.all[0].Peer.ID}, Members: 1, Code: code, Deadline: quorumtest.Deadline}
			_, err := c.Configs[0].Self.Trust().Adopt(identity.SignSet(c.Admin, set))
			return err
		},
		"by a restore": func(c changing) error {
			c.Stop(0)
			c.Configs[0].Restored = true
			c.Start(0)
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newChanging(t, 3, 3)
			c.setMembers(1)
			c.Start(0)
			retry(t, "wait", func(context.Context) error {
				if c.Nodes[0].Waiting() == nil {
					return errors.New("it names no former member")
				}
				return nil
			})
			if err := giveUp(c); err != nil {
				t.Fatal(err)
			}
			retry(t, "go on", func(context.Context) error {
				if !c.Nodes[0].Votes() {
					return errors.New("it has no quorum")
				}
				return c.Nodes[0].Waiting()
			})
		})
	}
}

// B2100. Release 0.1.0 too leaves nothing but etcd's own files.
func TestEtcdsOwnFilesShowWhichDiskIsTheBestAfterAChange(t *testing.T) {
	t.Parallel()
	c := newChanging(t, 3, 1)
	c.setMembers(3)
	c.Start(c.All()...)
	c.check(c.All()...)
	c.Stop(2)
	c.write(5)
	c.Stop(0, 1)
	files, _ := filepath.Glob(filepath.Join(c.Configs[0].Dir, "current", "*"))
	for _, file := range files {
		if filepath.Base(file) == "member" {
			continue
		} else if err := os.Truncate(file, 0); err != nil {
			t.Fatal(err)
		}
	}
	c.Start(0, 2)
	c.check(0, 2)
}

// B2071. The first keeper's folder is from before the change, so it runs a catalog alone.
func TestAKeeperDoesNotUseTheCatalogOfOtherMembers(t *testing.T) {
	t.Parallel()
	c := newChanging(t, 3, 1)
	cfg := c.Configs[1]
	cfg.Members, cfg.Former = c.all, []quorum.FormerMembers{{Until: 2, Count: 1}}
	client, err := quorum.Dial(cfg, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	if _, err := client.Put(ctx, "key", "value"); err == nil {
		t.Error("it has written there")
	}
}
