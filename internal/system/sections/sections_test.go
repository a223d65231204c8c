package sections

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

const sectionSize, count = 300_000, 8

var errAway = errors.New("the source is away")

// source serves a file, half a section in each second, until it has served its limit.
type source struct {
	data  []byte
	limit int

	mu                   sync.Mutex
	served, open, widest int
	order                []int64
	fetched, kept        int64 // as the job has reported
}

// newSource returns one whose third section is all zeros, and whose fourth ends in some.
func newSource() *source {
	data := make([]byte, count*sectionSize)
	for i := range data {
		data[i] = byte(1 + rand.IntN(255))
	}
	clear(data[2*sectionSize : 3*sectionSize])
	clear(data[4*sectionSize-1000 : 4*sectionSize])
	return &source{data: data, limit: len(data)}
}

func (s *source) with(f func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f()
}

func (s *source) copy(ctx context.Context, w io.Writer, from, to int64) (err error) {
	s.with(func() { s.open, s.widest, s.order = s.open+1, max(s.widest, s.open+1), append(s.order, from) })
	defer s.with(func() { s.open-- })
	for piece := range slices.Chunk(s.data[from:to], sectionSize/2) {
		time.Sleep(time.Second)
		s.with(func() {
			if err = ctx.Err(); err == nil && s.served+len(piece) > s.limit {
				err = errAway
			} else if err == nil {
				s.served += len(piece)
				_, err = w.Write(piece)
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// fill runs a job that may have two extra turns.
func (s *source) fill(ctx context.Context, f *os.File) error {
	s.fetched, s.kept = 0, 0
	turns := make(chan struct{}, 2)
	job := Job{Progress: func(fetched, kept int64) { s.fetched, s.kept = s.fetched+fetched, s.kept+kept }}
	job.Extra = func() func() {
		select {
		case turns <- struct{}{}:
			return func() { <-turns }
		default:
			return nil
		}
	}
	for from := int64(0); from < int64(len(s.data)); from += sectionSize {
		job.Sections = append(job.Sections, Section{from, from + sectionSize, s.copy, func(_ context.Context, f *os.File) bool {
			got := make([]byte, sectionSize)
			_, err := f.ReadAt(got, from)
			return err == nil && bytes.Equal(got, s.data[from:from+sectionSize])
		}})
	}
	return job.Fill(ctx, f)
}

func (s *source) wantFilled(t *testing.T, f *os.File) {
	t.Helper()
	err := s.fill(t.Context(), f)
	if got, _ := os.ReadFile(f.Name()); err != nil || !bytes.Equal(got, s.data) || s.fetched+s.kept != int64(len(got)) {
		t.Fatalf("the file has %d bytes, of which %d were fetched and %d kept: %v", len(got), s.fetched, s.kept, err)
	}
}

func fileWith(t *testing.T, data []byte) *os.File {
	f, err := os.Create(filepath.Join(t.TempDir(), "file"))
	if err == nil {
		_, err = f.Write(data)
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { f.Close() })
	return f
}

func TestJobsTakeSectionsInDifferentOrdersAndSeveralAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, early := newSource(), map[int64]bool{}
		for range 12 {
			s.served, s.order = 0, nil
			s.wantFilled(t, fileWith(t, nil))
			for _, from := range s.order[:3] {
				early[from] = true
			}
		}
		if len(early) < 5 || s.widest != 3 {
			t.Errorf("%d sections were ever among the first three, and %d were fetched at once", len(early), s.widest)
		}
	})
}

func TestAJobThatIsRunAgainFetchesOnlyTheRest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSource()
		for halves := range 2 * count {
			f := fileWith(t, nil)
			s.served, s.limit = 0, halves*sectionSize/2
			if err := s.fill(t.Context(), f); !errors.Is(err, errAway) {
				t.Fatalf("a job whose source failed: %v", err)
			}
			s.limit = len(s.data) // So no byte may come twice.
			s.wantFilled(t, f)
		}
	})
}

func TestWhatAnEarlierRunLeftIsNotTrusted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSource()
		for name, c := range map[string]struct {
			left     func([]byte) []byte
			sections int // that must be fetched
		}{
			"nothing wrong":     {func(b []byte) []byte { return b }, 0},
			"a wrong byte":      {func(b []byte) []byte { b[sectionSize]++; return b }, 1},
			"one among zeros":   {func(b []byte) []byte { b[2*sectionSize+9]++; return b }, 1},
			"a gap":             {func(b []byte) []byte { clear(b[5*sectionSize+9 : 5*sectionSize+99]); return b }, 1},
			"a wrong last byte": {func(b []byte) []byte { b[len(b)-1]++; return b }, 1},
			"short and wrong":   {func(b []byte) []byte { b[6*sectionSize]++; return b[:6*sectionSize+9] }, 2},
			"too long":          {func(b []byte) []byte { return append(b, 1) }, count},
		} {
			s.served = 0
			if s.wantFilled(t, fileWith(t, c.left(slices.Clone(s.data)))); s.served != c.sections*sectionSize {
				t.Errorf("%s: %d bytes were fetched", name, s.served)
			}
		}
	})
}

func TestAJobThatIsCalledOffFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 2500*time.Millisecond)
		defer cancel()
		if err := newSource().fill(ctx, fileWith(t, nil)); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("got %v", err)
		}
	})
}
