package gather

import (
	"io"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
)

const within = 30 * time.Second

func (s *swarm) try(h *host, file int, stripe int64) api.Finding {
	return s.Probe(s.t.Context(), api.ReadProbeRequest{Source: h.Source, Place: s.places[file], Stripe: stripe, Within: within, Permit: new(api.SignedPermit)})
}

func TestReadProbes(t *testing.T) {
	const file, stripe = 1, 17
	only := func(form api.Form) func(*swarm, *host) {
		return func(_ *swarm, h *host) {
			h.lie = func(req api.ReadRequest, _, n int64, piece []byte) []byte {
				if req.Form == form && (n == stripe || form == api.Heads) {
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
		want  api.Finding
	}{
		{"honest", func(*swarm, *host) {}, api.Served},
		{"slow", func(_ *swarm, h *host) { h.up.rate = 4 * kib }, api.Served},
		{"slow and overloaded", func(_ *swarm, h *host) { h.up.rate = 700 }, api.Served},
		{"far away", func(s *swarm, _ *host) { s.delay = within * 9 / 10 }, api.Served},
		{"handing its shelf over", func(_ *swarm, h *host) { h.busyUntil = time.Now().Add(within * 3 / 10) }, api.Served},
		{"always handing it over", func(_ *swarm, h *host) { h.busyUntil = time.Now().Add(time.Hour) }, api.Withheld},
		{"with a queue of rebuilders", func(_ *swarm, h *host) { h.sharesLag = within * 9 / 10 }, api.Served},
		{"with too long a queue", func(_ *swarm, h *host) { h.sharesLag = 2 * within }, api.SharesLate},
		{"with that queue, and rotten", func(s *swarm, h *host) { h.sharesLag = 2 * within; s.rot(h.shelf, file, stripe) }, api.Withheld},
		{"with that queue, and lying to readers", func(s *swarm, h *host) { h.sharesLag = 2 * within; only(api.Blocks)(s, h) }, api.Wrong},
		{"rotten elsewhere", func(s *swarm, h *host) { s.rot(h.shelf, 0, 0) }, api.Served},
		{"rotten", func(s *swarm, h *host) { s.rot(h.shelf, file, stripe) }, api.Withheld},
		{"without the slot", func(s *swarm, h *host) { s.lose(h.shelf, file) }, api.Withheld},
		{"with another file there", func(s *swarm, _ *host) { s.places[file].Entry.Root[0]++ }, api.Withheld},
		{"emptied", fault("emptied"), api.Withheld},
		{"trickling", fault("trickling"), api.Withheld},
		{"hanging", fault("hanging"), api.Withheld},
		{"hanging later", func(_ *swarm, h *host) { h.hangAfter = 80 * kib }, api.Withheld}, // within the first read, however it is trimmed
		{"sly, then mute", fault("sly, then mute"), api.Withheld},
		{"dead", fault("dead"), api.Unreachable},
		{"silent", fault("silent"), api.Unreachable},
		{"garbling", fault("garbling"), api.Wrong},
		{"lying to readers", only(api.Blocks), api.Wrong},
		{"lying to rebuilders", only(api.Shares), api.Wrong},
		{"signing for other shares", fault("forging"), api.Wrong},
		{"lying in proofs", only(api.ProvedBlocks), api.Wrong},
		{"lying in heads", only(api.Heads), api.Wrong},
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
					t.Errorf("a probe led to complaints: %v", s.complaints)
				}
			})
		})
	}
}

// A complaint is anyone's word, so a probe may name what is not there.
func TestOddProbesFindAnHonestHostHonest(t *testing.T) {
	simulate(t, []int{0, 1, mib}, func(t *testing.T, s *swarm) {
		for file := range s.files {
			for _, stripe := range []int64{-1, 0, 1 << 40} {
				if got := s.try(s.hosts[0], file, stripe); got != api.Served {
					t.Errorf("file %d, stripe %d: finding %d", file, stripe, got)
				}
			}
		}
	})
}

// trickleProbe has a host send a file's pieces at some bytes a second, in a probe that has
// minutes, as at the default deadline. A trickle brings all of a small file in that time.
func (s *swarm) trickleProbe(file int, rate float64) api.Finding {
	h := s.hosts[s.code.K-1]
	h.up.mu.Lock() // A cancelled read may still be on the link.
	h.up.rate = rate
	h.up.mu.Unlock()
	return s.Probe(s.t.Context(), api.ReadProbeRequest{Source: h.Source, Place: s.places[file], Within: time.Hour, Permit: new(api.SignedPermit)})
}

var trickledSizes = []int{1, kib, 10 * kib, 64 * kib, mib}

func TestATrickleIsWithheldEvenIfItEndsInTime(t *testing.T) {
	simulate(t, trickledSizes, func(t *testing.T, s *swarm) {
		for file, size := range trickledSizes {
			if got := s.trickleProbe(file, 10); got != api.Withheld {
				t.Errorf("for %d bytes, the finding is %d", size, got)
			}
		}
	})
}

func TestAQuickerTrickleIsServedOnlyIfAReaderWouldWaitForIt(t *testing.T) {
	simulate(t, trickledSizes, func(t *testing.T, s *swarm) {
		for file, size := range trickledSizes {
			for _, rate := range []float64{100, 200, 400} {
				finding, last := s.trickleProbe(file, rate), s.location(file)
				last.Sources = last.Sources[:s.code.K]
				s.forget()
				_, err := s.Fetch(WithSilenceTimeout(t.Context(), 5*time.Minute), last, io.Discard, 0, int64(size))
				if finding == api.Served && err != nil {
					t.Errorf("for %d bytes at %v a second the host passes its probe, and a reader that needs it gets: %v", size, rate, err)
				}
			}
		}
	})
}

// failsAfterProbe returns an error if the k-th host passes a probe, and a reader that needs it then fails.
// The reader has no timeout, as with the gateway or a plain get.
func (s *swarm) failsAfterProbe(file int, rate float64) error {
	finding, last := s.trickleProbe(file, rate), s.location(file)
	last.Sources = last.Sources[:s.code.K]
	s.forget()
	if _, err := s.Fetch(s.t.Context(), last, io.Discard, 0, last.Place.Entry.Size); finding == api.Served {
		return err
	}
	return nil
}

func TestATrickleThatPassesItsProbeServesAReaderWithNoTimeout(t *testing.T) {
	simulate(t, trickledSizes, func(t *testing.T, s *swarm) {
		for file, size := range trickledSizes {
			for _, rate := range []float64{100, 300, 500, 520, 1000} {
				if err := s.failsAfterProbe(file, rate); err != nil {
					t.Errorf("for %d bytes at %v a second: %v", size, rate, err)
				}
			}
		}
	})
}

func TestABriefProbeJudgesItsStripeAndReadsNoOther(t *testing.T) {
	simulate(t, []int{5 * mib}, func(t *testing.T, s *swarm) {
		h := s.hosts[11]
		h.lie = func(req api.ReadRequest, _, n int64, piece []byte) []byte {
			if req.Form == api.Shares && n == 17 {
				piece[0]++
			}
			return piece
		}
		for stripe, want := range map[int64]api.Finding{16: api.Served, 17: api.Wrong, 18: api.Served} {
			req := api.ReadProbeRequest{Source: h.Source, Place: s.places[0], Stripe: stripe, Within: within, Permit: new(api.SignedPermit), Brief: true}
			if got := s.Probe(t.Context(), req); got != want {
				t.Errorf("stripe %d: finding %d, want %d", stripe, got, want)
			}
		}
	})
}
