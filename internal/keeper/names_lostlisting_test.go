package keeper_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/app/bulk"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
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

// B2492
func TestAResumeKeepsTheKeysBesideALostLeaf(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		s.addWitnesses()
		s.write(s.name("n"), contents{"a": "older than the leaf", "y": "deleted later", "z": "old"})
		s.write(s.name("n"), numbered("day1/"))
		s.loseLeafOf("n", "day1/0000")
		s.write(s.name("n"), contents{"z": "new"})
		_, err := s.name("n").Apply(t.Context(), client.Change{Object: client.Object{Key: "y"}, Delete: true})
		s.must(err)

		s.resume(1)
		resumed := s.snapshotOf("n")
		for key, want := range map[string]bool{"a": true, "day1/0000": false, "day1/1999": true, "y": false} {
			if _, err := resumed.Stat(t.Context(), key); want && err != nil || !want && client.CodeOf(err) != client.NotFound {
				t.Errorf("after the resume, %s gives %v", key, err)
			}
		}
		want := numbered("day1/")
		s.write(s.name("n"), want)
		want["a"], want["z"] = "older than the leaf", "new"
		s.wantContents("n", want)
	})
}

func TestALostLeafKeepsNoOtherKeyFromARestore(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		s.write(s.name("n"), numbered(""))
		s.loseLeafOf("n", "0000")
		items, err := bulk.ItemsOf(t.Context(), s.client, s.snapshotOf("n"), "")
		if len(items) > 0 {
			err = nil
		}
		knownbug.Shows(t, "B2492", err)
	})
}

func TestAResumeAfterALostCatalogKeepsTheKeysBesideALostLeaf(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		s.write(s.name("n"), numbered(""))
		s.loseLeafOf("n", "0000")
		s.loseCatalogWithout()
		s.awaitSure()
		_, err := s.name("n").Resume(t.Context())
		s.must(err)
		_, err = s.snapshotOf("n").Stat(t.Context(), "1999")
		s.must(err)
	})
}

func TestAResumeKeepsTheKeysBesideALostLeafThoughTheLatestVersionIsLostToo(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		s.addWitnesses()
		s.write(s.name("n"), numbered(""))
		s.loseLeafOf("n", "0000")
		s.write(s.name("n"), contents{"z": "lost"})
		holdings, _, _, err := s.snapshotOf("n").Holdings(t.Context(), "z")
		s.must(err)
		version := holdings[slices.IndexFunc(holdings, func(h client.Holding) bool { return h.Key == "" && h.Root != client.Root{} })]
		s.spoilSlots(s.whereabouts(file{cid: version.CID}).Locations[0].Place.Entry)
		time.Sleep(2 * time.Duration(s.deadline))
		s.resume(0)
		_, err = s.snapshotOf("n").Stat(t.Context(), "1999")
		s.must(err)
	})
}

// The writer still has the leaf in memory, as a running S3 front does.
func TestAWriteOverALostLeafIsRefusedOrCanBeListed(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		s.addWitnesses()
		writer := s.name("n")
		s.write(writer, numbered(""))
		s.loseLeafOf("n", "0000")
		var unlisted error
		if _, refused := writer.Apply(t.Context(), client.Change{Object: client.Object{Key: "0000-new"}}); refused == nil {
			if items, _ := bulk.ItemsOf(t.Context(), s.client, s.snapshotOf("n"), "0000-new"); len(items) == 0 {
				unlisted = errors.New("a confirmed key cannot be listed")
			}
			s.resume(0)
			_, err := s.snapshotOf("n").Stat(t.Context(), "0000-new")
			s.must(err)
		}
		knownbug.Shows(t, "B2491", unlisted)
	})
}

// B2660
func TestAResumeAsksBeforeItKeepsWhatARevokedKeySignedBesideALostLeaf(t *testing.T) {
	for _, head := range []string{"the revoked key's", "its successor's"} {
		simtest.RunNamed(t, head, func(t *testing.T) {
			s := newSwarm(t)
			s.addWitnesses()
			s.write(s.name("n"), contents{"0": "older than the leaf"})
			s.write(s.name("n"), numbered(""))
			s.loseLeafOf("n", "0000")
			name := s.replaceOperator()("n")
			want := []string{"0", "1999"}
			if head == "its successor's" {
				s.write(name, contents{"z": "new"})
				want = append(want, "z")
			}

			r, err := name.Resume(t.Context())
			if client.CodeOf(err) != client.Denied {
				t.Fatalf("the resume gave %+v, %v", r, err)
			}
			advised, err := s.client.OpenName(regexp.MustCompile("resume (.*)`").FindStringSubmatch(err.Error())[1])
			s.must(err)
			_, err = advised.Resume(t.Context())
			s.must(err)
			_, err = bulk.ItemsOf(t.Context(), s.client, s.snapshotOf(name.String()), "")
			s.must(err)
			for _, key := range want {
				_, err := s.snapshotOf(name.String()).Stat(t.Context(), key)
				s.must(err)
			}
		})
	}
}

func TestAResumeKeepsAnOlderVersionsKeysIfTheTopNodeIsLostToo(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		s.addWitnesses()
		s.write(s.name("n"), numbered("a"))
		s.write(s.name("n"), numbered("b"))
		path := s.nodesAbove("n", "a0000")
		s.loseNode(path[len(path)-1])
		s.loseNode(path[0])
		s.resume(0)
		_, err := s.snapshotOf("n").Stat(t.Context(), "a1999")
		knownbug.Shows(t, "B2492", err)
	})
}
