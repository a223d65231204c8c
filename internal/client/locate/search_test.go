package locate_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	. "github.com/ferrowood/holdfast/internal/client/clienttest"
	"github.com/ferrowood/holdfast/internal/client/core"
	"github.com/ferrowood/holdfast/internal/client/locate"
	"github.com/ferrowood/holdfast/internal/client/wiring"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestNotFoundTakesTwoKeepersThatAreSure(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := NewSwarm(t, 3, 0)
		c := s.Client(Patient)
		WantCode(t, c.Get(t.Context(), client.ContentID{1}, io.Discard), client.NotFound)

		s.AnswerWith(func(int, bool) api.Whereabouts { return api.Whereabouts{} })
		WantCode(t, c.Get(t.Context(), client.ContentID{1}, io.Discard), client.Unavailable)

		s.AnswerWith(func(keeper int, fresh bool) api.Whereabouts { return api.Whereabouts{Never: keeper == 1} })
		WantCode(t, c.Get(t.Context(), client.ContentID{1}, io.Discard), client.Unavailable)

		s.AnswerWith(func(keeper int, fresh bool) api.Whereabouts { return api.Whereabouts{Never: keeper != 0 && fresh} })
		WantCode(t, c.Get(t.Context(), client.ContentID{1}, io.Discard), client.NotFound)
	})
}

// A config may have an address that a keeper no longer gives as its own.
func TestAKeeperWithTwoAddressesCountsOnceTowardsNotFound(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		for others, want := range []client.Code{client.NotFound, client.Unavailable} {
			s := NewSwarm(t, others, 0)
			self := s.Network.Keeper()
			for range 2 {
				k := rpctest.Start(t, self)
				api.Hello.Handle(k.Server, s.Hello)
				api.Stat.Handle(k.Server, func(context.Context, rpc.Caller, client.ContentID) (api.FileReport, error) {
					return api.FileReport{}, rpc.Errorf(client.NotFound, "never")
				})
				s.Keepers = append(s.Keepers, k)
			}
			for _, k := range s.Keepers[:others] {
				k.Stop()
			}
			s.AnswerWith(func(int, bool) api.Whereabouts { return api.Whereabouts{Never: true} })
			c := s.Client(Patient)
			WantCode(t, c.Get(t.Context(), client.ContentID{1}, io.Discard), want)
			_, err := c.Stat(t.Context(), client.ContentID{1})
			WantCode(t, err, want)
		}
	})
}

func TestAKeeperWithManyAddressesHidesNoFile(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := NewSwarm(t, 2, N)
		data := RandomFile(Small)
		loc := s.Location(s.MustPut(s.Client(Patient), data))
		honest, self := s.Keepers, s.Network.Keeper()
		var addresses []*rpctest.Node
		for range core.MaxKeepersAsked {
			addresses = append(addresses, rpctest.Start(t, self))
		}
		s.Keepers = slices.Concat(honest, addresses)
		for _, k := range s.Keepers { // as if the client had asked the liar who is working
			api.Hello.Handle(k.Server, func(context.Context, rpc.Caller, rpc.None) (api.Welcome, error) {
				return api.Welcome{Set: s.Set, Keepers: Peers(addresses)}, nil
			})
		}
		s.AnswerWith(func(keeper int, fresh bool) api.Whereabouts {
			if keeper < len(honest) && fresh {
				return At(loc)
			}
			return api.Whereabouts{}
		})
		s.Keepers = honest
		MustGet(t, s.Client(Patient), loc.Place.Entry.CID, data)
	})
}

func TestOneKeeperThatKnowsIsEnough(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := NewSwarm(t, 3, N)
		c, data := s.Client(Patient), RandomFile(Small)
		loc := s.Location(s.MustPut(c, data))
		stale := loc
		stale.Sources = loc.Sources[:K-1]
		for _, others := range []api.Whereabouts{{}, At(stale)} {
			s.AnswerWith(func(keeper int, fresh bool) api.Whereabouts {
				if keeper == 2 && fresh {
					return At(loc)
				}
				return others
			})
			MustGet(t, c, loc.Place.Entry.CID, data)
		}
	})
}

func TestFalseLocationsAreOnlyADelay(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := NewSwarm(t, 1, N)
		c, data := s.Client(Patient), RandomFile(Small)
		loc := s.Location(s.MustPut(c, data))
		cid := loc.Place.Entry.CID
		other := s.Location(s.MustPut(c, RandomFile(10)))
		renamed, empty, invalid := other, loc, loc
		renamed.Place.Entry.CID, empty.Place.Entry.Size, invalid.Place.Entry.Code.K = cid, 0, 0

		s.AnswerWith(func(int, bool) api.Whereabouts { return At(other, renamed, empty, invalid) })
		var got bytes.Buffer
		WantCode(t, c.Get(t.Context(), cid, &got), client.Unavailable)
		WantCode(t, c.GetRange(t.Context(), cid, &got, 50, 60), client.Unavailable)
		_, err := c.Find(t.Context(), cid)
		if WantCode(t, err, client.Unavailable); got.Len() > 0 {
			t.Fatalf("wrote %d bytes of another file", got.Len())
		}

		s.AnswerWith(func(int, bool) api.Whereabouts { return At(other, renamed, empty, invalid, loc) })
		MustGet(t, c, cid, data)
	})
}

// answerInPages has every keeper give one of these pages for each look-up.
func answerInPages(s *Swarm, pages ...api.Whereabouts) {
	for i := range pages[1:] {
		pages[i].Next = &group.Spot{Offset: int64(i + 1)}
	}
	for _, k := range s.Keepers {
		api.Lookup.Handle(k.Server, func(_ context.Context, _ rpc.Caller, req api.LookupRequest) ([]api.Whereabouts, error) {
			return pages[cmp.Or(req.From, &group.Spot{}).Offset:][:1], nil
		})
	}
}

func TestAFileIsFoundBehindPagesOfFalseLocations(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, c := NewProvingSwarm(t)
		data := RandomFile(Small)
		loc := s.Location(s.MustPut(c, data))
		cid := loc.Place.Entry.CID
		other := s.Location(s.MustPut(c, RandomFile(10)))
		renamed := other
		renamed.Place.Entry.CID = cid

		answerInPages(s, At(renamed), At(other), At(other, loc))
		MustGet(t, c, cid, data)
		if v := VerifyOne(t, c, cid, client.ProofsAndSample); v.Err != nil {
			t.Errorf("%+v", v)
		}

		// The last of a page is not the last of all, so it gets only a turn.
		stalling := loc
		stalling.Group = group.NewID()
		for _, host := range s.Hosts {
			serve := s.ReadShelf(host, nil)
			api.ReadShelf.Handle(host.Server, func(ctx context.Context, from rpc.Caller, req api.ReadRequest, w io.Writer) error {
				if req.Shelf.Group == stalling.Group {
					return Sleep(ctx, time.Hour)
				}
				return serve(ctx, from, req, w)
			})
		}
		answerInPages(s, At(stalling), At(loc))
		MustGet(t, c, cid, data)
	})
}

func TestAReaderDoesNotWaitOnAStallerOnceThereAreOtherSources(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := NewSwarm(t, 1, N)
		c, data := s.Client(Patient), RandomFile(Small)
		loc := s.Location(s.MustPut(c, data))
		thin := loc
		thin.Sources = loc.Sources[:K]
		// Only a look-up made while the staller is still being read brings the others.
		var stalling atomic.Int32
		for _, host := range s.Hosts {
			if host.Peer == thin.Sources[0].Peer {
				api.ReadShelf.Handle(host.Server, func(ctx context.Context, _ rpc.Caller, _ api.ReadRequest, _ io.Writer) error {
					stalling.Add(1)
					defer stalling.Add(-1)
					return Sleep(ctx, time.Hour)
				})
			}
		}
		var relocated atomic.Bool
		s.AnswerWith(func(int, bool) api.Whereabouts {
			if stalling.Load() > 0 || relocated.Load() {
				relocated.Store(true)
				return At(loc)
			}
			return At(thin)
		})
		MustGet(t, c, loc.Place.Entry.CID, data)
	})
}

// Keepers disagree while hosts come and go. The location that one of them lured
// a reader from has not failed, and the one that it named need not be asked for again.
func TestAReaderThatRelocatesLosesNeitherLocation(t *testing.T) {
	for _, lure := range []string{"true", "stale"} {
		simtest.RunNamed(t, lure, func(t *testing.T) {
			s := NewSwarm(t, 1, N)
			c, data := s.Client(Patient), RandomFile(Small)
			better := s.Location(s.MustPut(c, data))
			thin := better
			thin.Sources = better.Sources[:K]
			if lure == "stale" {
				better.Group = group.NewID()
			}
			var stalling, lured atomic.Bool
			serve := s.ReadShelf(s.Hosts[0], nil)
			api.ReadShelf.Handle(s.Hosts[0].Server, func(ctx context.Context, from rpc.Caller, req api.ReadRequest, w io.Writer) error {
				if !stalling.Swap(true) {
					return Sleep(ctx, time.Hour)
				}
				return serve(ctx, from, req, w)
			})
			s.AnswerWith(func(int, bool) api.Whereabouts {
				if stalling.Load() && !lured.Swap(true) {
					return At(better)
				}
				return At(thin)
			})
			MustGet(t, c, thin.Place.Entry.CID, data)
		})
	}
}

func TestALocationsTurnAllowsForSlowRoundTrips(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := NewSwarm(t, 1, N)
		c, data := s.Client(Patient), RandomFile(Small)
		usual := TimingOf(c)
		usual.Limit = Patient
		SetTiming(c, usual)
		loc := s.Location(s.MustPut(c, data))
		for _, host := range s.Hosts {
			serve := s.ReadShelf(host, nil)
			api.ReadShelf.Handle(host.Server, func(ctx context.Context, from rpc.Caller, req api.ReadRequest, w io.Writer) error {
				if req.Shelf.Group != loc.Group {
					t.Error("the reader left a location that was serving")
				}
				return cmp.Or(Sleep(ctx, locate.FirstTurn+locate.FirstTurn/8), serve(ctx, from, req, w))
			})
		}
		var learning sync.WaitGroup
		for range 16 {
			learning.Go(func() { MustGet(t, c, loc.Place.Entry.CID, data) })
		}
		learning.Wait()
		second := loc
		second.Group = group.NewID()
		s.AnswerWith(func(int, bool) api.Whereabouts { return At(loc, second) })
		MustGet(t, c, loc.Place.Entry.CID, data)
	})
}

func TestAReaderAsksAgainWhenNoKeeperGaveASecondOpinion(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := NewSwarm(t, 1, N)
		c, data := s.Client(Patient), RandomFile(Small)
		usual := TimingOf(c)
		usual.Brief = Patient
		SetTiming(c, usual)
		loc := s.Location(s.MustPut(c, data))
		stale := loc
		stale.Sources = loc.Sources[:K-1]
		var lookups atomic.Int32
		api.Lookup.Handle(s.Keepers[0].Server, func(context.Context, rpc.Caller, api.LookupRequest) ([]api.Whereabouts, error) {
			switch lookups.Add(1) {
			case 1:
				return []api.Whereabouts{At(stale)}, nil
			case 2:
				return nil, rpc.Errorf(rpc.Unavailable, "restarting")
			}
			return []api.Whereabouts{At(loc)}, nil
		})
		MustGet(t, c, loc.Place.Entry.CID, data)
	})
}

func TestALookUpThatFailsBehindOurOwnReadsIsTriedAgain(t *testing.T) {
	for _, c := range []struct {
		reading bool
		brief   time.Duration // zero if the first look-up has used it up
		lost    int32
		found   bool
	}{{false, 0, 2, false}, {true, 0, 3, true}, {true, 0, 100, false}, {true, Patient, locate.MaxFailedRounds + 2, true}} {
		simtest.RunNamed(t, fmt.Sprint(c), func(t *testing.T) {
			s := NewSwarm(t, 1, N)
			reader, data := s.Client(Patient), RandomFile(Small)
			usual := TimingOf(reader)
			usual.Brief = c.brief
			SetTiming(reader, usual)
			loc := s.Location(s.MustPut(reader, data))
			other, err := reader.Find(t.Context(), s.MustPut(reader, RandomFile(2<<20)))
			if err != nil {
				t.Fatal(err)
			}
			var lookups atomic.Int32
			api.Lookup.Handle(s.Keepers[0].Server, func(ctx context.Context, _ rpc.Caller, _ api.LookupRequest) ([]api.Whereabouts, error) {
				if lookups.Add(1) > c.lost {
					return []api.Whereabouts{At(loc)}, nil
				} else if c.reading {
					if err := other.CopyRange(ctx, io.Discard, 0, other.Size()); err != nil {
						t.Error(err)
					}
				}
				return nil, rpc.Errorf(rpc.Unavailable, "lost on the way")
			})
			if err := reader.Get(t.Context(), loc.Place.Entry.CID, io.Discard); (err == nil) != c.found || !c.found && !errors.Is(err, client.ErrNoKeeper) {
				t.Errorf("%v, after %d look-ups", err, lookups.Load())
			}
		})
	}
}

func TestTooFewHostsIsUnavailableWhateverKeepersSayNext(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := NewSwarm(t, 1, N)
		c, data := s.Client(Patient), RandomFile(Small)
		loc := s.Location(s.MustPut(c, data))
		for _, host := range s.Hosts[:N-K] {
			host.Stop()
		}
		MustGet(t, c, loc.Place.Entry.CID, data)

		s.Hosts[N-K].Stop()
		s.AnswerWith(func(_ int, fresh bool) api.Whereabouts {
			if fresh {
				return api.Whereabouts{Never: true}
			}
			return At(loc)
		})
		WantCode(t, c.Get(t.Context(), loc.Place.Entry.CID, io.Discard), client.Unavailable)
	})
}

func TestLookupsShareCallsOnlyWhenTheyWouldWait(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := NewSwarm(t, 1, 0)
		c := s.Client(Patient)
		const readers = 50
		var calls, asked atomic.Int32
		api.Lookup.Handle(s.Keepers[0].Server, func(ctx context.Context, from rpc.Caller, req api.LookupRequest) ([]api.Whereabouts, error) {
			calls.Add(1)
			asked.Add(int32(len(req.CIDs)))
			for waiting := 0; int(asked.Load())+waiting < readers && Sleep(ctx, time.Millisecond) == nil; {
				waiting = wiring.Of(c).Finder.QueuedLookups()
			}
			found := make([]api.Whereabouts, len(req.CIDs))
			for i, cid := range req.CIDs {
				found[i].Never = cid[0]%2 == 0
			}
			return found, nil
		})
		var wg sync.WaitGroup
		for i := range byte(readers) {
			wg.Go(func() {
				if a, err := wiring.Of(c).Finder.LookUp(t.Context(), client.ContentID{i}); err != nil || a.Never != (i%2 == 0) {
					t.Errorf("reader %d got %+v, %v", i, a, err)
				}
			})
		}
		wg.Wait()
		if calls.Load() > locate.MaxBatches+1 {
			t.Fatalf("%d calls for %d readers", calls.Load(), readers)
		}
	})
}

func TestTimeoutIsUnavailable(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := NewSwarm(t, 1, N)
		cid := s.MustPut(s.Client(Patient), RandomFile(Small))
		timesOut := func(c *client.Client) {
			t.Helper()
			ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
			defer cancel()
			err := c.Get(ctx, cid, io.Discard)
			if WantCode(t, err, client.Unavailable); !errors.Is(err, context.DeadlineExceeded) {
				t.Fatalf("got %v", err)
			}
		}
		timesOut(s.Client(Patient, client.WithRate(1<<10)))
		for _, host := range s.Hosts {
			api.ReadShelf.Handle(host.Server, func(ctx context.Context, _ rpc.Caller, _ api.ReadRequest, _ io.Writer) error {
				return Sleep(ctx, time.Hour)
			})
		}
		timesOut(s.Client(Patient))
		api.Lookup.Handle(s.Keepers[0].Server, Hang[api.LookupRequest, []api.Whereabouts])
		timesOut(s.Client(Patient))
	})
}

func TestAReaderWithADeadlineWaitsForKeepersThatAreDownOrUnsure(t *testing.T) {
	for name, outage := range map[string]func() ([]api.Whereabouts, error){
		"down":      func() ([]api.Whereabouts, error) { return nil, rpc.Errorf(rpc.Unavailable, "restarting") },
		"just back": func() ([]api.Whereabouts, error) { return []api.Whereabouts{{}}, nil },
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := NewSwarm(t, 1, N)
			c := s.Client(Patient)
			cid, back := s.MustPut(c, RandomFile(Small)), time.Now().Add(5*TimingOf(c).Brief)
			api.Lookup.Handle(s.Keepers[0].Server, func(ctx context.Context, from rpc.Caller, req api.LookupRequest) ([]api.Whereabouts, error) {
				if time.Now().Before(back) {
					return outage()
				}
				return s.Lookup(ctx, from, req)
			})
			ctx, cancel := context.WithTimeout(t.Context(), Patient)
			defer cancel()
			WantCode(t, c.Get(ctx, cid, io.Discard), "")
		})
	}
}

func TestAReaderWithADeadlineDoesNotWaitOutADenial(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := NewSwarm(t, 1, 0)
		api.Lookup.Handle(s.Keepers[0].Server, func(context.Context, rpc.Caller, api.LookupRequest) ([]api.Whereabouts, error) {
			return nil, rpc.Errorf(rpc.Denied, "revoked")
		})
		ctx, cancel := context.WithTimeout(t.Context(), Patient)
		defer cancel()
		if WantCode(t, s.Client(Patient).Get(ctx, client.ContentID{1}, io.Discard), client.Denied); ctx.Err() != nil {
			t.Error("it waited until its deadline")
		}
	})
}
