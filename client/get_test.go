package client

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

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func mustGet(t *testing.T, c *Client, cid ContentID, want []byte) {
	t.Helper()
	var got bytes.Buffer
	if err := c.Get(t.Context(), cid, &got); err != nil || !bytes.Equal(got.Bytes(), want) {
		t.Errorf("got %d bytes and %v, want the file's %d", got.Len(), err, len(want))
	}
}

// answerWith has every keeper answer every look-up through f.
func (s *swarm) answerWith(f func(keeper int, fresh bool) api.Whereabouts) {
	for i, k := range s.keepers {
		api.Lookup.Handle(k.Server, func(_ context.Context, _ rpc.Caller, req api.LookupRequest) ([]api.Whereabouts, error) {
			return slices.Repeat([]api.Whereabouts{f(i, req.Fresh)}, len(req.CIDs)), nil
		})
	}
}

func (s *swarm) location(cid ContentID) api.Location {
	defer s.lock()()
	return s.stored[cid][0]
}

func at(locations ...api.Location) api.Whereabouts { return api.Whereabouts{Locations: locations} }

func TestRanges(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t, 1, testN)
		const size = shortFile + 88<<10
		c, data := s.client(patient), randomFile(size)
		cid := s.mustPut(c, data)
		file, err := c.Find(t.Context(), cid)
		if err != nil || file.Size() != size {
			t.Fatalf("found %v, %v", file, err)
		}
		edges := []int64{0, 1, 256 << 10, shortFile - 1, shortFile, size - 1, size, size + 7}
		for i, from := range edges {
			for _, to := range edges[i:] {
				var direct, found bytes.Buffer
				err := errors.Join(c.GetRange(t.Context(), cid, &direct, from, to), file.CopyRange(t.Context(), &found, from, to))
				want := data[min(from, size):min(to, size)]
				if err != nil || !bytes.Equal(direct.Bytes(), want) || !bytes.Equal(found.Bytes(), want) {
					t.Errorf("%d to %d: got %d and %d bytes, %v", from, to, direct.Len(), found.Len(), err)
				}
			}
		}
		wantCode(t, c.GetRange(t.Context(), cid, io.Discard, 5, 4), Usage)
	})
}

func TestAShortFileIsReadAtOnce(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t, 1, testN)
		c, data := s.client(patient), randomFile(shortFile)
		file, err := c.Find(t.Context(), s.mustPut(c, data))
		if err != nil {
			t.Fatal(err)
		}
		for _, host := range s.hosts {
			api.ReadShelf.Handle(host.Server, s.readShelf(host, func(int64) bool { return true }))
		}
		var got bytes.Buffer
		if err := file.CopyRange(t.Context(), &got, 0, shortFile); err != nil || !bytes.Equal(got.Bytes(), data) {
			t.Errorf("after Find, got %d bytes and %v", got.Len(), err)
		}
	})
}

func TestNotFoundTakesTwoKeepersThatAreSure(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t, 3, 0)
		c := s.client(patient)
		wantCode(t, c.Get(t.Context(), ContentID{1}, io.Discard), NotFound)

		s.answerWith(func(int, bool) api.Whereabouts { return api.Whereabouts{} })
		wantCode(t, c.Get(t.Context(), ContentID{1}, io.Discard), Unavailable)

		s.answerWith(func(keeper int, fresh bool) api.Whereabouts { return api.Whereabouts{Never: keeper == 1} })
		wantCode(t, c.Get(t.Context(), ContentID{1}, io.Discard), Unavailable)

		s.answerWith(func(keeper int, fresh bool) api.Whereabouts { return api.Whereabouts{Never: keeper != 0 && fresh} })
		wantCode(t, c.Get(t.Context(), ContentID{1}, io.Discard), NotFound)
	})
}

// A config may have an address that a keeper no longer gives as its own.
func TestAKeeperWithTwoAddressesCountsOnceTowardsNotFound(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		for others, want := range []Code{NotFound, Unavailable} {
			s := newSwarm(t, others, 0)
			self := s.network.Keeper()
			for range 2 {
				k := rpctest.Start(t, self)
				api.Hello.Handle(k.Server, s.hello)
				api.Stat.Handle(k.Server, func(context.Context, rpc.Caller, ContentID) (api.FileReport, error) {
					return api.FileReport{}, rpc.Errorf(NotFound, "never")
				})
				s.keepers = append(s.keepers, k)
			}
			for _, k := range s.keepers[:others] {
				k.Stop()
			}
			s.answerWith(func(int, bool) api.Whereabouts { return api.Whereabouts{Never: true} })
			c := s.client(patient)
			wantCode(t, c.Get(t.Context(), ContentID{1}, io.Discard), want)
			_, err := c.Stat(t.Context(), ContentID{1})
			wantCode(t, err, want)
		}
	})
}

func TestAKeeperWithManyAddressesHidesNoFile(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t, 2, testN)
		data := randomFile(small)
		loc := s.location(s.mustPut(s.client(patient), data))
		honest, self := s.keepers, s.network.Keeper()
		var addresses []*rpctest.Node
		for range maxKeepersAsked {
			addresses = append(addresses, rpctest.Start(t, self))
		}
		s.keepers = slices.Concat(honest, addresses)
		for _, k := range s.keepers { // as if the client had asked the liar who is working
			api.Hello.Handle(k.Server, func(context.Context, rpc.Caller, rpc.None) (api.Welcome, error) {
				return api.Welcome{Set: s.set, Keepers: peers(addresses)}, nil
			})
		}
		s.answerWith(func(keeper int, fresh bool) api.Whereabouts {
			if keeper < len(honest) && fresh {
				return at(loc)
			}
			return api.Whereabouts{}
		})
		s.keepers = honest
		mustGet(t, s.client(patient), loc.Place.Entry.CID, data)
	})
}

func TestOneKeeperThatKnowsIsEnough(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t, 3, testN)
		c, data := s.client(patient), randomFile(small)
		loc := s.location(s.mustPut(c, data))
		stale := loc
		stale.Sources = loc.Sources[:testK-1]
		for _, others := range []api.Whereabouts{{}, at(stale)} {
			s.answerWith(func(keeper int, fresh bool) api.Whereabouts {
				if keeper == 2 && fresh {
					return at(loc)
				}
				return others
			})
			mustGet(t, c, loc.Place.Entry.CID, data)
		}
	})
}

func TestFalseLocationsAreOnlyADelay(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t, 1, testN)
		c, data := s.client(patient), randomFile(small)
		loc := s.location(s.mustPut(c, data))
		cid := loc.Place.Entry.CID
		other := s.location(s.mustPut(c, randomFile(10)))
		renamed, empty, invalid := other, loc, loc
		renamed.Place.Entry.CID, empty.Place.Entry.Size, invalid.Place.Entry.Code.K = cid, 0, 0

		s.answerWith(func(int, bool) api.Whereabouts { return at(other, renamed, empty, invalid) })
		var got bytes.Buffer
		wantCode(t, c.Get(t.Context(), cid, &got), Unavailable)
		wantCode(t, c.GetRange(t.Context(), cid, &got, 50, 60), Unavailable)
		_, err := c.Find(t.Context(), cid)
		if wantCode(t, err, Unavailable); got.Len() > 0 {
			t.Fatalf("wrote %d bytes of another file", got.Len())
		}

		s.answerWith(func(int, bool) api.Whereabouts { return at(other, renamed, empty, invalid, loc) })
		mustGet(t, c, cid, data)
	})
}

// answerInPages has every keeper give one of these pages for each look-up.
func (s *swarm) answerInPages(pages ...api.Whereabouts) {
	for i := range pages[1:] {
		pages[i].Next = &group.Spot{Offset: int64(i + 1)}
	}
	for _, k := range s.keepers {
		api.Lookup.Handle(k.Server, func(_ context.Context, _ rpc.Caller, req api.LookupRequest) ([]api.Whereabouts, error) {
			return pages[cmp.Or(req.From, &group.Spot{}).Offset:][:1], nil
		})
	}
}

func TestAFileIsFoundBehindPagesOfFalseLocations(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, c := newProvingSwarm(t)
		data := randomFile(small)
		loc := s.location(s.mustPut(c, data))
		cid := loc.Place.Entry.CID
		other := s.location(s.mustPut(c, randomFile(10)))
		renamed := other
		renamed.Place.Entry.CID = cid

		s.answerInPages(at(renamed), at(other), at(other, loc))
		mustGet(t, c, cid, data)
		if v := verifyOne(t, c, cid, ProofsAndSample); v.Err != nil {
			t.Errorf("%+v", v)
		}

		// The last of a page is not the last of all, so it gets only a turn.
		stalling := loc
		stalling.Group = group.NewID()
		for _, host := range s.hosts {
			serve := s.readShelf(host, nil)
			api.ReadShelf.Handle(host.Server, func(ctx context.Context, from rpc.Caller, req api.ReadRequest, w io.Writer) error {
				if req.Shelf.Group == stalling.Group {
					return sleep(ctx, time.Hour)
				}
				return serve(ctx, from, req, w)
			})
		}
		s.answerInPages(at(stalling), at(loc))
		mustGet(t, c, cid, data)
	})
}

func TestReadResumesAtAnotherLocation(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t, 1, testN)
		c, data := s.client(patient), randomFile(large)
		loc := s.location(s.mustPut(c, data))
		front, back := loc, loc
		front.Sources, back.Sources = loc.Sources[:testK], loc.Sources[testK:]
		for i, host := range s.hosts {
			api.ReadShelf.Handle(host.Server, s.readShelf(host, func(stripe int64) bool { return (stripe < 8) == (i >= testK) }))
		}
		s.answerWith(func(_ int, fresh bool) api.Whereabouts {
			if fresh {
				return at(back)
			}
			return at(front)
		})
		mustGet(t, c, loc.Place.Entry.CID, data)
	})
}

func TestAReaderDoesNotWaitOnAStallerOnceThereAreOtherSources(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t, 1, testN)
		c, data := s.client(patient), randomFile(small)
		loc := s.location(s.mustPut(c, data))
		thin := loc
		thin.Sources = loc.Sources[:testK]
		// Only a look-up made while the staller is still being read brings the others.
		var stalling atomic.Int32
		for _, host := range s.hosts {
			if host.Peer == thin.Sources[0].Peer {
				api.ReadShelf.Handle(host.Server, func(ctx context.Context, _ rpc.Caller, _ api.ReadRequest, _ io.Writer) error {
					stalling.Add(1)
					defer stalling.Add(-1)
					return sleep(ctx, time.Hour)
				})
			}
		}
		var relocated atomic.Bool
		s.answerWith(func(int, bool) api.Whereabouts {
			if stalling.Load() > 0 || relocated.Load() {
				relocated.Store(true)
				return at(loc)
			}
			return at(thin)
		})
		mustGet(t, c, loc.Place.Entry.CID, data)
	})
}

// Keepers disagree while hosts come and go. The location that one of them lured
// a reader from has not failed, and the one that it named need not be asked for again.
func TestAReaderThatRelocatesLosesNeitherLocation(t *testing.T) {
	for _, lure := range []string{"true", "stale"} {
		simtest.RunNamed(t, lure, func(t *testing.T) {
			s := newSwarm(t, 1, testN)
			c, data := s.client(patient), randomFile(small)
			better := s.location(s.mustPut(c, data))
			thin := better
			thin.Sources = better.Sources[:testK]
			if lure == "stale" {
				better.Group = group.NewID()
			}
			var stalling, lured atomic.Bool
			serve := s.readShelf(s.hosts[0], nil)
			api.ReadShelf.Handle(s.hosts[0].Server, func(ctx context.Context, from rpc.Caller, req api.ReadRequest, w io.Writer) error {
				if !stalling.Swap(true) {
					return sleep(ctx, time.Hour)
				}
				return serve(ctx, from, req, w)
			})
			s.answerWith(func(int, bool) api.Whereabouts {
				if stalling.Load() && !lured.Swap(true) {
					return at(better)
				}
				return at(thin)
			})
			mustGet(t, c, thin.Place.Entry.CID, data)
		})
	}
}

func TestALocationsTurnAllowsForSlowRoundTrips(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t, 1, testN)
		c, data := s.client(patient), randomFile(small)
		usual := c.timing()
		usual.limit = patient
		c.timingOf = func(settings.Deadline) timing { return usual }
		loc := s.location(s.mustPut(c, data))
		for _, host := range s.hosts {
			serve := s.readShelf(host, nil)
			api.ReadShelf.Handle(host.Server, func(ctx context.Context, from rpc.Caller, req api.ReadRequest, w io.Writer) error {
				if req.Shelf.Group != loc.Group {
					t.Error("the reader left a location that was serving")
				}
				return cmp.Or(sleep(ctx, firstTurn+firstTurn/8), serve(ctx, from, req, w))
			})
		}
		var learning sync.WaitGroup
		for range 16 {
			learning.Go(func() { mustGet(t, c, loc.Place.Entry.CID, data) })
		}
		learning.Wait()
		second := loc
		second.Group = group.NewID()
		s.answerWith(func(int, bool) api.Whereabouts { return at(loc, second) })
		mustGet(t, c, loc.Place.Entry.CID, data)
	})
}

func TestAReaderAsksAgainWhenNoKeeperGaveASecondOpinion(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t, 1, testN)
		c, data := s.client(patient), randomFile(small)
		usual := c.timing()
		usual.brief = patient
		c.timingOf = func(settings.Deadline) timing { return usual }
		loc := s.location(s.mustPut(c, data))
		stale := loc
		stale.Sources = loc.Sources[:testK-1]
		var lookups atomic.Int32
		api.Lookup.Handle(s.keepers[0].Server, func(context.Context, rpc.Caller, api.LookupRequest) ([]api.Whereabouts, error) {
			switch lookups.Add(1) {
			case 1:
				return []api.Whereabouts{at(stale)}, nil
			case 2:
				return nil, rpc.Errorf(rpc.Unavailable, "restarting")
			}
			return []api.Whereabouts{at(loc)}, nil
		})
		mustGet(t, c, loc.Place.Entry.CID, data)
	})
}

func TestALookUpThatFailsBehindOurOwnReadsIsTriedAgain(t *testing.T) {
	for _, c := range []struct {
		reading bool
		brief   time.Duration // zero if the first look-up has used it up
		lost    int32
		found   bool
	}{{false, 0, 2, false}, {true, 0, 3, true}, {true, 0, 100, false}, {true, patient, maxFailedRounds + 2, true}} {
		simtest.RunNamed(t, fmt.Sprint(c), func(t *testing.T) {
			s := newSwarm(t, 1, testN)
			client, data := s.client(patient), randomFile(small)
			usual := client.timing()
			usual.brief = c.brief
			client.timingOf = func(settings.Deadline) timing { return usual }
			loc := s.location(s.mustPut(client, data))
			other, err := client.Find(t.Context(), s.mustPut(client, randomFile(2<<20)))
			if err != nil {
				t.Fatal(err)
			}
			var lookups atomic.Int32
			api.Lookup.Handle(s.keepers[0].Server, func(ctx context.Context, _ rpc.Caller, _ api.LookupRequest) ([]api.Whereabouts, error) {
				if lookups.Add(1) > c.lost {
					return []api.Whereabouts{at(loc)}, nil
				} else if c.reading {
					if err := other.CopyRange(ctx, io.Discard, 0, other.Size()); err != nil {
						t.Error(err)
					}
				}
				return nil, rpc.Errorf(rpc.Unavailable, "lost on the way")
			})
			if err := client.Get(t.Context(), loc.Place.Entry.CID, io.Discard); (err == nil) != c.found || !c.found && !errors.Is(err, ErrNoKeeper) {
				t.Errorf("%v, after %d look-ups", err, lookups.Load())
			}
		})
	}
}

func TestTooFewHostsIsUnavailableWhateverKeepersSayNext(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t, 1, testN)
		c, data := s.client(patient), randomFile(small)
		loc := s.location(s.mustPut(c, data))
		for _, host := range s.hosts[:testN-testK] {
			host.Stop()
		}
		mustGet(t, c, loc.Place.Entry.CID, data)

		s.hosts[testN-testK].Stop()
		s.answerWith(func(_ int, fresh bool) api.Whereabouts {
			if fresh {
				return api.Whereabouts{Never: true}
			}
			return at(loc)
		})
		wantCode(t, c.Get(t.Context(), loc.Place.Entry.CID, io.Discard), Unavailable)
	})
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(p []byte) (int, error) { return f(p) }

func TestWritersErrorIsNotTheSwarms(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t, 1, testN)
		c, full := s.client(patient), errors.New("disk full")
		err := c.Get(t.Context(), s.mustPut(c, randomFile(small)), writerFunc(func([]byte) (int, error) { return 0, full }))
		if wantCode(t, err, Failed); !errors.Is(err, full) {
			t.Fatalf("got %v", err)
		}
	})
}

func TestLookupsShareCallsOnlyWhenTheyWouldWait(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t, 1, 0)
		c := s.client(patient)
		const readers = 50
		var calls, asked atomic.Int32
		api.Lookup.Handle(s.keepers[0].Server, func(ctx context.Context, from rpc.Caller, req api.LookupRequest) ([]api.Whereabouts, error) {
			calls.Add(1)
			asked.Add(int32(len(req.CIDs)))
			for waiting := 0; int(asked.Load())+waiting < readers && sleep(ctx, time.Millisecond) == nil; {
				c.byKeepers.mu.Lock()
				waiting = len(c.byKeepers.queue)
				c.byKeepers.mu.Unlock()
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
				if a := c.byKeepers.lookUp(t.Context(), ContentID{i}); a.err != nil || a.Never != (i%2 == 0) {
					t.Errorf("reader %d got %+v", i, a)
				}
			})
		}
		wg.Wait()
		if calls.Load() > maxBatches+1 {
			t.Fatalf("%d calls for %d readers", calls.Load(), readers)
		}
	})
}

func TestLiarIsReported(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t, 1, testN)
		c := s.client(patient)
		heard := make(chan api.Complaint, 1)
		api.Complain.Handle(s.keepers[0].Server, func(_ context.Context, _ rpc.Caller, complaint api.Complaint) (rpc.None, error) {
			heard <- complaint
			return rpc.None{}, nil
		})
		data := randomFile(small)
		loc := s.location(s.mustPut(c, data))
		liar := s.hosts[0]
		api.ReadShelf.Handle(liar.Server, func(ctx context.Context, from rpc.Caller, req api.ReadRequest, w io.Writer) error {
			return s.readShelf(liar, nil)(ctx, from, req, writerFunc(func(p []byte) (int, error) {
				p[len(p)/2]++
				return w.Write(p)
			}))
		})
		loc.Sources = loc.Sources[:testK] // so that the liar must be asked
		s.answerWith(func(int, bool) api.Whereabouts { return at(loc) })
		wantCode(t, c.Get(t.Context(), loc.Place.Entry.CID, io.Discard), Unavailable)
		c.background.flush(patient)
		if len(heard) == 0 || (<-heard).Host != liar.Peer.ID {
			t.Fatal("no keeper heard of the liar")
		}
	})
}

func TestTimeoutIsUnavailable(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t, 1, testN)
		cid := s.mustPut(s.client(patient), randomFile(small))
		timesOut := func(c *Client) {
			t.Helper()
			ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
			defer cancel()
			err := c.Get(ctx, cid, io.Discard)
			if wantCode(t, err, Unavailable); !errors.Is(err, context.DeadlineExceeded) {
				t.Fatalf("got %v", err)
			}
		}
		timesOut(s.client(patient, WithRate(1<<10)))
		for _, host := range s.hosts {
			api.ReadShelf.Handle(host.Server, func(ctx context.Context, _ rpc.Caller, _ api.ReadRequest, _ io.Writer) error {
				return sleep(ctx, time.Hour)
			})
		}
		timesOut(s.client(patient))
		api.Lookup.Handle(s.keepers[0].Server, hang[api.LookupRequest, []api.Whereabouts])
		timesOut(s.client(patient))
	})
}

func TestAReaderWithADeadlineWaitsForKeepersThatAreDownOrUnsure(t *testing.T) {
	for name, outage := range map[string]func() ([]api.Whereabouts, error){
		"down":      func() ([]api.Whereabouts, error) { return nil, rpc.Errorf(rpc.Unavailable, "restarting") },
		"just back": func() ([]api.Whereabouts, error) { return []api.Whereabouts{{}}, nil },
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := newSwarm(t, 1, testN)
			c := s.client(patient)
			cid, back := s.mustPut(c, randomFile(small)), time.Now().Add(5*c.timing().brief)
			api.Lookup.Handle(s.keepers[0].Server, func(ctx context.Context, from rpc.Caller, req api.LookupRequest) ([]api.Whereabouts, error) {
				if time.Now().Before(back) {
					return outage()
				}
				return s.lookup(ctx, from, req)
			})
			ctx, cancel := context.WithTimeout(t.Context(), patient)
			defer cancel()
			wantCode(t, c.Get(ctx, cid, io.Discard), "")
		})
	}
}

func TestAReaderWithADeadlineDoesNotWaitOutADenial(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t, 1, 0)
		api.Lookup.Handle(s.keepers[0].Server, func(context.Context, rpc.Caller, api.LookupRequest) ([]api.Whereabouts, error) {
			return nil, rpc.Errorf(rpc.Denied, "revoked")
		})
		ctx, cancel := context.WithTimeout(t.Context(), patient)
		defer cancel()
		if wantCode(t, s.client(patient).Get(ctx, ContentID{1}, io.Discard), Denied); ctx.Err() != nil {
			t.Error("it waited until its deadline")
		}
	})
}

func TestATimeoutDoesNotSayThatAFoundFileIsUnknown(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t, 1, testN)
		c := s.client(patient)
		file, err := c.Find(t.Context(), s.mustPut(c, randomFile(2*shortFile)))
		if err != nil {
			t.Fatal(err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 0)
		defer cancel()
		if err := file.CopyRange(ctx, io.Discard, 0, file.Size()); !errors.Is(err, errUnfinished) {
			t.Errorf("got %v", err)
		}
	})
}
