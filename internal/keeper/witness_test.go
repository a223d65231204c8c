package keeper_test

import (
	"bytes"
	"context"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// These tests are of the hosts that witness the catalog. A new swarm's seven hosts all do: a write needs four, and belief five.

// stopInTurn gives the keepers time to replace each host, as a witness too.
func (s *swarm) stopInTurn(hosts ...*node) {
	for _, h := range hosts {
		h.stop()
		time.Sleep(2 * s.deadline.Grace())
	}
}

// addWitnesses starts hosts that only witness the catalog, so that a test can stop any others at once and still store (B1582).
// They are chosen because the others now share a region. Those get a machine each, as no store could else be placed.
func (s *swarm) addWitnesses() []*node {
	s.spreadOverOneRegion()
	return s.startFullHosts(s.network.Anyone)
}

// spreadOverOneRegion does so with the hosts that are added later too.
func (s *swarm) spreadOverOneRegion() {
	machine := netip.MustParseAddr("127.7.0.0")
	s.placeHost = func(h *node) {
		machine = machine.Next()
		h.region, h.source, h.addr = "here", machine, netip.AddrPortFrom(machine, 0).String()
	}
	for _, h := range s.hosts {
		h.stop()
		s.placeHost(h)
		s.start(h)
	}
}

// startFullHosts starts enough for a list of witnesses, on a machine each. They are not among s.hosts.
func (s *swarm) startFullHosts(newKey func() *identity.Self) (witnesses []*node) {
	for i := range byte(2*s.code.N - 1) {
		h := s.newHost(newKey())
		h.space, h.region, h.source = 1, "", netip.AddrFrom4([4]byte{127, 9, i, 1})
		h.addr = netip.AddrPortFrom(h.source, 0).String()
		witnesses = append(witnesses, s.start(h))
	}
	time.Sleep(2 * s.deadline.Grace()) // to be chosen, and for every host to hear of it
	return witnesses
}

// addForgetfulWitnesses returns a function that takes them back to this moment, so that they tell of no later write.
func (s *swarm) addForgetfulWitnesses() (forget func()) {
	var restores []func()
	witnesses := s.addWitnesses()
	for _, h := range witnesses {
		restores = append(restores, s.backup(h))
	}
	return func() {
		stop(witnesses...)
		for _, restore := range restores {
			restore()
		}
		s.startEach(witnesses)
	}
}

// awaitEndOfWait is awaitSure for a keeper that has too few witnesses to be sure.
func (s *swarm) awaitEndOfWait() api.SwarmReport {
	s.Helper()
	op, req := rpctest.Client(s.T, s.operator), api.LookupRequest{CIDs: []client.ContentID{{1}}}
	s.await("the wait for hosts to end", func() bool {
		found, err := api.Lookup.Do(s.Context(), op, s.keeper.peer(), req)
		return err == nil && !found[0].Incomplete
	})
	return s.awaitStatus("status to say so", func(r api.SwarmReport) bool { return !r.AwaitsHosts })
}

func (s *swarm) wantNoAcknowledgement() error {
	s.Helper()
	ctx, cancel := context.WithTimeout(s.Context(), time.Duration(s.deadline))
	defer cancel()
	_, err := s.client.Put(ctx, bytes.NewReader(random(10)), 10)
	if client.CodeOf(err) != client.Unavailable {
		s.Fatalf("put: %v", err)
	}
	return err
}

// B55, B900. The write's own hosts go off, and the keeper's disk goes back to a moment before it.
func TestWitnessesShowThatADiskLacksOnlyTheLastWrite(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newPatientSwarm(t)
		s.write(s.name("n"), contents{"a": ""})
		restore := s.backup(s.keeper)
		s.write(s.name("n"), contents{"b": ""})
		away := s.hostsOfVersions()
		stop(s.keeper)
		stop(away[1:]...) // The fourth may be the only witness in reach that saved the mark.
		for _, name := range s.noteFilesOf(away[0]) {
			s.must(away[0].files().Remove(name))
		}
		restore()
		s.start(s.keeper)
		s.awaitStatus("the catalog to count as lost", func(r api.SwarmReport) bool { return r.CatalogLost })
	})
}

// B55. No host that a backup from now would ask could hear of the file.
func TestNothingIsAcknowledgedWithoutTheWitnesses(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		time.Sleep(s.deadline.Grace())
		witnesses := slices.Clone(s.hosts)
		s.addHosts(s.code.N)
		s.awaitGoodHosts()
		stop(witnesses...)
		knownbug.Shows(t, "B1582", s.wantNoAcknowledgement())
		if r := s.awaitWarning("stores wait for them"); r.Storing || r.Complete {
			t.Errorf("status says that stores are taken: %v, and that it is sure: %v", r.Storing, r.Complete)
		}
		if a, err := api.AccountOf.Do(t.Context(), rpctest.Client(t, witnesses[0].self), s.keeper.peer(), api.AccountRequest{}); err != nil || a.Complete {
			t.Errorf("a witness that is needed back is free to go (B1902): %+v, %v", a, err)
		}
		s.startEach(witnesses[:s.code.N])
		s.put(10)
	})
}

func TestNamesGoOnWithoutNMinusKHosts(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		s.write(s.name("n"), contents{"a": ""})
		time.Sleep(s.deadline.Grace())
		stop(s.hostsOfVersions()[s.code.K:]...)
		time.Sleep(s.deadline.HeardLately() + s.deadline.Beat())
		_, err := s.name("n").Snapshot(client.WithoutRetries(t.Context()))
		s.must(err)
		s.write(s.name("n"), contents{"b": ""})
	})
}

// Until its session ends, nobody else pings its hosts.
func TestNamesGoOnWhileTheKeeperOfManyWitnessesIsCutOff(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newPatientSwarm(t)
		others := []*node{s.addKeeper(), s.addKeeper(), s.addKeeper()}
		far := netip.MustParseAddr("127.0.2.1")
		for _, k := range others {
			k.dial = s.dialFrom(far)
			s.moveTo(k, far)
		}
		time.Sleep(s.deadline.Grace())
		s.write(s.name("n"), contents{"a": ""})
		simtest.Network(t).Cut([]netip.Addr{simtest.Loopback}, []netip.Addr{far})
		op, req := rpctest.Client(t, s.operator), api.NameRequest{Name: slot.Name{Owner: s.operator.ID(), Label: "n"}}
		for range 8 {
			time.Sleep(s.deadline.Beat())
			_, err := api.ReadName.Do(t.Context(), op, s.keeper.peer(), req)
			s.must(err)
		}
	})
}

// B1435.
func TestHostsThatLeaveAnEmptySwarmDoNotEndNotFound(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		time.Sleep(s.deadline.Grace())
		for _, h := range s.hosts[:3] {
			h.stop()
			h.leaving = true
			s.start(h)
			s.await("the host to be free to go", func() bool {
				a, err := api.AccountOf.Do(t.Context(), rpctest.Client(t, h.self), s.keeper.peer(), api.AccountRequest{})
				return err == nil && a.Complete && a.Standing == api.Leaving
			})
		}
		stop(s.hosts[:3]...)
		time.Sleep(time.Duration(s.deadline))
		s.awaitNotFound()
	})
}

// B1313. Two holders never return, so the wait does not end. The others go during it.
func TestARestartInARecoveryDoesNotMakeStoresWaitForHostsThatWereReplaced(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		s.addHosts(s.code.N)
		stop(s.keeper)
		stop(s.most...)
		s.loseCatalog()
		s.put(10)
		s.stopInTurn(s.holders...)
		s.restartAndSettle()
		s.put(10)
		s.loseCatalog()
		time.Sleep(time.Duration(s.deadline))
		s.put(10)
	})
}

// B1581. The first keeper's catalog was lost once before, and has run without a break since.
func TestANameThatABackupHasWrittenNeedsAResumeThoughTheCatalogWasLostBefore(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		s.write(s.name("n"), contents{"a": ""})
		cut := s.moveApart()
		s.loseCatalogWithout()
		version := s.resume(1)
		heal := cut()
		first := s.startBackup("127.0.2.1")
		time.Sleep(time.Duration(s.deadline))
		s.resume(version)
		latest := s.write(s.name("n"), contents{"b": ""})
		s.keeper.stop()
		heal()
		first.awaitNeedsResume(fmt.Sprint("highest version found is ", latest))
	})
}

// B1583. The witnesses answer the backup for a moment, too briefly to get its mark. Much later they go over to its side.
func TestABackupStoresNothingUntilItsWitnessesHaveHadItsMarkForAWhile(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newPatientSwarm(t)
		s.awaitWhole(s.put(ownGroup))
		cutFirst, at := s.moveApart(), netip.MustParseAddr("127.0.3.1")
		cutBackup := func() func() {
			return simtest.Network(t).Cut([]netip.Addr{at}, []netip.Addr{netip.MustParseAddr("127.0.2.1")})
		}
		first := s.startBackup(at.String())
		op := s.byHand(s.operator) // since a client may learn the first keeper's address
		s.await("the hosts to answer the backup", func() bool {
			r, err := api.Status.Do(t.Context(), op.c, s.keeper.peer(), rpc.None{})
			return err == nil && !slices.ContainsFunc(r.Hosts, func(h api.HostReport) bool { return h.Standing != api.Good })
		})
		heal := cutBackup()
		time.Sleep(s.deadline.Grace() * 2 / 3)
		cutFirst()
		heal()
		f := s.newFile(1000)
		entry, slots := s.encode(f.data)
		offer := op.offer(api.OfferRequest{Files: []slot.Entry{entry}})
		if op.send(offer, slots, 0, 1, 2, 3); !op.commit(offer).Stored {
			t.Fatal("the file was not stored")
		}
		s.must(first.denial(f))
	})
}
