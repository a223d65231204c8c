package client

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

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestRoundTrip(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t, 3, testN)
		c := s.client(patient)
		if isSmall(slot.Entry{Size: large, Code: s.code}) || !isSmall(slot.Entry{Size: small, Code: s.code}) {
			t.Fatal("the tests' sizes no longer cover both ways of sending")
		}
		for _, size := range []int{0, 1, small, 256 << 10, spoolInMemory, 1<<20 + 1, large} {
			data := randomFile(size)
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

func (f readerAtFunc) ReadAt(p []byte, at int64) (int, error) { return f(p, at) }

func TestRefusedBeforeAnythingIsRead(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t, 1, testN)
		untouchable := readerAtFunc(func([]byte, int64) (int, error) { panic("read") })
		if _, err := s.client(patient).Put(t.Context(), untouchable, MaxFileSize+1); !errors.Is(err, ErrTooLarge) {
			t.Fatalf("a file over the limit gave %v", err)
		}
		_, err := s.clientAs(s.network.Anyone(), patient).Put(t.Context(), untouchable, 1)
		wantCode(t, err, Denied)
	})
}

func TestFileThatChangesBetweenPassesIsNotAcknowledged(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t, 1, testN)
		data, passes := randomFile(large), 0
		fickle := readerAtFunc(func(p []byte, at int64) (int, error) {
			if at == 0 {
				passes++
				data[large/2] = byte(passes)
			}
			return bytes.NewReader(data).ReadAt(p, at)
		})
		if _, err := s.client(patient).Put(t.Context(), fickle, large); !errors.Is(err, ErrChanged) {
			t.Fatalf("got %v", err)
		}
		defer s.lock()()
		if len(s.stored) != 0 || len(s.abandons) != 1 {
			t.Fatalf("stored %d files, and abandoned %v: want one ticket given back", len(s.stored), s.abandons)
		}
	})
}

func TestFileThatGrowsIsNotAcknowledged(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t, 1, testN)
		path := filepath.Join(t.TempDir(), "log")
		if err := os.WriteFile(path, randomFile(small), 0o600); err != nil {
			t.Fatal(err)
		}
		api.Offer.Handle(s.keepers[0].Server, func(ctx context.Context, from rpc.Caller, req api.OfferRequest) (api.OfferReply, error) {
			if err := os.Truncate(path, small+1); err != nil {
				t.Error(err)
			}
			return s.offer(ctx, from, req)
		})
		if _, _, err := s.client(patient).PutFile(t.Context(), path); !errors.Is(err, ErrChanged) {
			t.Fatalf("got %v", err)
		}
	})
}

// badHosts are the ways in which a host can fail a store.
var badHosts = map[string]putSlotFunc{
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
		return impatient
	}
	return patient
}

func TestBadHostIsAvoided(t *testing.T) {
	for name, handler := range badHosts {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := newSwarm(t, 1, testN+1)
			api.PutSlot.Handle(s.hosts[3].Server, handler)
			s.mustPut(s.client(stallTimeoutFor(name)), randomFile(small))
			defer s.lock()()
			if avoided := s.offers[len(s.offers)-1].Avoid; len(s.abandons) == 0 || !slices.Contains(avoided, s.hosts[3].Peer.ID) {
				t.Fatalf("abandoned %v and avoided %v", s.abandons, avoided)
			}
		})
	}
}

// They are over half of a group, and the keeper offers the same hosts until it is told of them.
func TestAsManyBadHostsAsTheCodeCanSpareAreAvoided(t *testing.T) {
	for name, alone := range map[string]bool{"shared": false, "alone": true} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := newSwarm(t, 1, 2*testN)
			s.alone = alone
			for _, host := range s.hosts[:testN-testK] {
				api.PutSlot.Handle(host.Server, badHosts["keeps nothing"])
			}
			s.mustPut(s.client(patient), randomFile(small))
		})
	}
}

func TestBadHostIsSwappedInAGroupOfOne(t *testing.T) {
	for name, handler := range badHosts {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := newSwarm(t, 1, 2*testN)
			s.alone = true
			api.PutSlot.Handle(s.hosts[3].Server, handler)
			s.mustPut(s.client(stallTimeoutFor(name)), randomFile(large))
			defer s.lock()()
			for host, n := range s.uploads {
				if n != 1 || len(s.offers) != 1 {
					t.Fatalf("host %s was sent %d slots, in %d offers", host.Short(), n, len(s.offers))
				}
			}
		})
	}
}

func TestAHostThatFailsOnlyThisClientHasASecondChanceAndNoThird(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t, 1, testN+1)
		s.alone = true
		var uploads atomic.Int32
		api.PutSlot.Handle(s.hosts[3].Server, func(context.Context, rpc.Caller, api.SlotUpload, io.Reader) (rpc.None, error) {
			uploads.Add(1)
			return rpc.None{}, rpc.Errorf(rpc.Denied, "no")
		})
		api.Replace.Handle(s.keepers[0].Server, func(ctx context.Context, from rpc.Caller, req api.ReplaceRequest) (rpc.Peer, error) {
			if !req.Insist {
				return rpc.Peer{}, api.ErrHostSound
			}
			return s.replace(ctx, from, req)
		})
		s.mustPut(s.client(patient), randomFile(small))
		defer s.lock()()
		if uploads.Load() != 2 || len(s.offers) != 1 {
			t.Fatalf("it was sent %d slots, in %d offers", uploads.Load(), len(s.offers))
		}
	})
}

func TestSlowHostIsWaitedForWhenThereIsNoOther(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t, 1, testN)
		slow := s.hosts[0]
		s.lease = impatient
		api.PutSlot.Handle(slow.Server, func(ctx context.Context, from rpc.Caller, req api.SlotUpload, body io.Reader) (rpc.None, error) {
			if err := sleep(ctx, impatient*3/2); err != nil {
				return rpc.None{}, err
			}
			return s.putSlot(slow)(ctx, from, req, body)
		})
		s.mustPut(s.client(impatient), randomFile(small))
		defer s.lock()()
		if s.renewals == 0 {
			t.Fatal("the ticket was never renewed")
		}
	})
}

func TestBusyHostIsWaitedForUnderTheSameTicket(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t, 1, testN)
		var calls atomic.Int32
		api.PutSlot.Handle(s.hosts[1].Server, func(ctx context.Context, from rpc.Caller, req api.SlotUpload, body io.Reader) (rpc.None, error) {
			if calls.Add(1) < 3 {
				return rpc.None{}, rpc.Errorf(rpc.Busy, "later")
			}
			return s.putSlot(s.hosts[1])(ctx, from, req, body)
		})
		s.mustPut(s.client(patient), randomFile(large))
		defer s.lock()()
		if len(s.offers) != 1 || s.uploads[s.hosts[0].Peer.ID] != 1 {
			t.Fatalf("%d offers, and uploads %v", len(s.offers), s.uploads)
		}
	})
}

func TestTooFewHostsIsBusy(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t, 1, testN)
		s.hosts[2].Stop()
		c := s.client(patient)
		_, err := put(t.Context(), c, randomFile(small))
		wantCode(t, err, Busy)

		ctx, cancel := context.WithTimeout(t.Context(), 1500*time.Millisecond)
		defer cancel()
		_, err = put(ctx, c, randomFile(small))
		wantCode(t, err, Busy)
		if !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("gave up before the caller's deadline: %v", err)
		}
	})
}

func TestNoKeeperIsUnavailable(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t, 2, 0)
		s.keepers[0].Stop()
		s.keepers[1].Stop()
		c := s.client(patient)
		_, err := put(t.Context(), c, nil)
		wantCode(t, err, Unavailable)
		wantCode(t, c.Get(t.Context(), ContentID{1}, io.Discard), Unavailable)
		_, err = c.Status(t.Context())
		wantCode(t, err, Unavailable)
	})
}

func TestOfferGoesDownTheRanking(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t, 3, testN)
		data := randomFile(small)
		cid := ContentID(blake3.Sum256(data))
		keepers, asked := s.ranked(cid), make(chan int, 100)
		for rank, k := range keepers[:2] {
			api.Offer.Handle(k.Server, func(context.Context, rpc.Caller, api.OfferRequest) (api.OfferReply, error) {
				asked <- rank
				return api.OfferReply{}, rpc.Errorf(rpc.Unavailable, "no quorum")
			})
		}
		// A keeper that is late with its greeting is moved down, so start from a prompt one.
		var c *Client
		for c == nil || !slices.Equal(c.keepers.Ranked(cid[:]), peers(keepers)) {
			c = s.client(patient)
			if _, err := c.welcome(t.Context()); err != nil {
				t.Fatal(err)
			}
		}
		if s.mustPut(c, data); len(asked) != 2 || <-asked != 0 || <-asked != 1 {
			t.Fatal("the keepers were not asked once each, by rank")
		}
	})
}

func TestKeeperThatFallsSilentIsLeft(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t, 2, testN)
		s.silence = impatient
		var silenced atomic.Bool
		for _, k := range s.keepers {
			api.Offer.Handle(k.Server, func(ctx context.Context, from rpc.Caller, req api.OfferRequest) (api.OfferReply, error) {
				if !silenced.Swap(true) {
					api.Hello.Handle(k.Server, hang[rpc.None, api.Welcome])
					api.Offer.Handle(k.Server, hang[api.OfferRequest, api.OfferReply])
					return hang[api.OfferRequest, api.OfferReply](ctx, from, req)
				}
				return s.offer(ctx, from, req)
			})
		}
		s.mustPut(s.client(patient), randomFile(small))
	})
}

func hang[Req, Reply any](ctx context.Context, _ rpc.Caller, _ Req) (reply Reply, _ error) {
	<-ctx.Done()
	return reply, ctx.Err()
}

func TestLostAcknowledgementIsFoundByOfferingAgain(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t, 2, testN)
		data := randomFile(small)
		first := s.ranked(blake3.Sum256(data))[0]
		api.Commit.Handle(first.Server, func(ctx context.Context, from rpc.Caller, id api.TicketID) (api.CommitReply, error) {
			_, _ = s.commit(ctx, from, id)
			go first.Stop()
			return hang[api.TicketID, api.CommitReply](ctx, from, id)
		})
		s.mustPut(s.client(patient), data)
	})
}

func TestNothingButStoredAcknowledges(t *testing.T) {
	for name, reply := range map[string]api.CommitReply{"empty": {}, "out of range": {Failed: []int{-1, testN}}, "all failed": {Failed: []int{0, 1, 2, 3, 4}}} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := newSwarm(t, 1, testN)
			api.Commit.Handle(s.keepers[0].Server, func(context.Context, rpc.Caller, api.TicketID) (api.CommitReply, error) {
				return reply, nil
			})
			_, err := put(t.Context(), s.client(patient), randomFile(small))
			wantCode(t, err, Busy)
		})
	}
}

func TestWaiterTakesOver(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t, 1, testN)
		var offers atomic.Int32
		api.Offer.Handle(s.keepers[0].Server, func(ctx context.Context, from rpc.Caller, req api.OfferRequest) (api.OfferReply, error) {
			if offers.Add(1) <= 2 {
				// Each is longer than a keeper may be silent.
				return api.OfferReply{Outcomes: []api.Outcome{api.OfferAgain}}, sleep(ctx, 600*time.Millisecond)
			}
			return s.offer(ctx, from, req)
		})
		s.silence = impatient
		s.mustPut(s.client(patient), randomFile(small))
	})
}

func TestLapsedTicketStopsTheSend(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t, 1, testN)
		s.lease = impatient
		abandoned := func() bool {
			defer s.lock()()
			return len(s.abandons) > 0
		}
		api.PutSlot.Handle(s.hosts[0].Server, func(ctx context.Context, from rpc.Caller, req api.SlotUpload, body io.Reader) (rpc.None, error) {
			if !abandoned() {
				return hang[api.SlotUpload, rpc.None](ctx, from, req)
			}
			return s.putSlot(s.hosts[0])(ctx, from, req, body)
		})
		api.Renew.Handle(s.keepers[0].Server, func(context.Context, rpc.Caller, api.TicketID) (rpc.None, error) {
			if abandoned() {
				return rpc.None{}, nil
			}
			return rpc.None{}, rpc.Errorf(rpc.Conflict, "lapsed")
		})
		s.mustPut(s.client(time.Hour), randomFile(small))
		defer s.lock()()
		if last := s.offers[len(s.offers)-1]; !slices.Equal(last.Avoid, []identity.ID(nil)) {
			t.Fatalf("a host was blamed for the keeper's doing: %v", last.Avoid)
		}
	})
}

func TestOverQuotaIsNotRetried(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t, 2, testN)
		var offers atomic.Int32
		for _, k := range s.keepers {
			api.Offer.Handle(k.Server, func(context.Context, rpc.Caller, api.OfferRequest) (api.OfferReply, error) {
				offers.Add(1)
				return api.OfferReply{}, rpc.Errorf(rpc.Denied, "over quota")
			})
		}
		_, err := put(t.Context(), s.client(patient), randomFile(small))
		if wantCode(t, err, Denied); offers.Load() != 1 {
			t.Fatalf("%d offers", offers.Load())
		}
	})
}

func TestRateHoldsStoresBack(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t, 1, testN)
		const rate = 1 << 20
		began := time.Now()
		s.mustPut(s.client(patient, WithRate(rate)), randomFile(small))
		if least := time.Second * (small*testN/testK - rate/20) / rate; time.Since(began) < least {
			t.Fatalf("took %v, and the limit allows no less than %v", time.Since(began), least)
		}
	})
}

func TestWaitingForTheRateLimitIsNoStall(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t, 1, testN)
		const rate = 1 << 20
		c := s.client(impatient, WithRate(rate))
		for range 5 * impatient * 20 / time.Second { // Other stores have booked the link for that long.
			c.throttle.up.ReserveN(time.Now(), rate/20)
		}
		s.mustPut(c, randomFile(1<<10))
		defer s.lock()()
		if len(s.offers) != 1 {
			t.Fatalf("it took %d offers", len(s.offers))
		}
	})
}

func TestAReferralIsFollowedIfItLeadsSomewhere(t *testing.T) {
	for name, alive := range map[string]bool{"to a live keeper": true, "to a dead one": false} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := newSwarm(t, 2, testN)
			data := randomFile(small)
			ranked := s.ranked(blake3.Sum256(data))
			var tookIt atomic.Bool
			api.Offer.Handle(ranked[0].Server, func(ctx context.Context, from rpc.Caller, req api.OfferRequest) (api.OfferReply, error) {
				if req.Refer {
					return api.OfferReply{Keeper: &ranked[1].Peer}, nil
				}
				tookIt.Store(true)
				return s.offer(ctx, from, req)
			})
			if !alive {
				ranked[1].Stop()
			}
			s.mustPut(s.client(patient), data)
			if tookIt.Load() == alive {
				t.Errorf("the keeper that referred the file took it: %v", tookIt.Load())
			}
		})
	}
}
