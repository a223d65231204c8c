package quorum

import (
	"context"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/system/cpu"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// Raft replaces a silent leader after one or two [settings.Deadline.Election], and no store ends meanwhile. That time must
// suit the slowest disk and the busiest machine. So followers also ping their leader, which needs no disk to answer. If one
// that has been prompt leaves a majority unanswered, they elect another at once. That is as safe as any election,
// and a wrong guess costs two round trips. journal/a-silent-leader.md has the options.

const (
	// A leader has pingWaitTimes its slowest recent answer for a ping, and leastPingWait at least, which outlasts a lost packet.
	pingWaitTimes, leastPingWait = 3, 500 * time.Millisecond
	// slowAnswerHalfLife is how fast a slow answer is forgotten.
	slowAnswerHalfLife = 30 * time.Second
)

// leaderHistory is what a member has seen of its leaders. It does no I/O.
type leaderHistory struct {
	leader  uint64    // the latest, by raft ID
	changed time.Time // when that one took over from another
	slowest time.Duration
	noted   time.Time // when slowest was set
}

func (h *leaderHistory) noteLeader(now time.Time, leader uint64) {
	if h.leader != 0 && h.leader != leader {
		h.changed = now
	}
	h.leader = leader
}

func (h *leaderHistory) noteAnswer(now time.Time, took time.Duration) {
	h.slowest, h.noted = max(h.slowestAt(now), took), now
}

func (h *leaderHistory) slowestAt(now time.Time) time.Duration {
	return time.Duration(float64(h.slowest) * math.Exp2(-float64(now.Sub(h.noted))/float64(slowAnswerHalfLife)))
}

// pingWait returns how long the leader has for a ping. It reports false if raft alone should judge, as it does
// for a grace after any change of leader. So members that stall in turn cannot keep the cluster electing.
func (h *leaderHistory) pingWait(now time.Time, d settings.Deadline) (time.Duration, bool) {
	wait := max(pingWaitTimes*h.slowestAt(now), leastPingWait)
	return wait, wait < d.Election() && now.Sub(h.changed) > d.Grace()
}

// watchLeader pings the leader for as long as a run of etcd lasts.
func (n *Node) watchLeader(s *server) {
	var history leaderHistory
	for pause.For(s.running, n.cfg.tick()) {
		leader, asked := s.leaderIndex(), time.Now()
		if leader < 0 {
			continue
		} else if history.noteLeader(asked, n.cfg.Members[leader].raftID()); leader == n.index {
			continue
		}
		unanswered := n.ping(s.running, leader)
		if wait, ok := history.pingWait(asked, n.cfg.Deadline); ok && s.commitsNothing(unanswered, wait) {
			n.replaceLeader(unanswered, s, leader, wait)
		}
		if <-unanswered.Done(); unanswered.Err() == context.Canceled {
			history.noteAnswer(time.Now(), time.Since(asked))
		}
	}
}

// ping returns a context that is cancelled when a member has answered, and times out when raft's own wait would.
func (n *Node) ping(ctx context.Context, member int) context.Context {
	ctx, answered := context.WithTimeout(ctx, n.cfg.Deadline.Election())
	go func() {
		defer answered()
		for n.ask(ctx, n.cfg.Members[member].Peer).Phase == silent && pause.For(ctx, n.cfg.tick()) {
		}
	}()
	return ctx
}

// commitsNothing waits for some time, or longer if this process is short of processor. It
// reports whether ctx has outlasted that, and the leader has sent word of no commit in the second half.
func (s *server) commitsNothing(ctx context.Context, d time.Duration) bool {
	var committed uint64
	for range 2 {
		committed = s.etcd.CommittedIndex()
		half, cancel := cpu.WithTimeout(ctx, d/2)
		<-half.Done()
		cancel()
	}
	return ctx.Err() == nil && s.etcd.CommittedIndex() == committed
}

// replaceLeader says that this member misses its leader until ctx ends, and stands for election if a majority
// says so too. Members stand in turn, so that they split no vote. The first may lose for a log that is behind.
func (n *Node) replaceLeader(ctx context.Context, s *server, leader int, turn time.Duration) {
	old := n.cfg.Members[leader]
	s.missedLeader.Store(old.raftID())
	defer s.missedLeader.Store(0)
	for ; ctx.Err() == nil; pause.For(ctx, n.cfg.tick()/4) {
		v := n.poll(ctx, leader)
		if v.count(func(m status) bool { return m.Cluster == v[n.index].Cluster && m.MissedLeader == old.raftID() }) < v.majority() {
			continue
		}
		ahead := v[:n.index].count(func(m status) bool { return m.Phase != silent })
		if pause.For(ctx, time.Duration(ahead)*turn) && (!s.isLed() || s.leaderIndex() == leader) {
			n.log.Info("etcd's leader is silent; standing for election", "keeper", old.Peer.ID.Short())
			// This is how a leader hands over. If it is lost, raft's own timer still runs.
			_ = s.etcd.Process(ctx, &raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: new(old.raftID()), To: new(uint64(s.etcd.MemberID()))})
		}
		<-ctx.Done()
	}
}

// leaderIndex returns the leader's index among the members, or -1.
func (s *server) leaderIndex() int {
	leader := s.etcd.Lead()
	return slices.IndexFunc(s.cfg.Members, func(m Member) bool { return m.raftID() == leader })
}
