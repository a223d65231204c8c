package gather

import (
	"io"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/wire"
)

const within = 30 * time.Second

func (s *swarm) try(h *host, file int, stripe int64) wire.Finding {
	return s.Try(s.t.Context(), wire.Trial{Source: h.Source, Place: s.places[file], Stripe: stripe, Within: within})
}

func TestTrials(t *testing.T) {
	const file, stripe = 1, 17
	only := func(form wire.Form) func(*swarm, *host) {
		return func(_ *swarm, h *host) {
			h.lie = func(req wire.ReadRequest, _, n int64, piece []byte) []byte {
				if req.Form == form && (n == stripe || form == wire.Heads) {
					piece[len(piece)-1]++
				}
				return piece
			}
		}
	}
	fault := func(name string) func(*swarm, *host) { return func(_ *swarm, h *host) { faults[name](h) } }
	cases := []struct {
		name  string
		setUp func(*swarm, *host)
		want  wire.Finding
	}{
		{"honest", func(*swarm, *host) {}, wire.Served},
		{"slow", func(_ *swarm, h *host) { h.up.rate = 4 * kib }, wire.Served},
		{"slow and swamped", func(_ *swarm, h *host) { h.up.rate = 700 }, wire.Served},
		{"far away", func(s *swarm, _ *host) { s.delay = within * 9 / 10 }, wire.Served},
		{"handing its shelf over", func(_ *swarm, h *host) { h.busyUntil = time.Now().Add(within * 3 / 10) }, wire.Served},
		{"always handing it over", func(_ *swarm, h *host) { h.busyUntil = time.Now().Add(time.Hour) }, wire.Withheld},
		{"rotten elsewhere", func(s *swarm, h *host) { s.rot(h.shelf, 0, 0) }, wire.Served},
		{"rotten", func(s *swarm, h *host) { s.rot(h.shelf, file, stripe) }, wire.Withheld},
		{"without the slot", func(s *swarm, h *host) { s.lose(h.shelf, file) }, wire.Withheld},
		{"with another file there", func(s *swarm, _ *host) { s.places[file].Entry.Root[0]++ }, wire.Withheld},
		{"emptied", fault("emptied"), wire.Withheld},
		{"trickling", fault("trickling"), wire.Withheld},
		{"hanging", fault("hanging"), wire.Withheld},
		{"hanging later", func(_ *swarm, h *host) { h.hangAfter = 100 * kib }, wire.Withheld},
		{"sly, then mute", fault("sly, then mute"), wire.Withheld},
		{"dead", fault("dead"), wire.Unreachable},
		{"silent", fault("silent"), wire.Unreachable},
		{"garbling", fault("garbling"), wire.Wrong},
		{"lying to readers", only(wire.Blocks), wire.Wrong},
		{"lying to rebuilders", only(wire.Shares), wire.Wrong},
		{"signing for other shares", fault("forging"), wire.Wrong},
		{"lying in proofs", only(wire.ProvedBlocks), wire.Wrong},
		{"lying in heads", only(wire.Heads), wire.Wrong},
	}
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			simulate(t, []int{kib, 5 * mib}, func(t *testing.T, s *swarm) {
				h := s.hosts[11]
				c.setUp(s, h)
				if got := s.try(h, file, stripe); got != c.want {
					t.Errorf("finding %d, want %d", got, c.want)
				}
				if s.settle(); len(s.complaints) > 0 {
					t.Errorf("a trial led to complaints: %v", s.complaints)
				}
			})
		})
	}
}

// A complaint is anyone's word, so a trial may name what is not there.
func TestOddTrialsFindAnHonestHostHonest(t *testing.T) {
	simulate(t, []int{0, 1, mib}, func(t *testing.T, s *swarm) {
		for file := range s.files {
			for _, stripe := range []int64{-1, 0, 1 << 40} {
				if got := s.try(s.hosts[0], file, stripe); got != wire.Served {
					t.Errorf("file %d, stripe %d: finding %d", file, stripe, got)
				}
			}
		}
	})
}

// trickleTrial has a host send a file's pieces at some bytes a second, in a trial that has
// minutes, as at the default deadline. A trickle brings all of a small file in that time.
func (s *swarm) trickleTrial(file int, rate float64) wire.Finding {
	h := s.hosts[s.code.K-1]
	h.up.rate = rate
	return s.Try(s.t.Context(), wire.Trial{Source: h.Source, Place: s.places[file], Within: time.Hour})
}

var trickledSizes = []int{1, kib, 10 * kib, 64 * kib, mib}

func TestATrickleIsWithheldEvenIfItEndsInTime(t *testing.T) {
	simulate(t, trickledSizes, func(t *testing.T, s *swarm) {
		for file, size := range trickledSizes {
			if got := s.trickleTrial(file, 10); got != wire.Withheld {
				t.Errorf("for %d bytes, the finding is %d", size, got)
			}
		}
	})
}

func TestAQuickerTrickleIsServedOnlyIfAReaderWouldWaitForIt(t *testing.T) {
	simulate(t, trickledSizes, func(t *testing.T, s *swarm) {
		for file, size := range trickledSizes {
			finding, last := s.trickleTrial(file, 100), s.location(file)
			last.Sources = last.Sources[:s.code.K]
			s.forget()
			_, err := s.Fetch(WithPatience(t.Context(), 5*time.Minute), last, io.Discard, 0, int64(size))
			if finding == wire.Served && err != nil {
				t.Errorf("for %d bytes the host passes its trial, and a reader that needs it gets: %v", size, err)
			}
		}
	})
}
