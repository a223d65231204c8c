package quorum

import (
	"context"
	"io"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.uber.org/zap"

	"github.com/ferrowood/holdfast/internal/rpc"
)

// CallPreface is the first byte of a call to the peer port.
const CallPreface = callPreface

// GiveCopy is what a member does for one that asks to join.
func (n *Node) GiveCopy(ctx context.Context) error {
	return n.serveCopy(ctx, rpc.Caller{}, copyRequest{Cluster: n.report().Cluster}, io.Discard)
}

// SetQuota gives a member a quota that a test can fill.
func (c *Config) SetQuota(bytes int64) { c.quota = bytes }

// RaiseNoSpace is what etcd does when a member meets its quota.
func (n *Node) RaiseNoSpace(ctx context.Context, member int) error {
	n.mu.Lock()
	server := n.server
	n.mu.Unlock()
	if server == nil {
		return errStopped
	}
	_, err := server.etcd.Alarm(ctx, &etcdserverpb.AlarmRequest{Action: etcdserverpb.AlarmRequest_ACTIVATE, Alarm: etcdserverpb.AlarmType_NOSPACE, MemberID: n.cfg.Members[member].raftID()})
	return err
}

// FailToWrite is what a goroutine of etcd's does when the disk refuses a write.
func (n *Node) FailToWrite(cause error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	go n.server.etcd.Logger().Fatal("failed to commit tx", zap.Error(cause))
}

// StartStaged has etcd start on the folder that is staged, for a test in which that fails.
func (n *Node) StartStaged() error {
	_, err := n.start()
	return err
}

// Leads reports whether this member is raft's leader.
func (n *Node) Leads() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.server != nil && n.server.leads()
}

// HangDisk keeps this member from applying any write, until it is resumed.
func (n *Node) HangDisk() (resume func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	tx := n.server.etcd.Backend().BatchTx()
	tx.Lock()
	return tx.Unlock
}

// Stuck plays a member whose disk hangs: it goes on saying the same, and gives no copy.
type Stuck string

const (
	StuckWithALeader Stuck = "with a leader"
	StuckFounding    Stuck = "founding"
)

// Register has s answer as that member would.
func (stuck Stuck) Register(cfg Config, s *rpc.Server) {
	askStatus.Handle(s, func(ctx context.Context, _ rpc.Caller, _ rpc.None) (status, error) {
		says := status{MembersHash: cfg.membersHash(), Phase: led, Cluster: 7}
		if stuck == StuckFounding {
			says.Phase = copying
			for _, m := range cfg.Members[1:] {
				guest, _ := askStatus.Do(ctx, cfg.Client, m.Peer, rpc.None{})
				says.Invited = append(says.Invited, guest.Nonce)
			}
		}
		return says, nil
	})
	askCopy.Handle(s, func(ctx context.Context, _ rpc.Caller, _ copyRequest, _ io.Writer) error {
		<-ctx.Done()
		return ctx.Err()
	})
}

// RaftID is a member's number in etcd's replies.
func (m Member) RaftID() uint64 { return m.raftID() }

// EtcdStarted returns when this member last started etcd, or zero if that is not running.
func (n *Node) EtcdStarted() time.Time {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.server == nil {
		return time.Time{}
	}
	return n.server.started
}
