package names_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func wantContents(s *rig.Swarm, text string, want rig.Contents) {
	s.Helper()
	got, reader := rig.Contents{}, s.ClientOf(s.Operator)
	for object, err := range s.SnapshotOf(text).List(s.Context(), client.ListOptions{}) {
		s.Must(err)
		var data bytes.Buffer
		s.Must(reader.CopyContent(s.Context(), object.Content, &data, 0, object.Content.Size()))
		got[object.Key] = data.String()
	}
	if !maps.Equal(got, want) {
		s.Errorf("%s has %d keys: %.40q, and should have %d: %.40q", text, len(got), got, len(want), want)
	}
}

func TestANameKeepsEveryVersion(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		n := s.OpenName("blocks")
		if _, err := n.Snapshot(t.Context()); client.CodeOf(err) != client.NotFound {
			t.Errorf("a name that was never written: %v", err)
		}
		first := rig.Contents{"a": "", "a/": "1", "a/b": string(rig.Random(300_000)), "\xff": "2"}
		many := rig.Contents{"a/": "replaced"}
		for i := range 1500 { // which takes packs and a tree
			many[fmt.Sprint("many/", i)] = string(rig.Random(300))
		}
		s.Write(n, first)
		s.Write(n, many)
		version, err := s.Apply(n, client.Change{Object: client.Object{Key: "a/b"}, Delete: true})
		if err != nil || version != 3 {
			t.Fatalf("version %d, %v", version, err)
		}
		second := maps.Clone(first)
		maps.Copy(second, many)
		wantContents(s, "blocks@1", first)
		wantContents(s, n.String()+"@2", second)
		delete(second, "a/b")
		wantContents(s, "blocks", second)
		if _, err := s.OpenName("blocks@4").Snapshot(t.Context()); client.CodeOf(err) != client.NotFound {
			t.Errorf("a version above the head: %v", err)
		}
		if names, err := s.Client.Names(t.Context()); err != nil || len(names) != 1 || names[0].Name != n.String() || names[0].Version != 3 {
			t.Errorf("the operator's names are %v, %v", names, err)
		}
	})
}

func TestAListingInPagesAndFolders(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		s.Write(s.OpenName("n"), rig.Contents{"a": "", "a/": "", "a/b": "", "a/c/d": "", "a/c/e": "", "a0": "", "b\xff\xff": "", "\xff": ""})
		snapshot := s.SnapshotOf("n")
		for options, want := range map[client.ListOptions]string{
			{Delimiter: "/"}:                "a a/* a0 b\xff\xff \xff",
			{Delimiter: "/", After: "a/"}:   "a0 b\xff\xff \xff",
			{Delimiter: "/", Prefix: "a/"}:  "a/ a/b a/c/*",
			{Prefix: "a/", After: "a/b"}:    "a/c/d a/c/e",
			{Delimiter: "\xff", After: "b"}: "b\xff* \xff*",
			{Prefix: "a", After: "b"}:       "",
		} {
			var got []string
			for object, err := range snapshot.List(t.Context(), options) {
				s.Must(err)
				got = append(got, object.Key+map[bool]string{true: "*"}[object.IsPrefix])
			}
			if strings.Join(got, " ") != want {
				t.Errorf("%q gives %q, and not %q", options, got, want)
			}
		}
	})
}

func TestJoinedContentIsCopiedToAnotherNameAndReadInRanges(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		large := string(rig.Random(200_000))
		joined := s.Change("joined", "")
		joined.Content = client.Join(s.Change("", large).Content, s.Change("", "end").Content)
		_, err := s.Apply(s.OpenName("from"), joined)
		s.Must(err)
		object, err := s.SnapshotOf("from").Stat(t.Context(), "joined")
		s.Must(err)
		_, err = s.Apply(s.OpenName("to"), client.Change{Object: object})
		s.Must(err)
		wantContents(s, "to", rig.Contents{"joined": large + "end"})
		var got bytes.Buffer
		s.Must(s.Client.CopyContent(t.Context(), object.Content, &got, 199_998, 200_002))
		if got.String() != large[199_998:]+"en" || !strings.HasSuffix(object.ETag(), "-2") {
			t.Errorf("read %q, with the tag %s", got.String(), object.ETag())
		}
	})
}

func TestSeveralWritersLoseNothingAndShareVersions(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		s.AddKeeper()
		want := rig.Contents{}
		var writers sync.WaitGroup
		for front := range 3 {
			n := s.OpenName("n")
			for caller := range 8 {
				keys := []string{fmt.Sprint(front, caller, "a"), fmt.Sprint(front, caller, "b"), fmt.Sprint(front, caller, "c")}
				for _, key := range keys {
					want[key] = key
				}
				writers.Go(func() {
					for _, key := range keys {
						if _, err := s.Apply(n, s.Change(key, key)); err != nil {
							t.Error(err)
						}
					}
				})
			}
		}
		writers.Wait()
		wantContents(s, "n", want)
		time.Sleep(time.Duration(s.Deadline)) // by when any version that hosts kept in vain is listed
		if versions, files := s.SnapshotOf("n").Version(), s.AnyStatus().Files; int(versions) > len(want)/2 || files != int64(versions) {
			t.Errorf("%d writes took %d versions, and left %d files", len(want), versions, files)
		}
	})
}

func TestAConditionalWriteHasOneWinner(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		fronts := []*client.Name{s.OpenName("n"), s.OpenName("n"), s.OpenName("n")}
		race := func(refusal error, write func(*client.Name) error) {
			var winners atomic.Int32
			var racers sync.WaitGroup
			for _, n := range slices.Concat(fronts, fronts, fronts) {
				racers.Go(func() {
					if err := write(n); err == nil {
						winners.Add(1)
					} else if !errors.Is(err, refusal) {
						t.Error(err)
					}
				})
			}
			if racers.Wait(); winners.Load() != 1 {
				t.Errorf("%d were not told that %v", winners.Load(), refusal)
			}
		}
		race(client.ErrNameExists, func(n *client.Name) error { return n.Create(t.Context()) })
		lock := s.Change("lock", "the same bytes, at the same time")
		lock.If = client.IfAbsent
		take := func(n *client.Name) error { _, err := s.Apply(n, lock); return err }
		race(client.ErrKeyExists, take)
		// Every front last saw the key taken, and must not refuse on that.
		_, err := s.Apply(s.OpenName("n"), client.Change{Object: lock.Object, Delete: true})
		s.Must(err)
		race(client.ErrKeyExists, take)
	})
}

func TestOnlyTheOwnerWritesToAName(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		other := s.Network.Operator()
		forged := signVersion(s, other, 1, slot.VersionRef{}, "forged")
		if _, err := offerVersion(s, other, forged); client.CodeOf(err) != client.Denied {
			t.Errorf("another operator's version: %v", err)
		}
		if _, err := offerVersion(s, other, signVersion(s, s.Operator, 1, slot.VersionRef{}, "replayed")); client.CodeOf(err) != client.Denied {
			t.Errorf("the owner's version from another operator: %v", err)
		}
		_, err := api.Offer.Do(t.Context(), rpctest.Client(t, other), s.Keeper.Peer(), api.OfferRequest{Files: []slot.Entry{forged.head.Entry}})
		if client.CodeOf(err) != client.Usage {
			t.Errorf("a version with no statement: %v", err)
		}
	})
}

func TestTheNetworksKeyPassesNamesToANewKey(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		old := s.OpenName("n")
		s.Write(old, rig.Contents{"a": "1"})
		s.Revoke(s.Operator.ID())
		open := func(signer *identity.Self) (*client.Client, *client.Name) {
			cfg := clientConfig(s, s.Network.Operator())
			cfg.Succession = new(identity.PassNames(signer, s.Operator.ID(), cfg.Self.ID()))
			c := openClient(s, cfg, rpctest.Dial(t))
			n, err := c.OpenName("n")
			s.Must(err)
			return c, n
		}
		_, usurped := open(s.Operator)
		for _, n := range []*client.Name{old, usurped} {
			if _, err := s.Apply(n, s.Change("stolen", "")); client.CodeOf(err) != client.Denied {
				t.Errorf("a write by the revoked key, or by one that it named: %v", err)
			}
		}
		successor, n := open(s.Network.Admin)
		s.Write(n, rig.Contents{"b": "2"})

		s.Operator = s.Network.Operator() // The revoked key can no longer read.
		s.Client = s.ClientOf(s.Operator)
		s.LoseCatalogWithout()
		if names, err := successor.Names(t.Context()); err != nil || len(names) != 1 || names[0].Name != old.String() || names[0].Version != 2 {
			t.Errorf("the successor's names are %v, %v", names, err)
		}
		_, err := n.Resume(t.Context())
		s.Must(err)
		wantContents(s, old.String(), rig.Contents{"a": "1", "b": "2"})
	})
}

func clientConfig(s *rig.Swarm, self *identity.Self) config.Client {
	return config.Client{Self: self, Invitation: config.Invitation{Network: s.Network.Admin.Network(), Keepers: []rpc.Peer{s.Keeper.Peer()}, Set: s.Set}}
}

func openClient(s *rig.Swarm, cfg config.Client, dial rpc.Dial) *client.Client {
	path := filepath.Join(s.TempDir(), "client.toml")
	s.Must(cfg.Save(path))
	c, err := client.Open(path, client.WithDialer(dial))
	s.Must(err)
	s.Cleanup(func() { c.Close() })
	return c
}
