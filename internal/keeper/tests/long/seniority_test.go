package long_test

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
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// newDayOldSwarm returns a swarm whose hosts each have an address, and that has had a file for a day.
func newDayOldSwarm(t *testing.T) *rig.Swarm {
	s := rig.NewSwarmWith(t, settings.Deadline(3*time.Second))
	for i, h := range s.Hosts {
		s.MoveTo(h, netip.AddrFrom4([4]byte{127, 0, 1, byte(1 + i)}))
	}
	s.Put(rig.OwnGroup)
	time.Sleep(s.Deadline.Day())
	return s
}

// fileTaken stores so many files, and returns an error at the first that depends on the strangers.
func fileTaken(s *rig.Swarm, files int, strangers []*rig.Node) error {
	for range files {
		theirs := slices.DeleteFunc(s.AwaitWhole(s.Put(rig.OwnGroup)), func(h *rig.Node) bool { return !slices.Contains(strangers, h) })
		if len(theirs) > s.Code.N-s.Code.K {
			return fmt.Errorf("new keys hold %d of a file's %d slots", len(theirs), s.Code.N)
		}
	}
	return nil
}

func TestNewKeysTakeNoFileOnAnOpenNetworksFirstDay(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		knownbug.Shows(t, "B44", fileTaken(s, 40, addBoasters(s)))
	})
}

func TestANewlyLeakedInvitationTakesNoFileOfADayOldSwarm(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewClosedSwarm(t)
		s.Put(rig.OwnGroup)
		time.Sleep(s.Deadline.Day())
		for i := range 14 {
			s.MoveTo(s.AddInvited(rig.FirstInvitation), netip.AddrFrom4([4]byte{127, 0, 2, byte(1 + i)}))
		}
		s.AwaitGoodHosts()
		s.Must(fileTaken(s, 8, s.Hosts[7:]))
	})
}

// Anyone may run guests, so a stranger can have old hosts ready before an invitation leaks.
func TestOldGuestsTakeNoFileWithANewlyLeakedInvitation(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StartClosedSwarmOf(t, 4, 4)
		for i := range 4 {
			s.MoveTo(s.AddGuest(), netip.AddrFrom4([4]byte{127, 0, 2, byte(1 + i)}))
		}
		s.AwaitGoodHosts()
		s.Put(rig.OwnGroup)
		time.Sleep(s.Deadline.Day())
		strangers := s.Hosts[4:]
		for _, h := range strangers {
			h.Stop()
			h.Vouchers = h.Vouchers.With(s.Network.Voucher(rig.FirstInvitation, h.Self.ID()))
			s.Start(h)
			s.AwaitInvitation(h, rig.FirstInvitation)
		}
		s.AwaitGoodHosts()
		s.Must(fileTaken(s, 8, strangers))
	})
}

// At first only one honest host is there beside the strangers, to say that it is not a new network's.
func TestNewKeysTakeNoFileAfterALostCatalog(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newDayOldSwarm(t)
		honest := slices.Clone(s.Hosts)
		for !slices.Contains(s.AwaitWhole(s.Put(rig.OwnGroup)), honest[0]) {
		}
		strangers := addBoasters(s)
		time.Sleep(time.Duration(s.Deadline))
		rig.Stop(honest[1:]...)
		s.LoseCatalog()
		time.Sleep(time.Duration(s.Deadline))
		if _, err := s.Client.Put(t.Context(), bytes.NewReader(rig.Random(1000)), 1000); err == nil {
			t.Fatal("a store was taken that only new keys could hold")
		}
		for _, h := range honest[1:] {
			s.Start(h)
		}
		s.AwaitGoodHosts()
		s.Must(fileTaken(s, 8, strangers))
	})
}

func TestAStoreIsRefusedIfOnlyNewKeysHaveRoomForIt(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newDayOldSwarm(t)
		for i := range s.Code.N {
			s.AddHost()
			s.MoveTo(s.Hosts[7+i], netip.AddrFrom4([4]byte{127, 0, 2, byte(1 + i)}))
		}
		for _, h := range s.Hosts[:7] {
			h.Stop()
			h.Memory.Files.SetCapacity(1)
			s.Start(h)
		}
		time.Sleep(3 * s.Deadline.Grace())
		_, err := s.Client.Put(t.Context(), bytes.NewReader(rig.Random(rig.OwnGroup)), rig.OwnGroup)
		if client.CodeOf(err) != client.Busy || !strings.Contains(err.Error(), "new hosts") {
			t.Fatalf("a store that only new keys could take: %v", err)
		}
		s.AwaitWarning("until they have been here for")
	})
}

// Of the seven older hosts, n−k fail every store. The honest ones are too few for a group with only (n−k)/2 newcomers.
func TestOlderHostsThatFailStoresDoNotStopThemBesideNewcomers(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StartSwarmOf(t, 6, 7, settings.Deadline(time.Minute), false)
		for i, h := range s.Hosts {
			s.MoveTo(h, netip.AddrFrom4([4]byte{127, 0, 1, byte(1 + i)}))
		}
		s.Put(rig.OwnGroup)
		time.Sleep(s.Deadline.Day())
		for i, h := range slices.Clone(s.Hosts[:4]) {
			s.AddHost()
			s.MoveTo(s.Hosts[7+i], netip.AddrFrom4([4]byte{127, 0, 2, byte(1 + i)}))
			api.PutSlot.Handle(s.PutFrontOn(h).Server, func(context.Context, rpc.Caller, api.SlotUpload, io.Reader) (rpc.None, error) {
				return rpc.None{}, errors.New("no")
			})
		}
		s.AwaitGoodHosts()
		s.Put(rig.OwnGroup)
		s.Put(1000)
	})
}

// All the older hosts but k−1 are replaced with new ones.
func TestNewHostsReplaceOlderOnesThatAreGoneWithoutTheAdmin(t *testing.T) {
	t.Parallel()
	storeAfter := func(s *rig.Swarm, stop func(...*rig.Node)) error {
		stop(s.HostsBut(s.AwaitWhole(s.Put(rig.OwnGroup))[0])...)
		for i := range s.Code.N {
			s.MoveTo(s.AddGuest(), netip.AddrFrom4([4]byte{127, 0, 2, byte(1 + i)}))
		}
		time.Sleep(2 * time.Duration(s.Deadline))
		_, err := s.Client.Put(s.Context(), bytes.NewReader(rig.Random(rig.OwnGroup)), rig.OwnGroup)
		return err
	}
	simtest.RunNamed(t, "they go in turn", func(t *testing.T) {
		s := newDayOldSwarm(t)
		s.Must(storeAfter(s, s.StopInTurn))
	})
	simtest.RunNamed(t, "they go at once", func(t *testing.T) {
		knownbug.Shows(t, "B1582", storeAfter(newDayOldSwarm(t), rig.Stop))
	})
}

// A group's name has the date on which it was opened, which a stolen key can choose.
func TestAGroupWithAFalseDateStopsNoStore(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarmWith(t, settings.Deadline(3*time.Second))
		s.Put(rig.OwnGroup)
		time.Sleep(time.Duration(s.Deadline))
		away := s.AwaitWhole(s.Put(rig.OwnGroup))[:s.Code.K] // enough to be waited for
		time.Sleep(time.Duration(s.Deadline))
		h, id := s.HostsBut(away...)[0], group.NewID()
		id[len(id)-4]-- // half a year earlier
		_, err := rig.AskAsKeeper(s, api.OpenShelf, h, identity.Sign(s.Keeper.Self, group.Label{
			Mark: s.MarkOf(h), Shelf: group.ShelfID{Group: id}, Code: s.Code, Host: h.Self.ID(), Assigned: true,
		}))
		s.Must(err)
		s.PlantOn(h, group.ShelfID{Group: id}, s.Keeper.Self)
		rig.Stop(away...)
		s.LoseCatalog()
		time.Sleep(2 * time.Duration(s.Deadline))
		_, err = s.Client.Put(t.Context(), bytes.NewReader(rig.Random(1000)), 1000)
		s.Must(err)
	})
}

// addBoasters adds twice as many guests as there are hosts, each with a huge disk, and an address and a region of its own.
func addBoasters(s *rig.Swarm) []*rig.Node {
	honest := len(s.Hosts)
	for i := range 2 * honest {
		h := s.AddGuest()
		h.Stop()
		h.Region = string(rune('a' + i))
		h.Memory.Files.SetCapacity(1 << 50)
		s.MoveTo(h, netip.AddrFrom4([4]byte{127, 0, 2, byte(1 + i)}))
	}
	s.AwaitGoodHosts()
	return s.Hosts[honest:]
}

func TestTwiceAsManyNewKeysLoseNoFileOfADayOldSwarm(t *testing.T) {
	t.Parallel()
	for _, machines := range []int{7, 1} {
		t.Run(fmt.Sprint("honest machines: ", machines), func(t *testing.T) {
			simtest.Run(t, func(t *testing.T) { twiceAsManyNewKeys(t, machines) })
		})
	}
}

func twiceAsManyNewKeys(t *testing.T, honestMachines int) {
	s := rig.NewSwarmWith(t, settings.Deadline(3*time.Second))
	for i, h := range s.Hosts {
		s.MoveTo(h, netip.AddrFrom4([4]byte{127, 0, 1, byte(1 + i%honestMachines)}))
	}
	files := []rig.File{s.Put(1000)}
	time.Sleep(s.Deadline.Day())
	boasters := addBoasters(s)
	time.Sleep(s.Deadline.Grace())
	for range 6 {
		files = append(files, s.Put(rig.OwnGroup))
	}
	s.Hosts[0].Stop() // Its seats are there to be taken too.
	for _, f := range files {
		s.AwaitWhole(f, s.Hosts[0])
	}
	for _, h := range boasters {
		h.Stop()
	}
	for _, f := range files {
		s.AwaitFile(f)
	}
}
