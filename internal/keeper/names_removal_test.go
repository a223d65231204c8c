package keeper_test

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
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func removalOf(key string) client.Change {
	return client.Change{Object: client.Object{Key: key}, Delete: true}
}

// cutQuota leaves the operator far beyond its quota.
func (s *swarm) cutQuota() {
	_, err := api.SetQuota.Do(s.Context(), rpctest.Client(s.T, s.network.Admin), s.keeper.peer(), api.Quota{Operator: s.operator.ID(), Bytes: 1})
	s.must(err)
}

func TestPathsAreRemovedBeyondTheQuota(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, files := newSwarm(t), contents{"kept": "1", "old.tar": "2", "older": "3"}
		for i := range 2000 { // Their tombstones would need nodes.
			files[fmt.Sprint("old/", i)] = ""
		}
		s.write(s.name("n"), files)
		s.cutQuota()
		before, err := s.client.Usage(t.Context())
		s.must(err)
		for what, changes := range map[string][]client.Change{"n": {removalOf("kept"), s.change("new", "4")}, "other": {removalOf("kept")}} {
			if _, err := s.apply(s.name(what), changes...); client.CodeOf(err) != client.Denied {
				t.Errorf("a write to %s gave %v", what, err)
			}
		}
		_, err = s.apply(s.name("n"), removalOf("old.tar"))
		s.must(err)
		_, _, err = bulk.RemovePaths(t.Context(), s.name("n"), []string{"old"}, true)
		s.must(err)
		s.wantContents("n", contents{"kept": "1", "older": "3"})
		s.wantContents("n@1", files)
		operators, err := api.ListOperators.Do(t.Context(), rpctest.Client(t, s.network.Admin), s.keeper.peer(), rpc.None{})
		s.must(err)
		if after, err := s.client.Usage(t.Context()); err != nil || after != before || after.Quota != 1 || len(operators) != 1 || operators[0].Used != after.Bytes {
			t.Errorf("the usage was %+v and is %+v, and the admin sees %+v: %v", before, after, operators, err)
		}
	})
}

// A tombstone's key can have any bytes, so removals would be a way to store.
func TestRemovalsBeyondTheQuotaHaveABound(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const each = 2 << 20
		s := newSwarm(t)
		s.write(s.name("n"), contents{"a": "1"})
		s.cutQuota()
		var changes []client.Change
		for i := range each / 4000 {
			changes = append(changes, removalOf(fmt.Sprintf("%4000d", i)))
		}
		made, err := 0, error(nil)
		for ; err == nil && made <= 2*catalog.RemovalQuota/each; made++ {
			_, err = s.apply(s.name("n"), changes...)
		}
		if client.CodeOf(err) != client.Denied || made < 2 || made > catalog.RemovalQuota/each+1 {
			t.Errorf("removal %d gave %v", made, err)
		}
	})
}

func TestARemovalTakesAllOfItsPathsOrNone(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, files := newSwarm(t), numbered("")
		maps.Copy(files, contents{"d/1": "1", "d/e/2": "2", "dd": "3"})
		s.write(s.name("n"), files)
		try := func(want client.Code, recursive bool, paths ...string) {
			t.Helper()
			if _, _, err := bulk.RemovePaths(t.Context(), s.name("n"), paths, recursive); client.CodeOf(err) != want {
				t.Errorf("%q gave %v", paths, err)
			}
		}
		try(client.NotFound, true, "dd", "d/e/2/")
		try(client.Usage, false, "dd", "d")
		s.loseLeafOf("n", "1000")
		try(client.Unavailable, true, "dd", "1000")
		try(client.Unavailable, true, "")
		if removed, version, err := bulk.RemovePaths(t.Context(), s.name("n"), []string{"d", "d/1"}, true); err != nil || version != 2 || fmt.Sprint(removed) != "[d/1 d/e/2]" {
			t.Errorf("version %d removed %q: %v", version, removed, err)
		}
	})
}

func TestATransactionKeepsOtherWritersKeysAndYieldsOnItsOwn(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, want := newSwarm(t), contents{"other/gone": "1", "ours/gone": "2"}
		s.write(s.name("n"), want)
		begin := func(files contents) *client.Transaction {
			tx, err := s.name("n").Begin(s.snapshotOf("n"), func(key string) bool { return strings.HasPrefix(key, "ours/") })
			s.must(err)
			for key, data := range files {
				s.must(tx.Add(t.Context(), s.change("ours/"+key, data)))
			}
			s.must(tx.Add(t.Context(), removalOf("ours/gone")))
			return tx
		}
		files := smallFiles(25) // which is more than it keeps in memory
		first, second := begin(files), begin(contents{"second": "3"})
		s.wantContents("n", want)
		_, err := s.apply(s.name("n"), s.change("other/new", "4"), removalOf("other/gone"))
		s.must(err)
		if version, err := first.Commit(t.Context()); err != nil || version != 3 {
			t.Errorf("the first made version %d: %v", version, err)
		} else if _, err := second.Commit(t.Context()); !errors.Is(err, client.ErrConflict) {
			t.Errorf("the second gave %v", err)
		} else if err := begin(nil).Add(t.Context(), removalOf("other/new")); client.CodeOf(err) != client.Usage {
			t.Errorf("a key that was not claimed gave %v", err)
		}
		want = contents{"other/new": "4"}
		for key, data := range files {
			want["ours/"+key] = data
		}
		s.wantContents("n", want)
	})
}
