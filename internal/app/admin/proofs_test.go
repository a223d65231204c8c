package admin

import (
	"errors"
	"testing"

	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/sums"
)

func TestAnEpochEndsWhenAKeeperThatMayStillHaveItsSecretIsRemoved(t *testing.T) {
	dir := t.TempDir()
	must(Init(dir, config.DefaultSettings, []string{"a", "b", "c", "d"}, 1))
	seen := map[identity.EpochID]bool{}
	step := func(what string, want string, change func(*Network) error) {
		t.Helper()
		before := must(Open(dir))
		was := before.Epoch()
		if err := change(before); err != nil {
			t.Fatalf("%s: %v", what, err)
		}
		n, got := must(Open(dir)), "an old epoch"
		switch {
		case n.Epoch() == 0:
			got = "none"
		case n.Epoch() == was:
			got = "the same"
		case !seen[n.Epoch()]:
			got = "a new one"
		}
		if seen[n.Epoch()] = true; got != want {
			t.Errorf("%s: %s, want %s", what, got, want)
		}
		for i := range n.record.Keepers {
			if secrets := must(config.LoadSecrets(n.KeeperDir(i))); n.Epoch() != 0 && (len(secrets) == 0 || secrets[0].Epoch() != n.Epoch()) {
				t.Errorf("%s: keeper %d has %v", what, i, secrets)
			}
		}
	}
	proofs := func(p config.Proofs, newEpoch bool) func(*Network) error {
		return func(n *Network) error { return n.SetProofs(p, newEpoch) }
	}
	step("a removal under Merkle proofs", "none", func(n *Network) error { return n.RemoveKeeper(3) })
	step("sums", "a new one", proofs(config.Sums, false))
	step("sums again", "the same", proofs(config.Sums, false))
	step("an addition", "the same", func(n *Network) error { _, err := n.AddKeeper("e"); return err })
	step("more members", "the same", func(n *Network) error { return n.SetMembers(3) })
	step("a destroyed keeper", "the same", func(n *Network) error { return n.RemoveDestroyedKeeper(3) })
	step("fewer members", "the same", func(n *Network) error { return n.SetMembers(1) })
	stolen := must(Open(dir)).KeeperDir(2)
	step("a removal", "a new one", func(n *Network) error { return n.RemoveKeeper(2) })
	if left, kept := must(config.LoadSecrets(stolen)), must(config.LoadSecrets(must(Open(dir)).KeeperDir(0))); len(left) != 1 || len(kept) != 2 || kept[1] != left[0] {
		t.Errorf("the removed keeper has %v, and another %v", left, kept)
	}
	step("a new epoch", "a new one", proofs(config.Sums, true))
	step("Merkle proofs", "none", proofs(config.Merkle, false))
	step("sums once more", "a new one", proofs(config.Sums, false))
}

// The other copy of the folder has given its epoch's secret to a keeper that this one does not know.
func TestAnEpochEndsWhenItsKeepersAreOverruled(t *testing.T) {
	settings := config.DefaultSettings
	settings.Proofs = config.Sums
	n := must(Init(t.TempDir(), settings, []string{"a"}, 0))
	theirs := n.currentSet()
	theirs.Number, theirs.Keepers = 2, append(theirs.Keepers, identity.ID{1})
	n.record.Sets = append(n.record.Sets, identity.SignSet(n.self, theirs))
	if n.signAfter(2); n.Epoch() == theirs.Epoch.ID || n.Epoch() == 0 {
		t.Errorf("the epoch is %x, and was %x", n.Epoch(), theirs.Epoch.ID)
	}
}

func TestAnotherCopysSetBringsItsProofsButNoEpochThatHasEnded(t *testing.T) {
	dir := t.TempDir()
	n := must(Init(dir, config.DefaultSettings, []string{"a"}, 0))
	theirs := n.currentSet()
	theirs.Epoch = sums.NewEpoch(n.self)
	take := func(number uint64) error {
		newest := identity.NewTrust(n.self.Network())
		theirs.Number = number
		must(newest.Adopt(identity.SignSet(n.self, theirs)))
		return n.take(newest, func(identity.ID) string { return n.record.Keepers[0].Addr })
	}
	if err := errors.Join(take(2), n.SaveCaughtUp()); err != nil || n.SetNumber() != 2 || n.Epoch() != theirs.Epoch.ID {
		t.Fatalf("set %d has the epoch %x: %v", n.SetNumber(), n.Epoch(), err)
	}
	if err := n.SetProofs(config.Sums, true); err != nil {
		t.Fatal(err)
	} else if err := take(9); !errors.Is(err, errOwnWay) {
		t.Errorf("a set with the epoch before is taken: %v", err)
	}
	n.record.Sets = append(n.record.Sets, identity.SignSet(n.self, theirs)) // as when it is overruled
	if n.signAfter(9); n.Epoch() == theirs.Epoch.ID {
		t.Error("overruling it has brought that epoch back")
	}
}
