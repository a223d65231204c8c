package catalog_test

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/client/v3"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum/quorumtest"
)

func TestKeepersSeeEachOtherComeRestAndGo(t *testing.T) {
	a, b := twoKeepers(t)
	must(t, b.SetResting(t.Context(), "its disk is full"))
	a.sync()
	want := catalog.Keeper{Peer: b.opts.Self, Session: b.session(), Resting: "its disk is full", Version: api.ThisVersion()}
	if got := a.Keepers(); len(got) != 2 || !slices.Contains(got, want) {
		t.Fatalf("keepers are %+v; want %+v among two", got, want)
	}
	b.stop()
	await(t, "the keeper to go", func() bool { return len(a.Keepers()) == 1 })
}

// faultyLeases is a keeper's view of etcd's leases, which it can lose.
type faultyLeases struct {
	clientv3.Lease
	cut atomic.Bool
}

var errCut = errors.New("cut off")

func (l *faultyLeases) Grant(ctx context.Context, ttl int64) (*clientv3.LeaseGrantResponse, error) {
	if l.cut.Load() {
		return nil, errCut
	}
	return l.Lease.Grant(ctx, ttl)
}

// KeepAliveOnce loses only the answer, so etcd goes on believing in the keeper.
func (l *faultyLeases) KeepAliveOnce(ctx context.Context, id clientv3.LeaseID) (*clientv3.LeaseKeepAliveResponse, error) {
	reply, err := l.Lease.KeepAliveOnce(ctx, id)
	if l.cut.Load() {
		return nil, errCut
	}
	return reply, err
}

// Revoke never arrives, as if the keeper had been killed.
func (l *faultyLeases) Revoke(context.Context, clientv3.LeaseID) (*clientv3.LeaseRevokeResponse, error) {
	return nil, errCut
}

func withFaultyLeases(k *keeper) *faultyLeases {
	leases := &faultyLeases{Lease: k.etcd().Lease}
	k.etcd().Lease = leases
	return leases
}

func TestARestartedKeeperDoesNotWaitForItsOldSession(t *testing.T) {
	t.Parallel()
	k := newKeeper(t, quorumtest.Start(t, 1))
	withFaultyLeases(k)
	k.start()
	rec := k.open()
	k.stop()
	k.start()
	session := k.session(rec.Owner) // The old lease would outlast this wait.
	if got := k.Keepers(); len(got) != 1 || got[0].Session != session {
		t.Errorf("keepers are %+v", got)
	}
	wantErr(t, "commit to the old session's group", k.Commit(t.Context(), rec, files(1)[0], operator), catalog.ErrConflict)
}

func TestASessionThatLapsesByOurOwnClockIsOver(t *testing.T) {
	t.Parallel()
	k := newKeeper(t, quorumtest.Start(t, 1))
	k.opts.Deadline = quorumtest.Deadline
	leases := withFaultyLeases(k)
	k.start()
	old := k.session()
	await(t, "a renewal on time", func() bool { return !k.RenewalLate() })
	leases.cut.Store(true)
	await(t, "the session to lapse", func() bool { _, alive := k.Session(); return !alive })
	if !k.RenewalLate() {
		t.Error("with no session, its renewal is not late")
	}
	wantErr(t, "a write", k.NewGeneration(t.Context(), false), catalog.ErrNoQuorum)
	leases.cut.Store(false)
	if k.session() == old {
		t.Error("the session came back")
	}
}

// faultyKV meddles with transactions.
type faultyKV struct {
	clientv3.KV
	around atomic.Pointer[func(commit func() error) error] // for the next one that has conditions
	refuse atomic.Bool                                     // every one that writes
}

func (kv *faultyKV) Txn(ctx context.Context) clientv3.Txn {
	return &faultyTxn{Txn: kv.KV.Txn(ctx), kv: kv}
}

type faultyTxn struct {
	clientv3.Txn
	kv          *faultyKV
	conditional bool
	writes      bool
}

func (t *faultyTxn) If(cmps ...clientv3.Cmp) clientv3.Txn {
	t.Txn, t.conditional = t.Txn.If(cmps...), len(cmps) > 0
	return t
}

func (t *faultyTxn) Then(ops ...clientv3.Op) clientv3.Txn {
	t.Txn, t.writes = t.Txn.Then(ops...), slices.ContainsFunc(ops, clientv3.Op.IsPut)
	return t
}

func (t *faultyTxn) Commit() (reply *clientv3.TxnResponse, err error) {
	commit := func() error {
		reply, err = t.Txn.Commit()
		return err
	}
	if t.writes && t.kv.refuse.Load() {
		return nil, errCut
	} else if t.conditional {
		if around := t.kv.around.Swap(nil); around != nil {
			err = (*around)(commit)
			return reply, err
		}
	}
	return t.Txn.Commit()
}

func startWithFaultyKV(t *testing.T) (*keeper, *faultyKV) {
	t.Parallel()
	k := newKeeper(t, quorumtest.Start(t, 1))
	kv := &faultyKV{KV: k.etcd().KV}
	k.etcd().KV = kv
	k.start()
	return k, kv
}

func TestACommitWhoseAnswerIsLostCanBeMadeAgain(t *testing.T) {
	k, kv := startWithFaultyKV(t)
	rec, list := k.open(), files(1)
	kv.around.Store(new(func(commit func() error) error { return errors.Join(commit(), errCut) }))
	wantErr(t, "the first try", k.Commit(t.Context(), rec, list[0], operator), catalog.ErrNoQuorum)
	k.commit(rec, list)
	k.wantFiles(rec.ID, list)
	if got := k.Usage(operator.ID); got != fileCost {
		t.Errorf("usage is %d", got)
	}
}

func TestACommitOutlivesTheLeaderThatItWasSentTo(t *testing.T) {
	k, kv := startWithFaultyKV(t)
	rec, list := k.open(), files(2)
	for i, gotThrough := range []bool{false, true} {
		kv.around.Store(new(func(commit func() error) error {
			if gotThrough {
				must(t, commit())
			}
			return rpctypes.ErrTimeoutDueToLeaderFail
		}))
		must(t, k.Commit(t.Context(), rec, list[i], operator))
	}
	k.wantFiles(rec.ID, list)
	if got := k.Usage(operator.ID); got != 2*fileCost {
		t.Errorf("usage is %d", got)
	}
}

func TestAWriteThatIsOvertakenByTheEndOfItsSessionFails(t *testing.T) {
	k, kv := startWithFaultyKV(t)
	rec := k.open()
	kv.around.Store(new(func(commit func() error) error {
		_, err := k.etcd().Revoke(t.Context(), clientv3.LeaseID(rec.Owner))
		return errors.Join(err, commit())
	}))
	wantErr(t, "commit", k.Commit(t.Context(), rec, files(1)[0], operator), catalog.ErrNoQuorum)
	k.session(rec.Owner)
	k.wantFiles(rec.ID, nil)
}

func TestASessionThatCannotWriteEnds(t *testing.T) {
	t.Parallel()
	q := quorumtest.Start(t, 1)
	other, k := startKeeper(t, q), newKeeper(t, q)
	kv := &faultyKV{KV: k.etcd().KV}
	k.etcd().KV, k.opts.Deadline = kv, quorumtest.Deadline
	k.start()
	old := k.session()
	await(t, "both keepers to be known", func() bool { return len(other.Keepers()) == 2 })
	kv.refuse.Store(true)
	await(t, "the other keeper to be alone", func() bool { return len(other.Keepers()) == 1 })
	await(t, "the reason", func() bool { return errors.Is(k.WriteError(), errCut) })
	kv.refuse.Store(false)
	k.session(old)
}

func TestAKeeperIsUnsteadyFromItsThirdSessionInADeadline(t *testing.T) {
	t.Parallel()
	k := newKeeper(t, quorumtest.Start(t, 1))
	for i, want := range []bool{false, false, true} {
		k.start()
		k.session()
		if got := k.Keepers()[0].Unsteady; got != want {
			t.Errorf("in session %d, unsteady is %v", i+1, got)
		}
		k.stop()
	}
}

func TestAKeeperIsNotUnsteadyBecauseEtcdRestarts(t *testing.T) {
	t.Parallel()
	q := quorumtest.Start(t, 1)
	k := newKeeper(t, q)
	k.opts.Deadline = 3 * quorumtest.Deadline
	k.start()
	session := k.session()
	must(t, k.NewGeneration(t.Context(), false))
	for range 2 {
		q.Stop(0)
		q.Start(0)
		session = k.session(session)
	}
	if k.Keepers()[0].Unsteady {
		t.Error("it is unsteady")
	}
}
