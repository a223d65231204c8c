package keeper_test

import (
	"io"
	"slices"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// seatOwnHosts has a key copy the file's shelves to n hosts of its own, and write their seats to etcd. The honest
// keeper then signs for those hosts, and has the honest shelves handed over to them.
func (s stored) seatOwnHosts(thief *identity.Self) (own []*node) {
	own = s.writeOwnSeats(thief)
	s.awaitTrash(1, s.holders...)
	return own
}

// writeOwnSeats is the thief's part of [stored.seatOwnHosts].
func (s stored) writeOwnSeats(thief *identity.Self) (own []*node) {
	id := s.shelfOf(s.f, 0).Group
	for i, h := range s.holders {
		s.awaitSealed(h, group.ShelfID{Group: id, Index: i})
	}
	for range s.code.N {
		own = append(own, s.addGuest())
	}
	time.Sleep(s.deadline.Grace())

	rec, nums := group.Record{}, map[identity.ID]group.HostNum{}
	stream, err := s.standIn.Client(simtest.Sockets(s.T, simtest.Loopback)).GetStream(s.Context(), "", clientv3.WithPrefix())
	s.must(err)
	for part := range stream {
		for _, kv := range part.Kvs {
			var h catalog.Host
			if string(kv.Key) == "g"+string(id[:]) {
				s.must(decodeRecord(kv.Value, &rec))
			} else if kv.Key[0] == 'h' {
				s.must(decodeRecord(kv.Value, &h))
				nums[h.Peer.ID] = h.Num
			}
		}
	}
	s.keeper.stop()
	rec.Version++
	for i, h := range own {
		shelf := group.ShelfID{Group: id, Index: i}
		_, err := askAsKeeper(s.swarm, api.OpenShelf, h, identity.Sign(thief, group.Label{Mark: s.markOf(h), Shelf: shelf, Code: s.code, Host: h.self.ID()}))
		s.must(err)
		_, err = askAsKeeper(s.swarm, api.CopySlots, h, api.CopyOrder{Shelf: shelf, Places: s.describe(s.holders[i], shelf).Places, From: s.holders[i].peer()})
		s.must(err)
		rec.Seats[i] = group.Seat{Host: nums[h.self.ID()], Since: rec.Version}
	}
	s.keeper.etcd.SetRunning(true)
	s.putRecord(rec)
	s.start(s.keeper)
	return own
}

func (s *swarm) untrash() {
	order := identity.Sign(s.network.Admin, api.UntrashOrder{Number: 1})
	_, err := api.Untrash.Do(s.Context(), rpctest.Client(s.T, s.network.Admin), s.keeper.peer(), order)
	s.must(err)
}

// One honest host is away until after the order. The thief's hosts may win other seats, as any host may.
func TestSeatsThatAKeyGaveToItsOwnHostsAreDrawnAnewAfterUntrash(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		thief := s.network.Keeper()
		own := s.seatOwnHosts(thief)
		away := s.holders[0]
		away.stop()
		s.remove(thief)
		s.untrash()
		time.Sleep(time.Duration(s.deadline))
		s.start(away)
		time.Sleep(time.Duration(s.deadline))

		holders := s.awaitWhole(s.f)
		for i, h := range holders {
			if h == own[i] {
				t.Errorf("the thief's host still has seat %d", i)
			}
		}
		time.Sleep(time.Duration(s.deadline))
		if now := s.awaitWhole(s.f); !slices.Equal(now, holders) {
			t.Error("the seats go on moving")
		}
	})
}

// No old shelf is left to show that the seats have moved, as when the trash has had its week.
func TestSeatsThatAKeyTookLongBeforeItsRemovalStayWithItsHosts(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		thief := s.network.Keeper()
		own := s.seatOwnHosts(thief)
		stop(s.holders...)
		s.remove(thief)
		s.untrash()
		time.Sleep(time.Duration(s.deadline))
		stop(own...)
		knownbug.Shows(t, "B48", s.client.Get(t.Context(), s.f.cid, io.Discard))
	})
}

// decodeRecord decodes a value of etcd, which ends in a checksum.
func decodeRecord(value []byte, into any) error {
	return codec.Unmarshal(value[:len(value)-len(catalog.WithChecksum("", nil))], into)
}
