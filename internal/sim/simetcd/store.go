package simetcd

import (
	"cmp"
	"context"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/sim/simnet"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// store is one process's client of an [Etcd].
type store struct {
	pb.KVClient // nil: of its methods, only Txn is called

	etcd    *Etcd
	sockets *simnet.Sockets
}

// txnClient lets etcd's own library build the transactions.
type txnClient struct {
	*store
	kv clientv3.KV
}

// Client returns the catalog's store for a process.
func (e *Etcd) Client(sockets *simnet.Sockets) catalog.Store {
	s := &store{etcd: e, sockets: sockets}
	return txnClient{s, clientv3.NewKVFromKVClient(s, nil)}
}

func (c txnClient) Txn(ctx context.Context) clientv3.Txn { return c.kv.Txn(ctx) }

// travel takes a request to the cluster, or an answer back, and then runs f under
// its lock. So a write may be made, and its answer be lost.
func (s *store) travel(ctx context.Context, f func() error) error {
	if !pause.For(ctx, s.sockets.Delay()) {
		return ctx.Err()
	}
	served, err := false, error(nil)
	func() {
		s.etcd.mu.Lock()
		defer s.etcd.mu.Unlock()
		if served = !s.sockets.Closed() && s.etcd.serves(s.sockets.IP()); served {
			err = f()
		}
	}()
	if !served {
		pause.For(ctx, electionTime)
		return cmp.Or(ctx.Err(), rpctypes.ErrNoLeader)
	}
	return err
}

func (s *store) call(ctx context.Context, f func(*Etcd) error) error {
	refusal := s.travel(ctx, func() error { return f(s.etcd) })
	return cmp.Or(refusal, s.travel(ctx, func() error { return nil }))
}

func (s *store) Txn(ctx context.Context, txn *pb.TxnRequest, _ ...grpc.CallOption) (reply *pb.TxnResponse, _ error) {
	err := s.call(ctx, func(e *Etcd) error {
		if err := checkTxn(txn); err != nil {
			return err
		}
		var refusal error
		if e.full && puts(txn) {
			refusal = rpctypes.ErrGRPCNoSpace
			if e.refused++; e.refused%2 == 0 || !time.Now().Before(e.alarmAt) {
				return refusal
			}
		}
		var writes []*pb.RequestOp
		reply, writes = e.keys.plan(txn)
		for _, op := range writes {
			if id := op.GetRequestPut().GetLease(); id != 0 && e.leases[id] == nil {
				return rpctypes.ErrGRPCLeaseNotFound
			}
		}
		if len(writes) > 0 {
			e.keys.apply(writes)
			e.announce()
		}
		reply.Header = e.header()
		return refusal
	})
	return reply, err
}

// GetStream reads every key, whatever it is asked for.
func (s *store) GetStream(ctx context.Context, _ string, _ ...clientv3.OpOption) (clientv3.GetStreamChan, error) {
	parts := make(chan clientv3.RangeStreamResponse, 1)
	defer close(parts)
	return parts, s.call(ctx, func(e *Etcd) error {
		parts <- clientv3.RangeStreamResponse{RangeResponse: &pb.RangeResponse{Header: e.header(), Kvs: e.keys.all()}}
		return nil
	})
}

// Watch follows every key, from the revision that it is asked for. It ends when
// the cluster is out of reach.
func (s *store) Watch(ctx context.Context, key string, opts ...clientv3.OpOption) clientv3.WatchChan {
	from, batches := clientv3.OpWatch(key, opts...).Rev(), make(chan clientv3.WatchResponse)
	go func() {
		defer close(batches)
		for {
			var batch clientv3.WatchResponse
			var changed <-chan struct{}
			if s.travel(ctx, func() error {
				batch, changed = s.etcd.since(from), s.etcd.changed
				return nil
			}) != nil {
				return
			}
			select {
			case batches <- batch:
				from = max(from, batch.Header.Revision+1)
			case <-ctx.Done():
			}
			select {
			case <-changed:
			case <-ctx.Done():
			}
		}
	}()
	return batches
}

func (e *Etcd) since(revision int64) clientv3.WatchResponse {
	h := e.keys.history
	at, _ := slices.BinarySearchFunc(h, revision, func(event *clientv3.Event, revision int64) int { return cmp.Compare(event.Kv.ModRevision, revision) })
	if oldest := len(h) - watchable; at < oldest && h[oldest].Kv.ModRevision > revision {
		return clientv3.WatchResponse{Header: e.header(), CompactRevision: h[oldest].Kv.ModRevision}
	}
	return clientv3.WatchResponse{Header: e.header(), Events: slices.Clip(h[at:])}
}

func (s *store) Grant(ctx context.Context, seconds int64) (*clientv3.LeaseGrantResponse, error) {
	reply := &clientv3.LeaseGrantResponse{TTL: seconds}
	return reply, s.call(ctx, func(e *Etcd) error {
		if e.full {
			return rpctypes.ErrNoSpace
		}
		ttl := time.Duration(seconds) * time.Second
		e.lastID++
		e.leases[e.lastID], reply.ID = &lease{ttl, time.Now().Add(ttl)}, clientv3.LeaseID(e.lastID)
		return nil
	})
}

func (s *store) KeepAliveOnce(ctx context.Context, id clientv3.LeaseID) (*clientv3.LeaseKeepAliveResponse, error) {
	return &clientv3.LeaseKeepAliveResponse{ID: id}, s.withLease(ctx, id, func(l *lease) { l.expires = time.Now().Add(l.ttl) })
}

func (s *store) Revoke(ctx context.Context, id clientv3.LeaseID) (*clientv3.LeaseRevokeResponse, error) {
	return &clientv3.LeaseRevokeResponse{}, s.withLease(ctx, id, func(*lease) { s.etcd.revoke(int64(id)) })
}

func (s *store) withLease(ctx context.Context, id clientv3.LeaseID, f func(*lease)) error {
	return s.call(ctx, func(e *Etcd) error {
		l := e.leases[int64(id)]
		if l == nil {
			return rpctypes.ErrLeaseNotFound
		}
		f(l)
		return nil
	})
}
