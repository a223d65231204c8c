package simetcd

import (
	"cmp"
	"maps"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"
)

// etcd's default limits on a transaction.
const (
	maxTxnOps   = 128
	maxTxnBytes = 1536 << 10
)

// history is every change that a cluster has made, oldest first. It is only
// appended to, so an old disk is a prefix of it.
type history []*clientv3.Event

// keyspace is the keys that a history leaves.
type keyspace struct {
	history  history
	revision int64
	keys     map[string]*mvccpb.KeyValue
}

func newKeyspace(h history) *keyspace {
	s := &keyspace{revision: 1, keys: map[string]*mvccpb.KeyValue{}}
	for _, event := range h {
		s.record(event)
	}
	return s
}

func (s *keyspace) record(event *clientv3.Event) {
	s.history, s.revision = append(s.history, event), event.Kv.ModRevision
	if s.keys[string(event.Kv.Key)] = event.Kv; event.Type == mvccpb.DELETE {
		delete(s.keys, string(event.Kv.Key))
	}
}

// find returns the keys in a range, as etcd's requests give one, in order.
func (s *keyspace) find(key, end []byte) (found []*mvccpb.KeyValue) {
	if len(end) == 0 {
		if kv := s.keys[string(key)]; kv != nil {
			found = append(found, kv)
		}
		return found
	}
	for name, kv := range s.keys {
		if name >= string(key) && (name < string(end) || string(end) == "\x00") {
			found = append(found, kv)
		}
	}
	slices.SortFunc(found, func(a, b *mvccpb.KeyValue) int { return slices.Compare(a.Key, b.Key) })
	return found
}

func (s *keyspace) holds(c *pb.Compare) bool {
	found := s.find(c.Key, c.RangeEnd)
	if len(found) == 0 {
		found = []*mvccpb.KeyValue{{}}
	}
	return !slices.ContainsFunc(found, func(kv *mvccpb.KeyValue) bool {
		var order int
		switch c.Target {
		case pb.Compare_MOD:
			order = cmp.Compare(kv.ModRevision, c.GetModRevision())
		case pb.Compare_LEASE:
			order = cmp.Compare(kv.Lease, c.GetLease())
		default:
			panic("sim: the stand-in for etcd cannot compare " + c.Target.String())
		}
		switch c.Result {
		case pb.Compare_LESS:
			return order >= 0
		case pb.Compare_GREATER:
			return order <= 0
		case pb.Compare_NOT_EQUAL:
			return order == 0
		}
		return order != 0
	})
}

// plan tests every condition before any write is made, as etcd does, and returns
// the writes that follow. Reads return nothing: the catalog goes by its mirror.
func (s *keyspace) plan(txn *pb.TxnRequest) (reply *pb.TxnResponse, writes []*pb.RequestOp) {
	reply = &pb.TxnResponse{Succeeded: !slices.ContainsFunc(txn.Compare, func(c *pb.Compare) bool { return !s.holds(c) })}
	ops := txn.Success
	if !reply.Succeeded {
		ops = txn.Failure
	}
	for _, op := range ops {
		outcome := &pb.ResponseOp{}
		if inner := op.GetRequestTxn(); inner != nil {
			innerReply, more := s.plan(inner)
			outcome.Response, writes = &pb.ResponseOp_ResponseTxn{ResponseTxn: innerReply}, append(writes, more...)
		} else if op.GetRequestRange() == nil {
			writes = append(writes, op)
		}
		reply.Responses = append(reply.Responses, outcome)
	}
	return reply, writes
}

// apply makes some writes, all in one revision.
func (s *keyspace) apply(writes []*pb.RequestOp) {
	next := s.revision + 1
	for _, op := range writes {
		if put := op.GetRequestPut(); put != nil {
			version := s.keys[string(put.Key)].GetVersion() + 1
			s.record(&clientv3.Event{Kv: &mvccpb.KeyValue{Key: put.Key, Value: put.Value, Lease: put.Lease, ModRevision: next, Version: version}})
		} else if del := op.GetRequestDeleteRange(); del != nil {
			s.delete(s.find(del.Key, del.RangeEnd), next)
		}
	}
}

func (s *keyspace) delete(kvs []*mvccpb.KeyValue, revision int64) {
	for _, kv := range kvs {
		s.record(&clientv3.Event{Type: mvccpb.DELETE, Kv: &mvccpb.KeyValue{Key: kv.Key, ModRevision: revision}})
	}
}

func (s *keyspace) all() []*mvccpb.KeyValue { return s.find([]byte{0}, []byte{0}) }

// leases returns the leases that keys are attached to.
func (s *keyspace) leases() []int64 {
	ids := map[int64]bool{}
	for _, kv := range s.keys {
		ids[kv.Lease] = true
	}
	delete(ids, 0)
	return slices.Sorted(maps.Keys(ids))
}

// checkTxn refuses what etcd would refuse, whatever its keys hold.
func checkTxn(txn *pb.TxnRequest) error {
	if proto.Size(txn) > maxTxnBytes {
		return rpctypes.ErrGRPCRequestTooLarge
	}
	return checkOps(txn, maxTxnOps, map[string]bool{})
}

func checkOps(txn *pb.TxnRequest, most int, written map[string]bool) error {
	count := max(len(txn.Compare), len(txn.Success), len(txn.Failure))
	if count > most {
		return rpctypes.ErrGRPCTooManyOps
	}
	for _, op := range txn.Success {
		if inner := op.GetRequestTxn(); inner != nil {
			if err := checkOps(inner, most-count, written); err != nil {
				return err
			}
		} else if put := op.GetRequestPut(); put != nil {
			if written[string(put.Key)] {
				return rpctypes.ErrGRPCDuplicateKey
			}
			written[string(put.Key)] = true
		}
	}
	return nil
}

// puts reports whether any branch of a transaction would take more room.
func puts(txn *pb.TxnRequest) bool {
	return slices.ContainsFunc(slices.Concat(txn.Success, txn.Failure), func(op *pb.RequestOp) bool {
		return op.GetRequestPut() != nil || op.GetRequestTxn() != nil && puts(op.GetRequestTxn())
	})
}
