package terms_test

import (
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum/quorumtest"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B5031. These tests are of what is said about temporary files.

func TestACopyUnderALongerTermDoesNotMakeAnEndALoss(t *testing.T) {
	t.Parallel()
	for name, size := range map[string]int{"whole": 3000, "in parts": 2*rig.TestPart + 1} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			network := rpctest.NewNetwork()
			network.PartSize = rig.TestPart
			network.Terms, _ = settings.ParseTerms("2m", "7d")
			s := expiring{rig.StartSwarmIn(t, network, 4, 5, quorumtest.Deadline, false), network.Terms[0]}
			f := rig.LargeFile(size)
			brief := storeTwin(s.Swarm, f, s.term)
			longer := storeTwin(s.Swarm, f, network.Terms[1])
			s.pass(1.4)
			s.Must(verifyTwin(s.Swarm, longer))
			if err := verifyTwin(s.Swarm, brief); !errors.Is(err, client.ErrExpired) {
				t.Errorf("verify: %v", err)
			}
			if _, err := s.Client.StatStored(s.Context(), brief); !errors.Is(err, client.ErrExpired) {
				t.Errorf("stat: %v", err)
			}
		})
	}
}

func TestAHostThatComesBackAsItsKeeperRestartsBringsNothingBack(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newExpiring(t)
		f := s.keep(rig.Random(rig.OwnGroup))
		holders, _, _ := s.AwaitIndexed(f)
		holders[0].Stop()
		if s.pass(3); s.keys('g') > 0 {
			t.Fatal("the record has not been deleted")
		}
		s.Keeper.Stop()
		s.Start(holders[0])
		s.Start(s.Keeper)
		s.pass(0.3)
		err := s.Client.Get(s.Context(), f.Cid, io.Discard)
		if s.wantOnly(0, 0); client.CodeOf(err) != client.NotFound || !strings.Contains(err.Error(), "for good") {
			t.Errorf("a read gives %v", err)
		}
	})
}

func TestAFileThatIsLargerThanTheAllowanceIsNotToldToWait(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newExpiring(t)
		s.Client = s.ClientOf(s.Network.Admin.Issue(identity.Operator, identity.Grant{Name: "small", Quota: 300_000}))
		_, err := s.tryFor(rig.Random(100_000), s.term)
		if client.CodeOf(err) != client.Denied || strings.Contains(err.Error(), "wait") {
			t.Errorf("the store got %v", err)
		}
	})
}

// B5124
func TestAGroupThatOnlyLooksLostRaisesNoAlert(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newExpiring(t)
		s.Put(1000)
		holders, _, _ := s.AwaitIndexed(s.keep(rig.Random(rig.OwnGroup)))
		holders[0].Stop()
		s.pass(2)
		s.LoseCatalogWithout(holders[0])
		s.Start(holders[0])
		s.AwaitStatus("the file to be counted apart", func(r api.SwarmReport) bool { return r.FilesPastTerm == 1 && r.SlotsLost == 0 && r.Complete })
		s.pass(0.2)
		o, err := api.Overview.Do(s.Context(), rpctest.Client(t, s.Operator), s.Keeper.Peer(), rpc.None{})
		if s.Must(err); o.Report.FilesPastTerm != 1 || o.Unreadable != 0 || o.Now.Lost != 0 || o.Now.Oldest != 0 {
			t.Errorf("%d files are past their term, %d are unreadable, and the backlog is %+v", o.Report.FilesPastTerm, o.Unreadable, o.Now)
		}
	})
}
