package witnesses_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B55, B900. The write's own hosts go off, and the keeper's disk goes back to a moment before it.
func TestWitnessesShowThatADiskLacksOnlyTheLastWrite(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewPatientSwarm(t)
		s.Write(s.OpenName("n"), rig.Contents{"a": ""})
		restore := s.Backup(s.Keeper)
		s.Write(s.OpenName("n"), rig.Contents{"b": ""})
		away := s.HostsOfVersions()
		rig.Stop(s.Keeper)
		rig.Stop(away[1:]...) // The fourth may be the only witness in reach that saved the mark.
		for _, name := range s.NoteFilesOf(away[0]) {
			s.Must(away[0].Files().Remove(name))
		}
		restore()
		s.Start(s.Keeper)
		s.AwaitStatus("the catalog to count as lost", func(r api.SwarmReport) bool { return r.CatalogLost })
	})
}

// B55. No host that a backup from now would ask could hear of the file.
func TestNothingIsAcknowledgedWithoutTheWitnesses(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		time.Sleep(s.Deadline.Grace())
		witnesses := slices.Clone(s.Hosts)
		s.AddHosts(s.Code.N)
		s.AwaitGoodHosts()
		rig.Stop(witnesses...)
		knownbug.Shows(t, "B1582", s.WantNoAcknowledgement())
		if r := s.AwaitWarning("stores wait for them"); r.Storing || r.Complete {
			t.Errorf("status says that stores are taken: %v, and that it is sure: %v", r.Storing, r.Complete)
		}
		if a, err := api.AccountOf.Do(t.Context(), rpctest.Client(t, witnesses[0].Self), s.Keeper.Peer(), api.AccountRequest{}); err != nil || a.Complete {
			t.Errorf("a witness that is needed back is free to go (B1902): %+v, %v", a, err)
		}
		s.StartEach(witnesses[:s.Code.N])
		s.Put(10)
	})
}

func TestNamesGoOnWithoutNMinusKHosts(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		s.Write(s.OpenName("n"), rig.Contents{"a": ""})
		time.Sleep(s.Deadline.Grace())
		rig.Stop(s.HostsOfVersions()[s.Code.K:]...)
		time.Sleep(s.Deadline.HeardLately() + s.Deadline.Beat())
		_, err := s.OpenName("n").Snapshot(client.WithoutRetries(t.Context()))
		s.Must(err)
		s.Write(s.OpenName("n"), rig.Contents{"b": ""})
	})
}

// Until its session ends, nobody else pings its hosts.
func TestNamesGoOnWhileTheKeeperOfManyWitnessesIsCutOff(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewPatientSwarm(t)
		others := []*rig.Node{s.AddKeeper(), s.AddKeeper(), s.AddKeeper()}
		far := netip.MustParseAddr("127.0.2.1")
		for _, k := range others {
			k.Dial = s.DialFrom(far)
			s.MoveTo(k, far)
		}
		time.Sleep(s.Deadline.Grace())
		s.Write(s.OpenName("n"), rig.Contents{"a": ""})
		simtest.Network(t).Cut([]netip.Addr{simtest.Loopback}, []netip.Addr{far})
		op, req := rpctest.Client(t, s.Operator), api.NameRequest{Name: slot.Name{Owner: s.Operator.ID(), Label: "n"}}
		for range 8 {
			time.Sleep(s.Deadline.Beat())
			_, err := api.ReadName.Do(t.Context(), op, s.Keeper.Peer(), req)
			s.Must(err)
		}
	})
}

// B1435.
func TestHostsThatLeaveAnEmptySwarmDoNotEndNotFound(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		time.Sleep(s.Deadline.Grace())
		for _, h := range s.Hosts[:3] {
			h.Stop()
			h.Leaving = true
			s.Start(h)
			s.Await("the host to be free to go", func() bool {
				a, err := api.AccountOf.Do(t.Context(), rpctest.Client(t, h.Self), s.Keeper.Peer(), api.AccountRequest{})
				return err == nil && a.Complete && a.Standing == api.Leaving
			})
		}
		rig.Stop(s.Hosts[:3]...)
		time.Sleep(time.Duration(s.Deadline))
		s.AwaitNotFound()
	})
}

// B1313. Two holders never return, so the wait does not end. The others go during it.
func TestARestartInARecoveryDoesNotMakeStoresWaitForHostsThatWereReplaced(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		s.AddHosts(s.Code.N)
		rig.Stop(s.Keeper)
		rig.Stop(s.Most...)
		s.LoseCatalog()
		s.Put(10)
		s.StopInTurn(s.Holders...)
		s.RestartAndSettle()
		s.Put(10)
		s.LoseCatalog()
		time.Sleep(time.Duration(s.Deadline))
		s.Put(10)
	})
}

// B1581. The first keeper's catalog was lost once before, and has run without a break since.
func TestANameThatABackupHasWrittenNeedsAResumeThoughTheCatalogWasLostBefore(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		s.Write(s.OpenName("n"), rig.Contents{"a": ""})
		cut := s.MoveApart()
		s.LoseCatalogWithout()
		version := s.Resume(1)
		heal := cut()
		first := s.StartBackup("127.0.2.1")
		time.Sleep(time.Duration(s.Deadline))
		s.Resume(version)
		latest := s.Write(s.OpenName("n"), rig.Contents{"b": ""})
		s.Keeper.Stop()
		heal()
		first.AwaitNeedsResume(fmt.Sprint("highest version found is ", latest))
	})
}

// B1583. The witnesses answer the backup for a moment, too briefly to get its mark. Much later they go over to its side.
func TestABackupStoresNothingUntilItsWitnessesHaveHadItsMarkForAWhile(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewPatientSwarm(t)
		s.AwaitWhole(s.Put(rig.OwnGroup))
		cutFirst, at := s.MoveApart(), netip.MustParseAddr("127.0.3.1")
		cutBackup := func() func() {
			return simtest.Network(t).Cut([]netip.Addr{at}, []netip.Addr{netip.MustParseAddr("127.0.2.1")})
		}
		first := s.StartBackup(at.String())
		op := s.ByHand(s.Operator) // since a client may learn the first keeper's address
		s.Await("the hosts to answer the backup", func() bool {
			r, err := api.Status.Do(t.Context(), op.C, s.Keeper.Peer(), rpc.None{})
			return err == nil && !slices.ContainsFunc(r.Hosts, func(h api.HostReport) bool { return h.Standing != api.Good })
		})
		heal := cutBackup()
		time.Sleep(s.Deadline.Grace() * 2 / 3)
		cutFirst()
		heal()
		f := s.NewFile(1000)
		entry, slots := s.Encode(f.Data)
		offer := op.Offer(api.OfferRequest{Files: []slot.Entry{entry}})
		if op.Send(offer, slots, 0, 1, 2, 3); !op.Commit(offer).Stored {
			t.Fatal("the file was not stored")
		}
		s.Must(first.Denial(f))
	})
}
