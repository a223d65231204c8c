package quorum

import (
	"context"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/ferrowood/holdfast/internal/system/pause"
)

// A follower passes each read and write on to the leader, which costs a plain keeper two more round trips for a store. So
// where members are far apart, plain keepers move to the leader. Where they are near, it would gain nothing, and give
// the leader every keeper's watch to serve. journal/fewer-round-trips.md has the measurements.

const (
	// farDetour is the least that a follower must add to a read, in each of detourSamples, for members to count as far apart.
	farDetour     = 20 * time.Millisecond
	detourSamples = 3
	// idlePoll is how often a keeper that is to move looks for a moment with no call under way.
	idlePoll = 10 * time.Millisecond
)

// leaderSearch decides when a plain keeper leaves a follower for the next member. It does no I/O.
type leaderSearch struct {
	members int

	samples int
	near    bool // for good, since load can lengthen a read but never shorten it
	term    uint64
	moves   int // in that term. They are bounded, as the leader may be out of this keeper's reach
}

// atFollower takes how much longer a read took for going through the leader, and reports whether to move.
func (s *leaderSearch) atFollower(term uint64, detour time.Duration) bool {
	if term != s.term {
		s.term, s.moves = term, 0
	}
	s.samples, s.near = s.samples+1, s.near || detour < farDetour
	return !s.near && s.samples >= detourSamples && s.moves < s.members-1
}

// followLeader goes round the members until it has the leader, once in each term.
func (l *clientConn) followLeader(ctx context.Context, client *clientv3.Client) {
	status := etcdserverpb.NewMaintenanceClient(client.ActiveConnection())
	for search := (leaderSearch{members: len(l.cfg.Members)}); !search.near && pause.For(ctx, l.cfg.Deadline.Election()); {
		c, began := l.conn.Load(), time.Now()
		asking, cancel := context.WithTimeout(ctx, l.cfg.Deadline.Election())
		member, err := status.Status(asking, new(etcdserverpb.StatusRequest))
		cancel()
		if c == nil || err != nil || member.Leader == 0 || member.Leader == member.Header.MemberId {
			continue
		}
		direct, began := time.Since(began), time.Now()
		if keepsUp(ctx, client.KV, l.cfg.Deadline.Election()) && search.atFollower(member.RaftTerm, time.Since(began)-direct) {
			for giveUp := time.Now().Add(l.cfg.Deadline.Election()); time.Now().Before(giveUp) && pause.For(ctx, idlePoll); {
				if l.leaveIfIdle(ctx, c, client.ActiveConnection()) {
					search.moves++
					break
				}
			}
		}
	}
}
