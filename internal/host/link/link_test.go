package link

import (
	"context"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowood/holdfast/internal/rpc"
)

const mbit = 1_000_000 / 8

// sender is streams that move pieces as fast as a link lets them.
type sender struct {
	*Link
	ctx      context.Context
	streams  sync.WaitGroup
	up, down [rpc.Store + 1]atomic.Int64
}

func simulate(t *testing.T, up, down int64, story func(*testing.T, *sender)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		tr := &sender{Link: New(up, down), ctx: ctx}
		defer tr.streams.Wait()
		defer stop()
		story(t, tr)
	})
}

func (tr *sender) send(class rpc.Class, streams int) {
	for range streams {
		tr.streams.Go(func() {
			for call, n := tr.Call(), tr.Link.up.piece(); call.Send(tr.ctx, class, n) == nil && tr.ctx.Err() == nil; {
				tr.up[class].Add(int64(n))
			}
		})
	}
}

func (tr *sender) receive(class rpc.Class, streams int) {
	for range streams {
		tr.streams.Go(func() {
			for call, n := tr.Call(), tr.Link.down.piece(); call.Receive(tr.ctx, class, n) == nil && tr.ctx.Err() == nil; {
				tr.down[class].Add(int64(n))
			}
		})
	}
}

// sharesOf returns the part of a limit that each class gets over some time.
func sharesOf(counts *[rpc.Store + 1]atomic.Int64, limit int64, span time.Duration) (parts [rpc.Store + 1]float64) {
	for i := range counts {
		counts[i].Store(0)
	}
	time.Sleep(span)
	for i := range counts {
		parts[i] = float64(counts[i].Load()) / span.Seconds() / float64(limit)
	}
	return parts
}

// timeToSend returns how long one call takes to send some bytes.
func (tr *sender) timeToSend(class rpc.Class, bytes int) time.Duration {
	began, call := time.Now(), tr.Call()
	for piece, _ := tr.Pieces(class); bytes > 0; bytes -= piece {
		_ = call.Send(tr.ctx, class, min(bytes, piece)) // The context outlives the story.
	}
	return time.Since(began)
}

func within(t *testing.T, what string, got, least, most float64) {
	t.Helper()
	if got < least || got > most || math.IsNaN(got) {
		t.Errorf("%s is %.3f, want %.3f to %.3f", what, got, least, most)
	}
}

func eachRate(t *testing.T, story func(t *testing.T, tr *sender, limit int64)) {
	for _, limit := range []int64{1 * mbit, 10 * mbit, 100 * mbit, 1000 * mbit} {
		t.Run(fmt.Sprint(limit/mbit, "mbit"), func(t *testing.T) {
			simulate(t, limit, limit, func(t *testing.T, tr *sender) { story(t, tr, limit) })
		})
	}
}

func TestAnyClassAloneFillsTheLinkButForItsHeaders(t *testing.T) {
	for class := range rpc.Store + 1 {
		eachRate(t, func(t *testing.T, tr *sender, limit int64) {
			tr.send(class, 1)
			within(t, "its share", sharesOf(&tr.up, limit, 8*time.Second)[class], 0.88, pacedShare/1.045)
			up, down := tr.Busy()
			within(t, "busy up", up, 0.95, 1)
			within(t, "busy down, with acknowledgements", down, 0.01, 0.06)
		})
	}
}

func TestInAStormProofsAndShortReadsHardlyWait(t *testing.T) {
	eachRate(t, func(t *testing.T, tr *sender, limit int64) {
		tr.send(rpc.Repair, 30)
		tr.send(rpc.Store, 5)
		tr.receive(rpc.Repair, 30)
		turn := tr.Link.up.takes(1.2 * float64(tr.Link.up.piece())).Seconds()
		for range 20 {
			time.Sleep(123 * time.Millisecond)
			if wait := tr.timeToSend(rpc.Control, 200); wait > 0 {
				t.Fatalf("a heartbeat waited %v", wait)
			}
			for class, size := range map[rpc.Class]int{rpc.Control: 20_000, rpc.Read: 8192} {
				alone := float64(size) / float64(limit)
				within(t, fmt.Sprint("the time of class ", class), tr.timeToSend(class, size).Seconds(), 0, 1.35*alone+3*turn)
			}
		}
	})
}

func TestManyExtraRepairsLeaveFirstOnesMostOfTheLink(t *testing.T) {
	simulate(t, mbit, mbit, func(t *testing.T, tr *sender) {
		tr.send(rpc.ExtraRepair, 16)
		tr.send(rpc.Repair, 2)
		parts := sharesOf(&tr.up, mbit, time.Minute)
		within(t, "first", parts[rpc.Repair], 0.75, 0.9)
		within(t, "extra", parts[rpc.ExtraRepair], 0.05, 0.15)
	})
}

func TestABacklogOfProofsStarvesNobody(t *testing.T) {
	simulate(t, mbit/4, mbit/4, func(t *testing.T, tr *sender) {
		tr.send(rpc.Control, 8)
		tr.send(rpc.Read, 5)
		tr.send(rpc.Repair, 5)
		time.Sleep(time.Minute)
		parts := sharesOf(&tr.up, mbit/4, time.Minute)
		within(t, "control", parts[rpc.Control], 0.75, 0.85)
		within(t, "reads", parts[rpc.Read], 0.05, 0.1)
		within(t, "repair", parts[rpc.Repair], 0.05, 0.1)
	})
}

func TestReadsBorrowAndThenFallBackToTheirFloor(t *testing.T) {
	simulate(t, 10*mbit, 10*mbit, func(t *testing.T, tr *sender) {
		tr.send(rpc.Repair, 2)
		tr.send(rpc.Read, 40)
		tr.send(rpc.Store, 40)
		early := sharesOf(&tr.up, 10*mbit, 5*time.Second)
		within(t, "reads, at first", early[rpc.Read], 0.7, 0.85)
		within(t, "repair, at first", early[rpc.Repair], 0.1, 0.2)

		time.Sleep(15 * time.Second)
		late := sharesOf(&tr.up, 10*mbit, 20*time.Second)
		within(t, "reads", late[rpc.Read], 0.25, 0.33)
		within(t, "repair", late[rpc.Repair], 0.53, 0.62)
		within(t, "stores", late[rpc.Store], 0.05, 0.1)
		within(t, "a short read's time", tr.timeToSend(rpc.Read, 8192).Seconds(), 0, 0.05)
	})
}

func TestAcknowledgementsAreCountedOnALopsidedLink(t *testing.T) {
	for up, want := range map[int64][2]float64{10 * mbit: {0.62, 0.72}, 1 * mbit: {0.4, 0.5}} {
		simulate(t, up, 100*mbit, func(t *testing.T, tr *sender) {
			tr.send(rpc.Repair, 4)
			tr.receive(rpc.Repair, 4)
			time.Sleep(time.Second)
			within(t, "up", sharesOf(&tr.up, up, 5*time.Second)[rpc.Repair], want[0], want[1])
			within(t, "down", sharesOf(&tr.down, 100*mbit, 5*time.Second)[rpc.Repair], 0.89, 0.93)
		})
	}
}

func TestAStormAloneDoesNotCrowdOutStores(t *testing.T) {
	simulate(t, 10*mbit, 10*mbit, func(t *testing.T, tr *sender) {
		tr.receive(rpc.Repair, 30)
		for _, c := range []struct {
			more    int
			crowded bool
		}{{0, false}, {3, false}, {9, true}} {
			tr.receive(rpc.Store, c.more)
			if time.Sleep(5 * time.Second); tr.Crowded() != c.crowded {
				t.Errorf("after %d more stores, crowded is %v", c.more, !c.crowded)
			}
		}
	})
}

func TestACallThatGivesUpTakesNothing(t *testing.T) {
	simulate(t, mbit, 0, func(t *testing.T, tr *sender) {
		tr.send(rpc.Repair, 1)
		for range 100 {
			ctx, cancel := context.WithTimeout(tr.ctx, time.Microsecond)
			synctest.Wait()
			if tr.Send(ctx, rpc.Repair, 60_000) == nil {
				t.Error("it went ahead of its turn")
			}
			cancel()
		}
		within(t, "the others' share", sharesOf(&tr.up, mbit, 2*time.Second)[rpc.Repair], 0.89, 0.94)
		if began := time.Now(); tr.Receive(tr.ctx, rpc.Store, 1<<30) != nil || time.Since(began) > 0 {
			t.Error("the direction with no limit made it wait")
		}
	})
}
