package quorum

import (
	"context"
	"io"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.uber.org/zap"

	"github.com/ferrowood/holdfast/internal/rpc"
)

// GiveCopy is what a member does for one that asks to join.
func (n *Node) GiveCopy(ctx context.Context) error {
	return n.serveCopy(ctx, rpc.Caller{}, copyRequest{Cluster: n.report().Cluster}, io.Discard)
}

// RaiseNoSpace is what etcd does on meeting its quota.
func (n *Node) RaiseNoSpace(ctx context.Context) error {
	n.mu.Lock()
	server := n.server
	n.mu.Unlock()
	_, err := server.etcd.Alarm(ctx, &etcdserverpb.AlarmRequest{Action: etcdserverpb.AlarmRequest_ACTIVATE, Alarm: etcdserverpb.AlarmType_NOSPACE, MemberID: uint64(server.etcd.MemberID())})
	return err
}

// FailToWrite is what a goroutine of etcd's does when the disk refuses a write.
func (n *Node) FailToWrite(cause error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	go n.server.etcd.Logger().Fatal("failed to commit tx", zap.Error(cause))
}

// Leads reports whether this member is raft's leader.
func (n *Node) Leads() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.server != nil && n.server.leads()
}
