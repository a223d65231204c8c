package gather

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/skip"
	"github.com/ferrowood/holdfast/internal/format/erasure"
)

var measureHedging = flag.Bool("hedging", false, "print the figures of journal/hedging-rules.md")

// A hedgingCase times the reading of one file, several times over, by a gatherer that has met none of the hosts.
type hedgingCase struct {
	name    string
	size    int
	runs    int
	delay   time.Duration // a round trip; 60 ms if zero
	down    float64       // the reader's link; 100 Mbit/s, like each host's, if zero
	warm    bool          // the reader has measured its link
	readers int           // at once, through one gatherer; one if zero
	rebuild bool          // rebuild a slot instead of fetching, with a grace of 10 s, beside other rebuilds
	spoil   func(*swarm, *rand.Rand)
}

// lateAndFrozen makes one host in 20 answer 300 to 500 ms late, and freezes another in 20.
func lateAndFrozen(s *swarm, r *rand.Rand) {
	for _, h := range s.hosts {
		switch r.IntN(20) {
		case 0:
			h.lag = time.Duration(300+r.IntN(200)) * time.Millisecond
		case 1:
			h.silent = true
		}
	}
}

// uneven gives each host a round trip that is longer by up to 200 ms.
func uneven(s *swarm, r *rand.Rand) {
	for _, h := range s.hosts {
		h.lag = time.Duration(r.IntN(200)) * time.Millisecond
	}
}

// dieMidway has every third host hang somewhere in its reply of 256 KiB.
func dieMidway(s *swarm, r *rand.Rand) {
	for i := 0; i < len(s.hosts); i += 3 {
		s.hosts[i].hangAfter = 64*kib + r.IntN(192*kib)
	}
}

// firstBad gives a fault to the n hosts that a reader prefers.
func firstBad(n int, fault string) func(*swarm, *rand.Rand) {
	return func(s *swarm, _ *rand.Rand) {
		for _, h := range s.hosts[:n] {
			faults[fault](h)
		}
	}
}

const ms = time.Millisecond

// hangInTurn has n-k hosts hang, each a little further into the file.
func hangInTurn(s *swarm, _ *rand.Rand) {
	for i, h := range s.hosts[:16] {
		h.hangAfter = (i + 1) * 50 * kib
	}
}

// ourLinkFalls slows the reader's link after it has been measured.
func ourLinkFalls(s *swarm, _ *rand.Rand) { s.down.rate = 1 * mbit }

// nineMarkedSilent leaves one helper too few, and has the keeper say so.
func nineMarkedSilent(s *swarm, _ *rand.Rand) {
	for _, h := range s.hosts[15:] {
		h.silent, h.Silent, h.Doubtful = true, true, true
	}
}

// lastHelperCrawls leaves just d helpers, of which one is overloaded.
func lastHelperCrawls(s *swarm, _ *rand.Rand) {
	s.leave(s.code.D)
	for _, h := range s.hosts {
		h.up.rate = 32 * kib
	}
	s.hosts[1].Doubtful, s.hosts[1].up.rate = true, 600
}

var hedgingCases = []hedgingCase{
	{name: "calm", size: 64 * kib, runs: 5},
	{name: "late-cold", size: 64 * kib, runs: 500, spoil: lateAndFrozen},
	{name: "late-warm", size: 64 * kib, runs: 500, warm: true, spoil: lateAndFrozen},
	{name: "uneven", size: 64 * kib, runs: 50, delay: 20 * ms, warm: true, spoil: uneven},
	{name: "die-midway", size: 2 * mib, runs: 15, warm: true, spoil: dieMidway},
	{name: "hang-in-turn", size: 8 * mib, runs: 3, spoil: hangInTurn},
	{name: "slow-trip", size: 32 * kib, runs: 3, delay: 1500 * ms, warm: true, spoil: firstBad(1, "silent")},
	{name: "poor-link", size: 700 * kib, runs: 3, down: 0.3 * mbit},
	{name: "link-falls", size: 700 * kib, runs: 3, warm: true, readers: 4, spoil: ourLinkFalls},
	{name: "16-silent", size: 32 * kib, runs: 5, spoil: firstBad(16, "silent")},
	{name: "16-silent-long", size: 2 * mib, runs: 5, spoil: firstBad(16, "silent")},
	{name: "crowd-trickle", size: 32 * kib, runs: 3, delay: 100 * ms, down: 1000 * mbit, warm: true, readers: 200, spoil: firstBad(16, "trickling")},
	{name: "crowd-far", size: 32 * kib, runs: 3, delay: 500 * ms, down: 1000 * mbit, warm: true, readers: 200, spoil: firstBad(16, "trickling")},
	{name: "rebuild-silent", size: 64 * kib, runs: 15, rebuild: true, spoil: firstBad(16, "silent")},
	{name: "rebuild-marked", size: mib, runs: 3, rebuild: true, spoil: nineMarkedSilent},
	{name: "rebuild-crawl", size: 2 * mib, runs: 3, rebuild: true, spoil: lastHelperCrawls},
}

// TestHedgingFigures is a benchmark. It has a test's name because a fake clock needs a [testing.T].
func TestHedgingFigures(t *testing.T) {
	if !*measureHedging {
		skip.Because(t, "a measurement: run it with -hedging")
	}
	for _, c := range hedgingCases {
		t.Run(c.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				took, bytesPerByte := c.measure(t)
				fmt.Printf("%-14s median %6d ms  p99 %6d ms  %.2f bytes a byte\n",
					c.name, took[len(took)/2].Milliseconds(), took[len(took)*99/100].Milliseconds(), bytesPerByte)
			})
		})
	}
}

// measure returns the times of all the reads, sorted, and the bytes sent for each byte of the file.
func (c hedgingCase) measure(t *testing.T) (took []time.Duration, bytesPerByte float64) {
	code, err := erasure.NewCode(erasure.Regenerating, 8, 24)
	must(t, err)
	s := newSwarm(t, code)
	s.store(c.size, nil)
	random, sent := rand.New(rand.NewPCG(1, 1)), 0
	for range c.runs {
		c.reset(s)
		if c.spoil != nil {
			c.spoil(s, random)
		}
		times := make([]time.Duration, max(c.readers, 1))
		var readers sync.WaitGroup
		for i := range times {
			readers.Go(func() { times[i] = c.read(s) })
			time.Sleep(20 * ms)
		}
		readers.Wait()
		took, sent = append(took, times...), sent+s.sent(s.hosts...)
	}
	slices.Sort(took)
	return took, float64(sent) / float64(len(took)*c.size)
}

// reset makes every host sound, and gives the swarm a new gatherer.
func (c hedgingCase) reset(s *swarm) {
	s.delay, s.down.rate = cmp.Or(c.delay, 60*ms), cmp.Or(c.down, 100*mbit)
	for _, h := range s.hosts {
		h.lag, h.silent, h.hangAfter, h.up.rate = 0, false, 0, 100*mbit
	}
	s.forget()
	if c.warm {
		for range 5 {
			s.fetch(0)
		}
		s.recount()
		s.forgetHosts()
	}
}

func (c hedgingCase) read(s *swarm) time.Duration {
	if !c.rebuild {
		return s.fetch(0)
	}
	// Other rebuilds share the link, and keep it from seeming idle.
	s.inflow.requests.Add(30)
	defer s.inflow.requests.Add(-30)
	ctx, cancel := context.WithCancel(s.t.Context())
	defer cancel()
	go func(f *inflow) {
		for sleep(ctx, 100*ms) == nil {
			f.hear()
		}
	}(s.inflow)
	job, started := s.job(new(memShelf)), time.Now()
	job.Grace = 10 * time.Second
	if gaps, err := s.Rebuild(ctx, job); err != nil || gaps.Holes != nil {
		s.t.Errorf("%s: %+v, %v", c.name, gaps, err)
	}
	return time.Since(started)
}
