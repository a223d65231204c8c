package host

import (
	"bytes"
	"io"
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestACrowdOfReadersIsServedAFewAtATimeAndDelaysNoProof(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newRig(t, 30*time.Minute)
		s := r.stock(150_000, 150_000)
		r.cfg.Up = 20e6 / 8
		r.restart()
		req := api.ReadRequest{Shelf: s.ID}
		for _, sl := range s.Slots {
			req.Spans = append(req.Spans, api.Span{Offset: sl.Offset, Root: [8]byte(sl.Entry.Root[:]), To: 1})
		}

		const readers, each = 40, 23
		var crowd sync.WaitGroup
		for machine := range byte(readers) {
			reader := rpc.NewClient(r.network.Anyone(), rpc.ClientOptions{Dial: simtest.Sockets(t, netip.AddrFrom4([4]byte{127, 0, 1, machine})).Dial})
			defer reader.Close()
			for range each {
				crowd.Go(func() {
					body, err := api.ReadShelf.Do(t.Context(), reader, r.peer, req)
					if err != nil {
						t.Error(err)
						return
					}
					defer body.Close()
					if got, err := io.ReadAll(body); err != nil || !bytes.HasSuffix(got, s.Slots[1].Body) {
						t.Errorf("a reader got %d bytes, and %v", len(got), err)
					}
				})
			}
		}
		time.Sleep(2 * time.Second)
		if serving, turns := r.host.Readings().Reads, readTurns[rpc.Queue{Class: rpc.Read}]; serving > turns || serving < turns/2 {
			t.Errorf("%d of %d reads are being served, want at most %d", serving, readers*each, turns)
		}
		began := time.Now()
		r.reply()
		if r.wantProofs(s, "+++"); time.Since(began) > 100*time.Millisecond {
			t.Errorf("a heartbeat and a challenge took %v", time.Since(began))
		}
		crowd.Wait()
		blocks, status := int64(readers*each*2*len(s.Slots[0].Body)), r.host.Status()
		if got := status.Readers; got.Sent < blocks || got.Sent > blocks*101/100 || got.Read < blocks || status.Rebuilders != (Served{}) {
			t.Errorf("for %d bytes of blocks it counts %+v, and %+v for rebuilders", blocks, got, status.Rebuilders)
		}
	})
}

func TestAHostHoldsFewAnswersHoweverManySlotsAreChallenged(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newRig(t, 30*time.Minute)
		s := r.stock(1000)
		r.cfg.Up = 20e6 / 8
		r.restart()
		const challenges = 16
		began, took := time.Now(), make(chan time.Duration, challenges)
		for range challenges {
			go func() {
				if _, err := order(r, api.Prove, api.Challenge{Shelf: s.ID, Offsets: make([]int64, api.MaxChallenge)}); err != nil {
					t.Error(err)
				}
				took <- time.Since(began)
			}()
		}
		time.Sleep(100 * time.Millisecond)
		if r.wantProofs(s, "++"); time.Since(began) > 200*time.Millisecond {
			t.Errorf("a short challenge was answered after %v", time.Since(began))
		}
		// Answers that are held together share the link, and end together.
		first, last := <-took, time.Duration(0)
		for range challenges - 1 {
			last = <-took
		}
		if first > last/3 {
			t.Errorf("the first answer took %v, and the last %v", first, last)
		}
	})
}
