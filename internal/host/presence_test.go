package host

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/merkle"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/disk"
	"github.com/ferrowood/holdfast/internal/system/disk/disktest"
)

func TestAHostThatIsNotPingedJoinsAgain(t *testing.T) {
	r := newRig(t, time.Second)
	r.await("three joins", func() bool { return r.joins.Load() >= 3 })
}

func TestAHostFindsAKeeperThatItOnlyHeardOf(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newRig(t, time.Hour)
		r.await("the first join", func() bool { return len(r.host.state.get().Keepers) > 0 })
		joined, refusals := make(chan string, 1), 2
		heir := rpctest.Start(t, r.network.Keeper())
		api.Join.Handle(heir.Server, func(_ context.Context, _ rpc.Caller, req api.JoinRequest) (api.Welcome, error) {
			if refusals--; refusals >= 0 {
				return api.Welcome{}, rpc.Errorf(rpc.Unavailable, "still starting")
			}
			joined <- req.Addr
			return api.Welcome{}, nil
		})
		must(order(r, api.Ping, api.PingRequest{News: &api.News{Keepers: []rpc.Peer{heir.Peer}}}))
		r.keeperNode.Stop()
		r.restart()
		if addr := <-joined; addr != r.peer.Addr || r.host.deadline() != settings.Deadline(time.Hour) {
			t.Errorf("joined as %s, with deadline %v", addr, r.host.deadline())
		}
	})
}

func TestTheHighestMarkIsRemembered(t *testing.T) {
	r := newRig(t, time.Hour)
	wantMark := func(generation uint64, revision int64) {
		t.Helper()
		if got := must(openMark(*r.reply().Mark, r.keeper.Trust())); got != (group.Mark{Generation: generation, Revision: revision}) {
			t.Fatalf("the mark is %+v", got)
		}
	}
	tell := func(signer *identity.Self, generation uint64, revision int64) {
		mark := identity.Sign(signer, group.Mark{Generation: generation, Revision: revision})
		must(order(r, api.Ping, api.PingRequest{News: &api.News{Mark: mark}}))
	}
	r.stock(5000)
	r.stop()
	if err := os.WriteFile(filepath.Join(r.cfg.DataDir, stateFile), []byte("rubbish"), 0o644); err != nil {
		t.Fatal(err)
	}
	r.restart()
	wantMark(1, 2) // from the seal

	tell(r.keeper, 1, 50)
	tell(r.keeper, 1, 40)
	tell(r.operator, 9, 9)
	wantMark(1, 50)

	tell(r.keeper, 2, 3)
	r.await("a new generation to be saved at once", func() bool {
		return loadState(disk.Dir(r.cfg.DataDir), r.keeper.Trust(), r.host.log).mark.Generation == 2
	})
	r.restart()
	wantMark(2, 3)
}

func TestAProbeTellsWhoAnswers(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newRig(t, time.Hour)
		silent := rpc.Peer{ID: r.operator.ID(), Addr: rpctest.Listen(t).Addr().String()}
		impostor := rpc.Peer{ID: r.operator.ID(), Addr: r.peer.Addr}
		got, err := order(r, api.PingProbe, api.PingProbeRequest{Hosts: []rpc.Peer{silent, r.peer, impostor}, Within: time.Second})
		if !slices.Equal(got, []bool{false, true, false}) {
			t.Errorf("reached %v: %v", got, err)
		}
	})
}

func FuzzRecall(f *testing.F) {
	self := rpctest.NewNetwork().Keeper()
	seed, quiet := disktest.New(), slog.New(slog.DiscardHandler)
	m := loadState(seed, self.Trust(), quiet)
	mark := identity.Sign(self, group.Mark{Generation: 1})
	m.noteMark(group.Mark{Generation: 1}, api.SignedMark{Mark: &mark})
	m.learn([]rpc.Peer{{Addr: "keeper:1"}})
	if err := m.save(); err != nil {
		f.Fatal(err)
	}
	f.Add(must(disk.ReadFile(seed, stateFile, maxStateSize))[merkle.HashSize:])
	f.Fuzz(func(t *testing.T, body []byte) {
		fsys, sum := disktest.New(), merkle.Sum(body)
		if err := disk.WriteFile(fsys, stateFile, append(sum[:], body...)); err != nil {
			t.Fatal(err)
		}
		if signed := loadState(fsys, self.Trust(), quiet).get().Mark; signed != nil {
			if _, err := openMark(*signed, self.Trust()); err != nil {
				t.Errorf("recalled a mark that nobody signed: %v", err)
			}
		}
	})
}
