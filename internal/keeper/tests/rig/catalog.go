package rig

import (
	"bytes"
	"context"
	"hash/crc32"
	"sync/atomic"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/rogue"
	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper"
	"github.com/ferrowood/holdfast/internal/keeper/belief"
	"github.com/ferrowood/holdfast/internal/keeper/belief/belieftest"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"go.etcd.io/etcd/client/v3"
)

// These tests are of what a stolen key puts in the catalog before it is removed.

func (s *Swarm) ListAbsent(junk ...slot.ContentID) (plan api.Absent, err error) {
	return api.ListAbsent.Do(s.Context(), rpctest.Client(s.T, s.Network.Admin), s.Keeper.Peer(), api.AbsentRequest{Junk: junk})
}

func (s *Swarm) TryToStrike(order api.Strike) error {
	_, err := api.OrderStrike.Do(s.Context(), rpctest.Client(s.T, s.Network.Admin), s.Keeper.Peer(), identity.Sign(s.Network.Admin, order))
	return err
}

// StrikeAbsent waits until so many files are absent, and strikes them out.
func (s *Swarm) StrikeAbsent(want int) {
	s.Helper()
	var plan api.Absent
	s.Await("the junk to be found absent", func() bool {
		time.Sleep(s.Deadline.Beat())
		plan, _ = s.ListAbsent()
		files := 0
		for _, item := range plan.Items {
			files += len(item.Files)
		}
		return files == want
	})
	for _, item := range plan.Items {
		s.Must(s.TryToStrike(item))
	}
}

// PutRecord writes a group's record to etcd, as any keeper's key can.
func (s *Swarm) PutRecord(rec group.Record) {
	key := "g" + string(rec.ID[:])
	etcd := s.StandIn.Client(simtest.Sockets(s.T, simtest.Loopback))
	s.Await("etcd to take the record", func() bool {
		_, err := etcd.Txn(s.Context()).Then(clientv3.OpPut(key, catalog.WithChecksum(key, codec.MustMarshal(rec)))).Commit()
		return err == nil
	})
}

// EditGeneration changes the generation's record in etcd, as any keeper's key can.
// With asReleased, it leaves the record with no format, as the releases up to ba470c3f did.
func (s *Swarm) EditGeneration(asReleased bool, change func(*belief.Record)) {
	const key = "n"
	var record struct {
		Generation belief.Generation `cbor:"1,keyasint"`
		Cluster    uint64            `cbor:"2,keyasint"`
		Format     uint              `cbor:"-1,keyasint,omitempty"`
	}
	etcd := s.StandIn.Client(simtest.Sockets(s.T, simtest.Loopback))
	chunks, err := etcd.GetStream(s.Context(), key)
	s.Must(err)
	got, err := clientv3.GetStreamToGetResponse(chunks)
	s.Must(err)
	var value []byte
	for _, kv := range got.Kvs { // The stand-in for etcd returns every key.
		if string(kv.Key) == key {
			value = kv.Value
		}
	}
	s.Must(codec.Unmarshal(value[:len(value)-4], &record)) // without its checksum
	if belieftest.Edit(&record.Generation, change); asReleased {
		record.Format = 0
	}
	_, err = etcd.Txn(s.Context()).Then(clientv3.OpPut(key, catalog.WithChecksum(key, codec.MustMarshal(record)))).Commit()
	s.Must(err)
}

// SlowWrites delays and counts the writes of groups' records, which travel as transactions inside one.
type SlowWrites struct {
	catalog.Store
	delay time.Duration
	Count atomic.Int64
}

type slowWritesTxn struct {
	clientv3.Txn
	store *SlowWrites
}

func (s *SlowWrites) Txn(ctx context.Context) clientv3.Txn { return slowWritesTxn{s.Store.Txn(ctx), s} }

func (t slowWritesTxn) If(conditions ...clientv3.Cmp) clientv3.Txn {
	return slowWritesTxn{t.Txn.If(conditions...), t.store}
}

func (t slowWritesTxn) Then(ops ...clientv3.Op) clientv3.Txn {
	if len(ops) > 0 && ops[0].IsTxn() {
		time.Sleep(t.store.delay)
	}
	return slowWritesTxn{t.Txn.Then(ops...), t.store}
}

func (t slowWritesTxn) Commit() (*clientv3.TxnResponse, error) {
	reply, err := t.Txn.Commit()
	if err != nil {
		return nil, err
	}
	for _, outcome := range reply.Responses {
		if outcome.GetResponseTxn().GetSucceeded() {
			t.store.Count.Add(1)
		}
	}
	return reply, nil
}

func (s *Swarm) RestartWithSlowWrites(shelfSize int64, erased bool) *SlowWrites {
	k, writes := s.Keeper, &SlowWrites{}
	if k.Stop(); erased {
		s.Erase(k)
		writes.delay = 2 * time.Second
	}
	k.Configure = func(cfg *keeper.Config) { writes.Store, cfg.Etcd, cfg.Settings.ShelfSize = cfg.Etcd, writes, shelfSize }
	s.Start(k)
	return writes
}

// These tests are of a catalog that is wrong about a group whose hosts are all sound.

// AwaitIndexed waits until a file's group is sealed on every shelf, and returns its list.
func (s *Swarm) AwaitIndexed(f File) (holders []*Node, id group.ID, list group.List) {
	holders, id = s.AwaitWhole(f), s.ShelfOf(f, 0).Group
	for i, h := range holders {
		s.AwaitSealed(h, group.ShelfID{Group: id, Index: i})
	}
	time.Sleep(s.Deadline.Grace()) // for the keeper to record that
	return holders, id, s.Describe(holders[0], group.ShelfID{Group: id}).Places
}

// LengthenList is [stored.AddJunk] for any rows.
func (s Stored) LengthenList(lengthen func(thief *identity.Self, list group.List) group.List) {
	h, id, thief := s.Holders[1], s.ShelfOf(s.F, 1), s.Network.Keeper()
	s.AwaitSealed(h, id)
	time.Sleep(s.Deadline.Grace()) // for the group to be indexed
	list, mark := lengthen(thief, s.Describe(h, id).Places), s.MarkOf(h)
	mark.Revision += 1000
	seal := identity.Sign(thief, group.Seal{Mark: mark, Group: id.Group, Contents: list.Contents()})
	_, err := AskAsKeeper(s.Swarm, api.SealShelf, h, api.SealOrder{Index: 1, Seal: seal, List: list.Encode()})
	s.Must(err)
	h.Stop()
	s.Start(h) // which brings its inventory forward
	s.AwaitStatus("the junk to be listed", func(r api.SwarmReport) bool { return r.Files == int64(len(list)) })
	s.Remove(thief)
	s.Holders[0].Stop()
}

func (s *Swarm) ShelfOf(f File, index int) group.ShelfID {
	found, err := api.Lookup.Do(s.Context(), rpctest.Client(s.T, s.Operator), s.Keeper.Peer(), api.LookupRequest{CIDs: []client.ContentID{f.Cid}})
	s.Must(err)
	return group.ShelfID{Group: found[0].Locations[0].Group, Index: index}
}

// SeatOwnHosts has a key copy the file's shelves to n hosts of its own, and write their seats to etcd. The honest
// keeper then signs for those hosts, and has the honest shelves handed over to them.
func (s Stored) SeatOwnHosts(thief *identity.Self) (own []*Node) {
	own = s.WriteOwnSeats(thief)
	s.AwaitTrash(1, s.Holders...)
	return own
}

// WriteOwnSeats is the thief's part of [stored.SeatOwnHosts].
func (s Stored) WriteOwnSeats(thief *identity.Self) (own []*Node) {
	id := s.ShelfOf(s.F, 0).Group
	for i, h := range s.Holders {
		s.AwaitSealed(h, group.ShelfID{Group: id, Index: i})
	}
	for range s.Code.N {
		own = append(own, s.AddGuest())
	}
	time.Sleep(s.Deadline.Grace())

	rec, nums := group.Record{}, map[identity.ID]group.HostNum{}
	stream, err := s.StandIn.Client(simtest.Sockets(s.T, simtest.Loopback)).GetStream(s.Context(), "", clientv3.WithPrefix())
	s.Must(err)
	for part := range stream {
		for _, kv := range part.Kvs {
			var h catalog.Host
			if string(kv.Key) == "g"+string(id[:]) {
				s.Must(DecodeRecord(kv.Value, &rec))
			} else if kv.Key[0] == 'h' {
				s.Must(DecodeRecord(kv.Value, &h))
				nums[h.Peer.ID] = h.Num
			}
		}
	}
	s.Keeper.Stop()
	rec.Version++
	for i, h := range own {
		shelf := group.ShelfID{Group: id, Index: i}
		_, err := AskAsKeeper(s.Swarm, api.OpenShelf, h, identity.Sign(thief, group.Label{Mark: s.MarkOf(h), Shelf: shelf, Code: s.Code, Host: h.Self.ID()}))
		s.Must(err)
		_, err = AskAsKeeper(s.Swarm, api.CopySlots, h, api.CopyOrder{Shelf: shelf, Places: s.Describe(s.Holders[i], shelf).Places, From: s.Holders[i].Peer()})
		s.Must(err)
		rec.Seats[i] = group.Seat{Host: nums[h.Self.ID()], Since: rec.Version}
	}
	s.Keeper.Etcd.SetRunning(true)
	s.PutRecord(rec)
	s.Start(s.Keeper)
	return own
}

// DecodeRecord decodes a value of etcd, which ends in a checksum.
func DecodeRecord(value []byte, into any) error {
	return codec.Unmarshal(value[:len(value)-len(catalog.WithChecksum("", nil))], into)
}

// Forge has an operator store noise under a file's content ID, some times over.
func (s *Swarm) Forge(forger *identity.Self, f File, times int) {
	s.Helper()
	encoded, err := rogue.PackFrom(s.Code, bytes.NewReader(f.Data), int64(len(f.Data)))
	s.Must(err)
	c := rogue.NewOver(rpctest.Dial(s.T), forger, []rpc.Peer{s.Keeper.Peer()})
	defer c.Close()
	for range times {
		forged := encoded.Counterfeit()
		s.Await("a false entry to be acknowledged", func() bool {
			ticket, err := c.Offer(s.Context(), forged)
			return err == nil && c.Send(s.Context(), ticket, forged, s.Code.N) == nil && c.Commit(s.Context(), ticket) == nil
		})
	}
}

// EditRecord changes a group's record in etcd, as whoever has a keeper's key can.
func (s *Swarm) EditRecord(id group.ID, change func(*group.Record)) {
	s.Helper()
	etcd, key := s.StandIn.Client(simtest.Sockets(s.T, simtest.Loopback)), "g"+string(id[:])
	all, err := etcd.GetStream(s.Context(), "")
	s.Must(err)
	var rec group.Record
	for _, kv := range (<-all).Kvs {
		if string(kv.Key) == key {
			s.Must(codec.Unmarshal(kv.Value[:len(kv.Value)-crc32.Size], &rec))
		}
	}
	rec.Version++
	change(&rec)
	_, err = etcd.Txn(s.Context()).Then(clientv3.OpPut(key, catalog.WithChecksum(key, codec.MustMarshal(rec)))).Commit()
	s.Must(err)
}

// AskAsKeeper makes one call to a host with the keeper's key.
func AskAsKeeper[Req, Reply any](s *Swarm, call rpc.Call[Req, Reply], h *Node, req Req) (Reply, error) {
	c := rpc.NewClient(s.Keeper.Self, rpc.ClientOptions{Dial: rpctest.Dial(s.T)})
	defer c.Close()
	return call.Do(s.Context(), c, h.Peer(), req)
}

// Describe returns nothing for a shelf that the host does not have.
func (s *Swarm) Describe(h *Node, shelf group.ShelfID) api.Description {
	d, _ := AskAsKeeper(s, api.Describe, h, shelf)
	return d
}

func (s *Swarm) AwaitSealed(h *Node, shelf group.ShelfID) {
	s.Helper()
	s.Await("a shelf to be sealed", func() bool { return s.Describe(h, shelf).Seal != nil })
}

// ShelvesOf counts the hosts that have a slot of a file on some shelf of its group.
func (s *Swarm) ShelvesOf(id group.ID, hosts []*Node) (count int) {
	for _, h := range hosts {
		for index := range s.Code.N {
			if d := s.Describe(h, group.ShelfID{Group: id, Index: index}); len(d.Places) > 0 {
				count++
			}
		}
	}
	return count
}

// SealedFile returns a file whose group is sealed, and a front on its first holder.
func (s *Swarm) SealedFile() (File, *Node, Front) {
	f := s.Put(1000)
	holder := s.AwaitWhole(f)[0]
	time.Sleep(2 * s.Deadline.Grace())
	front := s.PutFrontOn(holder)
	time.Sleep(time.Minute)
	return f, holder, front
}
