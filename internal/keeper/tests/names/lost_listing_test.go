package names_test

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
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B1415
func TestNoFileIsRemovedIntoANameWhoseListingIsLost(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, files := rig.NewSwarm(t), rig.Contents{}
		for i := range 1000 {
			files[fmt.Sprint(i)] = fmt.Sprint(i)
		}
		s.Write(s.OpenName("n"), files)
		holdings, _, _, err := s.SnapshotOf("n").Holdings(t.Context(), "")
		s.Must(err)
		top := holdings[slices.IndexFunc(holdings, func(h client.Holding) bool { return h.Key == "" && h.Root == client.Root{} })]
		s.SpoilSlots(s.Whereabouts(rig.File{Cid: top.CID}).Locations[0].Place.Entry)

		path, c := filepath.Join(t.TempDir(), "new"), s.ClientOf(s.Operator)
		s.Must(os.WriteFile(path, []byte("new"), 0o600))
		name, err := c.OpenName("n")
		s.Must(err)
		var reported error
		job := &bulk.Store{Sink: c, Remove: true, Report: func(r bulk.Result) error { reported = r.Err; return nil }}
		_, err = job.Publish(t.Context(), c, name, "", []string{filepath.Dir(path)})
		s.Must(err)
		if _, missing := os.Stat(path); missing != nil || client.CodeOf(reported) != client.Unavailable {
			t.Errorf("the store gave %v, and a look at the file %v", reported, missing)
		}
	})
}

// numbered returns so many files that a listing of them has several leaves.
func numbered(prefix string) rig.Contents {
	files := rig.Contents{}
	for i := range 2000 {
		files[fmt.Sprintf("%s%04d", prefix, i)] = fmt.Sprint(i)
	}
	return files
}

// nodesAbove returns the nodes of a name's listing that lead to a key, from the top down.
func nodesAbove(s *rig.Swarm, label, key string) []client.Holding {
	holdings, _, _, err := s.SnapshotOf(label).Holdings(s.Context(), key)
	s.Must(err)
	return slices.DeleteFunc(holdings, func(h client.Holding) bool { return h.Key != "" || h.Root != client.Root{} })
}

// loseNode destroys a node, and waits until the keepers call it lost.
func loseNode(s *rig.Swarm, node client.Holding) {
	s.SpoilSlots(s.Whereabouts(rig.File{Cid: node.CID}).Locations[0].Place.Entry)
	time.Sleep(2 * time.Duration(s.Deadline))
}

func loseLeafOf(s *rig.Swarm, label, key string) {
	nodes := nodesAbove(s, label, key)
	loseNode(s, nodes[len(nodes)-1])
}

// known returns the keys that a name lists, and its gaps.
func known(s *rig.Swarm, name string) (keys []string, gaps client.Gaps) {
	s.Helper()
	for object, err := range s.SnapshotOf(name).List(s.Context(), client.ListOptions{}) {
		if s.Must(gaps.Note(err)); err == nil {
			keys = append(keys, object.Key)
		}
	}
	return keys, gaps
}

// wantGaps checks that a name lists just the keys of some files, but for any in its gaps, of which it has so many. It returns those.
func wantGaps(s *rig.Swarm, name string, count int, files rig.Contents) (unknown []string) {
	s.Helper()
	keys, gaps := known(s, name)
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
		wantKey(s, name, unknown[0], client.Unavailable)
	}
	return unknown
}

func wantKey(s *rig.Swarm, name, key string, want client.Code) {
	s.Helper()
	if _, err := s.SnapshotOf(name).Stat(s.Context(), key); client.CodeOf(err) != want {
		s.Errorf("%s/%s gives %v, and should give %q", name, key, err, want)
	}
}

func wantNoResume(s *rig.Swarm, name *client.Name) {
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
		s, files := rig.NewSwarm(t), numbered("")
		s.Write(s.OpenName("n"), files)
		loseLeafOf(s, "n", "1000")
		unknown := wantGaps(s, "n", 1, files)
		ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second) // which is less than a read waits for hosts
		defer cancel()
		items, err := itemsOf(s, ctx, "")
		if client.CodeOf(err) != client.Unavailable || len(items)+len(unknown) != len(files) || len(unknown) > len(files)/2 {
			t.Errorf("%d keys can be restored, and %d are unknown: %v", len(items), len(unknown), err)
		}
		_, gaps := known(s, "n")
		last := fmt.Sprintf("%04d", slices.Index(slices.Sorted(maps.Keys(files)), unknown[0])-1)
		for _, beside := range []string{last, gaps[0].End} {
			if items, err := itemsOf(s, t.Context(), beside); err != nil || len(items) != 1 {
				t.Errorf("the prefix %q gives %d keys, and %v", beside, len(items), err)
			}
		}
	})
}

// B2492. A resume never turns an unknown key into one that is absent, or older.
func TestAGapOutlivesAResume(t *testing.T) {
	for _, lost := range []string{"the catalog", "the latest version"} {
		simtest.RunNamed(t, lost, func(t *testing.T) {
			s, files := rig.NewSwarm(t), numbered("")
			s.AddWitnesses()
			s.Write(s.OpenName("n"), rig.Contents{"0000": "older than the leaf", "y": "deleted later"})
			s.Write(s.OpenName("n"), files)
			loseLeafOf(s, "n", "0000")
			from, err := s.Apply(s.OpenName("n"), deletion("y"))
			s.Must(err)
			before := wantGaps(s, "n", 1, files)
			wantNoResume(s, s.OpenName("n"))

			if lost == "the catalog" {
				s.LoseCatalogWithout()
				s.AwaitSure()
			} else {
				s.Write(s.OpenName("n"), rig.Contents{"z": "lost"})
				holdings, _, _, err := s.SnapshotOf("n").Holdings(t.Context(), "z")
				s.Must(err)
				loseNode(s, holdings[0])
			}
			s.Resume(from)
			if after := wantGaps(s, "n", 1, files); !slices.Equal(before, after) {
				t.Errorf("%d keys were unknown, and now %d are", len(before), len(after))
			}
		})
	}
}

func TestTheKeysOfAGapReturnWithItsHosts(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, files := rig.NewSwarm(t), numbered("")
		s.Write(s.OpenName("n"), files)
		writer, reader := s.OpenName("n"), s.OpenName("n")
		version, err := reader.Snapshot(t.Context())
		s.Must(err)
		_, err = writer.Snapshot(t.Context())
		s.Must(err)
		rig.Stop(s.Hosts...)
		if gaps, err := version.Gaps(t.Context(), ""); err != nil || len(gaps) != 1 {
			t.Fatalf("with no host: %v, %v", gaps, err)
		} else if plan, err := writer.PlanMend(t.Context(), "", nil); client.CodeOf(err) != client.Unavailable {
			t.Errorf("a gap whose hosts have only just stopped may be deleted: %+v, %v", plan, err)
		}
		s.StartEach(s.Hosts)
		s.Await("the gap to close", func() bool {
			gaps, err := version.Gaps(t.Context(), "")
			return err == nil && len(gaps) == 0
		})
		wantContents(s, "n", files)
	})
}

// B2491. A running S3 front may still have the leaf in memory.
func TestAWriteIntoAGapIsListedUnlessItNeedsWhatTheKeyHad(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, files := rig.NewSwarm(t), numbered("")
		s.AddWitnesses()
		remembers := s.OpenName("n")
		s.Write(remembers, files)
		loseLeafOf(s, "n", "0000")
		s.Write(remembers, rig.Contents{"0000-a": ""})
		_, err := s.Apply(s.OpenName("n"), s.Change("0000-b", ""), s.Change("0001", "new"), deletion("0002"))
		s.Must(err)
		files["0000-a"], files["0000-b"] = "", ""
		delete(files, "0002")
		for _, c := range []client.Change{{Object: client.Object{Key: "0003"}, If: client.IfAbsent}, {Object: client.Object{Key: "z"}, From: "0003"}} {
			if _, err := s.Apply(s.OpenName("n"), c); client.CodeOf(err) != client.Unavailable {
				t.Errorf("a change of %s gives %v", c.Key, err)
			}
		}
		if object, err := s.SnapshotOf("n").Stat(t.Context(), "0001"); err != nil || !object.SharesDate(object.Written()) {
			t.Errorf("a reader of the lost object could be told that it is current: %v", err)
		}

		inGap := numbered("0000-many/") // So many would go down into the lost leaf.
		s.Write(s.OpenName("n"), inGap)
		s.Write(s.OpenName("n"), numbered("beside/"))
		maps.Copy(files, inGap)
		maps.Copy(files, numbered("beside/"))
		if unknown := wantGaps(s, "n", 1, files); unknown[0] != "0000" || unknown[1] != "0003" {
			t.Errorf("%q are unknown", unknown[:2])
		}
		wantKey(s, "n", "0002", client.NotFound)
	})
}

func TestAPutFailsOnlyItsFilesInAGap(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, dir := rig.NewSwarm(t), t.TempDir()
		s.AddWitnesses()
		s.Write(s.OpenName("n"), numbered("a/"))
		loseLeafOf(s, "n", "a/0000") // The key "a" is in the gap too, and would clash with the folder.
		s.Must(os.Mkdir(filepath.Join(dir, "a"), 0o700))
		var inGap []string
		for i := range 100 {
			inGap = append(inGap, fmt.Sprintf("a/%04d", i))
		}
		for _, path := range append([]string{"z", "a/1999"}, inGap...) {
			s.Must(os.WriteFile(filepath.Join(dir, path), []byte("new"), 0o600))
		}
		c := s.ClientOf(s.Operator)
		name, err := c.OpenName("n")
		s.Must(err)
		job := &bulk.Store{Sink: c, Remove: true, Report: func(r bulk.Result) error {
			_, missing := os.Stat(filepath.Join(dir, r.Path))
			if _, isGap := errors.AsType[*client.Gap](r.Err); isGap != slices.Contains(inGap, r.Path) || isGap && missing != nil || !isGap && r.Err != nil {
				t.Errorf("%s gives %v, and a look at the file %v", r.Path, r.Err, missing)
			}
			return nil
		}}
		began := time.Now()
		_, err = job.Publish(t.Context(), c, name, "", []string{dir})
		if s.Must(err); time.Since(began) > 20*time.Second {
			t.Errorf("it took %v", time.Since(began))
		}
		wantKey(s, "n", "z", "")
	})
}

func TestAnIndexPageThatCrossesAGapIsNeverWhole(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, files := rig.NewSwarm(t), numbered("a/")
		maps.Copy(files, numbered("b/"))
		maps.Copy(files, numbered("c/"))
		s.Write(s.OpenName("n"), files)
		loseLeafOf(s, "n", "a/0000")
		loseLeafOf(s, "n", "b/1000")
		g := gateway.New(nil, gateway.Config{Names: s.ClientOf(s.Operator)})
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
		s, files := rig.NewSwarm(t), numbered("")
		s.AddWitnesses()
		s.Write(s.OpenName("n"), files)
		loseLeafOf(s, "n", "0000")
		name := replaceOperator(s)("n")
		wantNoResume(s, name)
		before := wantGaps(s, name.String(), 1, files)
		s.LoseCatalogWithout()
		s.AwaitSure()

		r, err := name.Resume(t.Context())
		if client.CodeOf(err) != client.Denied {
			t.Fatalf("the resume gave %+v, %v", r, err)
		}
		advised, err := s.Client.OpenName(regexp.MustCompile("resume (.*)`").FindStringSubmatch(err.Error())[1])
		s.Must(err)
		_, err = advised.Resume(t.Context())
		if s.Must(err); !slices.Equal(before, wantGaps(s, name.String(), 1, files)) {
			t.Error("the resume changed the gap")
		}
	})
}

// replaceOperator revokes the operator's key, and passes its names to a new one. open gives that key a new client, with nothing in memory.
func replaceOperator(s *rig.Swarm) (open func(name string) *client.Name) {
	revokeOperator(s)
	cfg := clientConfig(s, s.Network.Operator())
	cfg.Succession = new(identity.PassNames(s.Network.Admin, s.Operator.ID(), cfg.Self.ID()))
	return func(text string) *client.Name {
		s.Operator, s.Client = cfg.Self, openClient(s, cfg, rpctest.Dial(s.T))
		name, err := s.Client.OpenName(text)
		s.Must(err)
		return name
	}
}
