//go:build unix

package quorum_test

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum/quorumtest"
)

var (
	crashRounds = flag.Int("crash.rounds", 3, "rounds of faults in the crash test")
	crashSeed   = flag.Uint64("crash.seed", 1, "seed of the crash test's faults")
)

// memberVariable makes the test binary into a member, which can then be killed.
const memberVariable = "QUORUM_TEST_MEMBER"

type memberSpec struct {
	Seat     int
	Dir      string
	Key      []byte
	Members  []quorum.Member
	Listen   netip.Addr
	Deadline settings.Deadline
}

func TestMain(m *testing.M) {
	if spec := os.Getenv(memberVariable); spec != "" {
		fmt.Fprintln(os.Stderr, runMember(spec))
		os.Exit(1)
	}
	m.Run()
}

func runMember(text string) error {
	var spec memberSpec
	if err := json.Unmarshal([]byte(text), &spec); err != nil {
		return err
	}
	self, err := identity.DecodePEM(spec.Key)
	if err != nil {
		return err
	}
	log := slog.New(slog.NewTextHandler(os.Stderr, nil)).With("index", spec.Seat)
	cfg := quorum.Config{Dir: spec.Dir, Self: self, Members: spec.Members, Listen: spec.Listen, Deadline: spec.Deadline, Log: log}
	if _, _, err := quorumtest.Serve(cfg); err != nil {
		return err
	}
	_, err = io.Copy(io.Discard, os.Stdin) // Until the test is gone.
	return err
}

// processes runs the members of a cluster as processes.
type processes struct {
	*quorumtest.Cluster
	t       *testing.T
	running map[int]*exec.Cmd
}

func startProcesses(t *testing.T, c *quorumtest.Cluster) *processes {
	p := &processes{c, t, make(map[int]*exec.Cmd)}
	t.Cleanup(func() { p.kill(c.All()...) })
	p.start(c.All()...)
	return p
}

func (p *processes) start(indexes ...int) {
	for _, index := range indexes {
		cfg := p.Configs[index]
		spec, _ := json.Marshal(memberSpec{index, cfg.Dir, cfg.Self.EncodePEM(), cfg.Members, cfg.Listen, cfg.Deadline})
		cmd := exec.Command(os.Args[0])
		cmd.Env, cmd.Stderr = append(os.Environ(), memberVariable+"="+string(spec)), p.t.Output()
		_, err := cmd.StdinPipe()
		if err = errors.Join(err, cmd.Start()); err != nil {
			p.t.Fatal(err)
		}
		p.running[index] = cmd
	}
}

func (p *processes) signal(signal syscall.Signal, indexes ...int) {
	for _, index := range indexes {
		if cmd := p.running[index]; cmd != nil {
			_ = cmd.Process.Signal(signal)
		}
	}
}

func (p *processes) kill(indexes ...int) {
	p.signal(syscall.SIGKILL, indexes...)
	for _, index := range indexes {
		if cmd := p.running[index]; cmd != nil {
			if err := cmd.Wait(); cmd.ProcessState.Exited() {
				p.t.Errorf("member %d had crashed by itself: %v", index, err)
			}
			delete(p.running, index)
		}
	}
}

// A process that is being started holds a copy of all the test's sockets, for
// longer on a busy machine. Here a copy of one stands for it.
func TestAMemberRestartsWhileAnotherTestStartsAProcess(t *testing.T) {
	t.Parallel()
	c := quorumtest.Start(t, 1)
	l := newLedger(t, c)
	l.write(1)
	held := copyListener(t, netip.MustParseAddrPort(c.Configs[0].Members[0].PeerAddr))
	time.AfterFunc(time.Second, func() { _ = syscall.Close(held) })
	c.Stop(0)
	c.Start(0)
	l.write(1)
}

func copyListener(t *testing.T, addr netip.AddrPort) int {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	for fd := range 1 << 16 {
		name, _ := syscall.Getsockname(fd)
		if at, ok := name.(*syscall.SockaddrInet4); ok && netip.AddrPortFrom(netip.AddrFrom4(at.Addr), uint16(at.Port)) == addr {
			// With one member, nobody connects to this port.
			if held, err := syscall.Dup(fd); err == nil {
				syscall.CloseOnExec(held)
				return held
			}
		}
	}
	t.Fatalf("nothing listens on %v", addr)
	return 0
}

// load writes from several clients, until stop has added what was acknowledged
// to the ledger.
func (l *ledger) load() (stop func()) {
	ctx, cancel := context.WithCancel(clientv3.WithRequireLeader(l.t.Context()))
	acknowledged := make([][]string, 4)
	var wg sync.WaitGroup
	for i := range acknowledged {
		client := l.cluster.Dial(l.cluster.NewKeeper())
		wg.Go(func() {
			defer client.Close()
			for ; ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
				key := fmt.Sprint(rand.Uint64())
				ctx, cancel := context.WithTimeout(ctx, time.Second)
				if _, err := client.Put(ctx, key, "value"); err == nil {
					acknowledged[i] = append(acknowledged[i], key)
				}
				cancel()
			}
		})
	}
	return func() {
		cancel()
		wg.Wait()
		l.keys = append(l.keys, slices.Concat(acknowledged...)...)
	}
}

// Each round spoils a minority's disks under load, and then kills members at
// random moments of their recovery.
func TestNoAcknowledgedWriteIsLostToCrashesAndAMinorityOfBadDisks(t *testing.T) {
	t.Parallel()
	for _, n := range []int{3, 5} {
		t.Run(fmt.Sprint(n), func(t *testing.T) {
			t.Parallel()
			rng := rand.New(rand.NewPCG(*crashSeed, uint64(n)))
			some := func(most int) []int { return rng.Perm(n)[:1+rng.IntN(most)] }
			pause := func() { time.Sleep(time.Duration(rng.IntN(400)) * time.Millisecond) }
			c := quorumtest.New(t, n)
			c.WaitLonger()
			p, l := startProcesses(t, c), newLedger(t, c)
			l.write(1)
			l.check(c.All()...)

			for range *crashRounds {
				stop := l.load()
				spoiled := some(n / 2)
				p.kill(spoiled...)
				var spoil []func()
				for _, index := range spoiled {
					spoil = append(spoil, [...]func(){c.Backup(index), func() { c.Erase(index) }}[rng.IntN(2)])
				}
				p.start(spoiled...)
				l.check(c.All()...)
				pause()

				victims := slices.Compact(slices.Sorted(slices.Values(append(some(n), spoiled...))))
				p.kill(victims...)
				for _, f := range spoil {
					f()
				}
				for range 3 {
					p.start(victims...)
					pause()
					victims = some(n)
					p.kill(victims...)
				}
				p.start(victims...)
				stop()
				l.check(c.All()...)
			}
			t.Logf("seed %d: all %d acknowledged writes are there", *crashSeed, len(l.keys))
		})
	}
}

// The last tenth of a second's writes are in the log alone.
func TestWritesAcknowledgedJustBeforeEveryMemberIsKilledSurvive(t *testing.T) {
	t.Parallel()
	for _, n := range []int{1, 3} {
		t.Run(fmt.Sprint(n), func(t *testing.T) {
			t.Parallel()
			c := quorumtest.New(t, n)
			p, l := startProcesses(t, c), newLedger(t, c)
			for range 3 {
				l.write(20)
				p.kill(c.All()...)
				p.start(c.All()...)
			}
			l.check(c.All()...)
		})
	}
}

func TestAClientLeavesAPausedMember(t *testing.T) {
	t.Parallel()
	c := quorumtest.New(t, 3)
	p, l := startProcesses(t, c), newLedger(t, c)
	l.write(1)
	l.check(c.All()...)
	watch := l.client.Watch(t.Context(), "paused", clientv3.WithRev(1))
	for index := range c.All() { // Sooner or later, that is the client's member.
		p.signal(syscall.SIGSTOP, index)
		retry(t, "write", func(ctx context.Context) error { _, err := l.client.Put(ctx, "paused", fmt.Sprint(index)); return err })
		for seen := false; !seen; {
			select {
			case batch := <-watch:
				seen = slices.ContainsFunc(batch.Events, func(e *clientv3.Event) bool { return string(e.Kv.Value) == fmt.Sprint(index) })
			case <-time.After(eventually):
				t.Fatal("the watch hangs")
			}
		}
		p.signal(syscall.SIGCONT, index)
		l.check(c.All()...)
	}
}

func TestAPausedMemberLeavesAClusterThatWasSuperseded(t *testing.T) {
	t.Parallel()
	c := quorumtest.New(t, 3)
	p, l := startProcesses(t, c), newLedger(t, c)
	l.write(5)
	first := l.check(c.All()...)
	p.signal(syscall.SIGSTOP, 2)
	p.kill(0, 1)
	p.start(0, 1)
	l.write(5)
	p.signal(syscall.SIGCONT, 2)
	if l.check(c.All()...) == first {
		t.Error("the cluster was never founded anew")
	}
}

// The leader must then send a snapshot, to a member whose log we wrote by hand.
func TestAMemberPausedPastTheLeadersLogCatchesUp(t *testing.T) {
	t.Parallel()
	c := quorumtest.New(t, 3)
	c.WaitLonger()
	p, l := startProcesses(t, c), newLedger(t, c)
	l.write(1)
	l.check(c.All()...)
	p.signal(syscall.SIGSTOP, 2)
	client := c.Dial(c.NewKeeper(), 0)
	filling, cancel := context.WithTimeout(t.Context(), eventually)
	defer cancel()
	var wg sync.WaitGroup
	for range 200 {
		wg.Go(func() {
			for written := 0; written < 60 && filling.Err() == nil; { // etcd keeps 5,000 entries.
				ctx, cancel := context.WithTimeout(filling, 5*time.Second)
				if _, err := client.Put(ctx, "filler", ""); err == nil {
					written++
				}
				cancel()
			}
		})
	}
	if wg.Wait(); filling.Err() != nil {
		t.Fatal("two members of three took too few writes")
	}
	p.signal(syscall.SIGCONT, 2)
	l.write(5)
	l.check(2)

	p.kill(c.All()...)
	c.Erase(0, 1)
	p.start(c.All()...)
	l.check(c.All()...)
}
