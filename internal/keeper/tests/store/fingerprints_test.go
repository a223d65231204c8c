package store_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/rogue"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/host/shelf"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B16: such a file was acknowledged, and might never be read again.
func TestAWronglyEncodedFileIsRefusedAndNoHostIsBlamed(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		for _, size := range []int64{1, 5000, rig.OwnGroup} {
			for _, firstWrong := range []int{0, s.Code.K, s.Code.N - 1} {
				encoded := s.Pack(load.NewFile(1, size)).Falsify(firstWrong)
				if err := s.PutUnchecked(encoded); !errors.Is(err, rogue.ErrMismatch) {
					t.Fatalf("%d bytes with wrong slots from %d on: %v", size, firstWrong, err)
				}
			}
		}
		time.Sleep(2 * time.Duration(s.Deadline))
		for _, h := range s.Hosts {
			if standing := s.Standing(h); standing != api.Good {
				t.Errorf("a host that was sent wrong slots is %v", standing)
			}
		}
	})
}

// Hosts keep what they have proved, so a refused file joins its group's list. Once the catalog
// has been made anew from the lists, nothing shows that it was never committed.
func TestAListedFileIsADuplicateOnlyIfItIsRightlyEncoded(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		right, wrong := s.Pack(load.NewFile(1, 5000)), s.Pack(load.NewFile(2, 5000)).Falsify(s.Code.N-1)
		s.Must(s.PutUnchecked(right))
		if err := s.PutUnchecked(wrong); !errors.Is(err, rogue.ErrMismatch) {
			t.Fatal(err)
		}
		s.AwaitWhole(rig.File{Cid: wrong.CID})
		time.Sleep(s.Deadline.Grace()) // for the longer list to reach the shelves
		s.LoseCatalog()
		s.AwaitWhole(rig.File{Cid: right.CID})
		for _, encoded := range []rogue.Encoded{right, wrong} {
			var reply api.OfferReply
			s.Await("an answer to the offer", func() bool {
				var err error
				offer := api.OfferRequest{Files: []slot.Entry{encoded.Entry}, SkipProof: true}
				reply, err = api.Offer.Do(t.Context(), rpctest.Client(t, s.Operator), s.Keeper.Peer(), offer)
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
		s := rig.NewSwarm(t)
		for _, size := range []int64{0, erasure.StripeSize + 1} {
			encoded := s.Pack(load.NewFile(1, size))
			other := encoded.Head
			other.CID[0]++
			if err := s.PutUnchecked(encoded.Impersonate(other)); rpc.CodeOf(err) != rpc.Usage {
				t.Errorf("%d bytes: %v", size, err)
			}
		}
	})
}

// falsifyFingerprints has a host give zeros for each fingerprint, and counts those. It returns the server that answers for the host.
func falsifyFingerprints(s *rig.Swarm, h *rig.Node, lies *atomic.Int32) *rpc.Server {
	front := s.PutFrontOn(h)
	api.Prove.Handle(front.Server, func(ctx context.Context, _ rpc.Caller, c api.Challenge) (api.Answer, error) {
		answer, err := api.Prove.Do(ctx, front.Client, front.Real, c)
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
	for _, size := range []int{1000, rig.OwnGroup + 1} {
		simtest.RunNamed(t, fmt.Sprint(size, " bytes"), func(t *testing.T) {
			s := rig.StartSwarmOf(t, 8, 14, settings.DefaultDeadline, false)
			liars := s.Hosts[:s.Code.N-s.Code.K]
			var lies atomic.Int32
			for _, h := range liars {
				falsifyFingerprints(s, h, &lies)
			}
			s.AwaitGoodHosts()
			for lies.Load() == 0 {
				data := rig.Random(size)
				cid, err := s.Client.Put(t.Context(), bytes.NewReader(data), int64(size))
				s.Must(err)
				s.AwaitFile(rig.File{Cid: cid, Data: data})
			}
		})
	}
}

// The invited hosts could fill a group alone.
func TestGuestsThatLieInTheirFingerprintsStopNoStore(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StartClosedSwarmOf(t, 8, 8)
		for range 30 {
			falsifyFingerprints(s, s.AddGuest(), new(atomic.Int32))
		}
		s.AwaitGoodHosts()
		var err error
		for i := 0; i < 20 && err == nil; i++ {
			_, err = s.Client.Put(t.Context(), bytes.NewReader(rig.Random(1000)), 1000)
		}
		s.Must(err)
	})
}

// B2160. The file is refused, but its hosts have proved it, so it is listed.
func TestAFileThatCanBeReadFromAWronglyEncodedCopyIsNotCalledLost(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		data := rig.Random(5000)
		wrong := s.PackAs(slot.Entry{}, data).Falsify(s.Code.N - 1)
		if err := s.PutUnchecked(wrong); !errors.Is(err, rogue.ErrMismatch) {
			t.Fatal(err)
		}
		time.Sleep(time.Duration(s.Deadline))
		s.AwaitFile(rig.File{Cid: wrong.CID, Data: data})
		if report, err := s.Client.Stat(t.Context(), wrong.CID); report.State != api.FileRepairing || *report.Genuine {
			t.Errorf("it is called %q: %v", report.State, err)
		}
		_, err := s.Client.Put(t.Context(), bytes.NewReader(data), int64(len(data)))
		s.Must(err)
		if report, err := s.Client.Stat(t.Context(), wrong.CID); report.State != api.FileWhole {
			t.Errorf("once it is stored again it is called %q: %v", report.State, err)
		}
	})
}

// B2570: the host summed what its disk gave it, and was then taken for a liar.
func TestAHostWhoseDiskFailsDuringAStoreGivesNoFalseFingerprint(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		entry, slots := s.Encode(rig.Random(rig.OwnGroup))
		op := s.ByHand(s.Operator)
		offer := op.Offer(api.OfferRequest{Files: []slot.Entry{entry}})
		op.Send(offer, slots, 0, 1, 2, 3)
		h := s.Hosts[slices.IndexFunc(s.Hosts, func(h *rig.Node) bool { return h.Peer() == offer.Hosts[0] })]
		s.Overwrite(h, s.ShelvesOn(h)[0], shelf.SlotsAt+entry.Layout().Span()/2, rig.Random(16))
		if reply := op.Commit(offer); reply.Mismatch != nil || !slices.Equal(reply.Failed, []int{0}) {
			t.Errorf("the commit got %+v", reply)
		}
	})
}
