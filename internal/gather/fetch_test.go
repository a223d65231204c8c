package gather

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

func (s *swarm) location(file int) api.Location {
	return api.Location{Place: s.places[file], Sources: s.sources()}
}

// tryFetch fetches a range, and fails the test if a wrong byte comes out.
func (s *swarm) tryFetch(file int, from, to int64) (time.Duration, error) {
	s.t.Helper()
	var got bytes.Buffer
	started := time.Now()
	n, err := s.Fetch(s.t.Context(), s.location(file), &got, from, to)
	want := s.files[file][from:to]
	if n != int64(got.Len()) || !bytes.HasPrefix(want, got.Bytes()) || err == nil && got.Len() != len(want) {
		s.t.Errorf("file %d, bytes %d to %d: wrong bytes (%d written, %d counted, error %v)", file, from, to, got.Len(), n, err)
	}
	return time.Since(started), err
}

// fetch fetches a whole file, and returns the simulated time that it took.
func (s *swarm) fetch(file int) time.Duration {
	s.t.Helper()
	took, err := s.tryFetch(file, 0, int64(len(s.files[file])))
	if err != nil {
		s.t.Errorf("file %d: %v", file, err)
	}
	return took
}

func (s *swarm) wantFetchError(file int, want error) time.Duration {
	s.t.Helper()
	took, err := s.tryFetch(file, 0, int64(len(s.files[file])))
	if !errors.Is(err, want) {
		s.t.Errorf("file %d: got %v, want %v", file, err, want)
	}
	return took
}

func TestFetchesWholeFilesAndRanges(t *testing.T) {
	const stripe = erasure.StripeSize
	simulate(t, []int{0, 1, 64 * kib, stripe, stripe + 1, 5*mib + 17}, func(t *testing.T, s *swarm) {
		for file := range s.files {
			s.fetch(file)
		}
		for _, r := range [][2]int64{{0, 0}, {0, 1}, {stripe - 1, stripe + 1}, {stripe, 2 * stripe}, {777, 4*mib + 5}, {5*mib + 16, 5*mib + 17}} {
			_, err := s.tryFetch(5, r[0], r[1])
			must(t, err)
		}
		if len(s.complaints) > 0 {
			t.Errorf("complained of honest hosts: %v", s.complaints)
		}
	})
}

func TestCalmFetchReadsOnlyWhatItNeeds(t *testing.T) {
	simulate(t, []int{64 * kib, 2 * mib}, func(t *testing.T, s *swarm) {
		s.delay = 60 * time.Millisecond
		if took := s.fetch(0); took >= 2*s.delay || len(s.requests) != s.code.K {
			t.Errorf("a small file took %v and %d requests, want one round trip and k", took, len(s.requests))
		}
		if n := s.sent(s.hosts[s.code.K:]...); n > 0 {
			t.Errorf("parity hosts sent %d bytes while the data hosts were idle", n)
		}
		s.recount()
		if s.fetch(1); len(s.requests) != s.code.K+1 {
			t.Errorf("a file of one batch took %d requests, want k and one for the head", len(s.requests))
		}
	})
}

// faults are the ways in which a host can be useless.
var faults = map[string]func(*host){
	"dead":      func(h *host) { h.dead = true },
	"silent":    func(h *host) { h.silent = true },
	"emptied":   func(h *host) { h.shelf = nil },
	"trickling": func(h *host) { h.up.rate = 100 },
	"hanging":   func(h *host) { h.hangAfter = 1 },
	"lying":     func(h *host) { h.lie = flipIn(allForms...) },
	"sly":       func(h *host) { h.lie = flipIn(api.Blocks, api.Shares) },
	"forging":   func(h *host) { h.lie, h.unsigned = flipIn(api.Blocks, api.Shares), true },
	"withholding": func(h *host) {
		h.lie = func(api.ReadRequest, int64, int64, []byte) []byte { return nil }
	},
	"sly, then mute": func(h *host) {
		h.lie = func(req api.ReadRequest, _, stripe int64, piece []byte) []byte {
			if req.Form == api.ProvedBlocks {
				return nil
			} else if req.Form != api.Heads && stripe%5 == int64(req.Shelf.Index%5) {
				piece[0]++
			}
			return piece
		}
	},
	"garbling": func(h *host) {
		h.lie = func(_ api.ReadRequest, _, _ int64, piece []byte) []byte { return append(piece, make([]byte, mib)...) }
	},
}

// eachFault runs a test with each fault on n-k hosts, the ones that a reader
// prefers among them, and then with all of the faults at once.
func eachFault(t *testing.T, sizes []int, test func(*testing.T, *swarm)) {
	t.Parallel()
	var all []func(*host)
	run := func(name string, faults ...func(*host)) {
		t.Run(name, func(t *testing.T) {
			simulate(t, sizes, func(t *testing.T, s *swarm) {
				for i, h := range s.hosts[:s.code.N-s.code.K] {
					faults[i%len(faults)](h)
				}
				test(t, s)
				s.settle() // A complaint may come after the read has ended.
				for _, c := range s.complaints {
					if s.number(c.Host) >= s.code.N-s.code.K {
						t.Errorf("complained of an honest host: %+v", c)
					}
				}
			})
		})
	}
	for name, fault := range faults {
		all = append(all, fault)
		run(name, fault)
	}
	run("all", all...)
}

func TestFetchSurvivesAnyBadMinusK(t *testing.T) {
	eachFault(t, []int{64 * kib, 5 * mib}, func(t *testing.T, s *swarm) {
		for file := range s.files {
			s.forget()
			took := s.fetch(file)
			t.Logf("file %d: %v, %d bytes", file, took, s.sent(s.hosts...))
		}
	})
}

// A gateway that has read from some hosts goes on reading as they all turn bad.
// What it still waits for from them must not pass for a full link of its own.
func TestACrowdOfReadersGetsPastBadHostsInAFewRounds(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		fault       string
		delay, most time.Duration
	}{
		{"silent", 100 * time.Millisecond, 10 * time.Second},
		{"trickling", 100 * time.Millisecond, 30 * time.Second},
		{"trickling", 500 * time.Millisecond, time.Minute},
	} {
		t.Run(fmt.Sprint(c.fault, c.delay), func(t *testing.T) {
			simulate(t, []int{32 * kib}, func(t *testing.T, s *swarm) {
				s.delay = c.delay
				for range 5 {
					s.fetch(0)
				}
				s.settle()
				for _, h := range s.hosts[:s.code.N-s.code.K] {
					faults[c.fault](h)
				}
				took := make([]time.Duration, 200)
				var readers sync.WaitGroup
				for i := range took {
					readers.Go(func() { took[i] = s.fetch(0) })
					time.Sleep(20 * time.Millisecond)
				}
				if readers.Wait(); slices.Max(took) > c.most {
					t.Errorf("the slowest took %v", slices.Max(took))
				}
			})
		})
	}
}

func TestSlowRoundTripsDoNotExcuseAHostThatSaysNothing(t *testing.T) {
	simulate(t, []int{32 * kib}, func(t *testing.T, s *swarm) {
		s.delay = 1500 * time.Millisecond
		for range 10 {
			s.fetch(0)
		}
		s.settle()
		s.forgetHosts() // so that it asks the first k
		s.hosts[0].silent = true
		if took := s.fetch(0); took > 9*s.delay/2 {
			t.Errorf("took %v", took)
		}
	})
}

func TestAShortReadTurnsFromAHostThatLetsTwoRoundTripsPass(t *testing.T) {
	simulate(t, []int{256 * kib}, func(t *testing.T, s *swarm) {
		s.delay = 60 * time.Millisecond
		for _, spoil := range []func(*host){faults["silent"], func(h *host) { h.silent, h.lag = false, 400*time.Millisecond }} {
			s.forget() // A new reader knows nothing of its link.
			spoil(s.hosts[3])
			if took := s.fetch(0); took > 9*s.delay/2 || len(s.requests) != s.code.K+1 {
				t.Errorf("took %v and %d requests", took, len(s.requests))
			}
			if took := s.fetch(0); took > 2*s.delay {
				t.Errorf("the next fetch took %v", took)
			}
		}
	})
}

func TestASlowHostThatHasLostItsRaceSendsLittleMore(t *testing.T) {
	simulate(t, []int{2 * mib}, func(t *testing.T, s *swarm) {
		slow := s.hosts[0]
		slow.up.rate = 2 * mbit
		for range 5 { // so that the reader knows its link
			s.fetch(0)
		}
		s.recount()
		s.forgetHosts()
		took := s.fetch(0)
		if sent, most := s.sent(slow), int(took.Seconds()*slow.up.rate)+2*burst; sent == 0 || sent > most {
			t.Errorf("it sent %d bytes for a fetch of %v", sent, took)
		}
	})
}

func TestFetchFailsInBoundedTimeWithOneMoreBad(t *testing.T) {
	eachFault(t, []int{mib}, func(t *testing.T, s *swarm) {
		for _, h := range s.hosts[:s.code.N-s.code.K] {
			if h.lie != nil {
				h.lie = flipIn(allForms...) // The sly ones would give way and serve.
			}
		}
		s.hosts[s.code.N-1].silent = true
		if took := s.wantFetchError(0, ErrTooFew); took > 5*silenceTimeout {
			t.Errorf("gave up only after %v", took)
		}
	})
}

func TestFetchFailsAtOnceWhenTheRestRefuse(t *testing.T) {
	simulate(t, []int{mib}, func(t *testing.T, s *swarm) {
		s.hosts[0].silent = true // It could not make up the number, so it is not waited for.
		for _, h := range s.hosts[s.code.K-1:] {
			h.dead = true
		}
		if took := s.wantFetchError(0, ErrTooFew); took > time.Second {
			t.Errorf("gave up only after %v", took)
		}
	})
}

func TestFetchWaitsForSlowHostsWhenThereAreNoOthers(t *testing.T) {
	simulate(t, []int{3 * mib}, func(t *testing.T, s *swarm) {
		for _, h := range s.hosts[s.code.K:] {
			h.dead = true
		}
		s.hosts[3].up.rate = 4 * kib
		s.fetch(0)
		if got := s.accused(api.Withheld); got != nil {
			t.Errorf("complained of %v", got)
		}
	})
}

func TestHealthIsPerStripe(t *testing.T) {
	simulateUnder(t, flatShapes, []int{6 * mib}, func(t *testing.T, s *swarm) {
		// Each stripe is good on just k hosts, and no host has two thirds of a slot.
		for stripe := range 24 {
			for i := range s.code.N - s.code.K {
				s.rot(s.hosts[(stripe+i)%s.code.N].shelf, 0, int64(stripe))
			}
		}
		s.fetch(0)
		if got := s.accused(api.Wrong); got != nil {
			t.Errorf("took rot for lies: %v", got)
		}
		if s.hosts[0].failed == 0 {
			t.Error("a host did not notice its rot")
		}
	})
}

func TestFetchUsesASecondSourceOfAnIndexButDoubtfulOnesLast(t *testing.T) {
	simulate(t, []int{mib}, func(t *testing.T, s *swarm) {
		former := s.addHost(0, s.hosts[0].shelf)
		former.Doubtful = true
		if s.fetch(0); s.sent(former) > 0 {
			t.Error("asked a doubtful source while others were idle")
		}
		for _, h := range s.hosts[s.code.K:s.code.N] {
			h.dead = true
		}
		s.hosts[0].dead = true
		s.fetch(0)
	})
}

func TestFetchNamesTheLiarAndStopsUsingIt(t *testing.T) {
	simulate(t, []int{mib}, func(t *testing.T, s *swarm) {
		s.hosts[2].lie = flipIn(api.Blocks)
		s.fetch(0)
		if got := s.accused(api.Wrong); !slices.Equal(got, []int{2}) {
			t.Errorf("complained of %v, want host 2", got)
		}
		s.recount()
		if s.fetch(0); s.sent(s.hosts[2]) > 0 {
			t.Error("the next fetch asked the liar")
		}
	})
}

func TestComplainsOfHostsThatHoldBackButNotOfTheAbsent(t *testing.T) {
	simulate(t, []int{mib}, func(t *testing.T, s *swarm) {
		for i, fault := range []string{"trickling", "hanging", "withholding", "emptied", "dead", "silent"} {
			faults[fault](s.hosts[i])
		}
		s.hosts[6].up.rate = 2 * kib // slow, which is no offence
		s.fetch(0)
		if got := s.accused(api.Withheld); !slices.Equal(got, []int{0, 1, 2, 3}) {
			t.Errorf("complained of %v, want hosts 0 to 3", got)
		}
	})
}

func spoilParity(_ *slot.Head, bodies [][]byte) {
	for _, body := range bodies[8:] {
		body[0]++
	}
}

func TestWronglyEncodedParityIsNoFalseEntry(t *testing.T) {
	simulate(t, nil, func(t *testing.T, s *swarm) {
		file := s.store(mib, spoilParity)
		s.hosts[0].Doubtful = true
		s.fetch(file)
		if got := s.accused(api.Wrong); got != nil {
			t.Errorf("blamed %v for the operator's fault", got)
		}
		s.hosts[0].dead = true
		s.wantFetchError(file, ErrTooFew)
	})
}

func TestFalseEntries(t *testing.T) {
	simulate(t, nil, func(t *testing.T, s *swarm) {
		otherID := func(head *slot.Head, _ [][]byte) { head.CID[0]++ }
		otherBytes := func(_ *slot.Head, bodies [][]byte) {
			for _, body := range bodies {
				clear(body[len(body)/2:])
			}
		}
		for _, file := range []int{s.store(0, otherID), s.store(kib, otherID), s.store(mib, otherID), s.store(mib, otherBytes)} {
			s.wantFetchError(file, ErrFalse)
		}
		if got := s.accused(api.Wrong); got != nil {
			t.Errorf("blamed %v for the operator's fault", got)
		}
	})
}

func TestSourcesThatVanishMidStreamAreSwapped(t *testing.T) {
	simulate(t, []int{8 * mib}, func(t *testing.T, s *swarm) {
		for i, h := range s.hosts[:s.code.N-s.code.K] {
			h.hangAfter = (i + 1) * 50 * kib
		}
		if took := s.fetch(0); took > silenceTimeout/2 {
			t.Errorf("took %v: it waited for hosts that others could replace", took)
		}
	})
}

func TestAFullLinkOfOurOwnStartsNoHedgingStorm(t *testing.T) {
	simulate(t, []int{64 * kib, 700 * kib, 5 * mib}, func(t *testing.T, s *swarm) {
		s.delay, s.down.rate = 60*time.Millisecond, 2*mbit
		for _, readers := range []int{1, 8} {
			for file, data := range s.files {
				s.forget()
				var fetching sync.WaitGroup
				for range readers {
					fetching.Go(func() { s.fetch(file) })
				}
				fetching.Wait()
				ratio := float64(s.sent(s.hosts...)) / float64(readers*len(data))
				if t.Logf("%d readers of %d bytes: %.2f", readers, len(data), ratio); ratio > 1.15 {
					t.Errorf("%d readers of %d bytes: moved %.2f times that", readers, len(data), ratio)
				}
			}
		}
	})
}

func TestAShortReadHasSparesAtOnceOnlyWhileLinksAreFull(t *testing.T) {
	simulate(t, []int{64 * kib}, func(t *testing.T, s *swarm) {
		for _, c := range []struct {
			full bool
			up   int64
			want int
		}{{true, 0, 2 * s.code.K}, {false, 0, s.code.K}, {true, 2 * mbit, s.code.K * 3 / 2}} {
			for _, h := range s.hosts {
				h.full, h.saidUp = c.full, c.up
			}
			s.fetch(0) // which tells it
			s.fetch(0)
			s.settle()
			s.recount()
			s.fetch(0)
			if s.settle(); len(s.requests) != c.want {
				t.Errorf("full links: %v, and %d requests, want %d", c.full, len(s.requests), c.want)
			}
		}
	})
}

func TestBusyHostsShareAPopularFile(t *testing.T) {
	simulate(t, []int{256 * kib}, func(t *testing.T, s *swarm) {
		var fetching sync.WaitGroup
		for range 8 {
			fetching.Go(func() {
				for range 12 {
					s.fetch(0)
				}
			})
			time.Sleep(time.Microsecond)
		}
		fetching.Wait()
		if data, all := s.sent(s.hosts[:s.code.K]...), s.sent(s.hosts...); data > all*3/4 {
			t.Errorf("the data hosts sent %d of %d bytes", data, all)
		}

		// Other readers' load shows only in what the hosts say.
		s.forget()
		for _, h := range s.hosts[:s.code.K] {
			h.load = 20
		}
		s.fetch(0)
		s.mu.Lock()
		first := len(s.requests)
		s.mu.Unlock()
		s.fetch(0)
		if slices.ContainsFunc(s.requests[first:], func(r api.ReadRequest) bool { return r.Shelf.Index < s.code.K }) {
			t.Error("asked hosts that had just said that they were busy")
		}
	})
}

func TestStrangersWhoComeAtOnceShareAllHostsOfALongFile(t *testing.T) {
	simulate(t, []int{3 * mib}, func(t *testing.T, s *swarm) {
		s.delay = 60 * time.Millisecond
		for range 12 {
			s.forget()
			s.fetch(0)
			data, all := s.sent(s.hosts[:s.code.K]...), s.sent(s.hosts...)
			if data < all*3/4 {
				return
			}
		}
		t.Error("twelve readers who knew nothing of each other all chose the data hosts")
	})
}

type failingWriter struct{ err error }

func (w failingWriter) Write([]byte) (int, error) { return 0, w.err }

func TestFetchReturnsTheCallersOwnErrors(t *testing.T) {
	simulate(t, []int{5 * mib}, func(t *testing.T, s *swarm) {
		if _, err := s.Fetch(t.Context(), s.location(0), failingWriter{io.ErrClosedPipe}, 0, 5*mib); err != io.ErrClosedPipe {
			t.Errorf("got %v, want the writer's error", err)
		}
		synctest.Wait() // for the reads that it has cancelled
		for _, h := range s.hosts {
			h.silent = true
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := s.Fetch(ctx, s.location(0), io.Discard, 0, 5*mib); err != context.DeadlineExceeded {
			t.Errorf("got %v, want the context's error", err)
		}
	})
}
