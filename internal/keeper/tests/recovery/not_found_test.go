package recovery_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/keeper/belief"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum/quorumtest"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/disk/disktest"
)

func TestAMissAfterALossHasItsOwnCauseAndIsNotRetried(t *testing.T) {
	t.Parallel()
	for name, twoKeepers := range map[string]bool{"one keeper": false, "two keepers": true} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := rig.NewStored(t)
			s.LoseCatalog()
			if s.AwaitSure(); twoKeepers {
				s.Client = s.ClientOf(s.Operator, s.AddKeeper().Peer())
			}
			s.AwaitCatalogLost() // with no admin

			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			defer cancel()
			began, unknown := time.Now(), client.ContentID{1}
			_, statErr := s.Client.Stat(ctx, unknown)
			verdicts := slices.Collect(s.Client.Verify(ctx, []client.Stored{{CID: unknown}}, client.ProofsAndSample))
			for call, err := range map[string]error{"stat": statErr, "verify": verdicts[0].Err, "get": s.Client.Get(ctx, unknown, io.Discard)} {
				if client.CodeOf(err) != client.Unavailable || !errors.Is(err, client.ErrCatalogLost) || errors.Is(err, client.ErrNoKeeper) {
					t.Errorf("%s gives %v", call, err)
				}
			}
			if took := time.Since(began); took >= time.Second { // The briefest retries last so long.
				t.Errorf("the three answers took %v", took)
			}
		})
	}
}

func TestALostCatalogCannotBeFoundedAgain(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		rig.Stop(s.Holders...)
		s.LoseCatalog()
		if ended := s.SendEndWait(api.EndWaitRequest{NewNetwork: true, AcceptLoss: true}); ended.Founded || !ended.CatalogLost {
			t.Errorf("an old copy of the admin's folder is told %+v", ended)
		}
		s.Must(s.Denial(s.F))
	})
}

// The keeper is put back from the folder that init made, and nothing in its reach shows a loss.
func TestAnEmptyCatalogOfAnOldNetworkIsNotFounded(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		rig.Stop(s.Hosts...)
		s.LoseCatalog()
		for range s.Code.K {
			s.AddHost()
		}
		s.AwaitSure()
		if _, err := s.TryEndWait(api.EndWaitRequest{}); !errors.Is(err, api.ErrWouldLoseCatalog) {
			t.Errorf("end-wait gives %v", err)
		}
		s.EndWait()
		s.Must(s.Denial(s.F))
		s.AwaitCatalogLost()
	})
}

func TestEndWaitChangesNothingUntilTheAdminAcceptsTheLoss(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		rig.Stop(s.Keeper)
		rig.Stop(s.Holders...)
		s.Start(s.Keeper)
		s.AwaitWarning("end-wait --yes")
		time.Sleep(time.Duration(s.Deadline))
		for _, req := range []api.EndWaitRequest{{}, {NewNetwork: true}} {
			if _, err := s.TryEndWait(req); !errors.Is(err, api.ErrWouldLoseCatalog) {
				t.Errorf("%+v gives %v", req, err)
			}
		}
		for _, h := range s.Holders {
			s.Start(h)
		}
		s.AwaitNotFound()
	})
}

// B869.
func TestGuestsThatLeaveAtARestartDoNotEndNotFound(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StartClosedSwarmOf(t, 4, 3)
		guests := []*rig.Node{s.AddGuest(), s.AddGuest()}
		s.AwaitGoodHosts()
		f := s.Put(1000)
		s.AddHost()
		time.Sleep(time.Duration(s.Deadline))
		s.AwaitNotFound()
		rig.Stop(s.Keeper)
		rig.Stop(guests...)
		s.Start(s.Keeper)
		s.AwaitWhole(f, guests...)
		s.AwaitNotFound()
	})
}

// With only the first hosts back, the backup would see what the keeper sees in the test above, and deny the file.
func TestAFileOfWhichOnlyAbsentGuestsCouldTellIsNotAcknowledged(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StartClosedSwarmOf(t, 4, 3)
		known := slices.Clone(s.Hosts)
		s.AddGuest()
		s.AddGuest()
		s.AwaitGoodHosts()
		s.Put(1000)
		time.Sleep(time.Duration(s.Deadline))
		s.AwaitNotFound()
		rig.Stop(known...)
		s.Backup(s.Keeper)
		s.AddHosts(len(known))
		time.Sleep(s.Deadline.Grace())
		s.WantNoAcknowledgement()
	})
}

func TestEndWaitAfterAPlainRestartLosesNothing(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewPatientSwarm(t)
		s.Keeper.Stop()
		s.Start(s.Keeper)
		s.AwaitSure()
		if ended, err := s.TryEndWait(api.EndWaitRequest{AcceptLoss: true}); err != nil || !ended.Resuming || ended.CatalogLost {
			t.Errorf("end-wait gives %+v, %v", ended, err)
		}
		s.AwaitNotFound()
	})
}

// Over k hosts leave for good while the keeper is down, but they have under a tenth of the seats.
func TestARestartDuringChurnIsNoLoss(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const n = 32
		s := rig.StartSwarmOf(t, n, n, quorumtest.Deadline, false)
		holders := s.AwaitWhole(s.Put(1000))
		rig.Stop(s.Keeper)
		rig.Stop(holders[:s.Code.K+1]...)
		s.Start(s.Keeper)
		s.AwaitNotFound()
		if r := s.AwaitSure(); r.CatalogLost || rig.Warns(r, "end-wait") {
			t.Errorf("catalog_lost is %v, and status warns %q", r.CatalogLost, r.Warnings)
		}
	})
}

// B804: the file's four hosts are fewer than the new k.
func TestAFileOfAnEarlierCodeIsNotDeniedWhileItsHostsCannotReadIt(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.Stored{Swarm: rig.NewSwarm(t)}
		s.AddHosts(8)
		restore := s.Backup(s.Keeper)
		s.F = s.Put(rig.OwnGroup)
		s.Holders = s.AwaitWhole(s.F)
		rig.Stop(s.Holders...)
		rig.Stop(s.Keeper)
		restore()
		s.RaiseK()
		s.Keeper.Restored = true
		s.Start(s.Keeper)
		time.Sleep(time.Duration(s.Deadline))
		s.EndWait()
		for _, h := range s.Holders {
			s.Start(h)
			h.Memory.Files.SetHook(func(op disktest.Op) error {
				if op == disktest.Read {
					return syscall.EIO
				}
				return nil
			})
		}
		s.Must(s.Denial(s.F))
	})
}

// B804: the keeper waited for them, but status, purge and the revocation of a key did not.
func TestTheHostsOfAnEarlierCodeAreAwaitedThoughTheyAreFewerThanK(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		s.AddHosts(4)
		rig.Stop(s.Keeper, s.Holders[0], s.Spare[0])
		s.RaiseK()
		s.Start(s.Keeper)
		time.Sleep(time.Duration(s.Deadline))
		if r := s.AnyStatus(); !r.AwaitsAdmin {
			t.Errorf("status does not ask for the admin: %q", r.Warnings)
		}
		if _, err := s.ListAbsent(); rpc.CodeOf(err) != rpc.Conflict {
			t.Errorf("asking what is absent gives %v", err)
		}
	})
}

// Release 0f04413 wrote the same record, but for the history.
func TestAnUpgradedCatalogKeepsNotFoundOnlyIfItNeverWentBack(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		upgrade := func() {
			s.EditGeneration(true, func(r *belief.Record) { r.History = belief.Unrecorded })
			s.Keeper.Stop()
			s.Start(s.Keeper)
		}
		upgrade()
		s.AwaitNotFound()
		s.LoseCatalogWithout()
		upgrade()
		s.AwaitCatalogLost()
	})
}

func TestAnUnknownIDIsNotFoundWheneverStatusIsSure(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		s.AwaitNotFound()
		s.Keeper.Stop()
		s.Start(s.Keeper)
		isSure := func() bool {
			status, err := s.Client.Status(s.Context())
			return err == nil && status.Complete
		}
		var broken error
		for end := time.Now().Add(time.Duration(s.Deadline)); broken == nil && time.Now().Before(end); time.Sleep(s.Deadline.Beat() / 4) {
			wasSure := isSure()
			if _, err := s.Client.Stat(s.Context(), client.ContentID{1}); wasSure && isSure() && client.CodeOf(err) != client.NotFound {
				broken = fmt.Errorf("status is sure, but: %w", err)
			}
		}
		knownbug.Shows(t, "B2681", broken)
		s.AwaitNotFound()
	})
}
