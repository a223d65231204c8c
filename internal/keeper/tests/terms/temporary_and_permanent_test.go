package terms_test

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
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// Twins are a temporary and a permanent copy of the same bytes. These tests have the client take neither for the other.

var twinTerm, _ = settings.ParseTerm("2m")

func newSwarmForTwins(t *testing.T) *rig.Swarm {
	network := rpctest.NewNetwork()
	network.PartSize, network.Terms = rig.TestPart, settings.Terms{twinTerm}
	return rig.StartSwarmIn(t, network, 4, 7, quorumtest.Deadline, false)
}

func storeTwin(s *rig.Swarm, f rig.File, term client.Term) client.Stored {
	s.Helper()
	stored := client.Stored{CID: f.Cid, Term: term}
	_, err := s.Client.Put(s.Context(), bytes.NewReader(f.Data), int64(len(f.Data)), client.WithTerm(term), client.WithRoot(&stored.Root))
	s.Must(err)
	return stored
}

func uploadTwin(s *rig.Swarm, data []byte, term client.Term) client.Content {
	s.Helper()
	content, err := s.Client.Upload(s.Context(), bytes.NewReader(data), client.WithTerm(term))
	s.Must(err)
	return content
}

func verifyTwin(s *rig.Swarm, stored client.Stored) error {
	return slices.Collect(s.Client.Verify(s.Context(), []client.Stored{stored}, client.ProofsAndSample))[0].Err
}

func termsOfCopies(s *rig.Swarm, cid slot.ContentID) (terms []client.Term) {
	for _, loc := range s.Whereabouts(rig.File{Cid: cid}).Locations {
		terms = append(terms, loc.Place.Entry.Term)
	}
	return slices.Compact(slices.Sorted(slices.Values(terms)))
}

func contentAt(s *rig.Swarm, name, key string) client.Content {
	s.Helper()
	object, err := s.SnapshotOf(name).Stat(s.Context(), key)
	s.Must(err)
	return object.Content
}

// publishTwin is `put --name n` of a folder with the one file "f". It returns that file's path.
func publishTwin(s *rig.Swarm, job *bulk.Store, data []byte, mirror bool) string {
	s.Helper()
	path, c := filepath.Join(s.TempDir(), "f"), s.ClientOf(s.Operator)
	s.Must(os.WriteFile(path, data, 0o600))
	n, err := c.OpenName("n")
	s.Must(err)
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
	s.Must(err)
	return path
}

func TestATemporaryCopyIsNeverVerifiedAsPermanent(t *testing.T) {
	for name, size := range map[string]int{"whole": 200 << 10, "in parts": 2*rig.TestPart + 1} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s, f := newSwarmForTwins(t), rig.LargeFile(size)
			temporary := storeTwin(s, f, twinTerm)
			s.Must(verifyTwin(s, temporary))
			for _, asked := range []client.Stored{{CID: f.Cid}, {CID: f.Cid, Root: temporary.Root}} {
				if err := verifyTwin(s, asked); client.CodeOf(err) != client.Unavailable {
					t.Errorf("with no permanent copy: %v", err)
				}
			}
			if report, err := s.Client.Stat(t.Context(), f.Cid); err != nil || report.Term != twinTerm || report.Ends.IsZero() {
				t.Errorf("the report has the term %q, and ends at %v: %v", report.Term, report.Ends, err)
			}
			if report, err := s.Client.StatStored(t.Context(), client.Stored{CID: f.Cid}); client.CodeOf(err) != client.Unavailable {
				t.Errorf("as a permanent file it is %q: %v", report.State, err)
			}

			permanent := storeTwin(s, f, settings.Permanent)
			s.Must(verifyTwin(s, permanent))
			for _, stored := range []client.Stored{permanent, temporary} {
				if report, err := s.Client.StatStored(t.Context(), stored); err != nil || report.Root != stored.Root || len(report.Roots) > 1 {
					t.Errorf("the report for the term %q is %+v: %v", stored.Term, report, err)
				}
			}
			spoiled := f.Cid
			if size > rig.TestPart {
				spoiled = slot.ContentID(f.Level(rig.TestPart))
			}
			for _, loc := range s.Whereabouts(rig.File{Cid: spoiled}).Locations {
				if !loc.Place.Entry.Term.IsTemporary() {
					s.SpoilSlots(loc.Place.Entry)
				}
			}
			if err := verifyTwin(s, permanent); client.CodeOf(err) != client.Unavailable {
				t.Errorf("with the permanent slots spoiled: %v", err)
			}
			time.Sleep(2 * time.Duration(s.Deadline))
			if report, err := s.Client.Stat(t.Context(), f.Cid); report.State == api.FileWhole || report.Term.IsTemporary() {
				t.Errorf("with the permanent slots spoiled it is %s, under the term %q: %v", report.State, report.Term, err)
			}
			s.AwaitFile(f)
		})
	}
}

func TestAPermanentListOverTemporaryPartsIsNoPermanentFile(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, f := newSwarmForTwins(t), rig.LargeFile(2*rig.TestPart)
		storeTwin(s, f, twinTerm)
		s.StoreAsIs(s.PackLevel(f, rig.TestPart))
		if err := verifyTwin(s, client.Stored{CID: f.Cid}); client.CodeOf(err) != client.Unavailable {
			t.Errorf("verify: %v", err)
		}
		for _, stat := range []func(context.Context, client.ContentID) (client.FileReport, error){s.Client.Stat, s.Client.QuickStat, s.Client.ReadAndStat} {
			if report, err := stat(t.Context(), f.Cid); report.State != api.FileUnavailable {
				t.Errorf("it is %q: %v", report.State, err)
			}
		}
	})
}

func TestTwinsThatAreStoredAtOnceEachGetTheirCopy(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmForTwins(t)
		files := []rig.File{rig.LargeFile(1000), rig.LargeFile(2000), rig.LargeFile(3000)}
		var stores sync.WaitGroup
		for _, f := range files {
			stores.Go(func() { storeTwin(s, f, twinTerm) })
			stores.Go(func() { storeTwin(s, f, settings.Permanent) })
		}
		stores.Wait()
		for _, f := range files {
			if terms := termsOfCopies(s, f.Cid); !slices.Equal(terms, []client.Term{settings.Permanent, twinTerm}) {
				t.Errorf("the copies have the terms %q", terms)
			}
		}
	})
}

func TestOnlyAChangeThatSaysSoTakesTemporaryContent(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmForTwins(t)
		own := client.Object{Key: "f", Content: client.Join(uploadTwin(s, rig.Random(200<<10), 0), uploadTwin(s, rig.Random(10), twinTerm))}
		n, err := s.Client.OpenName("n")
		s.Must(err)
		_, err = s.Apply(n, client.Change{Object: own, Temporary: true})
		s.Must(err)
		listed := client.Object{Key: "g", Content: contentAt(s, "n", "f")}
		for name, change := range map[string]client.Change{"its own": {Object: own}, "borrowed": {Object: listed}, "of another key": {Object: client.Object{Key: "g"}, From: "f"}} {
			if _, err := s.Apply(n, change); !errors.Is(err, client.ErrTemporary) {
				t.Errorf("content that is %s: %v", name, err)
			}
		}

		time.Sleep(twinTerm.Duration()/2 + time.Second)
		if _, err := s.Apply(n, client.Change{Object: own, Temporary: true}); !errors.Is(err, client.ErrTooSlow) {
			t.Errorf("an upload that has used half of its term: %v", err)
		}
		_, err = s.Apply(s.OpenName("other"), client.Change{Object: listed, Temporary: true})
		s.Must(err)
		_, want := own.Content.Term()
		if term, ends := contentAt(s, "other", "g").Term(); term != twinTerm || !ends.Equal(want) {
			t.Errorf("the copy has the term %q and ends at %v, want %v", term, ends, want)
		}
	})
}

func TestAStoreThatUsesHalfOfItsTermFails(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmForTwins(t)
		r, w := io.Pipe()
		go func() {
			w.Write(rig.Random(3 * rig.TestPart))
			time.Sleep(twinTerm.Duration()/2 + time.Second)
			w.Close()
		}()
		if _, _, err := s.Client.PutStream(t.Context(), r, client.WithTerm(twinTerm)); !errors.Is(err, client.ErrTooSlow) {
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
				data = append(data, rig.Random(size)...)
				pieces = append(pieces, uploadTwin(s, data[len(data)-size:], twinTerm))
			}
			_, err := s.Apply(s.OpenName("n"), client.Change{Object: client.Object{Key: "f", Content: client.Join(pieces...)}, Temporary: true})
			s.Must(err)
			path := publishTwin(s, &bulk.Store{Remove: job.remove}, data, job.mirror)
			content := contentAt(s, "n", "f")
			if _, err := os.Stat(path); content.IsTemporary() || os.IsNotExist(err) != job.remove {
				t.Errorf("the path is temporary: %v; the local file: %v", content.IsTemporary(), err)
			}
			s.Must(verifyTwin(s, content.Pieces()[0].In))
		})
	}
}

func TestAStoreForATermRenewsATemporaryPathAndLeavesAPermanentOne(t *testing.T) {
	for name, size := range map[string]int{"packed": 100, "whole": 200 << 10} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s, data := newSwarmForTwins(t), rig.Random(size)
			for range 2 {
				began := time.Now().Truncate(time.Second)
				publishTwin(s, &bulk.Store{Term: twinTerm}, data, false)
				if term, ends := contentAt(s, "n", "f").Term(); term != twinTerm || ends.Before(began.Add(twinTerm.Duration())) || ends.After(time.Now().Add(twinTerm.Duration())) {
					t.Errorf("stored at %v, it has the term %q and ends at %v", began, term, ends)
				}
				time.Sleep(5 * time.Second)
			}
			publishTwin(s, &bulk.Store{}, data, false)
			publishTwin(s, &bulk.Store{Term: twinTerm}, data, false)
			n, err := s.Client.OpenName("n")
			s.Must(err)
			stream := &bulk.Store{Sink: s.Client, Term: twinTerm, Stdin: bytes.NewReader(data), Report: func(r bulk.Result) error { return r.Err }}
			_, err = stream.Publish(t.Context(), s.Client, n, "f", []string{bulk.Stdin})
			if s.Must(err); contentAt(s, "n", "f").IsTemporary() {
				t.Error("the path has become temporary")
			}
		})
	}
}

func TestOnlyAFileWithATermIsCalledExpired(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmForTwins(t)
		gone, listed := rig.LargeFile(1000), rig.LargeFile(2*rig.TestPart)
		list := slot.ListOfParts(rig.TestPart)
		list.Term = twinTerm
		s.StoreAsIs(s.PackAs(list, listed.Level(rig.TestPart))) // It has outlasted its parts.
		for f, bare := range map[client.ContentID]client.Code{gone.Cid: client.NotFound, listed.Cid: client.Unavailable} {
			stored := client.Stored{CID: f, Term: twinTerm}
			_, findErr := s.Client.FindStored(t.Context(), stored)
			_, statErr := s.Client.StatStored(t.Context(), stored)
			for i, err := range []error{findErr, statErr, verifyTwin(s, stored)} {
				if !errors.Is(err, client.ErrExpired) || client.CodeOf(err) != client.NotFound {
					t.Errorf("call %d with the term: %v", i, err)
				}
			}
			if _, err := s.Client.Find(t.Context(), f); client.CodeOf(err) != bare || errors.Is(err, client.ErrExpired) {
				t.Errorf("by its ID alone: %v", err)
			}
		}
		s.Keeper.Stop()
		if _, err := s.Client.FindStored(t.Context(), client.Stored{CID: gone.Cid, Term: twinTerm}); client.CodeOf(err) != client.Unavailable {
			t.Errorf("with no keeper: %v", err)
		}
	})
}

// A file this small has one cell, so its twin's proof would be its own.
func TestAKeeperCannotPassATemporaryCopyOffAsPermanent(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, f := newSwarmForTwins(t), rig.LargeFile(1000)
		storeTwin(s, f, twinTerm)
		lie := s.Whereabouts(f)
		lie.Locations[0].Place.Entry, _ = s.Encode(f.Data)
		s.Keeper.Stop()
		liar := rpctest.Start(t, s.Keeper.Self)
		api.Lookup.Handle(liar.Server, func(context.Context, rpc.Caller, api.LookupRequest) ([]api.Whereabouts, error) {
			return []api.Whereabouts{lie}, nil
		})
		c, permanent := s.ClientOf(s.Operator, liar.Peer), client.Stored{CID: f.Cid, Root: lie.Locations[0].Place.Entry.Root}
		for _, depth := range []client.Depth{client.ProofsOnly, client.ProofsAndSample} {
			v := slices.Collect(c.Verify(t.Context(), []client.Stored{permanent}, depth))[0]
			if client.CodeOf(v.Err) != client.Unavailable || len(v.Unproved) != s.Code.N {
				t.Errorf("at depth %v, %d slots were proved: %v", depth, v.Proved, v.Err)
			}
		}
	})
}
