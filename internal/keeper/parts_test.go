package keeper_test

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

	"github.com/zeebo/blake3"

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
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

const testPart = 2 * erasure.StripeSize

func newSwarmWithSmallParts(t *testing.T) *swarm {
	network := rpctest.NewNetwork()
	network.PartSize = testPart
	return startSwarmIn(t, network, 4, 7, quorumtest.Deadline, false)
}

func largeFile(size int) file {
	data := random(size)
	return file{blake3.Sum256(data), data}
}

func (s *swarm) putLarge(f file) (root client.Root) {
	s.Helper()
	ctx, cancel := context.WithTimeout(s.Context(), time.Minute)
	defer cancel()
	if cid, err := s.client.Put(ctx, bytes.NewReader(f.data), int64(len(f.data)), client.WithRoot(&root), client.WithReadBack()); err != nil || cid != f.cid {
		s.Fatalf("stored %v as %v: %v", f.cid, cid, err)
	}
	return root
}

// level returns the nodes of f's tree that lie above so many bytes each.
func (f file) level(size int) (nodes []byte) {
	for part := range slices.Chunk(f.data, size) {
		node := merkle.Node(part, int64(len(nodes)/merkle.HashSize*size))
		nodes = append(nodes, node[:]...)
	}
	return nodes
}

func (s *swarm) packAs(entry slot.Entry, data []byte) rogue.Encoded {
	entry.Code, entry.Size = s.code, int64(len(data))
	encoded, err := rogue.PackAs(entry, bytes.NewReader(data))
	s.must(err)
	return encoded
}

func (s *swarm) packPart(f file, i int) rogue.Encoded {
	return s.packAs(slot.PartAt(int64(i*testPart)), f.data[i*testPart:min((i+1)*testPart, len(f.data))])
}

func (s *swarm) packLevel(f file, size int) rogue.Encoded {
	return s.packAs(slot.ListOfParts(testPart), f.level(size))
}

// storeAsIs has another operator store some entries as they are.
func (s *swarm) storeAsIs(all ...rogue.Encoded) {
	s.Helper()
	c := rogue.NewOver(rpctest.Dial(s.T), s.network.Operator(), []rpc.Peer{s.keeper.peer()})
	defer c.Close()
	for _, encoded := range all {
		s.await("an entry to be acknowledged", func() bool {
			ticket, err := c.Offer(s.Context(), encoded)
			return err == nil && c.Send(s.Context(), ticket, encoded, s.code.N) == nil && c.Commit(s.Context(), ticket) == nil
		})
	}
}

func (s *swarm) verdictOn(c *client.Client, f file, root client.Root) client.Verdict {
	return slices.Collect(c.Verify(s.Context(), []client.Stored{{CID: f.cid, Root: root}}, client.ProofsOnly))[0]
}

// wantSound has an operator that knows only f's content ID fetch it, stat it and verify it.
func (s *swarm) wantSound(f file, root client.Root, parts int) client.FileReport {
	s.Helper()
	c := s.clientOf(s.network.Operator())
	var got, found bytes.Buffer
	if err := c.Get(s.Context(), f.cid, &got); err != nil || !bytes.Equal(got.Bytes(), f.data) {
		s.Fatalf("fetched %d bytes of %d: %v", got.Len(), len(f.data), err)
	}
	opened, err := c.Find(s.Context(), f.cid)
	s.must(err)
	if err := opened.CopyRange(s.Context(), &found, 0, opened.Size()); err != nil || !bytes.Equal(found.Bytes(), f.data) {
		s.Fatalf("found and copied %d bytes of %d: %v", found.Len(), len(f.data), err)
	}
	s.save(opened, f, nil)
	report, err := c.Stat(s.Context(), f.cid)
	if err != nil || report.State != api.FileWhole || report.Size != int64(len(f.data)) || report.Root != root || len(report.Parts) != parts {
		s.Fatalf("stat of %d bytes: %+v, %v", len(f.data), report, err)
	}
	for _, known := range []client.Root{{}, root, {1}} {
		if v := s.verdictOn(c, f, known); v.Err != nil || v.Root != root || v.Proved != s.code.N {
			s.Fatalf("verify, given the root %v: %+v", known, v)
		}
	}
	return report
}

// save has a file saved over some bytes that an earlier run left, and returns how many it fetched.
func (s *swarm) save(opened *client.File, f file, left []byte) (fetched int64) {
	s.Helper()
	path := filepath.Join(s.TempDir(), "saved")
	s.must(os.WriteFile(path, left, 0o600))
	dst, err := os.OpenFile(path, os.O_RDWR, 0)
	s.must(err)
	defer dst.Close()
	err = opened.SaveTo(s.Context(), dst, func(more, _ int64) { fetched += more })
	if got, _ := os.ReadFile(path); err != nil || !bytes.Equal(got, f.data) {
		s.Fatalf("saved %d bytes of %d: %v", len(got), len(f.data), err)
	}
	return fetched
}

// wantUnreadable also checks that a fetch writes nothing but a true start of f.
func (s *swarm) wantUnreadable(f file, root client.Root) {
	s.Helper()
	c := s.clientOf(s.network.Operator())
	var got bytes.Buffer
	if err := c.Get(s.Context(), f.cid, &got); client.CodeOf(err) != client.Unavailable || !bytes.HasPrefix(f.data, got.Bytes()) {
		s.Fatalf("fetched %d bytes: %v", got.Len(), err)
	}
	if r, err := c.Stat(s.Context(), f.cid); r.State == api.FileWhole || r.State == api.FileRepairing || client.CodeOf(err) == client.NotFound {
		s.Fatalf("stat: %+v, %v", r, err)
	}
	for _, known := range []client.Root{{}, root} {
		if v := s.verdictOn(c, f, known); client.CodeOf(v.Err) != client.Unavailable {
			s.Fatalf("verify, given the root %v: %+v", known, v)
		}
	}
}

func TestFilesOfAwkwardSizesAreStoredInParts(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmWithSmallParts(t)
		var entries int64
		for size, parts := range map[int]int{testPart: 0, testPart + 1: 2, 2 * testPart: 2, 2*testPart + erasure.StripeSize + 1: 3, 5*testPart - 1: 5} {
			f := largeFile(size)
			var root client.Root
			var sent int64
			progress := client.WithProgress(func(done, _ int64) { sent = done })
			cid, n, err := s.client.PutStream(t.Context(), iotest.DataErrReader(bytes.NewReader(f.data)), client.WithRoot(&root), progress)
			if err != nil || cid != f.cid || n != int64(size) || sent != n {
				t.Fatalf("a stream of %d bytes was stored as %v, with %d bytes and %d sent: %v", size, cid, n, sent, err)
			}
			s.wantSound(f, root, parts)
			if entries += int64(parts) + 1; s.putLarge(f) != root || s.anyStatus().Files != entries {
				t.Errorf("%d bytes were stored again as other entries", size)
			}
			for _, r := range [][2]int{{0, 0}, {testPart - 50, testPart + 50}, {testPart, testPart + 1}, {1, 2*testPart + 1}, {size - 1, size + 9}, {size + 1, size + 2}} {
				var got bytes.Buffer
				err := s.client.GetRange(t.Context(), f.cid, &got, int64(r[0]), int64(r[1]))
				if err != nil || !bytes.Equal(got.Bytes(), f.data[min(r[0], size):min(r[1], size)]) {
					t.Errorf("bytes %v of %d: got %d, %v", r, size, got.Len(), err)
				}
			}
		}
	})
}

func TestASaveFetchesOnlyWhatTheFileLacks(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmWithSmallParts(t)
		for _, size := range []int{testPart, 3*testPart + 1, 3*testPart + erasure.StripeSize + 5} {
			f := largeFile(size)
			s.putLarge(f)
			opened, err := s.client.Find(t.Context(), f.cid)
			s.must(err)
			left := slices.Clone(f.data)
			if fetched := s.save(opened, f, left); fetched != 0 {
				t.Errorf("%d bytes were fetched into a file that had all %d", fetched, size)
			}
			left[7]++
			if fetched := s.save(opened, f, left); fetched != testPart {
				t.Errorf("%d bytes of %d were fetched to mend the first part", fetched, size)
			}
		}
	})
}

func TestACrowdThatReadsInOrderFetchesPartsAhead(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		network := rpctest.NewNetwork()
		network.PartSize = testPart
		s, f := startSwarmIn(t, network, 4, 16, settings.DefaultDeadline, false), largeFile(12*testPart)
		s.putLarge(f)
		for _, h := range s.hosts {
			h.stop()
			h.link = 100_000
			s.start(h)
		}
		s.awaitGoodHosts()
		var crowd sync.WaitGroup
		var ahead atomic.Int64
		const readers = 16 // Each asks two hosts at a time. Six would leave links idle, and parts are fetched ahead only while they are full.
		for range readers {
			c, want := s.clientWith(s.operator, nil, client.WithPartsAhead()), f.data[777:len(f.data)-999]
			crowd.Go(func() {
				var got burstRecorder
				if err := c.GetRange(t.Context(), f.cid, &got, 777, int64(777+len(want))); err != nil || !bytes.Equal(got.bytes, want) {
					t.Errorf("read %d bytes of %d: %v", len(got.bytes), len(want), err)
				} else if got.longest > testPart { // The next part was at hand as soon as one had ended.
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
		s, f := newSwarmWithSmallParts(t), largeFile(testPart+1000)
		for i, part := range s.wantSound(f, s.putLarge(f), 2).Parts {
			entry := s.packPart(f, i).Entry
			if want := (client.PartReport{CID: entry.CID, Offset: entry.Start(), Size: entry.Size, State: api.FileWhole}); part != want {
				t.Errorf("got %+v, want %+v", part, want)
			}
			if r, err := s.clientOf(s.network.Anyone()).Stat(t.Context(), part.CID); err != nil || r.State != api.FileWhole || r.Size != part.Size {
				t.Errorf("stat of part %d: %+v, %v", i, r, err)
			}
			var got bytes.Buffer
			if err := s.client.Get(t.Context(), part.CID, &got); client.CodeOf(err) != client.Usage || got.Len() > 0 {
				t.Errorf("get of part %d: %d bytes, %v", i, got.Len(), err)
			}
		}
	})
}

func TestAStoreThatBreaksOffIsNoFileAndIsResumed(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, f := newSwarmWithSmallParts(t), largeFile(10*testPart)
		for _, cut := range []int{8 * testPart, 8*testPart + 5} { // Under this code, seven parts are held back.
			stream := io.MultiReader(bytes.NewReader(f.data[:cut]), iotest.ErrReader(io.ErrUnexpectedEOF))
			if _, _, err := s.client.PutStream(t.Context(), stream); !errors.Is(err, io.ErrUnexpectedEOF) || !strings.Contains(err.Error(), "count against the quota") {
				t.Errorf("a stream that broke off at %d: %v", cut, err)
			}
			for _, cid := range []client.ContentID{f.cid, blake3.Sum256(f.data[:cut])} {
				if err := s.client.Get(t.Context(), cid, io.Discard); client.CodeOf(err) != client.NotFound {
					t.Errorf("after %d bytes: %v", cut, err)
				}
			}
		}
		if s.wantSound(f, s.putLarge(f), 10); s.anyStatus().Files != 11 {
			t.Errorf("ten parts and their list took %d entries", s.anyStatus().Files)
		}
	})
}

func TestAFileInPartsThatIsOverTheQuotaUsesNoneOfIt(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, f := newSwarmWithSmallParts(t), largeFile(4*testPart)
		poor := s.clientOf(s.network.Admin.Issue(identity.Operator, identity.Grant{Quota: 3 * testPart}))
		if _, err := poor.Put(t.Context(), bytes.NewReader(f.data), 4*testPart); client.CodeOf(err) != client.Denied || s.anyStatus().Files > 0 {
			t.Errorf("%d parts were stored: %v", s.anyStatus().Files, err)
		}
		s.putLarge(f)
		s.client = poor
		s.putLarge(f) // A duplicate is free.
		s.putLarge(largeFile(2 * testPart))
	})
}

func TestFalseListsAndPartsBlockNoStoreAndFailNoFetch(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, f := newSwarmWithSmallParts(t), largeFile(4*testPart+1000)
		list, last := s.packLevel(f, testPart), s.packPart(f, 4)
		// Each of these levels hashes to the content ID, and ends with the ID of the true last part.
		for size := 4 * testPart; size >= 4096; size /= 2 {
			if size != testPart {
				s.storeAsIs(s.packLevel(f, size))
			}
		}
		s.storeAsIs(list.Counterfeit(), last.Counterfeit(), last)
		s.storeAsIs(s.packAs(slot.PartAt(0), f.data[:1000]).Impersonate(list.Head), s.packAs(slot.Entry{}, f.data).Counterfeit())
		for i := range 4 {
			s.storeAsIs(s.packPart(f, i).Counterfeit(), s.packAs(slot.PartAt(int64(i*testPart)), f.data[4*testPart:]).Impersonate(last.Head))
		}
		s.wantUnreadable(f, client.Root{1})
		if genuine := s.whereabouts(f).Genuine; len(genuine) > 0 {
			t.Errorf("the keeper takes %v for genuine", genuine)
		}
		s.storeAsIs(list)
		s.wantUnreadable(f, client.Root{1})

		s.wantSound(f, s.putLarge(f), 5)
		s.await("the keeper to name the true list alone", func() bool { return slices.Equal(s.whereabouts(f).Genuine, []slot.Hash{list.Root}) })
	})
}

// With so few entries under the ID, no keeper names the genuine one, and the reader meets the false lists first.
func TestAnotherLevelOfTheTreeIsNotTakenForTheListOfParts(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, f := newSwarmWithSmallParts(t), largeFile(4*testPart+1000)
		s.storeAsIs(s.packLevel(f, 2*testPart), s.packLevel(f, testPart/2), s.packPart(f, 4))
		if found, err := s.client.Find(t.Context(), f.cid); err == nil {
			t.Errorf("a file of %d bytes was found with %d", len(f.data), found.Size())
		}
		s.wantSound(f, s.putLarge(f), 5)
	})
}

// A root that was kept from another network's store must not vouch for a false part here.
func TestAKnownRootSparesReadsOnlyOfTheTrueParts(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, f := newSwarmWithSmallParts(t), largeFile(3*testPart)
		root := s.putLarge(f)
		c := s.clientOf(s.network.Operator())
		if v := s.verdictOn(c, f, root); v.Err != nil || c.Received() > testPart {
			t.Errorf("verify read %d bytes: %v", c.Received(), v.Err)
		}

		s = newSwarmWithSmallParts(t)
		s.storeAsIs(s.packPart(f, 0), s.packPart(f, 1).Counterfeit(), s.packPart(f, 2), s.packLevel(f, testPart))
		s.wantUnreadable(f, root)
	})
}

func TestAFileThatWasStoredWholeIsNotSentAgainNorHiddenByAList(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, f := newSwarmWithSmallParts(t), largeFile(3*testPart)
		s.storeAsIs(s.packLevel(f, testPart), s.packPart(f, 0), s.packPart(f, 2))
		for _, stat := range []func(context.Context, client.ContentID) (client.FileReport, error){s.client.Stat, s.client.ReadAndStat, s.client.QuickStat} {
			report, err := stat(t.Context(), f.cid)
			if err != nil || report.State != api.FileLost || report.Parts[0].State != api.FileWhole || report.Parts[1].State != api.FileLost {
				t.Errorf("with a part missing: %+v, %v", report, err)
			}
		}

		whole := s.packAs(slot.Entry{}, f.data)
		s.storeAsIs(whole)
		if report, err := s.client.QuickStat(t.Context(), f.cid); err != nil || report.State != api.FileWhole {
			t.Errorf("with the whole file stored: %+v, %v", report, err)
		}
		if s.wantSound(f, whole.Root, 0); s.putLarge(f) != whole.Root || s.anyStatus().Files != 4 {
			t.Errorf("the file was stored again, and the swarm has %d entries", s.anyStatus().Files)
		}
	})
}

func TestAFileThatWasStoredWholeIsNotSentAgainFromAStream(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmWithSmallParts(t)
		for i, size := range []int{testPart + 1, 7 * testPart} {
			f := largeFile(size)
			whole := s.packAs(slot.Entry{}, f.data)
			s.storeAsIs(whole)
			for _, expected := range []int{0, size} {
				var root client.Root
				c, link := s.meteredClient()
				cid, n, err := c.PutStream(t.Context(), bytes.NewReader(f.data), client.WithRoot(&root), client.WithExpectedSize(int64(expected)))
				if err != nil || cid != f.cid || n != int64(size) || root != whole.Root {
					t.Fatalf("a stream of %d bytes was stored as %v, with %d bytes and the root %v: %v", size, cid, n, root, err)
				}
				if sent, entries := link.sent.Load(), s.anyStatus().Files; sent > testPart/10 || entries != int64(i+1) {
					t.Errorf("it sent %d bytes, and the swarm has %d entries", sent, entries)
				}
			}
		}
	})
}

func TestALongFileThatWasStoredWholeIsNotSentAgainFromAStream(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, f := newSwarmWithSmallParts(t), largeFile(8*testPart)
		s.storeAsIs(s.packAs(slot.Entry{}, f.data))
		_, _, err := s.client.PutStream(t.Context(), bytes.NewReader(f.data))
		if s.must(err); s.anyStatus().Files > 1 {
			err = errors.New("the swarm has the file both whole and in parts")
		}
		knownbug.Shows(t, "B1663", err)
	})
}

func TestPartsGoToDifferentGroupsAndOutliveHostsAndTheCatalog(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, f := newSwarmWithSmallParts(t), largeFile(6*testPart)
		root := s.putLarge(f)
		parts, groups := s.wantSound(f, root, 6).Parts, map[group.ID]bool{}
		for _, part := range parts {
			groups[s.whereabouts(file{cid: part.CID}).Locations[0].Group] = true
		}
		if len(groups) != len(parts) {
			t.Errorf("%d parts lie in %d groups", len(parts), len(groups))
		}

		lost := s.awaitWhole(file{cid: parts[2].CID})[:s.code.N-s.code.K]
		stop(lost...)
		s.awaitFile(f)
		if v := s.verdictOn(s.client, f, root); client.CodeOf(v.Err) != client.Failed || v.Proved != s.code.K || v.Root != root {
			t.Errorf("with a part down to k slots: %+v", v)
		}
		for _, part := range parts {
			s.awaitWhole(file{cid: part.CID}, lost...)
		}
		s.await("every slot to be proved", func() bool { return s.verdictOn(s.client, f, root).Err == nil })

		s.loseCatalog()
		s.awaitFile(f)
		s.awaitWhole(f)
		s.wantSound(f, root, 6)
	})
}

func TestAKeeperRefusesPartsOfAnotherSizeAndVersions(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmWithSmallParts(t)
		for name, entry := range map[string]slot.Entry{
			"a long part":            {Kind: slot.Part, Size: testPart + 1},
			"a part between two":     {Kind: slot.Part, Param: 1, Size: 1},
			"a list of larger parts": {Kind: slot.PartList, Param: 4, Size: 64},
			"a long list":            {Kind: slot.PartList, Param: 2, Size: (slot.MaxParts + 1) * merkle.HashSize},
			"an unsigned version":    {Kind: slot.Version, Param: 1, Size: 1},
		} {
			entry.Code = s.code
			_, err := api.Offer.Do(t.Context(), rpctest.Client(t, s.operator), s.keeper.peer(), api.OfferRequest{Files: []slot.Entry{entry}})
			if entry.Validate() != nil || rpc.CodeOf(err) != rpc.Usage {
				t.Errorf("%s: %v", name, err)
			}
		}
	})
}
