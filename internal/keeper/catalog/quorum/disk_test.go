package quorum

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"syscall"
	"testing"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
)

var someMember = Member{Peer: rpc.Peer{ID: identity.ID{1}}, PeerAddr: "member.test:1"}

func stageBlank(t *testing.T, d disk, img image) {
	t.Helper()
	if err := d.stage(img, someMember, func(path string) error { return refoundDatabase(path, "", []Member{someMember}) }); err != nil {
		t.Fatal(err)
	}
}

func TestACrashInASwapLeavesTheOldDiskOrTheNew(t *testing.T) {
	d := disk{dir: t.TempDir()}
	older := image{Term: 5, Tail: []entry{{Term: 2, Index: 2, Data: []byte("a")}, {Term: 5, Index: 3, Data: []byte("b")}}}
	newer := image{Term: 6, Tail: append(older.Tail, entry{Term: 6, Index: 4, Data: []byte("c")})}
	want := func(want image) {
		t.Helper()
		if got, err := d.read(); err != nil || got.Term != want.Term || !reflect.DeepEqual(got.Tail, want.Tail) {
			t.Fatalf("read %+v, %v; want %+v", got, err, want)
		}
	}
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	stageBlank(t, d, older)
	want(image{})
	must(d.swap(false))
	want(older)

	stageBlank(t, d, newer)
	want(older)
	must(os.Rename(d.current(), d.replaced()))
	want(older)
	must(os.Rename(d.current(), d.replaced()))
	must(os.Rename(d.staged(), d.current()))
	want(newer)

	stageBlank(t, d, older) // The replaced folder that the crash left is no hindrance.
	must(d.swap(false))
	want(older)
}

func TestAFullDiskIsNotTakenForADamagedOne(t *testing.T) {
	giveUp := func(cause error) error {
		last := newFatalErrors()
		go etcdLogger(slog.New(slog.DiscardHandler), last).Fatal("failed to read WAL, cannot be repaired", zap.Error(cause))
		<-last.said.Done()
		return blame(context.Cause(last.said))
	}
	for cause, damaged := range map[error]bool{
		&os.PathError{Err: syscall.ENOSPC}: false, syscall.EDQUOT: false, syscall.EIO: false,
		errors.New("file sync error: input/output error"): false, os.ErrInvalid: true,
	} {
		if err := giveUp(cause); err == nil || errors.Is(err, errPanicked) != damaged {
			t.Errorf("%v became %v", cause, err)
		}
	}
}

func TestAFlippedBitInARevisionIsDamage(t *testing.T) {
	for bit := -1; bit < 64; bit++ {
		path := filepath.Join(t.TempDir(), "db")
		made := refoundDatabase(path, "", []Member{someMember})
		db, err := bolt.Open(path, 0o600, &bolt.Options{NoSync: true})
		if err := errors.Join(made, err); err != nil {
			t.Fatal(err)
		}
		err = db.Update(func(tx *bolt.Tx) error {
			key := mvcc.RevToBytes(mvcc.Revision{Main: 5}, mvcc.NewRevBytes())
			if bit >= 0 {
				key[bit/8] ^= 1 << (bit % 8)
			}
			value, _ := proto.Marshal(&mvccpb.KeyValue{Key: []byte("key"), ModRevision: 5})
			keys, _ := tx.CreateBucketIfNotExists(schema.Key.Name())
			return keys.Put(key, value)
		})
		if err := errors.Join(err, db.Close()); err != nil {
			t.Fatal(err)
		} else if _, err := checkDatabase(path, nil); (err != nil) != (bit >= 0) {
			t.Fatalf("with bit %d flipped: %v", bit, err)
		}
	}
}

// Otherwise the same disk would be tried for ever.
func TestADatabaseThatPassesItsCheckCanFoundACluster(t *testing.T) {
	dir := t.TempDir()
	old, next := filepath.Join(dir, "old"), filepath.Join(dir, "next")
	made := refoundDatabase(old, "", []Member{someMember})
	sound, err := os.ReadFile(old)
	if err := errors.Join(made, err); err != nil {
		t.Fatal(err)
	}
	for _, word := range []string{"clusterVersion", "confState", "members"} {
		for before := 1; before <= 48; before++ {
			for _, mask := range []byte{1, 64} {
				data := bytes.Clone(sound)
				for at := range sound {
					if bytes.HasPrefix(sound[at:], []byte(word)) {
						data[at-before] ^= mask
					}
				}
				if err := errors.Join(os.RemoveAll(next), os.Remove(old), os.WriteFile(old, data, 0o600)); err != nil {
					t.Fatal(err)
				} else if _, damaged := checkDatabase(old, nil); damaged != nil {
					continue
				} else if err := refoundDatabase(next, old, []Member{someMember}); err != nil {
					t.Errorf("with mask %d, %d bytes before %s: %v", mask, before, word, err)
				}
			}
		}
	}
}

func FuzzReadImage(f *testing.F) {
	var seed bytes.Buffer
	_ = writeImage(&seed, image{Cluster: 1, Term: 2, Tail: []entry{{Term: 1, Index: 1}, {Term: 2, Index: 2, Data: []byte("x")}}})
	f.Add(seed.Bytes())
	f.Add([]byte{0xff, 0xff, 0xff, 0xff})
	f.Fuzz(func(t *testing.T, data []byte) {
		img, err := readImage(bytes.NewReader(data))
		if err != nil {
			return
		}
		last := logEnd{Term: 1, Index: 1}
		tail, _ := after(last, img.Tail)
		for _, e := range tail {
			if e.Index != last.Index+1 || e.Term < last.Term {
				t.Fatalf("raft would be given %+v after %+v", e, last)
			}
			last = logEnd{e.Term, e.Index}
		}
	})
}

// B2782.
func TestOnlyEtcdsOwnFilesCanBeDamaged(t *testing.T) {
	for name, damage := range map[string]bool{
		"snap/._db": false, "snap/Thumbs.db": false, "snap/._0000000000000009.snap.db": false, "wal/._0000000000000000-0000000000000000.wal": false,
		"snap/db": true, "snap/0000000000000009.snap.db": true,
	} {
		d := disk{dir: t.TempDir()}
		stageBlank(t, d, image{Term: 5})
		if err := errors.Join(d.swap(false), os.WriteFile(filepath.Join(d.current(), "member", name), bytes.Repeat([]byte("stray"), 1000), 0o600)); err != nil {
			t.Fatal(err)
		}
		if img, err := d.read(); (err != nil) != damage || !damage && img.Term != 5 {
			t.Errorf("with %s, read term %d: %v", name, img.Term, err)
		}
	}
}
