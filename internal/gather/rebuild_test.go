package gather

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

// rebuilt is the outcome of a rebuild.
type rebuilt struct {
	Gaps
	took  time.Duration
	ratio float64 // bytes that hosts sent for each byte of the slots' bodies
}

// rebuild makes the shelf of a host that has left, and checks every slot of it.
func (s *swarm) rebuild(index int, sources ...api.Source) rebuilt {
	s.t.Helper()
	return s.rebuildOn(&memShelf{index: index}, sources...)
}

func (s *swarm) rebuildOn(shelf *memShelf, extra ...api.Source) rebuilt {
	s.t.Helper()
	started := time.Now()
	gaps, err := s.Rebuild(s.t.Context(), s.job(shelf, extra...))
	must(s.t, err)
	r := rebuilt{Gaps: gaps, took: time.Since(started)}
	var bodies int64
	for file, place := range s.places {
		bodies += place.Entry.Layout().Body()
		stored, err := shelf.Slot(place.Offset)
		if err == nil {
			err = stored.Verify()
		}
		if hole := slices.Contains(gaps.Holes, place.Offset); hole != (err != nil) {
			s.t.Errorf("file %d: listed as a hole: %v, but its check gives: %v", file, hole, err)
		}
	}
	r.ratio = float64(s.sent(s.hosts...)) / float64(bodies)
	return r
}

func (s *swarm) job(shelf *memShelf, extra ...api.Source) Job {
	sources := append(slices.Delete(s.sources()[:s.code.N], shelf.index, shelf.index+1), extra...)
	return Job{
		ID: group.ShelfID{Index: shelf.index}, Shelf: shelf, Places: s.places,
		Sources: func() []api.Source { return sources }, Progress: func(int) {},
	}
}

func (s *swarm) wantGaps(r rebuilt, holes, miscoded []int) {
	s.t.Helper()
	offsets := func(files []int) (offsets []int64) {
		for _, file := range files {
			offsets = append(offsets, s.places[file].Offset)
		}
		return offsets
	}
	if !slices.Equal(r.Holes, offsets(holes)) || !slices.Equal(r.Miscoded, offsets(miscoded)) {
		s.t.Errorf("got %+v, want holes at %v and miscoded at %v", r.Gaps, offsets(holes), offsets(miscoded))
	}
}

// floor returns the fewest bytes that helpers can send for each byte rebuilt.
func (s *swarm) floor() float64 { return float64(s.code.D) / float64(s.code.Symbols()) }

var mixed = []int{0, 1, 64 * kib, 3*mib + 5, 0, 300 * kib, 64 * kib, 2 * mib}

func TestRebuildsAnyShelf(t *testing.T) {
	simulate(t, mixed, func(t *testing.T, s *swarm) {
		for _, index := range []int{0, s.code.K - 1, s.code.K, s.code.N - 1} {
			s.forget()
			r := s.rebuild(index)
			if s.wantGaps(r, nil, nil); r.ratio > 1.02*s.floor() {
				t.Errorf("shelf %d took %.3f bytes a byte, want %.3f", index, r.ratio, s.floor())
			}
		}
	})
}

func TestRebuildOfOnlyEmptyFiles(t *testing.T) {
	simulate(t, []int{0}, func(t *testing.T, s *swarm) { s.wantGaps(s.rebuild(3), nil, nil) })
}

func TestSmallFilesShareOneRequestToEachHelper(t *testing.T) {
	simulate(t, slices.Repeat([]int{64 * kib}, 30), func(t *testing.T, s *swarm) {
		r := s.rebuild(0)
		if s.wantGaps(r, nil, nil); len(s.requests) != s.code.D+1 {
			t.Errorf("%d requests, want one for each helper and one for the heads", len(s.requests))
		}
	})
}

func TestRebuildSurvivesAnyBadMinusK(t *testing.T) {
	eachFault(t, mixed, func(t *testing.T, s *swarm) {
		r := s.rebuild(0) // Host 0 is one of the bad.
		s.wantGaps(r, nil, nil)
		t.Logf("%v, %.2f bytes a byte", r.took, r.ratio)
	})
}

func TestRebuildCopiesWhereItCan(t *testing.T) {
	simulate(t, mixed, func(t *testing.T, s *swarm) {
		old := s.hosts[5]
		old.Doubtful = true
		if r := s.rebuild(5, old.Source); r.ratio > 1.02 {
			t.Errorf("a copy took %.2f bytes a byte", r.ratio)
		}

		s.forget()
		s.lose(old.shelf, 2)
		s.rot(old.shelf, 3, 4)
		r := s.rebuild(5, old.Source)
		if s.wantGaps(r, nil, nil); r.ratio > 1.1+s.floor()/16 {
			t.Errorf("a copy with a slot and a cell missing took %.2f bytes a byte", r.ratio)
		}
	})
}

func TestRebuildDoesWithoutABadCopy(t *testing.T) {
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			simulate(t, mixed, func(t *testing.T, s *swarm) {
				fault(s.hosts[5])
				r := s.rebuild(5, s.hosts[5].Source)
				if s.wantGaps(r, nil, nil); r.took > silenceTimeout/2 {
					t.Errorf("took %v", r.took)
				}
			})
		})
	}
}

func TestRebuildDoesNotWaitToCopyFromASilentHost(t *testing.T) {
	simulate(t, mixed, func(t *testing.T, s *swarm) {
		alone := s.rebuild(5).took
		s.forget()
		old := s.hosts[5]
		old.silent, old.Doubtful, old.Silent = true, true, true
		if took := s.rebuild(5, old.Source).took; took > alone*5/4 {
			t.Errorf("took %v, against %v with no such source", took, alone)
		}
	})
}

func TestADeadCopyIsNoticedOnABusyLink(t *testing.T) {
	simulate(t, []int{400 * kib, 4 * mib}, func(t *testing.T, s *swarm) {
		s.down.rate = 2 * mbit
		var other sync.WaitGroup
		defer other.Wait()
		s.hosts[20].silent = true
		other.Go(func() { s.fetch(1) })
		job := s.job(&memShelf{index: 20}, s.hosts[20].Source)
		job.Places = job.Places[:1]
		other.Go(func() {
			time.Sleep(4 * longSilence)
			s.mu.Lock()
			defer s.mu.Unlock()
			if !slices.ContainsFunc(s.requests, func(r api.ReadRequest) bool { return r.Form == api.Shares && r.Shelf.Index != 20 }) {
				t.Error("no helper has been asked yet")
			}
		})
		_, err := s.Rebuild(t.Context(), job)
		must(t, err)
	})
}

func TestACopyIsWaitedForWhenNothingElseWillDo(t *testing.T) {
	simulate(t, mixed, func(t *testing.T, s *swarm) {
		for _, h := range s.hosts[1:] {
			h.dead = true
		}
		s.hosts[0].up.rate = 20 * kib
		s.wantGaps(s.rebuild(0, s.hosts[0].Source), nil, nil)
	})
}

func TestRepairingReadsOnlyTheStripesThatRotted(t *testing.T) {
	simulateUnder(t, flatShapes, []int{4 * mib}, func(t *testing.T, s *swarm) {
		own := s.hosts[0].shelf
		s.rot(own, 0, 9)
		// Nobody else has stripe 2, so only what is left of the slot can supply it.
		for _, h := range s.hosts[1:] {
			s.rot(h.shelf, 0, 2)
		}
		r := s.rebuildOn(own)
		if s.wantGaps(r, nil, nil); r.ratio > 1.1*s.floor()/16 {
			t.Errorf("one stripe in 16 took %.2f bytes for each of the slot", r.ratio)
		}
	})
}

// Padded blocks end inside a leaf, and a wrong bit there spoils the proofs of two.
func TestRotInALeafThatTwoBlocksShareIsRepaired(t *testing.T) {
	simulateUnder(t, flatShapes, []int{4 * mib}, func(t *testing.T, s *swarm) {
		own, helper, layout := s.hosts[0].shelf, s.hosts[1], s.places[0].Entry.Layout()
		whole := slices.Clone(own.bytes)
		_, _, seam, _ := layout.Stripe(9)
		if seam%(16*kib) == 0 {
			if s.code.D == 16 {
				t.Error("no leaf is shared")
			}
			return
		}
		repair := func(when string) rebuilt {
			t.Helper()
			r := s.rebuildOn(own)
			if s.wantGaps(r, nil, nil); !bytes.Equal(own.bytes, whole) || len(s.accused(api.Wrong)) > 0 {
				t.Fatalf("%s: the shelf is not as it was, or a host is blamed: %v", when, s.complaints)
			}
			return r
		}
		s.leave(s.code.D) // so that the helper is asked

		for _, at := range []int64{layout.BodyAt() + seam - 1, layout.BodyAt() + seam} {
			s.forget()
			own.bytes[at] ^= 1
			if r := repair("with our own rot"); r.ratio > 1.1*s.floor()*2/16 {
				t.Errorf("two stripes in 16 took %.2f bytes for each of the slot", r.ratio)
			}

			s.forget()
			s.lose(own, 0)
			helper.shelf.bytes[at] ^= 1
			if repair("with a helper's rot"); helper.failed == 0 {
				t.Error("the helper did not notice its rot")
			}
			e := s.receiptOf(helper, 0, 0)
			for stripe := range layout.Stripes() {
				if _, signed := e.Digest(helper.self.Network(), helper.Source, s.places[0].Entry.Root, stripe); signed == (stripe == 8 || stripe == 9) {
					t.Errorf("stripe %d: signed for: %v", stripe, signed)
				}
			}

			s.forget()
			own.bytes[at] ^= 1
			repair("with both")
			helper.shelf.bytes[at] ^= 1
			helper.failed = 0
		}
	})
}

// leave kills all hosts but the first n after host 0.
func (s *swarm) leave(n int) {
	for _, h := range s.hosts[1+n:] {
		h.dead = true
	}
}

func TestALiarIsNamedAndCostsOneSlowerSlot(t *testing.T) {
	simulate(t, slices.Repeat([]int{mib}, 40), func(t *testing.T, s *swarm) {
		s.firstHelpers()
		s.hosts[3].lie = flipIn(api.Shares)
		r := s.rebuild(0)
		s.wantGaps(r, nil, nil)
		if got := s.accused(api.Wrong); !slices.Equal(got, []int{3}) {
			t.Errorf("complained of %v, want host 3", got)
		}
		for _, req := range s.requests {
			if req.Form == api.ProvedBlocks && (len(req.Spans) > 1 || req.Spans[0].Offset != 0) {
				t.Fatalf("read with proofs beyond the first file: %+v", req)
			}
		}
	})
}

func TestALiarDoesNotMakeALargeSlotCostKBlocks(t *testing.T) {
	for fault, most := range map[string]float64{"forging": 1.2, "sly": 2.3} {
		t.Run(fault, func(t *testing.T) {
			simulate(t, []int{16 * mib}, func(t *testing.T, s *swarm) {
				s.firstHelpers()
				faults[fault](s.hosts[3])
				r := s.rebuild(0)
				if s.wantGaps(r, nil, nil); r.ratio > most*s.floor() {
					t.Errorf("moved %.2f bytes a byte, where %.2f is the least", r.ratio, s.floor())
				}
			})
		})
	}
}

func TestSharesThatNobodySignedForSpoilNothing(t *testing.T) {
	simulate(t, []int{8 * mib}, func(t *testing.T, s *swarm) {
		s.firstHelpers()
		faults["forging"](s.hosts[3])
		s.hosts[3].hangAfter = 70 * kib
		r := s.rebuild(0)
		if s.wantGaps(r, nil, nil); r.ratio > 1.2*s.floor() {
			t.Errorf("moved %.2f bytes a byte, where %.2f is the least", r.ratio, s.floor())
		}
	})
}

func TestALiarThatStopsEarlyInOneReplyAndIsCaughtInAnother(t *testing.T) {
	wantNoKBlocks(t, 9*mib, 6, func(h *host) { faults["forging"](h); h.hangAfter = 70 * kib })
}

func TestALiarInOneBatchOfManyDoesNotMakeASlotCostKBlocks(t *testing.T) {
	wantNoKBlocks(t, 32*mib, 3, func(h *host) { faults["sly"](h); h.hangAfter = 160 * kib })
}

// wantNoKBlocks remakes a slot with one helper corrupted, several times, since
// which stripes are checked is random.
func wantNoKBlocks(t *testing.T, size, times int, corrupt func(*host)) {
	simulate(t, []int{size}, func(t *testing.T, s *swarm) {
		s.firstHelpers()
		corrupt(s.hosts[3])
		for range times {
			s.forget()
			r := s.rebuild(0)
			if s.wantGaps(r, nil, nil); r.ratio > 2.8*s.floor() {
				t.Fatalf("moved %.2f bytes a byte, where %.2f is the least", r.ratio, s.floor())
			}
		}
	})
}

func TestWithTooFewHelpersASlotCostsKBlocksAndNoMore(t *testing.T) {
	simulate(t, []int{64 * kib, 8 * mib}, func(t *testing.T, s *swarm) {
		s.leave(12)
		r := s.rebuild(0)
		if s.wantGaps(r, nil, nil); r.ratio > 1.05*float64(s.code.K) {
			t.Errorf("moved %.2f bytes a byte", r.ratio)
		}
	})
}

func TestALiarAmongTheLastKServesProvedBlocks(t *testing.T) {
	for fault, lie := range map[string]func(api.ReadRequest, int64, int64, []byte) []byte{
		"wrong": flipIn(api.Blocks, api.Shares),
		"short": func(req api.ReadRequest, _, _ int64, piece []byte) []byte {
			if req.Form == api.Blocks || req.Form == api.Shares {
				return piece[1:]
			}
			return piece
		},
	} {
		t.Run(fault, func(t *testing.T) {
			simulate(t, mixed, func(t *testing.T, s *swarm) {
				s.leave(s.code.K)
				s.hosts[3].lie = lie
				s.wantGaps(s.rebuild(0), nil, nil)
				if got := s.accused(api.Wrong); !slices.Equal(got, []int{3}) {
					t.Errorf("complained of %v, want host 3", got)
				}
			})
		})
	}
}

func TestAnOverloadedLastHelperIsNotWaitedFor(t *testing.T) {
	simulate(t, []int{2 * mib}, func(t *testing.T, s *swarm) {
		s.leave(max(s.code.D, 15))
		s.hosts[1].Doubtful, s.hosts[1].up.rate = true, 600 // above a trickle, and 55 s for its shares
		r := s.rebuild(0)
		if s.wantGaps(r, nil, nil); r.took > silenceTimeout/2 {
			t.Errorf("took %v, with k quick hosts to turn to", r.took)
		}
	})
}

func TestSilentHostsAreNotWaitedForWhileKOthersAnswer(t *testing.T) {
	simulate(t, []int{mib}, func(t *testing.T, s *swarm) {
		for _, h := range s.hosts[15:] {
			h.silent, h.Silent, h.Doubtful = true, true, true
		}
		r := s.rebuild(0)
		if s.wantGaps(r, nil, nil); r.took > 2*longSilence {
			t.Errorf("took %v", r.took)
		}
	})
}

func TestAHoleHoldsUpNoOtherFile(t *testing.T) {
	simulate(t, mixed, func(t *testing.T, s *swarm) {
		s.leave(s.code.K)
		s.lose(s.hosts[1].shelf, 2)
		s.rot(s.hosts[2].shelf, 3, 7)
		for _, h := range s.hosts {
			s.lose(h.shelf, 4)
		}
		s.wantGaps(s.rebuild(0), []int{2, 3, 4}, nil)
	})
}

// A keeper abandons a rebuild that stands still for the grace, good slots and all.
func TestAHoleAmongSilentSourcesIsGivenUpWithinTheGrace(t *testing.T) {
	const grace = 5 * time.Second
	for name, left := range map[string]int{"no slot is left": 0, "too few slots are left": 5} {
		t.Run(name, func(t *testing.T) {
			simulate(t, []int{20 * kib, 20 * kib, 20 * kib}, func(t *testing.T, s *swarm) {
				for _, h := range s.hosts[1+left:] {
					s.lose(h.shelf, 1)
				}
				for _, h := range s.hosts[18:22] {
					h.silent = true
				}
				s.hosts[21].Silent, s.hosts[22].up.rate, s.hosts[23].up.rate = true, 10, 10
				job, started := s.job(new(memShelf)), time.Now()
				job.Grace = grace
				gaps, err := s.Rebuild(t.Context(), job)
				must(t, err)
				if s.wantGaps(rebuilt{Gaps: gaps}, []int{1}, nil); time.Since(started) > grace {
					t.Errorf("took %v", time.Since(started))
				}
			})
		})
	}
}

func TestOneHelperThatDiesOnASlowLinkDoesNotHaveAllOthersAsked(t *testing.T) {
	simulate(t, []int{7 * mib}, func(t *testing.T, s *swarm) {
		s.firstHelpers()
		each := 7 * mib / s.code.K / s.code.Symbols()
		for _, h := range s.hosts {
			h.up.rate = float64(each) / 10 // seconds
		}
		s.hosts[3].hangAfter = each * 9 / 10
		s.inflow.requests.Add(30) // Other rebuilds share our link, and keep it from seeming idle.
		defer s.inflow.requests.Add(-30)
		for i := range 100 {
			time.AfterFunc(time.Duration(i)*longSilence/2, s.inflow.hear)
		}
		job := s.job(new(memShelf))
		job.Grace = 30 * time.Second
		_, err := s.Rebuild(t.Context(), job)
		must(t, err)
		asked := map[int]bool{}
		for _, req := range s.requests {
			asked[req.Shelf.Index] = true
		}
		if len(asked) > s.code.D+3 {
			t.Errorf("asked %d hosts, where %d would do", len(asked), s.code.D+1)
		}
	})
}

func TestALinkThatBringsNoWholePieceForAWhileLeavesNoHole(t *testing.T) {
	simulate(t, []int{256 * kib}, func(t *testing.T, s *swarm) {
		s.leave(s.code.K)
		for _, h := range s.hosts {
			h.up.rate = 4 * kib // 8 s for a block
		}
		job := s.job(new(memShelf))
		job.Grace = 12 * time.Second
		gaps, err := s.Rebuild(t.Context(), job)
		must(t, err)
		s.wantGaps(rebuilt{Gaps: gaps}, nil, nil)
	})
}

func TestSilentHostsAreWaitedForOnlyOnce(t *testing.T) {
	simulate(t, slices.Repeat([]int{2 * mib}, 12), func(t *testing.T, s *swarm) {
		s.leave(s.code.K)
		s.hosts[1].silent = true
		if r := s.rebuild(0); len(r.Holes) != len(s.places) || r.took > 2*silenceTimeout {
			t.Errorf("%d holes after %v", len(r.Holes), r.took)
		}
	})
}

func TestMiscodedFilesBlameNoHost(t *testing.T) {
	simulate(t, []int{mib}, func(t *testing.T, s *swarm) {
		own := s.store(mib, func(_ *slot.Head, bodies [][]byte) { bodies[20][5]++ })
		others := s.store(mib, func(_ *slot.Head, bodies [][]byte) {
			for _, body := range bodies[s.code.K:20] {
				body[5]++
			}
		})
		s.store(mib, nil)
		for _, h := range s.hosts[:s.code.K] {
			h.Doubtful = true // so that the wrong parity is tried first
		}
		s.wantGaps(s.rebuild(20), []int{own}, []int{own})
		if got := s.accused(api.Wrong); got != nil {
			t.Errorf("blamed %v for files %d and %d", got, own, others)
		}

		s.forget()
		s.hosts[20].Doubtful = true
		s.wantGaps(s.rebuild(20, s.hosts[20].Source), nil, nil)
	})
}

// lateShelf shows none of its slots until one has failed its root.
type lateShelf struct {
	*memShelf
	shown atomic.Bool
}

func (l *lateShelf) Slot(offset int64) (*slot.Stored, error) {
	if !l.shown.Load() {
		return nil, slot.ErrAbsent
	}
	return l.memShelf.Slot(offset)
}

// The second try then takes its blocks from the shelf, and has none to check the helpers by.
func TestASpoiledSlotThatTurnsUpOnTheShelfIsTaken(t *testing.T) {
	simulate(t, nil, func(t *testing.T, s *swarm) {
		s.store(mib, func(_ *slot.Head, bodies [][]byte) { bodies[20][5]++ })
		shelf := &lateShelf{memShelf: s.hosts[20].shelf}
		job := s.job(shelf.memShelf)
		job.Shelf, job.Spoiled = shelf, func(int64) { shelf.shown.Store(true) }
		gaps, err := s.Rebuild(t.Context(), job)
		if must(t, err); !shelf.shown.Load() || len(gaps.Holes) > 0 {
			t.Errorf("spoiled: %v; gaps: %+v", shelf.shown.Load(), gaps)
		}
	})
}

func TestAFailingDiskIsAnErrorAndNoHole(t *testing.T) {
	simulate(t, mixed, func(t *testing.T, s *swarm) {
		gaps, err := s.Rebuild(t.Context(), s.job(&memShelf{broken: io.ErrShortWrite}))
		if !errors.Is(err, io.ErrShortWrite) || gaps.Holes != nil {
			t.Errorf("got %+v, %v", gaps, err)
		}
	})
}

func TestProgressShowsLongBeforeABatchIsDone(t *testing.T) {
	simulate(t, []int{8 * mib}, func(t *testing.T, s *swarm) {
		s.down.rate = 2 * mbit
		shelf := new(memShelf)
		job := s.job(shelf)
		var progress atomic.Int64
		job.Progress = func(bytes int) { progress.Add(int64(bytes)) }
		time.AfterFunc(2*time.Second, func() {
			if progress.Load() == 0 {
				t.Error("no progress after 2 s")
			}
		})
		_, err := s.Rebuild(t.Context(), job)
		must(t, err)
		body := int64(8 * mib * s.code.Symbols() / s.code.DataSymbols())
		if got := progress.Load(); got < body*99/100 || got > body*11/10 || !bytes.Equal(shelf.bytes, s.hosts[0].shelf.bytes) {
			t.Errorf("progress of %d bytes for a slot of %d, or another slot than was lost", got, body)
		}
	})
}

// A keeper abandons a rebuild that takes half the deadline, which is three graces.
func TestMiscodedFilesHoldUpNoOtherFile(t *testing.T) {
	const grace = 5 * time.Second
	for name, sizes := range map[string][]int{"many tiny ones": slices.Repeat([]int{8}, 200), "a large one": {6 * mib}} {
		t.Run(name, func(t *testing.T) {
			simulate(t, nil, func(t *testing.T, s *swarm) {
				s.delay, s.down.rate = 100*time.Millisecond, 10*mbit
				var junk []int
				for _, size := range sizes {
					junk = append(junk, s.store(size, func(_ *slot.Head, bodies [][]byte) { bodies[20][0]++ }))
				}
				s.store(64*kib, nil)
				job, started := s.job(&memShelf{index: 20}), time.Now()
				job.Grace = grace
				gaps, err := s.Rebuild(t.Context(), job)
				must(t, err)
				if s.wantGaps(rebuilt{Gaps: gaps}, junk, junk); time.Since(started) > 2*grace {
					t.Errorf("took %v", time.Since(started))
				}
			})
		})
	}
}

func TestRequestsThatWaitForOurOwnLinkAreNotLate(t *testing.T) {
	simulateUnder(t, laneShapes, []int{mib}, func(t *testing.T, s *swarm) {
		job := s.job(new(memShelf))
		job.Grace, s.roomEvery = 8*time.Second, 5*time.Second
		gaps, err := s.Rebuild(t.Context(), job)
		must(t, err)
		s.wantGaps(rebuilt{Gaps: gaps}, nil, nil)
		if accused := s.accused(api.Withheld); len(s.requests) != s.code.D+1 || len(accused) > 0 {
			t.Errorf("made %d requests for a head and %d shares, and complained of %v", len(s.requests), s.code.D, accused)
		}
	})
}

// B2784. Failed moves leave strays on hosts that a rebuilder may be unable to reach, and the holders may be as doubtful as those.
func TestARebuildIsNotHeldUpByManySilentStraysOfEachSeat(t *testing.T) {
	const grace = 4 * time.Second
	simulateUnder(t, []erasure.Code{{Kind: erasure.ReedSolomon, K: 2, N: 4, D: 2}}, []int{1000}, func(t *testing.T, s *swarm) {
		for i := range 100 {
			s.addHost(i%s.code.N, nil).silent = true
		}
		for _, h := range s.hosts {
			h.Doubtful = true
		}
		for range 20 {
			s.forget()
			job, began := s.job(new(memShelf), s.sources()[s.code.N:]...), time.Now()
			job.Grace = grace
			if gaps, err := s.Rebuild(t.Context(), job); err != nil || len(gaps.Holes) > 0 || time.Since(began) > grace {
				t.Fatalf("after %v: %+v, %v", time.Since(began), gaps, err)
			}
		}
	})
}
