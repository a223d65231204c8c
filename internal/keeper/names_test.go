package keeper_test

import (
	"bytes"
	"context"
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
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// contents is a name's keys and their bytes.
type contents map[string]string

// name opens a name through a new client, which has nothing cached.
func (s *swarm) name(text string) *client.Name {
	s.Helper()
	n, err := s.clientOf(s.operator).OpenName(text)
	s.must(err)
	return n
}

func (s *swarm) change(key, data string) client.Change {
	content, err := s.client.Upload(s.Context(), strings.NewReader(data))
	if err != nil {
		s.Error(err)
	}
	return client.Change{Object: client.Object{Key: key, Content: content}}
}

func (s *swarm) apply(n *client.Name, changes ...client.Change) (uint64, error) {
	ctx, cancel := context.WithTimeout(s.Context(), time.Minute)
	defer cancel()
	return n.Apply(ctx, changes...)
}

func (s *swarm) write(n *client.Name, files contents) uint64 {
	s.Helper()
	var changes []client.Change
	for key, data := range files {
		changes = append(changes, s.change(key, data))
	}
	version, err := s.apply(n, changes...)
	s.must(err)
	return version
}

func (s *swarm) snapshotOf(text string) *client.Snapshot {
	s.Helper()
	ctx, cancel := context.WithTimeout(s.Context(), time.Minute)
	defer cancel()
	snapshot, err := s.name(text).Snapshot(ctx)
	s.must(err)
	return snapshot
}

func (s *swarm) wantContents(text string, want contents) {
	s.Helper()
	got, reader := contents{}, s.clientOf(s.operator)
	for object, err := range s.snapshotOf(text).List(s.Context(), client.ListOptions{}) {
		s.must(err)
		var data bytes.Buffer
		s.must(reader.CopyContent(s.Context(), object.Content, &data, 0, object.Content.Size()))
		got[object.Key] = data.String()
	}
	if !maps.Equal(got, want) {
		s.Errorf("%s has %d keys: %.40q, and should have %d: %.40q", text, len(got), got, len(want), want)
	}
}

func TestANameKeepsEveryVersion(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		n := s.name("blocks")
		if _, err := n.Snapshot(t.Context()); client.CodeOf(err) != client.NotFound {
			t.Errorf("a name that was never written: %v", err)
		}
		first := contents{"a": "", "a/": "1", "a/b": string(random(300_000)), "\xff": "2"}
		many := contents{"a/": "replaced"}
		for i := range 1500 { // which takes packs and a tree
			many[fmt.Sprint("many/", i)] = string(random(300))
		}
		s.write(n, first)
		s.write(n, many)
		version, err := s.apply(n, client.Change{Object: client.Object{Key: "a/b"}, Delete: true})
		if err != nil || version != 3 {
			t.Fatalf("version %d, %v", version, err)
		}
		second := maps.Clone(first)
		maps.Copy(second, many)
		s.wantContents("blocks@1", first)
		s.wantContents(n.String()+"@2", second)
		delete(second, "a/b")
		s.wantContents("blocks", second)
		if _, err := s.name("blocks@4").Snapshot(t.Context()); client.CodeOf(err) != client.NotFound {
			t.Errorf("a version above the head: %v", err)
		}
		if names, err := s.client.Names(t.Context()); err != nil || len(names) != 1 || names[0].Name != n.String() || names[0].Version != 3 {
			t.Errorf("the operator's names are %v, %v", names, err)
		}
	})
}

func TestAListingInPagesAndFolders(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		s.write(s.name("n"), contents{"a": "", "a/": "", "a/b": "", "a/c/d": "", "a/c/e": "", "a0": "", "b\xff\xff": "", "\xff": ""})
		snapshot := s.snapshotOf("n")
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
				s.must(err)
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
		s := newSwarm(t)
		large := string(random(200_000))
		joined := s.change("joined", "")
		joined.Content = client.Join(s.change("", large).Content, s.change("", "end").Content)
		_, err := s.apply(s.name("from"), joined)
		s.must(err)
		object, err := s.snapshotOf("from").Stat(t.Context(), "joined")
		s.must(err)
		_, err = s.apply(s.name("to"), client.Change{Object: object})
		s.must(err)
		s.wantContents("to", contents{"joined": large + "end"})
		var got bytes.Buffer
		s.must(s.client.CopyContent(t.Context(), object.Content, &got, 199_998, 200_002))
		if got.String() != large[199_998:]+"en" || !strings.HasSuffix(object.ETag(), "-2") {
			t.Errorf("read %q, with the tag %s", got.String(), object.ETag())
		}
	})
}

func TestSeveralWritersLoseNothingAndShareVersions(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		s.addKeeper()
		want := contents{}
		var writers sync.WaitGroup
		for front := range 3 {
			n := s.name("n")
			for caller := range 8 {
				keys := []string{fmt.Sprint(front, caller, "a"), fmt.Sprint(front, caller, "b"), fmt.Sprint(front, caller, "c")}
				for _, key := range keys {
					want[key] = key
				}
				writers.Go(func() {
					for _, key := range keys {
						if _, err := s.apply(n, s.change(key, key)); err != nil {
							t.Error(err)
						}
					}
				})
			}
		}
		writers.Wait()
		s.wantContents("n", want)
		time.Sleep(time.Duration(s.deadline)) // by when any version that hosts kept in vain is listed
		if versions, files := s.snapshotOf("n").Version(), s.anyStatus().Files; int(versions) > len(want)/2 || files != int64(versions) {
			t.Errorf("%d writes took %d versions, and left %d files", len(want), versions, files)
		}
	})
}

func TestAConditionalWriteHasOneWinner(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		fronts := []*client.Name{s.name("n"), s.name("n"), s.name("n")}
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
		lock := s.change("lock", "the same bytes, at the same time")
		lock.If = client.IfAbsent
		take := func(n *client.Name) error { _, err := s.apply(n, lock); return err }
		race(client.ErrKeyExists, take)
		// Every front last saw the key taken, and must not refuse on that.
		_, err := s.apply(s.name("n"), client.Change{Object: lock.Object, Delete: true})
		s.must(err)
		race(client.ErrKeyExists, take)
	})
}

func TestOnlyTheOwnerWritesToAName(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		other := s.network.Operator()
		forged := s.signVersion(other, 1, slot.VersionRef{}, "forged")
		if _, err := s.offerVersion(other, forged); client.CodeOf(err) != client.Denied {
			t.Errorf("another operator's version: %v", err)
		}
		if _, err := s.offerVersion(other, s.signVersion(s.operator, 1, slot.VersionRef{}, "replayed")); client.CodeOf(err) != client.Denied {
			t.Errorf("the owner's version from another operator: %v", err)
		}
		_, err := api.Offer.Do(t.Context(), rpctest.Client(t, other), s.keeper.peer(), api.OfferRequest{Files: []slot.Entry{forged.head.Entry}})
		if client.CodeOf(err) != client.Usage {
			t.Errorf("a version with no statement: %v", err)
		}
	})
}

func TestTheNetworksKeyPassesNamesToANewKey(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		old := s.name("n")
		s.write(old, contents{"a": "1"})
		s.revoke(s.operator.ID())
		open := func(signer *identity.Self) (*client.Client, *client.Name) {
			cfg := s.clientConfig(s.network.Operator())
			cfg.Succession = new(identity.PassNames(signer, s.operator.ID(), cfg.Self.ID()))
			c := s.openClient(cfg, rpctest.Dial(t))
			n, err := c.OpenName("n")
			s.must(err)
			return c, n
		}
		_, usurped := open(s.operator)
		for _, n := range []*client.Name{old, usurped} {
			if _, err := s.apply(n, s.change("stolen", "")); client.CodeOf(err) != client.Denied {
				t.Errorf("a write by the revoked key, or by one that it named: %v", err)
			}
		}
		successor, n := open(s.network.Admin)
		s.write(n, contents{"b": "2"})

		s.operator = s.network.Operator() // The revoked key can no longer read.
		s.client = s.clientOf(s.operator)
		s.loseCatalogWithout()
		if names, err := successor.Names(t.Context()); err != nil || len(names) != 1 || names[0].Name != old.String() || names[0].Version != 2 {
			t.Errorf("the successor's names are %v, %v", names, err)
		}
		_, err := n.Resume(t.Context())
		s.must(err)
		s.wantContents(old.String(), contents{"a": "1", "b": "2"})
	})
}

func (s *swarm) clientConfig(self *identity.Self) config.Client {
	return config.Client{Self: self, Invitation: config.Invitation{Network: s.network.Admin.Network(), Keepers: []rpc.Peer{s.keeper.peer()}, Set: s.set}}
}

func (s *swarm) openClient(cfg config.Client, dial rpc.Dial) *client.Client {
	path := filepath.Join(s.TempDir(), "client.toml")
	s.must(cfg.Save(path))
	c, err := client.Open(path, client.WithDialer(dial))
	s.must(err)
	s.Cleanup(func() { c.Close() })
	return c
}
