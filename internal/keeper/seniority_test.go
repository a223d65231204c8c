package keeper_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// newDayOldSwarm returns a swarm whose hosts each have an address, and that has had a file for a day.
func newDayOldSwarm(t *testing.T) *swarm {
	s := newSwarmWith(t, settings.Deadline(3*time.Second))
	for i, h := range s.hosts {
		s.moveTo(h, netip.AddrFrom4([4]byte{127, 0, 1, byte(1 + i)}))
	}
	s.put(ownGroup)
	time.Sleep(s.deadline.Day())
	return s
}

// fileTaken stores so many files, and returns an error at the first that depends on the strangers.
func (s *swarm) fileTaken(files int, strangers []*node) error {
	for range files {
		theirs := slices.DeleteFunc(s.awaitWhole(s.put(ownGroup)), func(h *node) bool { return !slices.Contains(strangers, h) })
		if len(theirs) > s.code.N-s.code.K {
			return fmt.Errorf("new keys hold %d of a file's %d slots", len(theirs), s.code.N)
		}
	}
	return nil
}

func TestNewKeysTakeNoFileOnAnOpenNetworksFirstDay(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		knownbug.Shows(t, "B44", s.fileTaken(40, s.addBoasters()))
	})
}

func TestANewlyLeakedInvitationTakesNoFileOfADayOldSwarm(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newClosedSwarm(t)
		s.put(ownGroup)
		time.Sleep(s.deadline.Day())
		for i := range 14 {
			s.moveTo(s.addInvited(firstInvitation), netip.AddrFrom4([4]byte{127, 0, 2, byte(1 + i)}))
		}
		s.awaitGoodHosts()
		s.must(s.fileTaken(8, s.hosts[7:]))
	})
}

// Anyone may run guests, so a stranger can have old hosts ready before an invitation leaks.
func TestOldGuestsTakeNoFileWithANewlyLeakedInvitation(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := startClosedSwarmOf(t, 4, 4)
		for i := range 4 {
			s.moveTo(s.addGuest(), netip.AddrFrom4([4]byte{127, 0, 2, byte(1 + i)}))
		}
		s.awaitGoodHosts()
		s.put(ownGroup)
		time.Sleep(s.deadline.Day())
		strangers := s.hosts[4:]
		for _, h := range strangers {
			h.stop()
			h.vouchers = h.vouchers.With(s.network.Voucher(firstInvitation, h.self.ID()))
			s.start(h)
			s.awaitInvitation(h, firstInvitation)
		}
		s.awaitGoodHosts()
		s.must(s.fileTaken(8, strangers))
	})
}

// B2130. By a date, all hosts would be old once the keeper is back.
func TestNewKeysDoNotAgeWhileNoKeeperRuns(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newDayOldSwarm(t)
		time.Sleep(time.Duration(s.deadline)) // A restart loses the clock's last step.
		strangers := s.addBoasters()
		stop(s.keeper)
		time.Sleep(s.deadline.Day())
		s.start(s.keeper)
		s.awaitGoodHosts()
		s.must(s.fileTaken(8, strangers))
	})
}

// At first only one honest host is there beside the strangers, to say that it is not a new network's.
func TestNewKeysTakeNoFileAfterALostCatalog(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newDayOldSwarm(t)
		honest := slices.Clone(s.hosts)
		for !slices.Contains(s.awaitWhole(s.put(ownGroup)), honest[0]) {
		}
		strangers := s.addBoasters()
		time.Sleep(time.Duration(s.deadline))
		stop(honest[1:]...)
		s.loseCatalog()
		time.Sleep(time.Duration(s.deadline))
		if _, err := s.client.Put(t.Context(), bytes.NewReader(random(1000)), 1000); err == nil {
			t.Fatal("a store was taken that only new keys could hold")
		}
		for _, h := range honest[1:] {
			s.start(h)
		}
		s.awaitGoodHosts()
		s.must(s.fileTaken(8, strangers))
	})
}

func TestAStoreIsRefusedIfOnlyNewKeysHaveRoomForIt(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newDayOldSwarm(t)
		for i := range s.code.N {
			s.addHost()
			s.moveTo(s.hosts[7+i], netip.AddrFrom4([4]byte{127, 0, 2, byte(1 + i)}))
		}
		for _, h := range s.hosts[:7] {
			h.stop()
			h.memory.files.SetCapacity(1)
			s.start(h)
		}
		time.Sleep(3 * s.deadline.Grace())
		_, err := s.client.Put(t.Context(), bytes.NewReader(random(ownGroup)), ownGroup)
		if client.CodeOf(err) != client.Busy || !strings.Contains(err.Error(), "new hosts") {
			t.Fatalf("a store that only new keys could take: %v", err)
		}
		s.awaitWarning("until they have been here for")
	})
}

// Of the seven older hosts, n−k fail every store. The honest ones are too few for a group with only (n−k)/2 newcomers.
func TestOlderHostsThatFailStoresDoNotStopThemBesideNewcomers(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := startSwarmOf(t, 6, 7, settings.Deadline(time.Minute), false)
		for i, h := range s.hosts {
			s.moveTo(h, netip.AddrFrom4([4]byte{127, 0, 1, byte(1 + i)}))
		}
		s.put(ownGroup)
		time.Sleep(s.deadline.Day())
		for i, h := range slices.Clone(s.hosts[:4]) {
			s.addHost()
			s.moveTo(s.hosts[7+i], netip.AddrFrom4([4]byte{127, 0, 2, byte(1 + i)}))
			api.PutSlot.Handle(s.putFrontOn(h).Server, func(context.Context, rpc.Caller, api.SlotUpload, io.Reader) (rpc.None, error) {
				return rpc.None{}, errors.New("no")
			})
		}
		s.awaitGoodHosts()
		s.put(ownGroup)
		s.put(1000)
	})
}

// All the older hosts but k−1 are replaced with new ones.
func TestNewHostsReplaceOlderOnesThatAreGoneWithoutTheAdmin(t *testing.T) {
	t.Parallel()
	storeAfter := func(s *swarm, stop func(...*node)) error {
		stop(s.hostsBut(s.awaitWhole(s.put(ownGroup))[0])...)
		for i := range s.code.N {
			s.moveTo(s.addGuest(), netip.AddrFrom4([4]byte{127, 0, 2, byte(1 + i)}))
		}
		time.Sleep(2 * time.Duration(s.deadline))
		_, err := s.client.Put(s.Context(), bytes.NewReader(random(ownGroup)), ownGroup)
		return err
	}
	simtest.RunNamed(t, "they go in turn", func(t *testing.T) {
		s := newDayOldSwarm(t)
		s.must(storeAfter(s, s.stopInTurn))
	})
	simtest.RunNamed(t, "they go at once", func(t *testing.T) {
		knownbug.Shows(t, "B1582", storeAfter(newDayOldSwarm(t), stop))
	})
}

// A group's name has the date on which it was opened, which a stolen key can choose.
func TestAGroupWithAFalseDateStopsNoStore(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmWith(t, settings.Deadline(3*time.Second))
		s.put(ownGroup)
		time.Sleep(time.Duration(s.deadline))
		away := s.awaitWhole(s.put(ownGroup))[:s.code.K] // enough to be waited for
		time.Sleep(time.Duration(s.deadline))
		h, id := s.hostsBut(away...)[0], group.NewID()
		id[len(id)-4]-- // half a year earlier
		_, err := askAsKeeper(s, api.OpenShelf, h, identity.Sign(s.keeper.self, group.Label{
			Mark: s.markOf(h), Shelf: group.ShelfID{Group: id}, Code: s.code, Host: h.self.ID(), Assigned: true,
		}))
		s.must(err)
		s.plantOn(h, group.ShelfID{Group: id}, s.keeper.self)
		stop(away...)
		s.loseCatalog()
		time.Sleep(2 * time.Duration(s.deadline))
		_, err = s.client.Put(t.Context(), bytes.NewReader(random(1000)), 1000)
		s.must(err)
	})
}
