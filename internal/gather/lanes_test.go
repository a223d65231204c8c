package gather

import (
	"bytes"
	"context"
	"io"
	"slices"
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// forms counts the requests of each form.
func (s *swarm) forms() map[api.Form]int {
	forms := map[api.Form]int{}
	for _, req := range s.requests {
		forms[req.Form]++
	}
	return forms
}

func TestARebuildCopiesLanesAndItsHelpersReadLittleElse(t *testing.T) {
	simulateUnder(t, laneShapes, []int{40 * mib}, func(t *testing.T, s *swarm) {
		r := s.rebuild(0)
		var read int64
		for _, h := range s.hosts {
			read += h.shelf.read.Load()
		}
		if s.wantGaps(r, nil, nil); r.ratio > 1.03 || float64(read) > 1.3*float64(s.sent(s.hosts...)) {
			t.Errorf("moved %.3f bytes a byte, and helpers read %d to send %d", r.ratio, read, s.sent(s.hosts...))
		}
	})
}

func TestOneWrongShareNamesItsSenderFromItsOwnReply(t *testing.T) {
	simulateUnder(t, laneShapes, []int{64 * kib, 8 * mib}, func(t *testing.T, s *swarm) {
		liar := s.hosts[12]
		liar.lie = func(req api.ReadRequest, _, stripe int64, piece []byte) []byte {
			if req.Form == api.Shares && stripe == 21 {
				piece[0]++
			}
			return piece
		}
		r := s.rebuild(0)
		if s.wantGaps(r, nil, nil); r.ratio > 1.1 || s.forms()[api.ProvedBlocks]+s.forms()[api.Blocks] > 0 {
			t.Errorf("moved %.2f bytes a byte, in requests of the forms %v", r.ratio, s.forms())
		}
		if len(s.complaints) != 1 || s.complaints[0].Host != liar.Peer.ID || s.complaints[0].Stripe != 21 {
			t.Fatalf("complaints: %+v", s.complaints)
		}
		if liar.lie = nil; s.tryWith(s.complaints[0]) != api.Wrong {
			t.Error("the complaint's evidence does not convict the host")
		}
	})
}

// wrongProofs is a swarm in which one host sends right shares, signs for them, and spoils their proofs.
type wrongProofs struct {
	*swarm
	liar *host
}

func (w wrongProofs) read(ctx context.Context, peer rpc.Peer, req api.ReadRequest) (io.ReadCloser, error) {
	body, err := w.swarm.read(ctx, peer, req)
	if err != nil || peer != w.liar.Peer || req.Form != api.Shares || !w.places[0].Entry.Layout().ProvesShares(w.liar.Index, req.Target) {
		return body, err
	}
	reply, err := io.ReadAll(body)
	reply[len(reply)-api.SignatureSize-1] ^= 1
	return io.NopCloser(bytes.NewReader(reply)), err
}

// Otherwise a host could get out of every rebuild that way, and no keeper would find fault with it.
func TestAProbeFindsRightSharesWithWrongProofs(t *testing.T) {
	simulateUnder(t, laneShapes, []int{4 * mib}, func(t *testing.T, s *swarm) {
		s.network = wrongProofs{s, s.hosts[12]}
		if s.wantGaps(s.rebuild(0), nil, nil); !slices.Equal(s.accused(api.Wrong), []int{12}) {
			t.Fatalf("complaints: %+v", s.complaints)
		}
		for range 10 {
			if got := s.tryWith(s.complaints[0]); got != api.Wrong {
				t.Fatalf("finding %d", got)
			}
		}
	})
}

func TestEachMissingHelperCostsKSymbolsAndNoBlock(t *testing.T) {
	simulateUnder(t, laneShapes, []int{64 * kib, 8 * mib}, func(t *testing.T, s *swarm) {
		for _, helpers := range []int{15, 12, 8} {
			s.forget()
			s.leave(helpers)
			r, least := s.rebuild(0), s.code.RepairCostWith(helpers)
			if s.wantGaps(r, nil, nil); r.ratio > 1.03*least {
				t.Errorf("with %d helpers, moved %.2f bytes a byte, where %.2f is the least", helpers, r.ratio, least)
			}
		}
	})
}

func TestAWrongPatchShareIsEvidence(t *testing.T) {
	simulateUnder(t, laneShapes, []int{4 * mib}, func(t *testing.T, s *swarm) {
		s.leave(s.code.K)
		s.hosts[3].lie = func(req api.ReadRequest, _, _ int64, piece []byte) []byte {
			if req.Target >= s.code.N {
				piece[len(piece)-1]++
			}
			return piece
		}
		if s.wantGaps(s.rebuild(0), nil, nil); !slices.Equal(s.accused(api.Wrong), []int{3}) {
			t.Fatalf("complaints: %+v", s.complaints)
		}
		if s.hosts[3].lie = nil; s.tryWith(s.complaints[0]) != api.Wrong {
			t.Error("the complaint's evidence does not convict the host")
		}
	})
}

// A leaf of a tile has symbols of up to eight stripes, so rot costs a slot all of those.
func TestInATileHealthIsPerLeaf(t *testing.T) {
	simulateUnder(t, laneShapes, []int{16 * mib}, func(t *testing.T, s *swarm) {
		// Three stripes are good on just k hosts, and no host has a whole slot.
		for nth, stripe := range []int64{12, 32, 52} {
			for i := range s.code.N - s.code.K {
				s.rot(s.hosts[(3+nth*s.code.K+i)%s.code.N].shelf, 0, stripe)
			}
		}
		s.fetch(0)
		s.recount()
		r := s.rebuildOn(s.hosts[0].shelf)
		if s.wantGaps(r, nil, nil); r.ratio > 2 || s.accused(api.Wrong) != nil {
			t.Errorf("a repair in place moved %.2f bytes for each of the slot, and complained of %v", r.ratio, s.accused(api.Wrong))
		}
	})
}

// Any two right blocks agree on a symbol, so no spare one is needed to tell them from noise.
func TestUnderTheLaneCodeAFileWithJustKRightSlotsIsReadAndKeepsThem(t *testing.T) {
	simulateUnder(t, laneShapes, nil, func(t *testing.T, s *swarm) {
		var wrong []int
		for i := range s.code.N {
			if i%3 != 0 {
				wrong = append(wrong, i)
			}
		}
		file := s.store(300*kib, spoil(wrong...))
		s.wantWrong(map[int]group.Indexes{file: setOf(wrong...)})
		s.fetch(file)
	})
}

func TestAHostHasSharesForEveryTargetThatExistsAndNoOther(t *testing.T) {
	simulateUnder(t, laneShapes, []int{1, 3*mib + 1}, func(t *testing.T, s *swarm) {
		h := s.hosts[9]
		for target := range erasure.MaxN {
			for file, place := range s.places {
				e := s.receiptOf(h, file, target)
				if exists := target < s.code.N+s.code.D-s.code.K; exists != (len(e.Receipt.Runs) > 0) || h.failed > 0 {
					t.Fatalf("target %d, file %d: signed for %d runs, and met %d failures", target, file, len(e.Receipt.Runs), h.failed)
				} else if exists && s.tryWith(api.Complaint{Host: h.Peer.ID, Offset: place.Offset, Stripe: 12, Evidence: &e}) != api.Served {
					t.Errorf("target %d, file %d: an honest host's shares were found wrong", target, file)
				}
			}
		}
	})
}

func TestAReaderTakesNoMoreThanTheStripeHas(t *testing.T) {
	simulateUnder(t, laneShapes, []int{8 * mib}, func(t *testing.T, s *swarm) {
		s.down.rate = 100 * mbit
		if s.fetch(0); s.sent(s.hosts...) > 8*mib*101/100 {
			t.Errorf("hosts sent %d bytes for a file of %d", s.sent(s.hosts...), 8*mib)
		}
	})
}
