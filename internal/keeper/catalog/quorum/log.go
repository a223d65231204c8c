package quorum

import (
	"errors"
	"fmt"
	"syscall"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/pkg/v3/pbutil"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
)

// readLog returns the highest term in etcd's write-ahead log, and its entries
// after applied. Members never change within a cluster, so all are plain ones.
func readLog(dir string, applied logEnd) (term uint64, tail []entry, err error) {
	defer recoverPanic(&err)
	snapshots, err := wal.ValidSnapshotEntries(quiet, dir)
	if err != nil {
		return 0, nil, fmt.Errorf("%s: %w", dir, err)
	}
	start := &walpb.Snapshot{Index: &applied.Index, Term: &applied.Term}
	for _, s := range snapshots {
		if s.GetIndex() <= applied.Index {
			start = s
		}
	}
	w, err := wal.OpenForRead(quiet, dir, start)
	if err != nil {
		return 0, nil, fmt.Errorf("%s: %w", dir, err)
	}
	defer w.Close()
	_, state, entries, err := w.ReadAll()
	if err != nil && !errors.Is(err, wal.ErrSnapshotNotFound) {
		return 0, nil, fmt.Errorf("%s: %w", dir, err)
	}
	for _, e := range entries {
		if e.GetIndex() == applied.Index && e.GetTerm() != applied.Term {
			return state.GetTerm(), nil, fmt.Errorf("%s is not the log of the database beside it", dir)
		}
		tail = append(tail, entry{Term: e.GetTerm(), Index: e.GetIndex(), Data: e.GetData()})
	}
	tail, err = after(applied, tail)
	return state.GetTerm(), tail, err
}

// after returns the entries that follow last, which must do so without a gap.
func after(last logEnd, entries []entry) (tail []entry, err error) {
	for _, e := range entries {
		if len(tail) == 0 && e.Index <= last.Index {
			continue
		}
		if e.Index != last.Index+1 || e.Term < last.Term {
			return nil, fmt.Errorf("log entry %d of term %d cannot follow entry %d of term %d", e.Index, e.Term, last.Index, last.Term)
		}
		tail, last = append(tail, e), logEnd{e.Term, e.Index}
	}
	return tail, nil
}

// writeLog makes the log of a member that has just been sent a snapshot and a
// few entries, and has voted for nobody.
func writeLog(dir string, img image, self Member) (err error) {
	defer recoverPanic(&err)
	tail, err := after(img.applied, img.Tail)
	if err != nil {
		return err
	}
	entries := make([]*raftpb.Entry, len(tail))
	for i, e := range tail {
		entries[i] = &raftpb.Entry{Term: &e.Term, Index: &e.Index, Data: e.Data}
	}
	// A child process would hold the log's lock from its fork to its exec, and etcd does not wait for that lock.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	w, err := wal.Create(quiet, dir, pbutil.MustMarshalMessage(&etcdserverpb.Metadata{NodeID: new(self.raftID()), ClusterID: &img.Cluster}))
	if err != nil {
		return err
	}
	// The log insists on a list of voters, though etcd takes them from the database.
	snapshot := &walpb.Snapshot{Index: &img.applied.Index, Term: &img.applied.Term, ConfState: &raftpb.ConfState{Voters: []uint64{self.raftID()}}}
	state := &raftpb.HardState{Term: new(max(img.Term, img.applied.Term)), Commit: &img.applied.Index}
	if img.settled {
		state.Commit = new(img.applied.Index + uint64(len(tail)))
	}
	return errors.Join(w.SaveSnapshot(snapshot), w.Save(state, entries), w.Close())
}
