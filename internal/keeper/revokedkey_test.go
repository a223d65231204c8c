package keeper_test

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// These tests are of a keeper's key that is revoked while a lost catalog has yet to hear the shelves that it signed.

// awayFromRemoval has a key sign the file's shelves. Some of their hosts are then off while it is
// removed and the catalog is lost. If no tally is to name them, the catalog is lost again.
func (s stored) awayFromRemoval(away []*node, tallied bool) (key identity.ID) {
	thief := s.network.Keeper()
	s.signAgain(thief)
	stop(away...)
	s.removeKey(thief, away...)
	s.loseCatalogWithout(away...)
	if !tallied {
		time.Sleep(s.deadline.Grace()) // for the hosts in reach to be given a new tally
		s.loseCatalogWithout()
	}
	time.Sleep(time.Duration(s.deadline))
	return thief.ID()
}

func (s *swarm) checkRevocable(key identity.ID) error {
	_, err := api.CheckRevocable.Do(s.Context(), rpctest.Client(s.T, s.network.Admin), s.keeper.peer(), key)
	return err
}

func TestAKeyIsNotRevokedWhileALostCatalogHasSignsOfHostsThatAreAway(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		present int
		tallied bool
	}{"a tally names them": {0, true}, "one shelf of their file is in reach": {1, false}} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := newStored(t)
			away := s.holders[c.present:]
			key := s.awayFromRemoval(away, c.tallied)
			if err := s.checkRevocable(key); rpc.CodeOf(err) != rpc.Conflict {
				t.Errorf("the check gives %v", err)
			}

			for _, h := range away {
				s.start(h)
			}
			s.await("the key to be revocable", func() bool { return s.checkRevocable(key) == nil })
			s.revoke(key)
			s.awaitAllWell(s.f)
		})
	}
}

// Both a restart and a removal replace the tally that the wait went by.
func TestHostsThatALostCatalogAwaitsAreRememberedUntilTheyAreHeard(t *testing.T) {
	t.Parallel()
	for name, then := range map[string]func(s stored, key identity.ID){
		"through a restart": func(s stored, _ identity.ID) {
			s.keeper.stop()
			s.start(s.keeper)
		},
		"through a removal": func(s stored, key identity.ID) {
			s.announce(s.network.Set(4, s.code, s.deadline, key))
		},
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := newStored(t)
			key := s.awayFromRemoval(s.holders, true)
			then(s, key)
			time.Sleep(time.Duration(s.deadline))
			if err := s.checkRevocable(key); rpc.CodeOf(err) != rpc.Conflict || !strings.Contains(err.Error(), "4 hosts that had seats") {
				t.Errorf("the check gives %v", err)
			}

			for _, h := range s.holders {
				s.start(h)
			}
			s.awaitWhole(s.f)
			time.Sleep(time.Duration(s.deadline))
			stop(s.holders[0], s.keeper) // That host has been heard, and need not come back again.
			s.start(s.keeper)
			s.await("the key to be revocable", func() bool { return s.checkRevocable(key) == nil })
		})
	}
}

func TestAFileThatOnlyARevokedKeySignedForIsRepairedIfItsHostsAreInvited(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := storeIn(newClosedSwarm(t))
		s.revokeWhileAway()
		s.awaitWhole(s.f)
		stop(s.holders[0])
		s.awaitWhole(s.f, s.holders[0])
		s.wantReadNow(s.f)
	})
}

// revokeWhileAway revokes the only key that signed for the file, while no keeper knows of its hosts. They then come back.
func (s stored) revokeWhileAway() {
	key := s.awayFromRemoval(s.holders, false)
	s.must(s.checkRevocable(key))
	s.revoke(key)
	for _, h := range s.holders {
		s.start(h)
	}
}

// Nothing tells a guest's shelves from those that a thief labels after the revocation, so their files are not listed.
func TestAFileThatOnlyARevokedKeySignedForIsReadAndWarnedOf(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		s.revokeWhileAway()
		s.awaitWarning(s.f.cid.String())
		s.awaitFile(s.f)

		time.Sleep(time.Duration(s.deadline))
		var unrepaired error
		if slices.Contains(s.swarm.holders(s.f), nil) {
			unrepaired = errors.New("all the file's hosts are back, and it is neither proved nor repaired")
		}
		knownbug.Shows(t, "B250", unrepaired)
		if r := s.awaitStatus("a status", anyReport); r.Files > 0 {
			t.Errorf("the revoked key's labels have listed %d files", r.Files)
		}
		_, err := s.client.Put(t.Context(), bytes.NewReader(s.f.data), int64(len(s.f.data)))
		s.must(err)
		s.awaitAllWell(s.f)
	})
}

func TestAFileThatOnlyARevokedKeySignedForIsRepairedOnceTheAdminInvitesItsHosts(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		s.revokeWhileAway()
		s.awaitWarning(s.f.cid.String())
		for _, h := range s.holders[:s.code.K] {
			_, err := api.GiveVoucher.Do(t.Context(), rpctest.Client(t, s.network.Admin), h.peer(), s.network.Voucher("existing", h.self.ID()))
			s.must(err)
		}
		time.Sleep(2 * time.Duration(s.deadline))
		stop(s.holders[:s.code.K]...)
		s.awaitWhole(s.f, s.holders[:s.code.K]...)
		s.wantReadNow(s.f)
	})
}
