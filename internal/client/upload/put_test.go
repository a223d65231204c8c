package upload_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"lukechampine.com/blake3"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	. "github.com/ferrowood/holdfast/internal/client/clienttest"
	"github.com/ferrowood/holdfast/internal/client/upload"
	"github.com/ferrowood/holdfast/internal/client/wiring"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestRoundTrip(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := NewSwarm(t, 3, N)
		c := s.Client(Patient)
		if upload.IsSmall(slot.Entry{Size: Large, Code: s.Code}) || !upload.IsSmall(slot.Entry{Size: Small, Code: s.Code}) {
			t.Fatal("the tests' sizes no longer cover both ways of sending")
		}
		for _, size := range []int{0, 1, Small, 256 << 10, upload.SpoolInMemory, 1<<20 + 1, Large} {
			data := RandomFile(size)
			cid, n, err := c.PutStream(t.Context(), iotest.HalfReader(bytes.NewReader(data)))
			if err != nil || n != int64(size) || cid != blake3.Sum256(data) {
				t.Fatalf("put of %d bytes gave %v, %d, %v", size, cid, n, err)
			}
			var got bytes.Buffer
			if err := c.Get(t.Context(), cid, &got); err != nil || !bytes.Equal(got.Bytes(), data) {
				t.Fatalf("get of %d bytes gave %d, %v", size, got.Len(), err)
			}
		}
	})
}

type readerAtFunc func([]byte, int64) (int, error)

func (f readerAtFunc) ReadAt(p []byte, offset int64) (int, error) { return f(p, offset) }

func TestRefusedBeforeAnythingIsRead(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := NewSwarm(t, 1, N)
		untouchable := readerAtFunc(func([]byte, int64) (int, error) { panic("read") })
		if _, err := s.Client(Patient).Put(t.Context(), untouchable, client.MaxFileSize+1); !errors.Is(err, client.ErrTooLarge) {
			t.Fatalf("a file over the limit gave %v", err)
		}
		_, err := s.ClientAs(s.Network.Anyone(), Patient).Put(t.Context(), untouchable, 1)
		WantCode(t, err, client.Denied)
	})
}

func TestFileThatChangesBetweenPassesIsNotAcknowledged(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := NewSwarm(t, 1, N)
		data, passes := RandomFile(Large), 0
		fickle := readerAtFunc(func(p []byte, offset int64) (int, error) {
			if offset == 0 {
				passes++
				data[Large/2] = byte(passes)
			}
			return bytes.NewReader(data).ReadAt(p, offset)
		})
		if _, err := s.Client(Patient).Put(t.Context(), fickle, Large); !errors.Is(err, client.ErrChanged) {
			t.Fatalf("got %v", err)
		}
		defer s.Lock()()
		if len(s.Stored) != 0 || len(s.Abandons) != 1 {
			t.Fatalf("stored %d files, and abandoned %v: want one ticket given back", len(s.Stored), s.Abandons)
		}
	})
}

func TestFileThatGrowsIsNotAcknowledged(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := NewSwarm(t, 1, N)
		path := filepath.Join(t.TempDir(), "log")
		if err := os.WriteFile(path, RandomFile(Small), 0o600); err != nil {
			t.Fatal(err)
		}
		api.Offer.Handle(s.Keepers[0].Server, func(ctx context.Context, from rpc.Caller, req api.OfferRequest) (api.OfferReply, error) {
			if err := os.Truncate(path, Small+1); err != nil {
				t.Error(err)
			}
			return s.Offer(ctx, from, req)
		})
		if _, _, err := s.Client(Patient).PutFile(t.Context(), path); !errors.Is(err, client.ErrChanged) {
			t.Fatalf("got %v", err)
		}
	})
}

// badHosts are the ways in which a host can fail a store.
var badHosts = map[string]PutSlotFunc{
	"refuses": func(context.Context, rpc.Caller, api.SlotUpload, io.Reader) (rpc.None, error) {
		return rpc.None{}, rpc.Errorf(rpc.Denied, "no")
	},
	"stays busy": func(context.Context, rpc.Caller, api.SlotUpload, io.Reader) (rpc.None, error) {
		return rpc.None{}, &rpc.Error{Code: rpc.Busy, Message: "later", RetryAfter: time.Hour}
	},
	"keeps nothing": func(_ context.Context, _ rpc.Caller, _ api.SlotUpload, body io.Reader) (rpc.None, error) {
		_, err := io.Copy(io.Discard, body)
		return rpc.None{}, err
	},
	"stops reading": func(ctx context.Context, _ rpc.Caller, _ api.SlotUpload, _ io.Reader) (rpc.None, error) {
		<-ctx.Done()
		return rpc.None{}, ctx.Err()
	},
	"never answers": func(ctx context.Context, _ rpc.Caller, _ api.SlotUpload, body io.Reader) (rpc.None, error) {
		_, _ = io.Copy(io.Discard, body)
		<-ctx.Done()
		return rpc.None{}, ctx.Err()
	},
}

func stallTimeoutFor(name string) time.Duration {
	if name == "stops reading" || name == "never answers" {
		return Impatient
	}
	return Patient
}

func TestBadHostIsAvoided(t *testing.T) {
	for name, handler := range badHosts {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := NewSwarm(t, 1, N+1)
			api.PutSlot.Handle(s.Hosts[3].Server, handler)
			s.MustPut(s.Client(stallTimeoutFor(name)), RandomFile(Small))
			defer s.Lock()()
			if avoided := s.Offers[len(s.Offers)-1].Avoid; len(s.Abandons) == 0 || !slices.Contains(avoided, s.Hosts[3].Peer.ID) {
				t.Fatalf("abandoned %v and avoided %v", s.Abandons, avoided)
			}
		})
	}
}

// They are over half of a group, and the keeper offers the same hosts until it is told of them.
func TestAsManyBadHostsAsTheCodeCanSpareAreAvoided(t *testing.T) {
	for name, alone := range map[string]bool{"shared": false, "alone": true} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := NewSwarm(t, 1, 2*N)
			s.Alone = alone
			for _, host := range s.Hosts[:N-K] {
				api.PutSlot.Handle(host.Server, badHosts["keeps nothing"])
			}
			s.MustPut(s.Client(Patient), RandomFile(Small))
		})
	}
}

func TestBadHostIsSwappedInAGroupOfOne(t *testing.T) {
	for name, handler := range badHosts {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := NewSwarm(t, 1, 2*N)
			s.Alone = true
			api.PutSlot.Handle(s.Hosts[3].Server, handler)
			s.MustPut(s.Client(stallTimeoutFor(name)), RandomFile(Large))
			defer s.Lock()()
			for host, n := range s.Uploads {
				if n != 1 || len(s.Offers) != 1 {
					t.Fatalf("host %s was sent %d slots, in %d offers", host.Short(), n, len(s.Offers))
				}
			}
		})
	}
}

func TestAHostThatFailsOnlyThisClientHasASecondChanceAndNoThird(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := NewSwarm(t, 1, N+1)
		s.Alone = true
		var uploads atomic.Int32
		api.PutSlot.Handle(s.Hosts[3].Server, func(context.Context, rpc.Caller, api.SlotUpload, io.Reader) (rpc.None, error) {
			uploads.Add(1)
			return rpc.None{}, rpc.Errorf(rpc.Denied, "no")
		})
		api.Replace.Handle(s.Keepers[0].Server, func(ctx context.Context, from rpc.Caller, req api.ReplaceRequest) (rpc.Peer, error) {
			if !req.Insist {
				return rpc.Peer{}, api.ErrHostSound
			}
			return s.Replace(ctx, from, req)
		})
		s.MustPut(s.Client(Patient), RandomFile(Small))
		defer s.Lock()()
		if uploads.Load() != 2 || len(s.Offers) != 1 {
			t.Fatalf("it was sent %d slots, in %d offers", uploads.Load(), len(s.Offers))
		}
	})
}

func TestSlowHostIsWaitedForWhenThereIsNoOther(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := NewSwarm(t, 1, N)
		slow := s.Hosts[0]
		s.Lease = Impatient
		api.PutSlot.Handle(slow.Server, func(ctx context.Context, from rpc.Caller, req api.SlotUpload, body io.Reader) (rpc.None, error) {
			if err := Sleep(ctx, Impatient*3/2); err != nil {
				return rpc.None{}, err
			}
			return s.PutSlot(slow)(ctx, from, req, body)
		})
		s.MustPut(s.Client(Impatient), RandomFile(Small))
		defer s.Lock()()
		if s.Renewals == 0 {
			t.Fatal("the ticket was never renewed")
		}
	})
}

func TestBusyHostIsWaitedForUnderTheSameTicket(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := NewSwarm(t, 1, N)
		var calls atomic.Int32
		api.PutSlot.Handle(s.Hosts[1].Server, func(ctx context.Context, from rpc.Caller, req api.SlotUpload, body io.Reader) (rpc.None, error) {
			if calls.Add(1) < 3 {
				return rpc.None{}, rpc.Errorf(rpc.Busy, "later")
			}
			return s.PutSlot(s.Hosts[1])(ctx, from, req, body)
		})
		s.MustPut(s.Client(Patient), RandomFile(Large))
		defer s.Lock()()
		if len(s.Offers) != 1 || s.Uploads[s.Hosts[0].Peer.ID] != 1 {
			t.Fatalf("%d offers, and uploads %v", len(s.Offers), s.Uploads)
		}
	})
}

func TestTooFewHostsIsBusy(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := NewSwarm(t, 1, N)
		s.Hosts[2].Stop()
		c := s.Client(Patient)
		_, err := Put(t.Context(), c, RandomFile(Small))
		WantCode(t, err, client.Busy)

		ctx, cancel := context.WithTimeout(t.Context(), 1500*time.Millisecond)
		defer cancel()
		_, err = Put(ctx, c, RandomFile(Small))
		WantCode(t, err, client.Busy)
		if !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("gave up before the caller's deadline: %v", err)
		}
	})
}

func TestNoKeeperIsUnavailable(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := NewSwarm(t, 2, 0)
		s.Keepers[0].Stop()
		s.Keepers[1].Stop()
		c := s.Client(Patient)
		_, err := Put(t.Context(), c, nil)
		WantCode(t, err, client.Unavailable)
		WantCode(t, c.Get(t.Context(), client.ContentID{1}, io.Discard), client.Unavailable)
		_, err = c.Status(t.Context())
		WantCode(t, err, client.Unavailable)
	})
}

func TestOfferGoesDownTheRanking(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := NewSwarm(t, 3, N)
		data := RandomFile(Small)
		cid := client.ContentID(blake3.Sum256(data))
		keepers, asked := s.Ranked(cid), make(chan int, 100)
		for rank, k := range keepers[:2] {
			api.Offer.Handle(k.Server, func(context.Context, rpc.Caller, api.OfferRequest) (api.OfferReply, error) {
				asked <- rank
				return api.OfferReply{}, rpc.Errorf(rpc.Unavailable, "no quorum")
			})
		}
		// A keeper that is late with its greeting is moved down, so start from a prompt one.
		var c *client.Client
		for c == nil || !slices.Equal(wiring.Of(c).Core.Keepers.Ranked(cid[:]), Peers(keepers)) {
			c = s.Client(Patient)
			if _, err := wiring.Of(c).Core.Welcome(t.Context()); err != nil {
				t.Fatal(err)
			}
		}
		if s.MustPut(c, data); len(asked) != 2 || <-asked != 0 || <-asked != 1 {
			t.Fatal("the keepers were not asked once each, by rank")
		}
	})
}

func TestKeeperThatFallsSilentIsLeft(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := NewSwarm(t, 2, N)
		s.Silence = Impatient
		var silenced atomic.Bool
		for _, k := range s.Keepers {
			api.Offer.Handle(k.Server, func(ctx context.Context, from rpc.Caller, req api.OfferRequest) (api.OfferReply, error) {
				if !silenced.Swap(true) {
					api.Hello.Handle(k.Server, Hang[rpc.None, api.Welcome])
					api.Offer.Handle(k.Server, Hang[api.OfferRequest, api.OfferReply])
					return Hang[api.OfferRequest, api.OfferReply](ctx, from, req)
				}
				return s.Offer(ctx, from, req)
			})
		}
		s.MustPut(s.Client(Patient), RandomFile(Small))
	})
}

func TestLostAcknowledgementIsFoundByOfferingAgain(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := NewSwarm(t, 2, N)
		data := RandomFile(Small)
		first := s.Ranked(blake3.Sum256(data))[0]
		api.Commit.Handle(first.Server, func(ctx context.Context, from rpc.Caller, id api.TicketID) (api.CommitReply, error) {
			_, _ = s.Commit(ctx, from, id)
			go first.Stop()
			return Hang[api.TicketID, api.CommitReply](ctx, from, id)
		})
		s.MustPut(s.Client(Patient), data)
	})
}

func TestNothingButStoredAcknowledges(t *testing.T) {
	for name, reply := range map[string]api.CommitReply{"empty": {}, "out of range": {Failed: []int{-1, N}}, "all failed": {Failed: []int{0, 1, 2, 3, 4}}} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := NewSwarm(t, 1, N)
			api.Commit.Handle(s.Keepers[0].Server, func(context.Context, rpc.Caller, api.TicketID) (api.CommitReply, error) {
				return reply, nil
			})
			_, err := Put(t.Context(), s.Client(Patient), RandomFile(Small))
			WantCode(t, err, client.Busy)
		})
	}
}

func TestWaiterTakesOver(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := NewSwarm(t, 1, N)
		var offers atomic.Int32
		api.Offer.Handle(s.Keepers[0].Server, func(ctx context.Context, from rpc.Caller, req api.OfferRequest) (api.OfferReply, error) {
			if offers.Add(1) <= 2 {
				// Each is longer than a keeper may be silent.
				return api.OfferReply{Outcomes: []api.Outcome{api.OfferAgain}}, Sleep(ctx, 600*time.Millisecond)
			}
			return s.Offer(ctx, from, req)
		})
		s.Silence = Impatient
		s.MustPut(s.Client(Patient), RandomFile(Small))
	})
}

func TestLapsedTicketStopsTheSend(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := NewSwarm(t, 1, N)
		s.Lease = Impatient
		abandoned := func() bool {
			defer s.Lock()()
			return len(s.Abandons) > 0
		}
		api.PutSlot.Handle(s.Hosts[0].Server, func(ctx context.Context, from rpc.Caller, req api.SlotUpload, body io.Reader) (rpc.None, error) {
			if !abandoned() {
				return Hang[api.SlotUpload, rpc.None](ctx, from, req)
			}
			return s.PutSlot(s.Hosts[0])(ctx, from, req, body)
		})
		api.Renew.Handle(s.Keepers[0].Server, func(context.Context, rpc.Caller, api.TicketID) (rpc.None, error) {
			if abandoned() {
				return rpc.None{}, nil
			}
			return rpc.None{}, rpc.Errorf(rpc.Conflict, "lapsed")
		})
		s.MustPut(s.Client(time.Hour), RandomFile(Small))
		defer s.Lock()()
		if last := s.Offers[len(s.Offers)-1]; !slices.Equal(last.Avoid, []identity.ID(nil)) {
			t.Fatalf("a host was blamed for the keeper's doing: %v", last.Avoid)
		}
	})
}

func TestOverQuotaIsNotRetried(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := NewSwarm(t, 2, N)
		var offers atomic.Int32
		for _, k := range s.Keepers {
			api.Offer.Handle(k.Server, func(context.Context, rpc.Caller, api.OfferRequest) (api.OfferReply, error) {
				offers.Add(1)
				return api.OfferReply{}, rpc.Errorf(rpc.Denied, "over quota")
			})
		}
		_, err := Put(t.Context(), s.Client(Patient), RandomFile(Small))
		if WantCode(t, err, client.Denied); offers.Load() != 1 {
			t.Fatalf("%d offers", offers.Load())
		}
	})
}

func TestRateHoldsStoresBack(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := NewSwarm(t, 1, N)
		const rate = 1 << 20
		began := time.Now()
		s.MustPut(s.Client(Patient, client.WithRate(rate)), RandomFile(Small))
		if least := time.Second * (Small*N/K - rate/20) / rate; time.Since(began) < least {
			t.Fatalf("took %v, and the limit allows no less than %v", time.Since(began), least)
		}
	})
}

func TestWaitingForTheRateLimitIsNoStall(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := NewSwarm(t, 1, N)
		const rate = 1 << 20
		c := s.Client(Impatient, client.WithRate(rate))
		for range 5 * Impatient * 20 / time.Second { // Other stores have booked the link for that long.
			wiring.Of(c).Core.Throttle.Up.ReserveN(time.Now(), rate/20)
		}
		s.MustPut(c, RandomFile(1<<10))
		defer s.Lock()()
		if len(s.Offers) != 1 {
			t.Fatalf("it took %d offers", len(s.Offers))
		}
	})
}

func TestAReferralIsFollowedIfItLeadsSomewhere(t *testing.T) {
	for name, alive := range map[string]bool{"to a live keeper": true, "to a dead one": false} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := NewSwarm(t, 2, N)
			data := RandomFile(Small)
			ranked := s.Ranked(blake3.Sum256(data))
			var tookIt atomic.Bool
			api.Offer.Handle(ranked[0].Server, func(ctx context.Context, from rpc.Caller, req api.OfferRequest) (api.OfferReply, error) {
				if req.Refer {
					return api.OfferReply{Keeper: &ranked[1].Peer}, nil
				}
				tookIt.Store(true)
				return s.Offer(ctx, from, req)
			})
			if !alive {
				ranked[1].Stop()
			}
			s.MustPut(s.Client(Patient), data)
			if tookIt.Load() == alive {
				t.Errorf("the keeper that referred the file took it: %v", tookIt.Load())
			}
		})
	}
}

// B3370: after the witnesses were back, a crowd's clients went to two keepers, and each made a copy.
func TestAKeeperThatLackedWitnessesIsReferredToAgainAtOnce(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := NewSwarm(t, 2, N)
		data := RandomFile(Small)
		ranked := s.Ranked(blake3.Sum256(data))
		var back, tookIt atomic.Bool
		api.Offer.Handle(ranked[0].Server, func(ctx context.Context, from rpc.Caller, req api.OfferRequest) (api.OfferReply, error) {
			if req.Refer {
				return api.OfferReply{Keeper: &ranked[1].Peer}, nil
			} else if !back.Load() {
				return api.OfferReply{}, api.ErrNoWitnesses
			}
			tookIt.Store(true)
			return s.Offer(ctx, from, req)
		})
		api.Offer.Handle(ranked[1].Server, func(ctx context.Context, from rpc.Caller, req api.OfferRequest) (api.OfferReply, error) {
			if !back.Load() {
				back.Store(req.Refer) // The client has now tried every way.
				return api.OfferReply{}, api.ErrNoWitnesses
			}
			return s.Offer(ctx, from, req)
		})
		if s.MustPut(s.Client(Patient), data); tookIt.Load() {
			t.Error("the keeper that referred the file took it")
		}
	})
}

func TestAStoreThatRunsOutOfTimeBlamesNoKeeperThatHasJustAnswered(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := NewSwarm(t, 1, N)
		c := s.Client(Patient)
		s.MustPut(c, RandomFile(Small))
		api.Offer.Handle(s.Keepers[0].Server, Hang[api.OfferRequest, api.OfferReply])
		for _, try := range []struct {
			limit time.Duration
			want  client.Code
		}{{TimingOf(c).Brief / 2, client.Busy}, {time.Second, client.Unavailable}} {
			ctx, cancel := context.WithTimeout(t.Context(), try.limit)
			_, err := Put(ctx, c, RandomFile(Small))
			cancel()
			WantCode(t, err, try.want)
		}
	})
}
