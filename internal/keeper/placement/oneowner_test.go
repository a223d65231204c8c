package placement

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
)

// The owner has as many hosts as all others together. Each has a subnet of its own, tells the
// truth, and is no longer new, so nothing that placement is given sets it apart.
func TestOneOwnerOnManySubnetsHoldsAtMostNMinusKSeatsOfAGroup(t *testing.T) {
	const honest, groups = 300, 1000
	code := erasure.Code{K: 8, N: 24}
	var hosts []Host
	for i := range 2 * honest {
		hosts = append(hosts, Host{Num: group.HostNum(1 + i), Machine: fmt.Sprint("subnet ", i), Weight: 1})
	}
	pool, limits, rng := NewPool(hosts), Tightest(code, hosts), rand.New(rand.NewPCG(1, 1))
	taken := 0
	for range groups {
		drawn, ok := pool.Fill(rng, limits, nil, code.N, nil)
		if !ok {
			t.Fatal("no group could be drawn")
		}
		owned := 0
		for _, h := range drawn {
			if h.Num > honest {
				owned++
			}
		}
		if owned > code.N-code.K {
			taken++
		}
	}
	var lost error
	if taken > 0 {
		lost = fmt.Errorf("%d of %d groups would be lost if the owner left", taken, groups)
	}
	knownbug.Shows(t, "B54", lost)
}

// newcomersTake returns an error if twice as many newcomers, each on its own machine, may have
// more seats than a file can spare, beside n older hosts on so many machines.
func newcomersTake(limits func(erasure.Code, []Host) Limits, code erasure.Code, machines int) error {
	var hosts []Host
	for i := range 3 * code.N {
		h := Host{Num: group.HostNum(1 + i), Machine: fmt.Sprint(i), Newcomer: i >= code.N}
		if !h.Newcomer {
			h.Machine = fmt.Sprint(i % machines)
		}
		hosts = append(hosts, h)
	}
	l := limits(code, hosts)
	if l.Newcomers > code.N-code.K {
		return fmt.Errorf("at %d of %d, beside %d machines, newcomers may have %d seats", code.K, code.N, machines, l.Newcomers)
	} else if _, ok := NewPool(evenly(hosts)).Fill(rand.New(rand.NewPCG(1, 1)), l, nil, code.N, nil); !ok {
		return fmt.Errorf("at %d of %d, beside %d machines, newcomers stop all stores", code.K, code.N, machines)
	}
	return nil
}

func TestNewcomersLeaveKSeatsToTheOlderHosts(t *testing.T) {
	for _, c := range []struct{ k, n, machines int }{{8, 24, 1}, {3, 9, 1}, {2, 4, 2}, {12, 16, 3}, {12, 16, 16}} {
		code := erasure.Code{K: c.k, N: c.n}
		if err := errors.Join(newcomersTake(Tightest, code, c.machines), newcomersTake(Guarded, code, c.machines)); err != nil {
			t.Error(err)
		}
	}
}

// Here k seats are more than a file can spare. But the one older machine had all n before the newcomers came.
func TestNewcomersLeaveKSeatsToOneOlderMachineUnderAThinCode(t *testing.T) {
	if err := newcomersTake(Guarded, erasure.Code{K: 12, N: 16}, 1); err != nil {
		t.Error(err)
	}
}

// Eighteen older hosts could not spare a third of their number, so the limit on newcomers is 12.
func TestNewcomersGetOneOwnersSeatsWhileTheOlderHostsCanFillTheRest(t *testing.T) {
	code := erasure.Code{K: 8, N: 24}
	var hosts []Host
	for i := range 100 {
		hosts = append(hosts, Host{Num: group.HostNum(1 + i), Machine: fmt.Sprint(i), Newcomer: i >= 18, Weight: 1})
	}
	first := Guarded(code, hosts).StrictFirst(code)[0]
	if _, ok := NewPool(hosts).Choose(Key{}, first, nil, code.N, func(Host) bool { return true }); !ok || first.Newcomers != OneOwner(code) {
		t.Errorf("newcomers may have %d seats (filled: %v)", first.Newcomers, ok)
	}
}

// The labels make the older hosts' region look small, and the limits are loosened until it has its seats.
func TestNewcomersLabelsGiveNoMachineMoreSeatsThanAFileCanSpare(t *testing.T) {
	code := erasure.Code{K: 12, N: 16}
	var hosts []Host
	for i := range 100 {
		h := Host{Num: group.HostNum(1 + i), Machine: fmt.Sprint(i % 6)}
		if i >= 42 {
			h.Machine, h.Region, h.Newcomer = fmt.Sprint(i), fmt.Sprint(i), true
		}
		hosts = append(hosts, h)
	}
	if seats := Tightest(code, hosts).PerMachine; seats > code.N-code.K {
		t.Errorf("one machine may have %d seats", seats)
	}
}
