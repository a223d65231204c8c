package keeper_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/app/bulk"
	"github.com/ferrowood/holdfast/internal/app/gateway"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B1415
func TestNoFileIsRemovedIntoANameWhoseListingIsLost(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, files := newSwarm(t), contents{}
		for i := range 1000 {
			files[fmt.Sprint(i)] = fmt.Sprint(i)
		}
		s.write(s.name("n"), files)
		holdings, _, _, err := s.snapshotOf("n").Holdings(t.Context(), "")
		s.must(err)
		top := holdings[slices.IndexFunc(holdings, func(h client.Holding) bool { return h.Key == "" && h.Root == client.Root{} })]
		s.spoilSlots(s.whereabouts(file{cid: top.CID}).Locations[0].Place.Entry)

		path, c := filepath.Join(t.TempDir(), "new"), s.clientOf(s.operator)
		s.must(os.WriteFile(path, []byte("new"), 0o600))
		name, err := c.OpenName("n")
		s.must(err)
		var reported error
		job := &bulk.Store{Sink: c, Remove: true, Report: func(r bulk.Result) error { reported = r.Err; return nil }}
		_, err = job.Publish(t.Context(), c, name, "", []string{filepath.Dir(path)})
		s.must(err)
		if _, missing := os.Stat(path); missing != nil || client.CodeOf(reported) != client.Unavailable {
			t.Errorf("the store gave %v, and a look at the file %v", reported, missing)
		}
	})
}

// numbered returns so many files that a listing of them has several leaves.
func numbered(prefix string) contents {
	files := contents{}
	for i := range 2000 {
		files[fmt.Sprintf("%s%04d", prefix, i)] = fmt.Sprint(i)
	}
	return files
}

// nodesAbove returns the nodes of a name's listing that lead to a key, from the top down.
func (s *swarm) nodesAbove(label, key string) []client.Holding {
	holdings, _, _, err := s.snapshotOf(label).Holdings(s.Context(), key)
	s.must(err)
	return slices.DeleteFunc(holdings, func(h client.Holding) bool { return h.Key != "" || h.Root != client.Root{} })
}

// loseNode destroys a node, and waits until the keepers call it lost.
func (s *swarm) loseNode(node client.Holding) {
	s.spoilSlots(s.whereabouts(file{cid: node.CID}).Locations[0].Place.Entry)
	time.Sleep(2 * time.Duration(s.deadline))
}

func (s *swarm) loseLeafOf(label, key string) {
	nodes := s.nodesAbove(label, key)
	s.loseNode(nodes[len(nodes)-1])
}

// known returns the keys that a name lists, and its gaps.
func (s *swarm) known(name string) (keys []string, gaps client.Gaps) {
	s.Helper()
	for object, err := range s.snapshotOf(name).List(s.Context(), client.ListOptions{}) {
		if s.must(gaps.Note(err)); err == nil {
			keys = append(keys, object.Key)
		}
	}
	return keys, gaps
}

// wantGaps checks that a name lists just the keys of some files, but for any in its gaps, of which it has so many. It returns those.
func (s *swarm) wantGaps(name string, count int, files contents) (unknown []string) {
	s.Helper()
	keys, gaps := s.known(name)
	if len(gaps) != count || count > 0 && client.CodeOf(gaps) != client.Unavailable {
		s.Fatalf("%s should have %d gaps: %v", name, count, gaps)
	}
	for _, key := range slices.Sorted(maps.Keys(files)) {
		inGap := slices.ContainsFunc(gaps, func(g *client.Gap) bool { return key >= g.First && (g.End == "" || key < g.End) })
		if _, listed := slices.BinarySearch(keys, key); !listed && inGap {
			unknown = append(unknown, key)
		} else if !listed {
			s.Fatalf("%s lacks %q, which is in no gap", name, key)
		}
	}
	if len(keys)+len(unknown) != len(files) {
		s.Fatalf("%s lists %d keys and has %d in gaps, of %d", name, len(keys), len(unknown), len(files))
	}
	if len(unknown) > 0 {
		s.wantKey(name, unknown[0], client.Unavailable)
	}
	return unknown
}

func (s *swarm) wantKey(name, key string, want client.Code) {
	s.Helper()
	if _, err := s.snapshotOf(name).Stat(s.Context(), key); client.CodeOf(err) != want {
		s.Errorf("%s/%s gives %v, and should give %q", name, key, err, want)
	}
}

func (s *swarm) wantNoResume(name *client.Name) {
	s.Helper()
	if r, err := name.Resume(s.Context()); err != nil || r.Resumed {
		s.Errorf("the name should need no resume: %+v, %v", r, err)
	}
}

func deletion(key string) client.Change {
	return client.Change{Object: client.Object{Key: key}, Delete: true}
}

// B2492
func TestALostLeafKeepsNoOtherKeyFromARestore(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, files := newSwarm(t), numbered("")
		s.write(s.name("n"), files)
		s.loseLeafOf("n", "1000")
		unknown := s.wantGaps("n", 1, files)
		ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second) // which is less than a read waits for hosts
		defer cancel()
		items, err := s.itemsOf(ctx, "")
		if client.CodeOf(err) != client.Unavailable || len(items)+len(unknown) != len(files) || len(unknown) > len(files)/2 {
			t.Errorf("%d keys can be restored, and %d are unknown: %v", len(items), len(unknown), err)
		}
		_, gaps := s.known("n")
		last := fmt.Sprintf("%04d", slices.Index(slices.Sorted(maps.Keys(files)), unknown[0])-1)
		for _, beside := range []string{last, gaps[0].End} {
			if items, err := s.itemsOf(t.Context(), beside); err != nil || len(items) != 1 {
				t.Errorf("the prefix %q gives %d keys, and %v", beside, len(items), err)
			}
		}
	})
}

// B2492. A resume never turns an unknown key into one that is absent, or older.
func TestAGapOutlivesAResume(t *testing.T) {
	for _, lost := range []string{"the catalog", "the latest version"} {
		simtest.RunNamed(t, lost, func(t *testing.T) {
			s, files := newSwarm(t), numbered("")
			s.addWitnesses()
			s.write(s.name("n"), contents{"0000": "older than the leaf", "y": "deleted later"})
			s.write(s.name("n"), files)
			s.loseLeafOf("n", "0000")
			from, err := s.apply(s.name("n"), deletion("y"))
			s.must(err)
			before := s.wantGaps("n", 1, files)
			s.wantNoResume(s.name("n"))

			if lost == "the catalog" {
				s.loseCatalogWithout()
				s.awaitSure()
			} else {
				s.write(s.name("n"), contents{"z": "lost"})
				holdings, _, _, err := s.snapshotOf("n").Holdings(t.Context(), "z")
				s.must(err)
				s.loseNode(holdings[0])
			}
			s.resume(from)
			if after := s.wantGaps("n", 1, files); !slices.Equal(before, after) {
				t.Errorf("%d keys were unknown, and now %d are", len(before), len(after))
			}
		})
	}
}

func TestTheKeysOfAGapReturnWithItsHosts(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, files := newSwarm(t), numbered("")
		s.write(s.name("n"), files)
		writer, reader := s.name("n"), s.name("n")
		version, err := reader.Snapshot(t.Context())
		s.must(err)
		_, err = writer.Snapshot(t.Context())
		s.must(err)
		stop(s.hosts...)
		if gaps, err := version.Gaps(t.Context(), ""); err != nil || len(gaps) != 1 {
			t.Fatalf("with no host: %v, %v", gaps, err)
		} else if plan, err := writer.PlanMend(t.Context(), "", nil); client.CodeOf(err) != client.Unavailable {
			t.Errorf("a gap whose hosts have only just stopped may be deleted: %+v, %v", plan, err)
		}
		s.startEach(s.hosts)
		s.await("the gap to close", func() bool {
			gaps, err := version.Gaps(t.Context(), "")
			return err == nil && len(gaps) == 0
		})
		s.wantContents("n", files)
	})
}

// B2491. A running S3 front may still have the leaf in memory.
func TestAWriteIntoAGapIsListedUnlessItNeedsWhatTheKeyHad(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, files := newSwarm(t), numbered("")
		s.addWitnesses()
		remembers := s.name("n")
		s.write(remembers, files)
		s.loseLeafOf("n", "0000")
		s.write(remembers, contents{"0000-a": ""})
		_, err := s.apply(s.name("n"), s.change("0000-b", ""), s.change("0001", "new"), deletion("0002"))
		s.must(err)
		files["0000-a"], files["0000-b"] = "", ""
		delete(files, "0002")
		for _, c := range []client.Change{{Object: client.Object{Key: "0003"}, If: client.IfAbsent}, {Object: client.Object{Key: "z"}, From: "0003"}} {
			if _, err := s.apply(s.name("n"), c); client.CodeOf(err) != client.Unavailable {
				t.Errorf("a change of %s gives %v", c.Key, err)
			}
		}
		if object, err := s.snapshotOf("n").Stat(t.Context(), "0001"); err != nil || !object.SharesDate(object.Written()) {
			t.Errorf("a reader of the lost object could be told that it is current: %v", err)
		}

		inGap := numbered("0000-many/") // So many would go down into the lost leaf.
		s.write(s.name("n"), inGap)
		s.write(s.name("n"), numbered("beside/"))
		maps.Copy(files, inGap)
		maps.Copy(files, numbered("beside/"))
		if unknown := s.wantGaps("n", 1, files); unknown[0] != "0000" || unknown[1] != "0003" {
			t.Errorf("%q are unknown", unknown[:2])
		}
		s.wantKey("n", "0002", client.NotFound)
	})
}

func TestAPutFailsOnlyItsFilesInAGap(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, dir := newSwarm(t), t.TempDir()
		s.addWitnesses()
		s.write(s.name("n"), numbered("a/"))
		s.loseLeafOf("n", "a/0000") // The key "a" is in the gap too, and would clash with the folder.
		s.must(os.Mkdir(filepath.Join(dir, "a"), 0o700))
		var inGap []string
		for i := range 100 {
			inGap = append(inGap, fmt.Sprintf("a/%04d", i))
		}
		for _, path := range append([]string{"z", "a/1999"}, inGap...) {
			s.must(os.WriteFile(filepath.Join(dir, path), []byte("new"), 0o600))
		}
		c := s.clientOf(s.operator)
		name, err := c.OpenName("n")
		s.must(err)
		job := &bulk.Store{Sink: c, Remove: true, Report: func(r bulk.Result) error {
			_, missing := os.Stat(filepath.Join(dir, r.Path))
			if _, isGap := errors.AsType[*client.Gap](r.Err); isGap != slices.Contains(inGap, r.Path) || isGap && missing != nil || !isGap && r.Err != nil {
				t.Errorf("%s gives %v, and a look at the file %v", r.Path, r.Err, missing)
			}
			return nil
		}}
		began := time.Now()
		_, err = job.Publish(t.Context(), c, name, "", []string{dir})
		if s.must(err); time.Since(began) > 20*time.Second {
			t.Errorf("it took %v", time.Since(began))
		}
		s.wantKey("n", "z", "")
	})
}

func TestAnIndexPageThatCrossesAGapIsNeverWhole(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, files := newSwarm(t), numbered("a/")
		maps.Copy(files, numbered("b/"))
		maps.Copy(files, numbered("c/"))
		s.write(s.name("n"), files)
		s.loseLeafOf("n", "a/0000")
		s.loseLeafOf("n", "b/1000")
		g := gateway.New(nil, gateway.Config{Names: s.clientOf(s.operator)})
		const brokenOff = 0
		get := func(path string) (status int) {
			defer func() {
				if r := recover(); r != nil && r != http.ErrAbortHandler {
					panic(r)
				}
			}()
			w := httptest.NewRecorder()
			g.ServeHTTP(w, httptest.NewRequest(http.MethodGet, "http://127.0.0.1/names/n/"+path, nil))
			return w.Code
		}
		for path, want := range map[string]int{
			"": 503, "a/": 503, "b/": brokenOff, "c/": 200, "a/0000": 503, "a/0000-never": 503, "a/1999": 200, "a/1999-never": 404,
		} {
			if got := get(path); got != want {
				t.Errorf("%q gives %d, want %d", path, got, want)
			}
		}
	})
}

// B2660
func TestAResumeAsksBeforeItKeepsWhatARevokedKeySignedBesideALostLeaf(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, files := newSwarm(t), numbered("")
		s.addWitnesses()
		s.write(s.name("n"), files)
		s.loseLeafOf("n", "0000")
		name := s.replaceOperator()("n")
		s.wantNoResume(name)
		before := s.wantGaps(name.String(), 1, files)
		s.loseCatalogWithout()
		s.awaitSure()

		r, err := name.Resume(t.Context())
		if client.CodeOf(err) != client.Denied {
			t.Fatalf("the resume gave %+v, %v", r, err)
		}
		advised, err := s.client.OpenName(regexp.MustCompile("resume (.*)`").FindStringSubmatch(err.Error())[1])
		s.must(err)
		_, err = advised.Resume(t.Context())
		if s.must(err); !slices.Equal(before, s.wantGaps(name.String(), 1, files)) {
			t.Error("the resume changed the gap")
		}
	})
}

// replaceOperator revokes the operator's key, and passes its names to a new one. open gives that key a new client, with nothing in memory.
func (s *swarm) replaceOperator() (open func(name string) *client.Name) {
	s.revokeOperator()
	cfg := s.clientConfig(s.network.Operator())
	cfg.Succession = new(identity.PassNames(s.network.Admin, s.operator.ID(), cfg.Self.ID()))
	return func(text string) *client.Name {
		s.operator, s.client = cfg.Self, s.openClient(cfg, rpctest.Dial(s.T))
		name, err := s.client.OpenName(text)
		s.must(err)
		return name
	}
}
