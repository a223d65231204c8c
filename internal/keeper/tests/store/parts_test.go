package store_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/drill/rogue"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/merkle"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum/quorumtest"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/zeebo/blake3"
)

func newSwarmWithSmallParts(t *testing.T) *rig.Swarm {
	network := rpctest.NewNetwork()
	network.PartSize = rig.TestPart
	return rig.StartSwarmIn(t, network, 4, 7, quorumtest.Deadline, false)
}

func putLarge(s *rig.Swarm, f rig.File) (root client.Root) {
	s.Helper()
	ctx, cancel := context.WithTimeout(s.Context(), time.Minute)
	defer cancel()
	if cid, err := s.Client.Put(ctx, bytes.NewReader(f.Data), int64(len(f.Data)), client.WithRoot(&root), client.WithReadBack()); err != nil || cid != f.Cid {
		s.Fatalf("stored %v as %v: %v", f.Cid, cid, err)
	}
	return root
}

func packPart(s *rig.Swarm, f rig.File, i int) rogue.Encoded {
	return s.PackAs(slot.PartAt(int64(i*rig.TestPart)), f.Data[i*rig.TestPart:min((i+1)*rig.TestPart, len(f.Data))])
}

func verdictOn(s *rig.Swarm, c *client.Client, f rig.File, root client.Root) client.Verdict {
	return slices.Collect(c.Verify(s.Context(), []client.Stored{{CID: f.Cid, Root: root}}, client.ProofsOnly))[0]
}

// wantSound has an operator that knows only f's content ID fetch it, stat it and verify it.
func wantSound(s *rig.Swarm, f rig.File, root client.Root, parts int) client.FileReport {
	s.Helper()
	c := s.ClientOf(s.Network.Operator())
	var got, found bytes.Buffer
	if err := c.Get(s.Context(), f.Cid, &got); err != nil || !bytes.Equal(got.Bytes(), f.Data) {
		s.Fatalf("fetched %d bytes of %d: %v", got.Len(), len(f.Data), err)
	}
	opened, err := c.Find(s.Context(), f.Cid)
	s.Must(err)
	if err := opened.CopyRange(s.Context(), &found, 0, opened.Size()); err != nil || !bytes.Equal(found.Bytes(), f.Data) {
		s.Fatalf("found and copied %d bytes of %d: %v", found.Len(), len(f.Data), err)
	}
	save(s, opened, f, nil)
	report, err := c.Stat(s.Context(), f.Cid)
	if err != nil || report.State != api.FileWhole || report.Size != int64(len(f.Data)) || report.Root != root || len(report.Parts) != parts {
		s.Fatalf("stat of %d bytes: %+v, %v", len(f.Data), report, err)
	}
	for _, known := range []client.Root{{}, root, {1}} {
		if v := verdictOn(s, c, f, known); v.Err != nil || v.Root != root || v.Proved != s.Code.N {
			s.Fatalf("verify, given the root %v: %+v", known, v)
		}
	}
	return report
}

// save has a file saved over some bytes that an earlier run left, and returns how many it fetched.
func save(s *rig.Swarm, opened *client.File, f rig.File, left []byte) (fetched int64) {
	s.Helper()
	path := filepath.Join(s.TempDir(), "saved")
	s.Must(os.WriteFile(path, left, 0o600))
	dst, err := os.OpenFile(path, os.O_RDWR, 0)
	s.Must(err)
	defer dst.Close()
	err = opened.SaveTo(s.Context(), dst, func(more, _ int64) { fetched += more })
	if got, _ := os.ReadFile(path); err != nil || !bytes.Equal(got, f.Data) {
		s.Fatalf("saved %d bytes of %d: %v", len(got), len(f.Data), err)
	}
	return fetched
}

// wantUnreadable also checks that a fetch writes nothing but a true start of f.
func wantUnreadable(s *rig.Swarm, f rig.File, root client.Root) {
	s.Helper()
	c := s.ClientOf(s.Network.Operator())
	var got bytes.Buffer
	if err := c.Get(s.Context(), f.Cid, &got); client.CodeOf(err) != client.Unavailable || !bytes.HasPrefix(f.Data, got.Bytes()) {
		s.Fatalf("fetched %d bytes: %v", got.Len(), err)
	}
	if r, err := c.Stat(s.Context(), f.Cid); r.State == api.FileWhole || r.State == api.FileRepairing || client.CodeOf(err) == client.NotFound {
		s.Fatalf("stat: %+v, %v", r, err)
	}
	for _, known := range []client.Root{{}, root} {
		if v := verdictOn(s, c, f, known); client.CodeOf(v.Err) != client.Unavailable {
			s.Fatalf("verify, given the root %v: %+v", known, v)
		}
	}
}

func TestFilesOfAwkwardSizesAreStoredInParts(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmWithSmallParts(t)
		var entries int64
		for size, parts := range map[int]int{rig.TestPart: 0, rig.TestPart + 1: 2, 2 * rig.TestPart: 2, 2*rig.TestPart + erasure.StripeSize + 1: 3, 5*rig.TestPart - 1: 5} {
			f := rig.LargeFile(size)
			var root client.Root
			var sent int64
			progress := client.WithProgress(func(done, _ int64) { sent = done })
			cid, n, err := s.Client.PutStream(t.Context(), iotest.DataErrReader(bytes.NewReader(f.Data)), client.WithRoot(&root), progress)
			if err != nil || cid != f.Cid || n != int64(size) || sent != n {
				t.Fatalf("a stream of %d bytes was stored as %v, with %d bytes and %d sent: %v", size, cid, n, sent, err)
			}
			wantSound(s, f, root, parts)
			if entries += int64(parts) + 1; putLarge(s, f) != root || s.AnyStatus().Files != entries {
				t.Errorf("%d bytes were stored again as other entries", size)
			}
			for _, r := range [][2]int{{0, 0}, {rig.TestPart - 50, rig.TestPart + 50}, {rig.TestPart, rig.TestPart + 1}, {1, 2*rig.TestPart + 1}, {size - 1, size + 9}, {size + 1, size + 2}} {
				var got bytes.Buffer
				err := s.Client.GetRange(t.Context(), f.Cid, &got, int64(r[0]), int64(r[1]))
				if err != nil || !bytes.Equal(got.Bytes(), f.Data[min(r[0], size):min(r[1], size)]) {
					t.Errorf("bytes %v of %d: got %d, %v", r, size, got.Len(), err)
				}
			}
		}
	})
}

func TestASaveFetchesOnlyWhatTheFileLacks(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmWithSmallParts(t)
		for _, size := range []int{rig.TestPart, 3*rig.TestPart + 1, 3*rig.TestPart + erasure.StripeSize + 5} {
			f := rig.LargeFile(size)
			putLarge(s, f)
			opened, err := s.Client.Find(t.Context(), f.Cid)
			s.Must(err)
			left := slices.Clone(f.Data)
			if fetched := save(s, opened, f, left); fetched != 0 {
				t.Errorf("%d bytes were fetched into a file that had all %d", fetched, size)
			}
			left[7]++
			if fetched := save(s, opened, f, left); fetched != rig.TestPart {
				t.Errorf("%d bytes of %d were fetched to mend the first part", fetched, size)
			}
		}
	})
}

func TestACrowdThatReadsInOrderFetchesPartsAhead(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		network := rpctest.NewNetwork()
		network.PartSize = rig.TestPart
		s, f := rig.StartSwarmIn(t, network, 4, 16, settings.DefaultDeadline, false), rig.LargeFile(12*rig.TestPart)
		putLarge(s, f)
		for _, h := range s.Hosts {
			h.Stop()
			h.Link = 100_000
			s.Start(h)
		}
		s.AwaitGoodHosts()
		var crowd sync.WaitGroup
		var ahead atomic.Int64
		const readers = 16 // Each asks two hosts at a time. Six would leave links idle, and parts are fetched ahead only while they are full.
		for range readers {
			c, want := s.ClientWith(s.Operator, nil, client.WithPartsAhead()), f.Data[777:len(f.Data)-999]
			crowd.Go(func() {
				var got burstRecorder
				if err := c.GetRange(t.Context(), f.Cid, &got, 777, int64(777+len(want))); err != nil || !bytes.Equal(got.bytes, want) {
					t.Errorf("read %d bytes of %d: %v", len(got.bytes), len(want), err)
				} else if got.longest > rig.TestPart { // The next part was at hand as soon as one had ended.
					ahead.Add(1)
				}
			})
		}
		if crowd.Wait(); ahead.Load() < readers/2 {
			t.Errorf("only %d readers of %d fetched a part ahead", ahead.Load(), readers)
		}
	})
}

// burstRecorder keeps what is written, and the most bytes that came in one instant.
type burstRecorder struct {
	bytes          []byte
	at             time.Time
	burst, longest int
}

func (r *burstRecorder) Write(p []byte) (int, error) {
	if now := time.Now(); now.After(r.at) {
		r.at, r.burst = now, 0
	}
	r.bytes, r.burst = append(r.bytes, p...), r.burst+len(p)
	r.longest = max(r.longest, r.burst)
	return len(p), nil
}

func TestAPartsIDIsTakenByStatAndRefusedByGet(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, f := newSwarmWithSmallParts(t), rig.LargeFile(rig.TestPart+1000)
		for i, part := range wantSound(s, f, putLarge(s, f), 2).Parts {
			entry := packPart(s, f, i).Entry
			if want := (client.PartReport{CID: entry.CID, Offset: entry.Start(), Size: entry.Size, State: api.FileWhole}); part != want {
				t.Errorf("got %+v, want %+v", part, want)
			}
			if r, err := s.ClientOf(s.Network.Anyone()).Stat(t.Context(), part.CID); err != nil || r.State != api.FileWhole || r.Size != part.Size {
				t.Errorf("stat of part %d: %+v, %v", i, r, err)
			}
			var got bytes.Buffer
			if err := s.Client.Get(t.Context(), part.CID, &got); client.CodeOf(err) != client.Usage || got.Len() > 0 {
				t.Errorf("get of part %d: %d bytes, %v", i, got.Len(), err)
			}
		}
	})
}

func TestAStoreThatBreaksOffIsNoFileAndIsResumed(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, f := newSwarmWithSmallParts(t), rig.LargeFile(10*rig.TestPart)
		for _, cut := range []int{8 * rig.TestPart, 8*rig.TestPart + 5} { // Under this code, seven parts are held back.
			stream := io.MultiReader(bytes.NewReader(f.Data[:cut]), iotest.ErrReader(io.ErrUnexpectedEOF))
			if _, _, err := s.Client.PutStream(t.Context(), stream); !errors.Is(err, io.ErrUnexpectedEOF) || !strings.Contains(err.Error(), "count against the quota") {
				t.Errorf("a stream that broke off at %d: %v", cut, err)
			}
			for _, cid := range []client.ContentID{f.Cid, blake3.Sum256(f.Data[:cut])} {
				if err := s.Client.Get(t.Context(), cid, io.Discard); client.CodeOf(err) != client.NotFound {
					t.Errorf("after %d bytes: %v", cut, err)
				}
			}
		}
		if wantSound(s, f, putLarge(s, f), 10); s.AnyStatus().Files != 11 {
			t.Errorf("ten parts and their list took %d entries", s.AnyStatus().Files)
		}
	})
}

func TestAFileInPartsThatIsOverTheQuotaUsesNoneOfIt(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, f := newSwarmWithSmallParts(t), rig.LargeFile(4*rig.TestPart)
		poor := s.ClientOf(s.Network.Admin.Issue(identity.Operator, identity.Grant{Quota: 3 * rig.TestPart}))
		if _, err := poor.Put(t.Context(), bytes.NewReader(f.Data), 4*rig.TestPart); client.CodeOf(err) != client.Denied || s.AnyStatus().Files > 0 {
			t.Errorf("%d parts were stored: %v", s.AnyStatus().Files, err)
		}
		putLarge(s, f)
		s.Client = poor
		putLarge(s, f) // A duplicate is free.
		putLarge(s, rig.LargeFile(2*rig.TestPart))
	})
}

func TestFalseListsAndPartsBlockNoStoreAndFailNoFetch(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, f := newSwarmWithSmallParts(t), rig.LargeFile(4*rig.TestPart+1000)
		list, last := s.PackLevel(f, rig.TestPart), packPart(s, f, 4)
		// Each of these levels hashes to the content ID, and ends with the ID of the true last part.
		for size := 4 * rig.TestPart; size >= 4096; size /= 2 {
			if size != rig.TestPart {
				s.StoreAsIs(s.PackLevel(f, size))
			}
		}
		s.StoreAsIs(list.Counterfeit(), last.Counterfeit(), last)
		s.StoreAsIs(s.PackAs(slot.PartAt(0), f.Data[:1000]).Impersonate(list.Head), s.PackAs(slot.Entry{}, f.Data).Counterfeit())
		for i := range 4 {
			s.StoreAsIs(packPart(s, f, i).Counterfeit(), s.PackAs(slot.PartAt(int64(i*rig.TestPart)), f.Data[4*rig.TestPart:]).Impersonate(last.Head))
		}
		wantUnreadable(s, f, client.Root{1})
		if genuine := s.Whereabouts(f).Genuine; len(genuine) > 0 {
			t.Errorf("the keeper takes %v for genuine", genuine)
		}
		s.StoreAsIs(list)
		wantUnreadable(s, f, client.Root{1})

		wantSound(s, f, putLarge(s, f), 5)
		s.Await("the keeper to name the true list alone", func() bool { return slices.Equal(s.Whereabouts(f).Genuine, []slot.Hash{list.Root}) })
	})
}

// With so few entries under the ID, no keeper names the genuine one, and the reader meets the false lists first.
func TestAnotherLevelOfTheTreeIsNotTakenForTheListOfParts(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, f := newSwarmWithSmallParts(t), rig.LargeFile(4*rig.TestPart+1000)
		s.StoreAsIs(s.PackLevel(f, 2*rig.TestPart), s.PackLevel(f, rig.TestPart/2), packPart(s, f, 4))
		if found, err := s.Client.Find(t.Context(), f.Cid); err == nil {
			t.Errorf("a file of %d bytes was found with %d", len(f.Data), found.Size())
		}
		wantSound(s, f, putLarge(s, f), 5)
	})
}

// A root that was kept from another network's store must not vouch for a false part here.
func TestAKnownRootSparesReadsOnlyOfTheTrueParts(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, f := newSwarmWithSmallParts(t), rig.LargeFile(3*rig.TestPart)
		root := putLarge(s, f)
		c := s.ClientOf(s.Network.Operator())
		if v := verdictOn(s, c, f, root); v.Err != nil || c.Received() > rig.TestPart {
			t.Errorf("verify read %d bytes: %v", c.Received(), v.Err)
		}

		s = newSwarmWithSmallParts(t)
		s.StoreAsIs(packPart(s, f, 0), packPart(s, f, 1).Counterfeit(), packPart(s, f, 2), s.PackLevel(f, rig.TestPart))
		wantUnreadable(s, f, root)
	})
}

func TestAFileThatWasStoredWholeIsNotSentAgainNorHiddenByAList(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, f := newSwarmWithSmallParts(t), rig.LargeFile(3*rig.TestPart)
		s.StoreAsIs(s.PackLevel(f, rig.TestPart), packPart(s, f, 0), packPart(s, f, 2))
		for _, stat := range []func(context.Context, client.ContentID) (client.FileReport, error){s.Client.Stat, s.Client.ReadAndStat, s.Client.QuickStat} {
			report, err := stat(t.Context(), f.Cid)
			if err != nil || report.State != api.FileLost || report.Parts[0].State != api.FileWhole || report.Parts[1].State != api.FileLost {
				t.Errorf("with a part missing: %+v, %v", report, err)
			}
		}

		whole := s.PackAs(slot.Entry{}, f.Data)
		s.StoreAsIs(whole)
		if report, err := s.Client.QuickStat(t.Context(), f.Cid); err != nil || report.State != api.FileWhole {
			t.Errorf("with the whole file stored: %+v, %v", report, err)
		}
		if wantSound(s, f, whole.Root, 0); putLarge(s, f) != whole.Root || s.AnyStatus().Files != 4 {
			t.Errorf("the file was stored again, and the swarm has %d entries", s.AnyStatus().Files)
		}
	})
}

func TestAFileThatWasStoredWholeIsNotSentAgainFromAStream(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmWithSmallParts(t)
		for i, size := range []int{rig.TestPart + 1, 7 * rig.TestPart} {
			f := rig.LargeFile(size)
			whole := s.PackAs(slot.Entry{}, f.Data)
			s.StoreAsIs(whole)
			for _, expected := range []int{0, size} {
				var root client.Root
				c, link := meteredClient(s)
				cid, n, err := c.PutStream(t.Context(), bytes.NewReader(f.Data), client.WithRoot(&root), client.WithExpectedSize(int64(expected)))
				if err != nil || cid != f.Cid || n != int64(size) || root != whole.Root {
					t.Fatalf("a stream of %d bytes was stored as %v, with %d bytes and the root %v: %v", size, cid, n, root, err)
				}
				if sent, entries := link.sent.Load(), s.AnyStatus().Files; sent > rig.TestPart/10 || entries != int64(i+1) {
					t.Errorf("it sent %d bytes, and the swarm has %d entries", sent, entries)
				}
			}
		}
	})
}

func TestALongFileThatWasStoredWholeIsNotSentAgainFromAStream(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, f := newSwarmWithSmallParts(t), rig.LargeFile(8*rig.TestPart)
		s.StoreAsIs(s.PackAs(slot.Entry{}, f.Data))
		_, _, err := s.Client.PutStream(t.Context(), bytes.NewReader(f.Data))
		if s.Must(err); s.AnyStatus().Files > 1 {
			err = errors.New("the swarm has the file both whole and in parts")
		}
		knownbug.Shows(t, "B1663", err)
	})
}

func TestPartsGoToDifferentGroupsAndOutliveHostsAndTheCatalog(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, f := newSwarmWithSmallParts(t), rig.LargeFile(6*rig.TestPart)
		root := putLarge(s, f)
		parts, groups := wantSound(s, f, root, 6).Parts, map[group.ID]bool{}
		for _, part := range parts {
			groups[s.Whereabouts(rig.File{Cid: part.CID}).Locations[0].Group] = true
		}
		if len(groups) != len(parts) {
			t.Errorf("%d parts lie in %d groups", len(parts), len(groups))
		}

		lost := s.AwaitWhole(rig.File{Cid: parts[2].CID})[:s.Code.N-s.Code.K]
		rig.Stop(lost...)
		s.AwaitFile(f)
		if v := verdictOn(s, s.Client, f, root); client.CodeOf(v.Err) != client.Failed || v.Proved != s.Code.K || v.Root != root {
			t.Errorf("with a part down to k slots: %+v", v)
		}
		for _, part := range parts {
			s.AwaitWhole(rig.File{Cid: part.CID}, lost...)
		}
		s.Await("every slot to be proved", func() bool { return verdictOn(s, s.Client, f, root).Err == nil })

		s.LoseCatalog()
		s.AwaitFile(f)
		s.AwaitWhole(f)
		wantSound(s, f, root, 6)
	})
}

func TestAKeeperRefusesPartsOfAnotherSizeAndVersions(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmWithSmallParts(t)
		for name, entry := range map[string]slot.Entry{
			"a long part":            {Kind: slot.Part, Size: rig.TestPart + 1},
			"a part between two":     {Kind: slot.Part, Param: 1, Size: 1},
			"a list of larger parts": {Kind: slot.PartList, Param: 4, Size: 64},
			"a long list":            {Kind: slot.PartList, Param: 2, Size: (slot.MaxParts + 1) * merkle.HashSize},
			"an unsigned version":    {Kind: slot.Version, Param: 1, Size: 1},
		} {
			entry.Code = s.Code
			_, err := api.Offer.Do(t.Context(), rpctest.Client(t, s.Operator), s.Keeper.Peer(), api.OfferRequest{Files: []slot.Entry{entry}})
			if entry.Validate() != nil || rpc.CodeOf(err) != rpc.Usage {
				t.Errorf("%s: %v", name, err)
			}
		}
	})
}
