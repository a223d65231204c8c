package quorum

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"
	"time"

	bolt "go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/version"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

var errPanicked = errors.New("etcd cannot make sense of its data")

// recoverPanic, when deferred, makes a panic into an error. That is how etcd and
// bbolt report most damage.
func recoverPanic(err *error) {
	r := recover()
	if cause, ok := r.(error); ok {
		*err = blame(cause)
	} else if r != nil {
		*err = fmt.Errorf("%w: %v", errPanicked, r)
	}
}

// blame makes the reason why etcd gave up an [errPanicked], unless it comes from the system and so says nothing of the data.
func blame(cause error) error {
	// bbolt keeps only the text of some such errors, and calls a database invalid if it cannot read the first page.
	hidden := slices.ContainsFunc([]string{"file resize error", "file sync error", "mmap allocate error", bolterrors.ErrInvalid.Error()},
		func(text string) bool { return strings.Contains(cause.Error(), text) })
	if hidden || errors.As(cause, new(syscall.Errno)) || mayBeSound(cause) {
		return cause
	}
	return fmt.Errorf("%w: %v", errPanicked, cause)
}

// mayBeSound reports whether a file could not be opened for lack of descriptors, memory or permission, or because
// it is locked, as it stays by an etcd that failed as it started. None of those is damage.
func mayBeSound(err error) bool {
	return slices.ContainsFunc([]error{syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, fs.ErrPermission, bolterrors.ErrTimeout, fileutil.ErrLocked},
		func(cause error) bool { return errors.Is(err, cause) })
}

// readDatabase opens a database that may be damaged.
func readDatabase(path string, use func(*bolt.DB) error) (err error) {
	defer recoverPanic(&err)
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true)) // The file is mapped, and may be cut short.
	db, err := bolt.Open(path, 0o600, &bolt.Options{ReadOnly: true, Timeout: 5 * time.Second})
	if err != nil {
		return err
	}
	defer db.Close()
	return use(db)
}

// checkDatabase returns the last entry that a database has applied. It reads
// every key, because etcd would meet damage where no panic can be caught.
func checkDatabase(path string, intact func(key, value []byte) bool) (applied logEnd, err error) {
	err = readDatabase(path, func(db *bolt.DB) error {
		return db.View(func(tx *bolt.Tx) error {
			if err := checkPages(tx); err != nil {
				return err
			}
			meta := tx.Bucket(schema.Meta.Name())
			applied.Index = binary.BigEndian.Uint64(meta.Get(schema.MetaConsistentIndexKeyName))
			applied.Term = binary.BigEndian.Uint64(meta.Get(schema.MetaTermKeyName))
			return tx.ForEach(func(name []byte, b *bolt.Bucket) error { return checkBucket(name, b, intact) })
		})
	})
	return applied, err
}

func checkBucket(name []byte, b *bolt.Bucket, intact func(key, value []byte) bool) error {
	if !isKey(name) {
		return errors.New("a bucket has an impossible name")
	}
	var last mvcc.Revision
	return b.ForEach(func(key, value []byte) error {
		if !isKey(key) || value == nil { // etcd nests no buckets.
			return fmt.Errorf("bucket %.40q has an impossible entry", name)
		} else if string(name) != schema.Key.String() {
			return nil
		}
		var kv mvccpb.KeyValue
		if err := proto.Unmarshal(value, &kv); err != nil {
			return err
		} else if intact != nil && !intact(kv.Key, kv.Value) {
			return fmt.Errorf("key %q fails its checksum", kv.Key)
		}
		// The revision says which version is the latest, and has no checksum. But each version repeats its own, unless it is a deletion.
		revision := mvcc.BytesToRev(key)
		if !revision.GreaterThan(last) || !mvcc.IsTombstone(key) && revision.Main != kv.ModRevision {
			return fmt.Errorf("key %q is filed under the wrong revision", kv.Key)
		}
		last = revision
		return nil
	})
}

func isKey(key []byte) bool { return len(key) > 0 && len(key) <= bolt.MaxKeySize }

// refoundDatabase makes the first database of a cluster, with the keys of the
// one at old, if any. Copying key by key also gives back its free pages.
func refoundDatabase(path, old string, members []Member) (err error) {
	defer recoverPanic(&err)
	if old != "" {
		if err := copyKeys(path, old); err != nil {
			return err
		}
	}
	be := backend.NewDefaultBackend(quiet, path)
	defer func() { err = errors.Join(err, be.Close()) }()
	schema.CreateMetaBucket(be.BatchTx())
	stored := schema.NewMembershipBackend(quiet, be)
	stored.MustCreateBackendBuckets()
	if err := stored.TrimMembershipFromBackend(); err != nil {
		return err
	}
	var voters raftpb.ConfState
	for _, m := range members {
		voters.Voters = append(voters.Voters, m.raftID())
		stored.MustSaveMemberToBackend(&membership.Member{
			ID:             types.ID(m.raftID()),
			RaftAttributes: membership.RaftAttributes{PeerURLs: m.peerURLs().StringSlice()},
		})
	}
	// Every release has had this version. It has no checksum, and etcd would not start on a damaged one, so it is written anew.
	stored.MustSaveClusterVersionToBackend(&version.V3_7)

	tx := be.BatchTx()
	tx.LockOutsideApply()
	defer tx.Unlock()
	schema.MustUnsafeSaveConfStateToBackend(quiet, tx, &voters)
	schema.UnsafeSetStorageVersion(tx, &version.V3_7)
	if old == "" {
		schema.UnsafeUpdateConsistentIndexForce(tx, 1, 1) // Raft takes index 0 for no snapshot at all.
	}
	return nil
}

func copyKeys(path, old string) error {
	const bytesPerTx = 16 << 20
	db, err := bolt.Open(path, 0o600, &bolt.Options{NoSync: true})
	if err != nil {
		return err
	}
	err = readDatabase(old, func(src *bolt.DB) error { return bolt.Compact(db, src, bytesPerTx) })
	return errors.Join(err, db.Update(dropAlarms), db.Sync(), db.Close())
}

// dropAlarms lets a catalog that once met its quota be written to again. See [quotaFor].
func dropAlarms(tx *bolt.Tx) error {
	if tx.Bucket(schema.Alarm.Name()) == nil {
		return nil
	}
	return tx.DeleteBucket(schema.Alarm.Name())
}
