package keys_test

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
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestAKeyIsNotRevokedWhileALostCatalogHasSignsOfHostsThatAreAway(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		present int
		tallied bool
	}{"a tally names them": {0, true}, "one shelf of their file is in reach": {1, false}} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := rig.NewStored(t)
			away := s.Holders[c.present:]
			key := s.AwayFromRemoval(away, c.tallied)
			if err := s.CheckRevocable(key); rpc.CodeOf(err) != rpc.Conflict {
				t.Errorf("the check gives %v", err)
			}

			for _, h := range away {
				s.Start(h)
			}
			s.Await("the key to be revocable", func() bool { return s.CheckRevocable(key) == nil })
			s.Revoke(key)
			s.AwaitAllWell(s.F)
		})
	}
}

// Both a restart and a removal replace the tally that the wait went by.
func TestHostsThatALostCatalogAwaitsAreRememberedUntilTheyAreHeard(t *testing.T) {
	t.Parallel()
	for name, then := range map[string]func(s rig.Stored, key identity.ID){
		"through a restart": func(s rig.Stored, _ identity.ID) {
			s.Keeper.Stop()
			s.Start(s.Keeper)
		},
		"through a removal": func(s rig.Stored, key identity.ID) {
			s.Announce(s.Network.Set(4, s.Code, s.Deadline, key))
		},
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := rig.NewStored(t)
			key := s.AwayFromRemoval(s.Holders, true)
			then(s, key)
			time.Sleep(time.Duration(s.Deadline))
			if err := s.CheckRevocable(key); rpc.CodeOf(err) != rpc.Conflict || !strings.Contains(err.Error(), "4 hosts that had seats") {
				t.Errorf("the check gives %v", err)
			}

			for _, h := range s.Holders {
				s.Start(h)
			}
			s.AwaitWhole(s.F)
			time.Sleep(time.Duration(s.Deadline))
			rig.Stop(s.Holders[0], s.Keeper) // That host has been heard, and need not come back again.
			s.Start(s.Keeper)
			s.Await("the key to be revocable", func() bool { return s.CheckRevocable(key) == nil })
		})
	}
}

func TestAFileThatOnlyARevokedKeySignedForIsRepairedIfItsHostsAreInvited(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StoreIn(rig.NewClosedSwarm(t))
		s.RevokeWhileAway()
		s.AwaitWhole(s.F)
		rig.Stop(s.Holders[0])
		s.AwaitWhole(s.F, s.Holders[0])
		s.WantReadNow(s.F)
	})
}

// Nothing tells a guest's shelves from those that a thief labels after the revocation, so their files are not listed.
func TestAFileThatOnlyARevokedKeySignedForIsReadAndWarnedOf(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		s.RevokeWhileAway()
		s.AwaitWarning(s.F.Cid.String())
		s.AwaitFile(s.F)

		time.Sleep(time.Duration(s.Deadline))
		var unrepaired error
		if slices.Contains(s.Swarm.Holders(s.F), nil) {
			unrepaired = errors.New("all the file's hosts are back, and it is neither proved nor repaired")
		}
		knownbug.Shows(t, "B250", unrepaired)
		if r := s.AwaitStatus("a status", rig.AnyReport); r.Files > 0 {
			t.Errorf("the revoked key's labels have listed %d files", r.Files)
		}
		_, err := s.Client.Put(t.Context(), bytes.NewReader(s.F.Data), int64(len(s.F.Data)))
		s.Must(err)
		s.AwaitAllWell(s.F)
	})
}

func TestAFileThatOnlyARevokedKeySignedForIsRepairedOnceTheAdminInvitesItsHosts(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		s.RevokeWhileAway()
		s.AwaitWarning(s.F.Cid.String())
		for _, h := range s.Holders[:s.Code.K] {
			_, err := api.GiveVoucher.Do(t.Context(), rpctest.Client(t, s.Network.Admin), h.Peer(), s.Network.Voucher("existing", h.Self.ID()))
			s.Must(err)
		}
		time.Sleep(2 * time.Duration(s.Deadline))
		rig.Stop(s.Holders[:s.Code.K]...)
		s.AwaitWhole(s.F, s.Holders[:s.Code.K]...)
		s.WantReadNow(s.F)
	})
}
