package gather

import (
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

// tryWith tries a complaint as a keeper would have it tried, over the wire.
func (s *swarm) tryWith(c api.Complaint) api.Finding {
	place, _ := s.places.At(c.Offset)
	var req api.ReadProbeRequest
	must(s.t, codec.Unmarshal(codec.MustMarshal(api.ReadProbeRequest{
		Permit: new(api.SignedPermit), // These hosts take any.
		Source: s.hosts[s.number(c.Host)].Source, Place: place, Stripe: c.Stripe, Within: within, Evidence: c.Evidence,
	}), &req))
	return s.Probe(s.t.Context(), req)
}

// firstHelpers makes sure that a rebuild of shelf 0 starts with hosts 1 to d.
func (s *swarm) firstHelpers() {
	for _, h := range s.hosts[1+s.code.D:] {
		h.Doubtful = true
	}
}

func TestOneWrongShareIsEvidence(t *testing.T) {
	simulate(t, []int{64 * kib, 5 * mib, 64 * kib}, func(t *testing.T, s *swarm) {
		s.firstHelpers()
		liar := s.hosts[4]
		liar.lie = func(req api.ReadRequest, _, stripe int64, piece []byte) []byte {
			if req.Form == api.Shares && stripe == 13 {
				piece[0]++
			}
			return piece
		}
		s.wantGaps(s.rebuild(0), nil, nil)
		if len(s.complaints) != 1 || s.complaints[0].Host != liar.Peer.ID || s.complaints[0].Stripe != 13 {
			t.Fatalf("complaints: %+v", s.complaints)
		}

		// It never lies again, so only its own word can show what it did.
		c := s.complaints[0]
		liar.lie = nil
		if got := s.tryWith(c); got != api.Wrong {
			t.Errorf("with the evidence: finding %d", got)
		}
		if got := s.tryWith(api.Complaint{Host: c.Host, Offset: c.Offset, Stripe: c.Stripe}); got != api.Served {
			t.Errorf("without it: finding %d", got)
		}
		faults["withholding"](liar)
		if got := s.tryWith(c); got != api.Withheld {
			t.Errorf("when it will not show the block: finding %d", got)
		}
	})
}

// receiptOf returns the evidence that anyone can get from a host by asking.
func (s *swarm) receiptOf(h *host, file, target int) api.Evidence {
	r, err := s.newRun([16]byte{}, s.code, nil)
	must(s.t, err)
	f, d := newFile(s.places[file]), r.begin(h.Source, shares(s.code, target))
	var stripes []stripe
	for n := range f.layout.Stripes() {
		stripes = append(stripes, stripe{f, n})
	}
	must(s.t, r.read(s.t.Context(), d, stripes, func([]byte) bool { return true }))
	return *d.evidence.Load()
}

func TestAnHonestHelperCannotBeFramed(t *testing.T) {
	simulate(t, []int{mib, mib}, func(t *testing.T, s *swarm) {
		h, other := s.hosts[20], s.hosts[21]
		miscoded := s.store(mib, func(_ *slot.Head, bodies [][]byte) { bodies[20][0]++ })
		altered := func(change func(*api.Evidence)) api.Evidence {
			e := s.receiptOf(h, 0, 3)
			change(&e)
			return e
		}
		for name, e := range map[string]api.Evidence{
			"its true word":       s.receiptOf(h, 0, 3),
			"a copy":              s.receiptOf(h, 0, h.Index),
			"another file":        s.receiptOf(h, 1, 3),
			"a miscoded file":     s.receiptOf(h, miscoded, 3),
			"another host's word": s.receiptOf(other, 0, 3),
			"another digest":      altered(func(e *api.Evidence) { e.Receipt.Runs[0].Digests[0][0]++ }),
			"another target":      altered(func(e *api.Evidence) { e.Receipt.Target++ }),
			"another stripe":      altered(func(e *api.Evidence) { e.Receipt.Runs[0].From-- }),
			"another's signature": altered(func(e *api.Evidence) {
				e.Receipt.Runs[0].Digests[0][0]++
				e.Sig = identity.Signature(other.self, e.Receipt)
			}),
		} {
			for _, file := range []int{0, miscoded} {
				if got := s.tryWith(api.Complaint{Host: h.Peer.ID, Offset: s.places[file].Offset, Evidence: &e}); got != api.Served {
					t.Errorf("%s, for file %d: finding %d", name, file, got)
				}
			}
		}
	})
}

func TestAnHonestHelperDoesNotSignForItsRot(t *testing.T) {
	simulateUnder(t, flatShapes, []int{mib}, func(t *testing.T, s *swarm) {
		h, root := s.hosts[9], s.places[0].Entry.Root
		s.rot(h.shelf, 0, 2)
		e := s.receiptOf(h, 0, 0)
		for stripe := range int64(4) {
			if _, signed := e.Digest(h.self.Network(), h.Source, root, stripe); signed != (stripe != 2) {
				t.Errorf("stripe %d: signed for: %v", stripe, signed)
			}
		}
	})
}
