package keeper_test

import (
	"context"
	"errors"
	"io"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/belief"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum/quorumtest"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/disk/disktest"
)

// These tests are of the rule that only a catalog that was never lost says not_found.

func (s *swarm) tryEndWait(req api.EndWaitRequest) (api.WaitEnded, error) {
	return api.EndWait.Do(s.Context(), rpctest.Client(s.T, s.network.Admin), s.keeper.peer(), req)
}

func TestAMissAfterALossHasItsOwnCauseAndIsNotRetried(t *testing.T) {
	t.Parallel()
	for name, twoKeepers := range map[string]bool{"one keeper": false, "two keepers": true} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := newStored(t)
			s.loseCatalog()
			if s.awaitSure(); twoKeepers {
				s.client = s.clientOf(s.operator, s.addKeeper().peer())
			}
			s.awaitCatalogLost() // with no admin

			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			defer cancel()
			began, unknown := time.Now(), client.ContentID{1}
			_, statErr := s.client.Stat(ctx, unknown)
			verdicts := slices.Collect(s.client.Verify(ctx, []client.Stored{{CID: unknown}}, client.ProofsAndSample))
			for call, err := range map[string]error{"stat": statErr, "verify": verdicts[0].Err, "get": s.client.Get(ctx, unknown, io.Discard)} {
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
		s := newStored(t)
		stop(s.holders...)
		s.loseCatalog()
		if ended := s.sendEndWait(api.EndWaitRequest{NewNetwork: true, AcceptLoss: true}); ended.Founded || !ended.CatalogLost {
			t.Errorf("an old copy of the admin's folder is told %+v", ended)
		}
		s.must(s.denial(s.f))
	})
}

// The keeper is put back from the folder that init made, and nothing in its reach shows a loss.
func TestAnEmptyCatalogOfAnOldNetworkIsNotFounded(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		stop(s.hosts...)
		s.loseCatalog()
		for range s.code.K {
			s.addHost()
		}
		s.awaitSure()
		if _, err := s.tryEndWait(api.EndWaitRequest{}); !errors.Is(err, api.ErrWouldLoseCatalog) {
			t.Errorf("end-wait gives %v", err)
		}
		s.endWait()
		s.must(s.denial(s.f))
		s.awaitCatalogLost()
	})
}

func TestEndWaitChangesNothingUntilTheAdminAcceptsTheLoss(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		stop(s.keeper)
		stop(s.holders...)
		s.start(s.keeper)
		s.awaitWarning("end-wait --yes")
		time.Sleep(time.Duration(s.deadline))
		for _, req := range []api.EndWaitRequest{{}, {NewNetwork: true}} {
			if _, err := s.tryEndWait(req); !errors.Is(err, api.ErrWouldLoseCatalog) {
				t.Errorf("%+v gives %v", req, err)
			}
		}
		for _, h := range s.holders {
			s.start(h)
		}
		s.awaitNotFound()
	})
}

// B869.
func TestGuestsThatLeaveAtARestartDoNotEndNotFound(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := startClosedSwarmOf(t, 4, 3)
		guests := []*node{s.addGuest(), s.addGuest()}
		s.awaitGoodHosts()
		f := s.put(1000)
		s.addHost()
		time.Sleep(time.Duration(s.deadline))
		s.awaitNotFound()
		stop(s.keeper)
		stop(guests...)
		s.start(s.keeper)
		s.awaitWhole(f, guests...)
		s.awaitNotFound()
	})
}

// With only the first hosts back, the backup would see what the keeper sees in the test above, and deny the file.
func TestAFileOfWhichOnlyAbsentGuestsCouldTellIsNotAcknowledged(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := startClosedSwarmOf(t, 4, 3)
		known := slices.Clone(s.hosts)
		s.addGuest()
		s.addGuest()
		s.awaitGoodHosts()
		s.put(1000)
		time.Sleep(time.Duration(s.deadline))
		s.awaitNotFound()
		stop(known...)
		s.backup(s.keeper)
		s.addHosts(len(known))
		time.Sleep(s.deadline.Grace())
		s.wantNoAcknowledgement()
	})
}

func TestEndWaitAfterAPlainRestartLosesNothing(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newPatientSwarm(t)
		s.keeper.stop()
		s.start(s.keeper)
		s.awaitSure()
		if ended, err := s.tryEndWait(api.EndWaitRequest{AcceptLoss: true}); err != nil || !ended.Resuming || ended.CatalogLost {
			t.Errorf("end-wait gives %+v, %v", ended, err)
		}
		s.awaitNotFound()
	})
}

// Over k hosts leave for good while the keeper is down, but they have under a tenth of the seats.
func TestARestartDuringChurnIsNoLoss(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const n = 32
		s := startSwarmOf(t, n, n, quorumtest.Deadline, false)
		holders := s.awaitWhole(s.put(1000))
		stop(s.keeper)
		stop(holders[:s.code.K+1]...)
		s.start(s.keeper)
		s.awaitNotFound()
		if r := s.awaitSure(); r.CatalogLost || warns(r, "end-wait") {
			t.Errorf("catalog_lost is %v, and status warns %q", r.CatalogLost, r.Warnings)
		}
	})
}

// raiseK signs a set with a larger k, for the keeper's next start.
func (s *swarm) raiseK() {
	set, err := s.set.Open(s.network.Admin.Network())
	s.must(err)
	code, err := erasure.NewCode(erasure.ReedSolomon, 5, 8)
	s.must(err)
	set.Number, set.EarlierCodes, set.Code = set.Number+1, []erasure.Code{s.code}, code
	s.set, s.code = identity.SignSet(s.network.Admin, set), code
}

// B804: the file's four hosts are fewer than the new k.
func TestAFileOfAnEarlierCodeIsNotDeniedWhileItsHostsCannotReadIt(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := stored{swarm: newSwarm(t)}
		s.addHosts(8)
		restore := s.backup(s.keeper)
		s.f = s.put(ownGroup)
		s.holders = s.awaitWhole(s.f)
		stop(s.holders...)
		stop(s.keeper)
		restore()
		s.raiseK()
		s.keeper.restored = true
		s.start(s.keeper)
		time.Sleep(time.Duration(s.deadline))
		s.endWait()
		for _, h := range s.holders {
			s.start(h)
			h.memory.files.SetHook(func(op disktest.Op) error {
				if op == disktest.Read {
					return syscall.EIO
				}
				return nil
			})
		}
		s.must(s.denial(s.f))
	})
}

// B804: the keeper waited for them, but status, purge and the revocation of a key did not.
func TestTheHostsOfAnEarlierCodeAreAwaitedThoughTheyAreFewerThanK(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		s.addHosts(4)
		stop(s.keeper, s.holders[0], s.spare[0])
		s.raiseK()
		s.start(s.keeper)
		time.Sleep(time.Duration(s.deadline))
		if r := s.anyStatus(); !r.AwaitsAdmin {
			t.Errorf("status does not ask for the admin: %q", r.Warnings)
		}
		if _, err := s.listAbsent(); rpc.CodeOf(err) != rpc.Conflict {
			t.Errorf("asking what is absent gives %v", err)
		}
	})
}

// Release 0f04413 wrote the same record, but for the history.
func TestAnUpgradedCatalogKeepsNotFoundOnlyIfItNeverWentBack(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		upgrade := func() {
			s.editGeneration(true, func(r *belief.Record) { r.History = belief.Unrecorded })
			s.keeper.stop()
			s.start(s.keeper)
		}
		upgrade()
		s.awaitNotFound()
		s.loseCatalogWithout()
		upgrade()
		s.awaitCatalogLost()
	})
}
