package keeper_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/app/bulk"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum/quorumtest"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// Twins are a temporary and a permanent copy of the same bytes. These tests have the client take neither for the other.

var twinTerm, _ = settings.ParseTerm("2m")

func newSwarmForTwins(t *testing.T) *swarm {
	network := rpctest.NewNetwork()
	network.PartSize, network.Terms = testPart, settings.Terms{twinTerm}
	return startSwarmIn(t, network, 4, 7, quorumtest.Deadline, false)
}

func (s *swarm) storeTwin(f file, term client.Term) client.Stored {
	s.Helper()
	stored := client.Stored{CID: f.cid, Term: term}
	_, err := s.client.Put(s.Context(), bytes.NewReader(f.data), int64(len(f.data)), client.WithTerm(term), client.WithRoot(&stored.Root))
	s.must(err)
	return stored
}

func (s *swarm) uploadTwin(data []byte, term client.Term) client.Content {
	s.Helper()
	content, err := s.client.Upload(s.Context(), bytes.NewReader(data), client.WithTerm(term))
	s.must(err)
	return content
}

func (s *swarm) verifyTwin(stored client.Stored) error {
	return slices.Collect(s.client.Verify(s.Context(), []client.Stored{stored}, client.ProofsAndSample))[0].Err
}

func (s *swarm) termsOfCopies(cid slot.ContentID) (terms []client.Term) {
	for _, loc := range s.whereabouts(file{cid: cid}).Locations {
		terms = append(terms, loc.Place.Entry.Term)
	}
	return slices.Compact(slices.Sorted(slices.Values(terms)))
}

func (s *swarm) contentAt(name, key string) client.Content {
	s.Helper()
	object, err := s.snapshotOf(name).Stat(s.Context(), key)
	s.must(err)
	return object.Content
}

// publishTwin is `put --name n` of a folder with the one file "f". It returns that file's path.
func (s *swarm) publishTwin(job *bulk.Store, data []byte, mirror bool) string {
	s.Helper()
	path, c := filepath.Join(s.TempDir(), "f"), s.clientOf(s.operator)
	s.must(os.WriteFile(path, data, 0o600))
	n, err := c.OpenName("n")
	s.must(err)
	job.Sink, job.Report = c, func(r bulk.Result) error {
		if r.Err != nil {
			s.Error(r.Err)
		}
		return nil
	}
	if mirror {
		_, _, err = job.Mirror(s.Context(), c, n, "", []string{filepath.Dir(path)})
	} else {
		_, err = job.Publish(s.Context(), c, n, "", []string{filepath.Dir(path)})
	}
	s.must(err)
	return path
}

func TestATemporaryCopyIsNeverVerifiedAsPermanent(t *testing.T) {
	for name, size := range map[string]int{"whole": 200 << 10, "in parts": 2*testPart + 1} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s, f := newSwarmForTwins(t), largeFile(size)
			temporary := s.storeTwin(f, twinTerm)
			s.must(s.verifyTwin(temporary))
			for _, asked := range []client.Stored{{CID: f.cid}, {CID: f.cid, Root: temporary.Root}} {
				if err := s.verifyTwin(asked); client.CodeOf(err) != client.Unavailable {
					t.Errorf("with no permanent copy: %v", err)
				}
			}
			if report, err := s.client.Stat(t.Context(), f.cid); err != nil || report.Term != twinTerm || report.Ends.IsZero() {
				t.Errorf("the report has the term %q, and ends at %v: %v", report.Term, report.Ends, err)
			}
			if report, err := s.client.StatStored(t.Context(), client.Stored{CID: f.cid}); client.CodeOf(err) != client.Unavailable {
				t.Errorf("as a permanent file it is %q: %v", report.State, err)
			}

			permanent := s.storeTwin(f, settings.Permanent)
			s.must(s.verifyTwin(permanent))
			for _, stored := range []client.Stored{permanent, temporary} {
				if report, err := s.client.StatStored(t.Context(), stored); err != nil || report.Root != stored.Root || len(report.Roots) > 1 {
					t.Errorf("the report for the term %q is %+v: %v", stored.Term, report, err)
				}
			}
			spoiled := f.cid
			if size > testPart {
				spoiled = slot.ContentID(f.level(testPart))
			}
			for _, loc := range s.whereabouts(file{cid: spoiled}).Locations {
				if !loc.Place.Entry.Term.IsTemporary() {
					s.spoilSlots(loc.Place.Entry)
				}
			}
			if err := s.verifyTwin(permanent); client.CodeOf(err) != client.Unavailable {
				t.Errorf("with the permanent slots spoiled: %v", err)
			}
			time.Sleep(2 * time.Duration(s.deadline))
			if report, err := s.client.Stat(t.Context(), f.cid); report.State == api.FileWhole || report.Term.IsTemporary() {
				t.Errorf("with the permanent slots spoiled it is %s, under the term %q: %v", report.State, report.Term, err)
			}
			s.awaitFile(f)
		})
	}
}

func TestAPermanentListOverTemporaryPartsIsNoPermanentFile(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, f := newSwarmForTwins(t), largeFile(2*testPart)
		s.storeTwin(f, twinTerm)
		s.storeAsIs(s.packLevel(f, testPart))
		if err := s.verifyTwin(client.Stored{CID: f.cid}); client.CodeOf(err) != client.Unavailable {
			t.Errorf("verify: %v", err)
		}
		for _, stat := range []func(context.Context, client.ContentID) (client.FileReport, error){s.client.Stat, s.client.QuickStat, s.client.ReadAndStat} {
			if report, err := stat(t.Context(), f.cid); report.State != api.FileUnavailable {
				t.Errorf("it is %q: %v", report.State, err)
			}
		}
	})
}

func TestTwinsThatAreStoredAtOnceEachGetTheirCopy(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmForTwins(t)
		files := []file{largeFile(1000), largeFile(2000), largeFile(3000)}
		var stores sync.WaitGroup
		for _, f := range files {
			stores.Go(func() { s.storeTwin(f, twinTerm) })
			stores.Go(func() { s.storeTwin(f, settings.Permanent) })
		}
		stores.Wait()
		for _, f := range files {
			if terms := s.termsOfCopies(f.cid); !slices.Equal(terms, []client.Term{settings.Permanent, twinTerm}) {
				t.Errorf("the copies have the terms %q", terms)
			}
		}
	})
}

func TestOnlyAChangeThatSaysSoTakesTemporaryContent(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmForTwins(t)
		own := client.Object{Key: "f", Content: client.Join(s.uploadTwin(random(200<<10), 0), s.uploadTwin(random(10), twinTerm))}
		n, err := s.client.OpenName("n")
		s.must(err)
		_, err = s.apply(n, client.Change{Object: own, Temporary: true})
		s.must(err)
		listed := client.Object{Key: "g", Content: s.contentAt("n", "f")}
		for name, change := range map[string]client.Change{"its own": {Object: own}, "borrowed": {Object: listed}, "of another key": {Object: client.Object{Key: "g"}, From: "f"}} {
			if _, err := s.apply(n, change); !errors.Is(err, client.ErrTemporary) {
				t.Errorf("content that is %s: %v", name, err)
			}
		}

		time.Sleep(twinTerm.Duration()/2 + time.Second)
		if _, err := s.apply(n, client.Change{Object: own, Temporary: true}); !errors.Is(err, client.ErrTooSlow) {
			t.Errorf("an upload that has used half of its term: %v", err)
		}
		_, err = s.apply(s.name("other"), client.Change{Object: listed, Temporary: true})
		s.must(err)
		_, want := own.Content.Term()
		if term, ends := s.contentAt("other", "g").Term(); term != twinTerm || !ends.Equal(want) {
			t.Errorf("the copy has the term %q and ends at %v, want %v", term, ends, want)
		}
	})
}

func TestAStoreThatUsesHalfOfItsTermFails(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmForTwins(t)
		r, w := io.Pipe()
		go func() {
			w.Write(random(3 * testPart))
			time.Sleep(twinTerm.Duration()/2 + time.Second)
			w.Close()
		}()
		if _, _, err := s.client.PutStream(t.Context(), r, client.WithTerm(twinTerm)); !errors.Is(err, client.ErrTooSlow) {
			t.Errorf("the store ended with %v", err)
		}
	})
}

func TestAPathThatIsTemporaryIsNotUnchangedForAStoreForGood(t *testing.T) {
	for name, job := range map[string]struct {
		sizes          []int
		remove, mirror bool
	}{
		"in pieces, with --remove": {sizes: []int{200 << 10, 200 << 10}, remove: true},
		"whole":                    {sizes: []int{200 << 10}},
		"small":                    {sizes: []int{100}},
		"with --mirror":            {sizes: []int{200 << 10}, mirror: true},
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := newSwarmForTwins(t)
			var data []byte
			var pieces []client.Content
			for _, size := range job.sizes {
				data = append(data, random(size)...)
				pieces = append(pieces, s.uploadTwin(data[len(data)-size:], twinTerm))
			}
			_, err := s.apply(s.name("n"), client.Change{Object: client.Object{Key: "f", Content: client.Join(pieces...)}, Temporary: true})
			s.must(err)
			path := s.publishTwin(&bulk.Store{Remove: job.remove}, data, job.mirror)
			content := s.contentAt("n", "f")
			if _, err := os.Stat(path); content.IsTemporary() || os.IsNotExist(err) != job.remove {
				t.Errorf("the path is temporary: %v; the local file: %v", content.IsTemporary(), err)
			}
			s.must(s.verifyTwin(content.Pieces()[0].In))
		})
	}
}

func TestAStoreForATermRenewsATemporaryPathAndLeavesAPermanentOne(t *testing.T) {
	for name, size := range map[string]int{"packed": 100, "whole": 200 << 10} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s, data := newSwarmForTwins(t), random(size)
			for range 2 {
				began := time.Now().Truncate(time.Second)
				s.publishTwin(&bulk.Store{Term: twinTerm}, data, false)
				if term, ends := s.contentAt("n", "f").Term(); term != twinTerm || ends.Before(began.Add(twinTerm.Duration())) || ends.After(time.Now().Add(twinTerm.Duration())) {
					t.Errorf("stored at %v, it has the term %q and ends at %v", began, term, ends)
				}
				time.Sleep(5 * time.Second)
			}
			s.publishTwin(&bulk.Store{}, data, false)
			s.publishTwin(&bulk.Store{Term: twinTerm}, data, false)
			n, err := s.client.OpenName("n")
			s.must(err)
			stream := &bulk.Store{Sink: s.client, Term: twinTerm, Stdin: bytes.NewReader(data), Report: func(r bulk.Result) error { return r.Err }}
			_, err = stream.Publish(t.Context(), s.client, n, "f", []string{bulk.Stdin})
			if s.must(err); s.contentAt("n", "f").IsTemporary() {
				t.Error("the path has become temporary")
			}
		})
	}
}

func TestOnlyAFileWithATermIsCalledExpired(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmForTwins(t)
		gone, listed := largeFile(1000), largeFile(2*testPart)
		list := slot.ListOfParts(testPart)
		list.Term = twinTerm
		s.storeAsIs(s.packAs(list, listed.level(testPart))) // It has outlasted its parts.
		for f, bare := range map[client.ContentID]client.Code{gone.cid: client.NotFound, listed.cid: client.Unavailable} {
			stored := client.Stored{CID: f, Term: twinTerm}
			_, findErr := s.client.FindStored(t.Context(), stored)
			_, statErr := s.client.StatStored(t.Context(), stored)
			for i, err := range []error{findErr, statErr, s.verifyTwin(stored)} {
				if !errors.Is(err, client.ErrExpired) || client.CodeOf(err) != client.NotFound {
					t.Errorf("call %d with the term: %v", i, err)
				}
			}
			if _, err := s.client.Find(t.Context(), f); client.CodeOf(err) != bare || errors.Is(err, client.ErrExpired) {
				t.Errorf("by its ID alone: %v", err)
			}
		}
		s.keeper.stop()
		if _, err := s.client.FindStored(t.Context(), client.Stored{CID: gone.cid, Term: twinTerm}); client.CodeOf(err) != client.Unavailable {
			t.Errorf("with no keeper: %v", err)
		}
	})
}

// A file this small has one cell, so its twin's proof would be its own.
func TestAKeeperCannotPassATemporaryCopyOffAsPermanent(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, f := newSwarmForTwins(t), largeFile(1000)
		s.storeTwin(f, twinTerm)
		lie := s.whereabouts(f)
		lie.Locations[0].Place.Entry, _ = s.encode(f.data)
		s.keeper.stop()
		liar := rpctest.Start(t, s.keeper.self)
		api.Lookup.Handle(liar.Server, func(context.Context, rpc.Caller, api.LookupRequest) ([]api.Whereabouts, error) {
			return []api.Whereabouts{lie}, nil
		})
		c, permanent := s.clientOf(s.operator, liar.Peer), client.Stored{CID: f.cid, Root: lie.Locations[0].Place.Entry.Root}
		for _, depth := range []client.Depth{client.ProofsOnly, client.ProofsAndSample} {
			v := slices.Collect(c.Verify(t.Context(), []client.Stored{permanent}, depth))[0]
			if client.CodeOf(v.Err) != client.Unavailable || len(v.Unproved) != s.code.N {
				t.Errorf("at depth %v, %d slots were proved: %v", depth, v.Proved, v.Err)
			}
		}
	})
}
