package status_test

import (
	"context"
	"errors"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/app/dashboard"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

func TestStatusWarnsOfAKeeperWithoutASessionWhileOthersWork(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		second := s.AddKeeper()
		second.Stop()
		s.AwaitWarning("keeper " + second.Addr + " has had no session")

		// It runs again, and its etcd never answers.
		_, lost := s.NewKeeper(s.Network.Keeper())
		second.Run = s.RunKeeper(second, lost)
		s.Start(second)
		s.AwaitWarning("it started")
		s.AwaitWarning("not in touch with a quorum")

		second.Stop()
		second.Run = s.RunKeeper(second, s.Cluster)
		s.Start(second)
		s.AwaitStatus("the warning to end", func(status api.SwarmReport) bool { return status.Keepers == 2 && !rig.Warns(status, "no session") })
	})
}

// B720: a session outlasts its quorum.
func TestStatusSaysThatStoresAreRefusedAsSoonAsTheQuorumIsLost(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarmWith(t, settings.DefaultDeadline)
		s.Put(10)
		s.Keeper.Etcd.SetRunning(false)
		if r, err := s.Client.Status(t.Context()); err != nil || r.Storing || !rig.Warns(r, "quorum") {
			t.Errorf("storing: %v, with warnings %q and error %v", r.Storing, r.Warnings, err)
		}
		s.Keeper.Etcd.SetRunning(true)
		s.AwaitStatus("stores to be taken", func(r api.SwarmReport) bool { return r.Storing && !rig.Warns(r, "quorum") })
	})
}

func TestStatusWarnsOfAKeeperThatALostCatalogHasForgotten(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		second := s.AddKeeper()
		name := second.Self.ID().Short()
		second.Stop()
		s.LoseCatalog()
		s.AwaitWarning(name)
		s.Start(second)
		s.AwaitStatus("the warning to end", func(status api.SwarmReport) bool { return status.Keepers == 2 && !rig.Warns(status, name) })
	})
}

func TestWithoutAQuorumTheDashboardShowsTheAgesAndTheCauseComesFirst(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		s.AwaitWhole(s.Put(1000))[0].Stop()
		time.Sleep(s.Deadline.Grace() / 2)
		s.Keeper.Etcd.SetRunning(false)
		time.Sleep(time.Duration(s.Deadline))

		o, err := dashboard.Through(api.NewKeepers(rpctest.Client(t, s.Operator), []rpc.Peer{s.Keeper.Peer()}), nil).Overview(t.Context())
		s.Must(err)
		if r := o.Report; !strings.Contains(rig.FirstWarning(r), "no session") || !rig.Warns(r, "oldest loss") || rig.Warns(r, "fix the keepers' network") {
			t.Errorf("the dashboard warns: %q", r.Warnings)
		}
	})
}

func TestStatusSuspectsTheLinkOfAKeeperThatFindsMostHostsSlow(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		var capped atomic.Bool
		s.Keeper.Stop()
		s.Keeper.Dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
			conn, err := rpctest.Dial(t)(ctx, network, addr)
			return &rig.CappedConn{Conn: conn, Capped: &capped}, err
		}
		s.Start(s.Keeper)
		for range 40 { // enough that a shelf's proof is over the cap
			s.Put(10_000)
		}
		capped.Store(true)
		began := time.Now()
		status := s.AwaitWarning("hosts slow")
		if took := time.Since(began); took > s.Deadline.LossLimit() {
			t.Errorf("the warning took %v", took)
		}
		first := rig.FirstWarning(status)
		blamesLink := strings.Contains(first, "its own link") || strings.Contains(first, "cannot reach many of its hosts")
		if !blamesLink || !strings.Contains(first, s.Keeper.Addr) || !rig.Warns(status, "if they serve readers well, its own link") {
			t.Errorf("status warns: %q", status.Warnings)
		}
	})
}

// slowFS is a disk on which a folder takes a while to sync.
type slowFS struct {
	disk.FS
	delay time.Duration
}

func (f slowFS) Sync() error {
	time.Sleep(f.delay)
	return f.FS.Sync()
}

// Such a disk is too slow for etcd, and too fast to count as hung.
func TestAKeeperWithNoSessionSaysThatItsDiskIsSlow(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarmWith(t, settings.Deadline(time.Minute))
		s.Keeper.Stop()
		s.Keeper.Index = slowFS{s.Keeper.Memory.Index, 2 * s.Deadline.Election()}
		s.Start(s.Keeper)
		s.Put(1000)
		s.Keeper.Etcd.SetRunning(false)
		time.Sleep(s.Deadline.Grace())
		if first := rig.FirstWarning(s.AwaitWarning("no session")); !strings.Contains(first, "its disk is slow") {
			t.Errorf("status warns: %q", first)
		}
	})
}

// Both keepers are fit, and find that host good.
func TestStatusNamesAKeeperThatCannotMoveAShelfToTheOnlyFreeHost(t *testing.T) {
	t.Parallel()
	for cause, obstruct := range map[string]func(s *rig.Swarm, owner, other, free *rig.Node){
		"its disk is read-only": func(s *rig.Swarm, _, _, free *rig.Node) {
			s.PutFrontOn(free).RefuseRebuilds(errors.New("its disk is read-only"))
		},
		// The other keeper still hears the host, but can open no more connections to it, so it cannot relay.
		"no route to host": func(s *rig.Swarm, owner, other, free *rig.Node) {
			for _, k := range []*rig.Node{other, owner} {
				var dialled atomic.Bool
				k.Stop()
				k.Dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
					if addr == free.Addr && (k == owner || dialled.Swap(true)) {
						return nil, syscall.EHOSTUNREACH
					}
					return rpctest.Dial(s.T)(ctx, network, addr)
				}
				s.Start(k)
			}
		},
	} {
		t.Run(cause, func(t *testing.T) {
			simtest.Run(t, func(t *testing.T) {
				s := rig.NewSwarm(t)
				f := s.Put(1000)
				holders := s.AwaitWhole(f)
				free := slices.DeleteFunc(slices.Clone(s.Hosts), func(h *rig.Node) bool { return slices.Contains(holders, h) })
				free[1].Stop()
				free[2].Stop()
				found, err := api.Lookup.Do(t.Context(), rpctest.Client(t, s.Operator), s.Keeper.Peer(), api.LookupRequest{CIDs: []client.ContentID{f.Cid}})
				s.Must(err)
				group, owner, other := found[0].Locations[0].Group, s.AddKeeper(), s.Keeper
				if identity.First(group[:], []identity.ID{other.Self.ID(), owner.Self.ID()}) != owner.Self.ID() {
					owner, other = other, owner
				}
				obstruct(s, owner, other, free[0])
				time.Sleep(time.Duration(s.Deadline))

				holders[0].Stop()
				if status := s.AwaitWarning("oldest loss"); !rig.Warns(status, "keeper "+owner.Addr+" last failed to move a shelf") || !rig.Warns(status, cause) {
					t.Errorf("status warns: %q", status.Warnings)
				}
			})
		})
	}
}

// B1446.
func TestStatusSaysThatStoresAreRefusedAsSoonAsAFullDiskRefusesThem(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarmWith(t, settings.DefaultDeadline)
		s.Put(rig.OwnGroup)
		s.FillKeepersDisk()
		op := s.ByHand(s.Operator)
		s.Await("a refusal", func() bool {
			time.Sleep(time.Second)
			entry, _ := s.Encode(rig.Random(10))
			_, err := op.TryOffer(api.OfferRequest{Files: []slot.Entry{entry}})
			return rpc.CodeOf(err) == rpc.Unavailable
		})
		if r := s.AnyStatus(); r.Storing || r.Full || !rig.Warns(r, "disk is full") {
			t.Errorf("status says storing: %v, full: %v, and warns %q", r.Storing, r.Full, r.Warnings)
		}
	})
}

// B1446.
func TestStatusStillWarnsOfADeadKeeperAfterARestart(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarmWith(t, settings.DefaultDeadline)
		s.AddKeeper().Stop()
		time.Sleep(2 * s.Deadline.Grace())
		s.Keeper.Stop()
		s.Start(s.Keeper)
		s.AwaitStatus("stores to be taken", func(r api.SwarmReport) bool { return r.Storing })
		time.Sleep(s.Deadline.Beat())
		if r := s.AnyStatus(); !rig.Warns(r, "has had no session for") {
			t.Errorf("status warns %q", r.Warnings)
		}
	})
}

// B1446.
func TestAKeeperIsNotReadyWithoutAQuorumThoughItsSessionLasts(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarmWith(t, settings.DefaultDeadline)
		var running atomic.Pointer[keeper.Keeper]
		plain := s.NewNode(s.Network.Keeper(), net.JoinHostPort(simtest.Loopback.String(), "0"))
		plain.Run = func(ctx context.Context, l net.Listener) error {
			cfg := s.ConfigOf(plain, s.Cluster)
			cfg.Etcd = s.StandIn.Client(simtest.Sockets(t, cfg.Source))
			k, err := keeper.New(cfg)
			if err != nil {
				return err
			}
			running.Store(k)
			return k.Run(ctx, l)
		}
		s.Start(plain)
		s.Await("the keeper to be ready", func() bool { return running.Load() != nil && running.Load().Ready(t.Context()) == nil })
		s.Keeper.Etcd.SetRunning(false)
		time.Sleep(s.Deadline.Beat())
		if running.Load().Ready(t.Context()) == nil {
			t.Error("it is ready with every member dead")
		}
	})
}

func TestAKeeperWithoutAQuorumSaysWhatItKnows(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		s.AddKeeper()
		s.Client = s.ClientOf(s.Operator) // which learns of both keepers
		s.Put(1000)
		s.Await("both keepers to know of the file", func() bool {
			status, _ := s.Client.Status(t.Context())
			return status.Files == 1 && status.Complete
		})
		s.Keeper.Stop()
		if status := s.AwaitWarning("no session"); status.Files != 1 || len(status.Hosts) != len(s.Hosts) || status.Complete || status.Storing {
			t.Errorf("status is %+v", status)
		}
	})
}
