package gather

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

// spoil returns what makes some slots of a file wrong, in their last stripe.
func spoil(indexes ...int) func(*slot.Head, [][]byte) {
	return func(_ *slot.Head, bodies [][]byte) {
		for _, i := range indexes {
			bodies[i][len(bodies[i])-1] += byte(1 + i)
			bodies[i][0] += byte(1 + i)
		}
	}
}

func setOf(indexes ...int) (set group.Indexes) {
	for _, i := range indexes {
		set.Add(i)
	}
	return set
}

func (s *swarm) wantWrong(want map[int]group.Indexes) {
	s.t.Helper()
	got, err := s.CheckEncodings(s.t.Context(), EncodingCheck{Places: s.places, Sources: s.sources(), Rate: 100 * mbit, Grace: time.Minute})
	must(s.t, err)
	byOffset := map[int64]group.Indexes{}
	for file, wrong := range want {
		byOffset[s.places[file].Offset] = wrong
	}
	if !maps.EqualFunc(got, byOffset, slices.Equal) {
		s.t.Errorf("the wrong slots are %v, want %v", got, byOffset)
	}
}

func TestACheckOfEncodingsNamesTheWrongSlots(t *testing.T) {
	simulate(t, []int{1, 3 * mib}, func(t *testing.T, s *swarm) {
		want := map[int]group.Indexes{0: nil, 1: nil}
		want[s.store(300*kib, spoil(2))] = setOf(2)
		want[s.store(8, spoil(20, 21))] = setOf(20, 21)
		want[s.store(8, spoil(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18))] = group.AllIndexes(s.code.N)
		lost := s.store(3*mib, nil)
		for _, h := range s.hosts[s.code.K-1:] {
			s.rot(h.shelf, lost, 5)
		}
		want[s.store(kib, nil)] = nil
		s.wantWrong(want)
	})
}

// The content is then right, whichever wrong slot is among the k that are read.
func TestWrongPaddingIsNotTakenForTheFile(t *testing.T) {
	simulate(t, nil, func(t *testing.T, s *swarm) {
		s.store(8, func(_ *slot.Head, bodies [][]byte) { bodies[1][0]++ })
		for _, h := range s.hosts[s.code.K:] {
			h.Doubtful = true
		}
		s.wantWrong(map[int]group.Indexes{0: setOf(1)})
	})
}

func TestNoHostCanMakeASoundFileSeemMiscoded(t *testing.T) {
	eachFault(t, []int{1, 300 * kib}, func(t *testing.T, s *swarm) { s.wantWrong(map[int]group.Indexes{0: nil, 1: nil}) })
}

func TestACheckOfEncodingsKeepsToItsRate(t *testing.T) {
	simulate(t, []int{4 * mib}, func(t *testing.T, s *swarm) {
		began := time.Now()
		_, err := s.CheckEncodings(t.Context(), EncodingCheck{Places: s.places, Sources: s.sources(), Rate: mib})
		if must(t, err); time.Since(began) < 4*time.Second {
			t.Errorf("it read 4 MiB in %v", time.Since(began))
		}
	})
}

func TestWrittenOffSlotsAreOnlyCopied(t *testing.T) {
	simulate(t, nil, func(t *testing.T, s *swarm) {
		wrong := []int{8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22}
		s.store(64*kib, spoil(wrong...))
		rebuild := func(index int, extra ...api.Source) bool {
			shelf := &memShelf{index: index}
			job := s.job(shelf, extra...)
			job.WriteOffs = group.WriteOffs{{Slots: setOf(wrong...)}}
			gaps, err := s.Rebuild(t.Context(), job)
			must(t, err)
			s.wantGaps(rebuilt{Gaps: gaps}, nil, nil)
			_, err = shelf.Slot(0)
			return err == nil
		}
		if rebuild(8) || len(s.requests) > 0 {
			t.Errorf("a written-off slot cost %d requests", len(s.requests))
		}
		if !rebuild(8, s.hosts[8].Source) {
			t.Error("a written-off slot was not copied from its holder")
		}
		if !rebuild(0) {
			t.Error("a right slot was not made from the only k right ones")
		}
	})
}

// Whichever k are read first, and though the slot that is being rebuilt is missing.
func TestAFewWrongSlotsDoNotCostTheOthers(t *testing.T) {
	simulate(t, nil, func(t *testing.T, s *swarm) {
		want := map[int]group.Indexes{}
		for _, wrong := range [][]int{{9, 13}, {1, 13}, {1, 9, 20}} {
			file := s.store(300*kib, spoil(wrong...))
			s.rot(s.hosts[5].shelf, file, 0)
			want[file] = setOf(wrong...)
		}
		for range 10 {
			s.wantWrong(want)
			s.settle()
			s.forget()
		}
	})
}

// The hosts that are away have enough right slots.
func TestNoSlotIsFoundWrongWhileTooManyAreMissingToDecodeTheFile(t *testing.T) {
	simulate(t, nil, func(t *testing.T, s *swarm) {
		file := s.store(30*kib, spoil(1, 2))
		for _, h := range s.hosts[s.code.K+1:] {
			s.rot(h.shelf, file, 0)
		}
		s.wantWrong(nil)
	})
}

// No run of k slots is right, and k that are drawn at random are right once in 81,719 times.
func TestAFileWithOneRightSlotToSpareIsReadAndKeepsItsRightSlots(t *testing.T) {
	simulate(t, nil, func(t *testing.T, s *swarm) {
		var wrong []int
		for i := range s.code.N {
			if i%3 != 0 && i != 1 {
				wrong = append(wrong, i)
			}
		}
		file := s.store(600*kib, func(_ *slot.Head, bodies [][]byte) {
			for _, i := range wrong {
				rand.NewChaCha8([32]byte{byte(i)}).Read(bodies[i])
			}
		})
		s.wantWrong(map[int]group.Indexes{file: setOf(wrong...)})
		s.fetch(file)
	})
}

// A draw of 64 choices missed the right one about half of the time at 3 of 9.
func TestUnderASmallCodeAFileWithJustKRightSlotsIsReadAndKeepsThem(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		code, err := erasure.NewCode(erasure.ReedSolomon, 3, 9)
		must(t, err)
		s, wrong, want := newSwarm(t, code), []int{1, 2, 3, 5, 6, 7}, map[int]group.Indexes{}
		s.forget()
		for range 20 {
			want[s.store(3*kib, spoil(wrong...))] = setOf(wrong...)
		}
		s.wantWrong(want)
		for file := range want {
			s.fetch(file)
		}
		s.settle()
	})
}

// No such file is acknowledged (B16), but one may be listed. Its right slots cannot be told from the rest (B840).
func TestNoWrongSlotPassesInAFileWithJustKRightOnes(t *testing.T) {
	simulate(t, nil, func(t *testing.T, s *swarm) {
		var wrong []int
		for i := range s.code.N {
			if s.hosts[i].Doubtful = i%3 == 0; i%3 != 0 {
				wrong = append(wrong, i)
			}
		}
		s.store(30*kib, spoil(wrong...))
		got, err := s.CheckEncodings(t.Context(), EncodingCheck{Places: s.places, Sources: s.sources(), Rate: 100 * mbit, Grace: time.Minute})
		must(t, err)
		for _, index := range wrong {
			if !got[0].Has(index) {
				t.Errorf("wrong slot %d has passed", index)
			}
		}
	})
}

// B202: repair waits until a lost file has been read, and an empty one has no stripe to read.
func TestACheckOfEncodingsReadsAnEmptyFile(t *testing.T) {
	simulate(t, []int{0}, func(t *testing.T, s *swarm) {
		s.wantWrong(map[int]group.Indexes{0: nil})
	})
}
