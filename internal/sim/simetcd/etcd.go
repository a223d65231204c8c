// Package simetcd is the simulator's stand-in for etcd.
package simetcd

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/ferrowood/holdfast/internal/sim/simnet"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

const (
	// electionTime is how often the members look at who is in touch.
	electionTime = time.Second
	// giveUpTime is how long they go without a leader before they found a new cluster.
	giveUpTime = 15 * time.Second
	// watchable is how many changes back a watch may begin. Older ones are compacted.
	watchable = 1000
	// alarmDelay is how long the alarm takes to reach all members. Until then etcd applies
	// some of the writes that it answers with "no space".
	alarmDelay = 100 * time.Millisecond
)

// Etcd stands in for etcd and package quorum together. It has one copy of the
// keys, and is in reach while a majority of its members are. As in package quorum,
// members that have lost their quorum found a new cluster on the best of their
// disks, so the catalog goes back in time when those do.
type Etcd struct {
	network *simnet.Network
	log     *slog.Logger

	mu       sync.Mutex
	members  []*Member
	working  []*Member // the leader and those who follow it; none without a quorum
	led      time.Time // when there was last a leader
	cluster  uint64
	keys     *keyspace
	leases   map[int64]*lease
	lastID   int64
	siblings uint64
	full     bool
	alarmAt  time.Time     // see alarmDelay
	refused  int           // writes, since it became full
	changed  chan struct{} // closed at the next write, or change of members
}

type lease struct {
	ttl     time.Duration
	expires time.Time
}

// Member is one keeper's part in the cluster. The Etcd's lock guards it.
type Member struct {
	etcd    *Etcd
	ip      netip.Addr
	running bool // its process is alive and not paused, and its disk works
	seated  bool // it is in the present cluster
	disk    MemberDisk
}

// MemberDisk is what a member has saved. The zero value is an empty disk.
type MemberDisk struct {
	cluster uint64
	history history
}

// New returns a cluster with no members.
func New(network *simnet.Network, log *slog.Logger) *Etcd {
	return &Etcd{network: network, log: log, keys: newKeyspace(nil), changed: make(chan struct{})}
}

// Sibling returns another cluster with no members, whose IDs are never this one's.
func (e *Etcd) Sibling(log *slog.Logger) *Etcd {
	e.mu.Lock()
	defer e.mu.Unlock()
	sibling := New(e.network, log)
	e.siblings++
	sibling.cluster, sibling.lastID = e.siblings<<32, int64(e.siblings)<<32
	return sibling
}

// AddMember adds a member on the machine at ip. It is not running yet.
func (e *Etcd) AddMember(ip netip.Addr) *Member {
	e.mu.Lock()
	defer e.mu.Unlock()
	m := &Member{etcd: e, ip: ip}
	e.members = append(e.members, m)
	return m
}

// SetFull raises or clears the alarm that etcd raises at its quota.
func (e *Etcd) SetFull(full bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.full, e.alarmAt, e.refused = full, time.Now().Add(alarmDelay), 0
}

// SetRunning says whether the member takes part. One that stops doing so without
// [Member.Leave], as in a pause, keeps its place.
func (m *Member) SetRunning(running bool) {
	m.change(func() { m.running = running })
}

// Leave ends the member's process. When it runs again, it must join afresh.
func (m *Member) Leave() { m.change(func() { m.running, m.seated = false, false }) }

// Disk returns what the member has saved.
func (m *Member) Disk() MemberDisk {
	m.etcd.mu.Lock()
	defer m.etcd.mu.Unlock()
	return m.disk
}

// SetDisk gives a member that has left another disk.
func (m *Member) SetDisk(disk MemberDisk) { m.change(func() { m.disk = disk }) }

func (m *Member) change(f func()) {
	m.etcd.mu.Lock()
	defer m.etcd.mu.Unlock()
	f()
	m.etcd.checkQuorum()
}

// Run holds elections and ends leases, until ctx ends.
func (e *Etcd) Run(ctx context.Context) {
	for pause.For(ctx, electionTime) {
		e.mu.Lock()
		if e.checkQuorum(); e.working == nil {
			e.elect()
		}
		if e.working != nil {
			e.lead()
		}
		e.mu.Unlock()
	}
}

// inTouch returns a running member and then those that it reaches, if that is a
// majority. With seated, only members of the present cluster count.
func (e *Etcd) inTouch(leader *Member, seated bool) []*Member {
	counts := func(m *Member) bool { return m.running && (m.seated || !seated) }
	group := []*Member{leader}
	for _, m := range e.members {
		if m != leader && counts(m) && e.network.Connected(leader.ip, m.ip) {
			group = append(group, m)
		}
	}
	if !counts(leader) || 2*len(group) <= len(e.members) {
		return nil
	}
	return group
}

func (e *Etcd) checkQuorum() {
	if e.working == nil {
		return
	}
	was := len(e.working)
	if e.working = e.inTouch(e.working[0], true); len(e.working) != was {
		e.announce()
	}
}

func (e *Etcd) elect() {
	defer func() {
		for _, l := range e.leases { // A new leader starts every lease again.
			l.expires = time.Now().Add(l.ttl)
		}
	}()
	seated := 0
	for _, m := range e.members {
		if e.working = e.inTouch(m, true); e.working != nil {
			return
		} else if m.seated {
			seated++
		}
	}
	if 2*seated > len(e.members) && time.Since(e.led) < giveUpTime {
		return
	}
	for _, m := range e.members {
		if founders := e.inTouch(m, false); founders != nil {
			e.found(founders)
			return
		}
	}
}

func (e *Etcd) found(founders []*Member) {
	best := slices.MaxFunc(founders, func(a, b *Member) int {
		return cmp.Or(cmp.Compare(a.disk.cluster, b.disk.cluster), cmp.Compare(len(a.disk.history), len(b.disk.history)))
	})
	was := e.keys.revision
	e.cluster, e.keys, e.working, e.leases = e.cluster+1, newKeyspace(best.disk.history), founders, map[int64]*lease{}
	for _, id := range e.keys.leases() {
		e.leases[id] = &lease{ttl: giveUpTime}
	}
	for _, m := range e.members {
		m.seated = slices.Contains(founders, m)
	}
	e.log.Info("founded a cluster", "revision", e.keys.revision, "was", was)
	e.announce()
}

// lead seats the members that have come back, and ends the leases that are over.
func (e *Etcd) lead() {
	e.led = time.Now()
	if present := e.inTouch(e.working[0], false); len(present) > len(e.working) {
		e.working = present
		for _, m := range present {
			m.seated = true
		}
		e.announce()
	}
	for _, id := range slices.Sorted(maps.Keys(e.leases)) {
		if time.Now().After(e.leases[id].expires) {
			e.revoke(id)
		}
	}
}

func (e *Etcd) revoke(id int64) {
	delete(e.leases, id)
	e.keys.delete(slices.DeleteFunc(e.keys.all(), func(kv *mvccpb.KeyValue) bool { return kv.Lease != id }), e.keys.revision+1)
	e.announce()
}

// announce saves the history on the working members' disks, and wakes the watches.
func (e *Etcd) announce() {
	for _, m := range e.working {
		m.disk = MemberDisk{e.cluster, e.keys.history}
	}
	close(e.changed)
	e.changed = make(chan struct{})
}

// serves reports whether a client at ip can reach a member that has a leader.
func (e *Etcd) serves(ip netip.Addr) bool {
	e.checkQuorum()
	return slices.ContainsFunc(e.working, func(m *Member) bool { return e.network.Connected(ip, m.ip) })
}

func (e *Etcd) header() *pb.ResponseHeader {
	return &pb.ResponseHeader{ClusterId: e.cluster, Revision: e.keys.revision}
}
