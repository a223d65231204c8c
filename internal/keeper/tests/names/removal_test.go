package names_test

import (
	"errors"
	"fmt"
	"maps"
	"strings"
	"testing"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/app/bulk"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func removalOf(key string) client.Change {
	return client.Change{Object: client.Object{Key: key}, Delete: true}
}

// cutQuota leaves the operator far beyond its quota.
func cutQuota(s *rig.Swarm) {
	_, err := api.SetQuota.Do(s.Context(), rpctest.Client(s.T, s.Network.Admin), s.Keeper.Peer(), api.Quota{Operator: s.Operator.ID(), Bytes: 1})
	s.Must(err)
}

func TestPathsAreRemovedBeyondTheQuota(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, files := rig.NewSwarm(t), rig.Contents{"kept": "1", "old.tar": "2", "older": "3"}
		for i := range 2000 { // Their tombstones would need nodes.
			files[fmt.Sprint("old/", i)] = ""
		}
		s.Write(s.OpenName("n"), files)
		cutQuota(s)
		before, err := s.Client.Usage(t.Context())
		s.Must(err)
		for what, changes := range map[string][]client.Change{"n": {removalOf("kept"), s.Change("new", "4")}, "other": {removalOf("kept")}} {
			if _, err := s.Apply(s.OpenName(what), changes...); client.CodeOf(err) != client.Denied {
				t.Errorf("a write to %s gave %v", what, err)
			}
		}
		_, err = s.Apply(s.OpenName("n"), removalOf("old.tar"))
		s.Must(err)
		_, _, err = bulk.RemovePaths(t.Context(), s.OpenName("n"), []string{"old"}, true)
		s.Must(err)
		wantContents(s, "n", rig.Contents{"kept": "1", "older": "3"})
		wantContents(s, "n@1", files)
		operators, err := api.ListOperators.Do(t.Context(), rpctest.Client(t, s.Network.Admin), s.Keeper.Peer(), rpc.None{})
		s.Must(err)
		if after, err := s.Client.Usage(t.Context()); err != nil || after != before || after.Quota != 1 || len(operators) != 1 || operators[0].Used != after.Bytes {
			t.Errorf("the usage was %+v and is %+v, and the admin sees %+v: %v", before, after, operators, err)
		}
	})
}

// A tombstone's key can have any bytes, so removals would be a way to store.
func TestRemovalsBeyondTheQuotaHaveABound(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const each = 2 << 20
		s := rig.NewSwarm(t)
		s.Write(s.OpenName("n"), rig.Contents{"a": "1"})
		cutQuota(s)
		var changes []client.Change
		for i := range each / 4000 {
			changes = append(changes, removalOf(fmt.Sprintf("%4000d", i)))
		}
		made, err := 0, error(nil)
		for ; err == nil && made <= 2*catalog.RemovalQuota/each; made++ {
			_, err = s.Apply(s.OpenName("n"), changes...)
		}
		if client.CodeOf(err) != client.Denied || made < 2 || made > catalog.RemovalQuota/each+1 {
			t.Errorf("removal %d gave %v", made, err)
		}
	})
}

func TestARemovalTakesAllOfItsPathsOrNone(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, files := rig.NewSwarm(t), numbered("")
		maps.Copy(files, rig.Contents{"d/1": "1", "d/e/2": "2", "dd": "3"})
		s.Write(s.OpenName("n"), files)
		try := func(want client.Code, recursive bool, paths ...string) {
			t.Helper()
			if _, _, err := bulk.RemovePaths(t.Context(), s.OpenName("n"), paths, recursive); client.CodeOf(err) != want {
				t.Errorf("%q gave %v", paths, err)
			}
		}
		try(client.NotFound, true, "dd", "d/e/2/")
		try(client.Usage, false, "dd", "d")
		loseLeafOf(s, "n", "1000")
		try(client.Unavailable, true, "dd", "1000")
		try(client.Unavailable, true, "")
		if removed, version, err := bulk.RemovePaths(t.Context(), s.OpenName("n"), []string{"d", "d/1"}, true); err != nil || version != 2 || fmt.Sprint(removed) != "[d/1 d/e/2]" {
			t.Errorf("version %d removed %q: %v", version, removed, err)
		}
	})
}

func TestATransactionKeepsOtherWritersKeysAndYieldsOnItsOwn(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, want := rig.NewSwarm(t), rig.Contents{"other/gone": "1", "ours/gone": "2"}
		s.Write(s.OpenName("n"), want)
		begin := func(files rig.Contents) *client.Transaction {
			tx, err := s.OpenName("n").Begin(s.SnapshotOf("n"), func(key string) bool { return strings.HasPrefix(key, "ours/") })
			s.Must(err)
			for key, data := range files {
				s.Must(tx.Add(t.Context(), s.Change("ours/"+key, data)))
			}
			s.Must(tx.Add(t.Context(), removalOf("ours/gone")))
			return tx
		}
		files := smallFiles(25) // which is more than it keeps in memory
		first, second := begin(files), begin(rig.Contents{"second": "3"})
		wantContents(s, "n", want)
		_, err := s.Apply(s.OpenName("n"), s.Change("other/new", "4"), removalOf("other/gone"))
		s.Must(err)
		if version, err := first.Commit(t.Context()); err != nil || version != 3 {
			t.Errorf("the first made version %d: %v", version, err)
		} else if _, err := second.Commit(t.Context()); !errors.Is(err, client.ErrConflict) {
			t.Errorf("the second gave %v", err)
		} else if err := begin(nil).Add(t.Context(), removalOf("other/new")); client.CodeOf(err) != client.Usage {
			t.Errorf("a key that was not claimed gave %v", err)
		}
		want = rig.Contents{"other/new": "4"}
		for key, data := range files {
			want["ours/"+key] = data
		}
		wantContents(s, "n", want)
	})
}
