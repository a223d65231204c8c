package quorum

import (
	"bytes"
	"context"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"google.golang.org/grpc"

	"github.com/ferrowood/holdfast/internal/system/pause"
)

// Raft keeps a leader for as long as its heartbeats arrive. A leader whose disk is slow, or whose
// link drops large packets, can do that and commit nothing, which stops every keeper.

// watchLeadership has this member step down if it has led for a whole session without committing a
// write in time. Keepers are losing their sessions by then, so an election costs nothing more.
func (s *server) watchLeadership() {
	session := s.cfg.Deadline.Session()
	for wrote := time.Now(); pause.For(s.running, session/4); {
		if !s.leads() || s.commitsWithin(session/2) {
			wrote = time.Now()
		} else if s.leads() && time.Since(wrote) > session {
			s.cfg.logger().Error("this member leads etcd and cannot commit, so it steps down; check its disk, and its links to the other members")
			s.stepDown()
			wrote = time.Now()
		}
	}
}

// logElections says so whenever this member has been elected.
func (s *server) logElections() {
	for led := false; pause.For(s.running, s.cfg.tick()); {
		leads := s.leads()
		if leads && !led {
			s.cfg.logger().Info("this member now leads etcd")
		}
		led = leads
	}
}

func (s *server) leads() bool { return s.etcd.Leader() == s.etcd.MemberID() }

// commitsWithin deletes a key that does not exist, which etcd allows even at its quota. The key is
// longer than any packet, a jumbo frame included, or the test would pass on a link that loses large writes.
func (s *server) commitsWithin(limit time.Duration) bool {
	ctx, cancel := context.WithTimeout(s.running, limit)
	defer cancel()
	_, err := s.etcd.DeleteRange(ctx, &etcdserverpb.DeleteRangeRequest{Key: bytes.Repeat([]byte("?"), 16<<10)})
	return err == nil
}

// stepDown keeps silent until the others have held an election; see [server.cutPeers]. Raft's own
// transfer of leadership would not do, as it waits for a follower to receive the whole log.
func (s *server) stepDown() {
	const elections = 4 // A follower waits for up to two, and a vote may be split.
	s.steppingDown.Store(true)
	defer s.steppingDown.Store(false)
	pause.For(s.running, elections*s.cfg.Deadline.Election())
}

// endWithLeader fails a transaction that is still open some time after a new leader has been elected. One that was
// passed on to a dead leader has vanished, and etcd would wait eight seconds for it. As then, its outcome is unknown.
func endWithLeader(etcd *etcdserver.EtcdServer, after time.Duration) grpc.UnaryServerInterceptor {
	return func(ctx context.Context, req any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
		if _, ok := req.(*etcdserverpb.TxnRequest); !ok {
			return handle(ctx, req)
		}
		ctx, end := context.WithCancelCause(ctx)
		defer end(nil)
		changed := etcd.LeaderChangedNotify()
		go func() {
			select {
			case <-changed:
				pause.For(ctx, after)
				end(rpctypes.ErrGRPCTimeoutDueToLeaderFail)
			case <-ctx.Done():
			}
		}()
		reply, err := handle(ctx, req)
		if cause := context.Cause(ctx); err != nil && cause == rpctypes.ErrGRPCTimeoutDueToLeaderFail {
			return nil, cause
		}
		return reply, err
	}
}
