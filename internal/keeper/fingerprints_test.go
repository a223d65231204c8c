package keeper_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/rogue"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func (s *swarm) pack(content load.File) rogue.Encoded {
	encoded, err := rogue.Pack(s.code, content)
	s.must(err)
	return encoded
}

// putUnchecked stores some slots as a client would that does not check its encoding.
func (s *swarm) putUnchecked(encoded rogue.Encoded) error {
	c := rogue.NewOver(rpctest.Dial(s.T), s.afresh(s.operator), []rpc.Peer{s.keeper.peer()})
	defer c.Close()
	var ticket rogue.Ticket
	s.await("a ticket", func() bool {
		var err error
		ticket, err = c.Offer(s.Context(), encoded)
		return err == nil
	})
	if err := c.Send(s.Context(), ticket, encoded, s.code.N); err != nil {
		return err
	}
	return c.Commit(s.Context(), ticket)
}

// B16: such a file was acknowledged, and might never be read again.
func TestAWronglyEncodedFileIsRefusedAndNoHostIsBlamed(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		for _, size := range []int64{1, 5000, ownGroup} {
			for _, firstWrong := range []int{0, s.code.K, s.code.N - 1} {
				encoded := s.pack(load.NewFile(1, size)).Falsify(firstWrong)
				if err := s.putUnchecked(encoded); !errors.Is(err, rogue.ErrMismatch) {
					t.Fatalf("%d bytes with wrong slots from %d on: %v", size, firstWrong, err)
				}
			}
		}
		time.Sleep(2 * time.Duration(s.deadline))
		for _, h := range s.hosts {
			if standing := s.standing(h); standing != api.Good {
				t.Errorf("a host that was sent wrong slots is %v", standing)
			}
		}
	})
}

// Hosts keep what they have proved, so a refused file joins its group's list. Once the catalog
// has been made anew from the lists, nothing shows that it was never committed.
func TestAListedFileIsADuplicateOnlyIfItIsRightlyEncoded(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		right, wrong := s.pack(load.NewFile(1, 5000)), s.pack(load.NewFile(2, 5000)).Falsify(s.code.N-1)
		s.must(s.putUnchecked(right))
		if err := s.putUnchecked(wrong); !errors.Is(err, rogue.ErrMismatch) {
			t.Fatal(err)
		}
		s.awaitWhole(file{cid: wrong.CID})
		time.Sleep(s.deadline.Grace()) // for the longer list to reach the shelves
		s.loseCatalog()
		s.awaitWhole(file{cid: right.CID})
		for _, encoded := range []rogue.Encoded{right, wrong} {
			var reply api.OfferReply
			s.await("an answer to the offer", func() bool {
				var err error
				offer := api.OfferRequest{Files: []slot.Entry{encoded.Entry}, SkipProof: true}
				reply, err = api.Offer.Do(t.Context(), rpctest.Client(t, s.operator), s.keeper.peer(), offer)
				return err == nil
			})
			if reply.Stored() == encoded.Miscoded {
				t.Errorf("wrongly encoded: %v, and said to be stored: %v", encoded.Miscoded, reply.Stored())
			}
		}
	})
}

func TestAFileWhoseTreeIsNotThatOfItsContentIDIsRefused(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		for _, size := range []int64{0, erasure.StripeSize + 1} {
			encoded := s.pack(load.NewFile(1, size))
			other := encoded.Head
			other.CID[0]++
			if err := s.putUnchecked(encoded.Impersonate(other)); rpc.CodeOf(err) != rpc.Usage {
				t.Errorf("%d bytes: %v", size, err)
			}
		}
	})
}

// falsifyFingerprints has a host give zeros for each fingerprint, and counts those. It returns the server that answers for the host.
func (s *swarm) falsifyFingerprints(h *node, lies *atomic.Int32) *rpc.Server {
	front := s.putFrontOn(h)
	api.Prove.Handle(front.Server, func(ctx context.Context, _ rpc.Caller, c api.Challenge) (api.Answer, error) {
		answer, err := api.Prove.Do(ctx, front.client, front.real, c)
		if clear(answer.Fingerprint); answer.Fingerprint != nil {
			lies.Add(1)
		}
		return answer, err
	})
	return front.Server
}

// There are just n honest hosts. The liars' fingerprints are all zeros, so they agree with each other.
func TestHostsThatLieInTheirFingerprintsDoNotOutlastAStore(t *testing.T) {
	t.Parallel()
	for _, size := range []int{1000, ownGroup + 1} {
		simtest.RunNamed(t, fmt.Sprint(size, " bytes"), func(t *testing.T) {
			s := startSwarmOf(t, 8, 14, settings.DefaultDeadline, false)
			liars := s.hosts[:s.code.N-s.code.K]
			var lies atomic.Int32
			for _, h := range liars {
				s.falsifyFingerprints(h, &lies)
			}
			s.awaitGoodHosts()
			for lies.Load() == 0 {
				data := random(size)
				cid, err := s.client.Put(t.Context(), bytes.NewReader(data), int64(size))
				s.must(err)
				s.awaitFile(file{cid, data})
			}
		})
	}
}

// The invited hosts could fill a group alone.
func TestGuestsThatLieInTheirFingerprintsStopNoStore(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := startClosedSwarmOf(t, 8, 8)
		for range 30 {
			s.falsifyFingerprints(s.addGuest(), new(atomic.Int32))
		}
		s.awaitGoodHosts()
		var err error
		for i := 0; i < 20 && err == nil; i++ {
			_, err = s.client.Put(t.Context(), bytes.NewReader(random(1000)), 1000)
		}
		s.must(err)
	})
}

// B2160. The file is refused, but its hosts have proved it, so it is listed.
func TestAFileThatCanBeReadFromAWronglyEncodedCopyIsNotCalledLost(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		data := random(5000)
		wrong := s.packAs(slot.Entry{}, data).Falsify(s.code.N - 1)
		if err := s.putUnchecked(wrong); !errors.Is(err, rogue.ErrMismatch) {
			t.Fatal(err)
		}
		time.Sleep(time.Duration(s.deadline))
		s.awaitFile(file{wrong.CID, data})
		if report, err := s.client.Stat(t.Context(), wrong.CID); report.State != api.FileRepairing || *report.Genuine {
			t.Errorf("it is called %q: %v", report.State, err)
		}
		_, err := s.client.Put(t.Context(), bytes.NewReader(data), int64(len(data)))
		s.must(err)
		if report, err := s.client.Stat(t.Context(), wrong.CID); report.State != api.FileWhole {
			t.Errorf("once it is stored again it is called %q: %v", report.State, err)
		}
	})
}
