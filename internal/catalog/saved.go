package catalog

import (
	"errors"
	"log/slog"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/ferrowood/holdfast/internal/codec"
)

// saved is a copy of the mirror on disk, under etcd's own keys, from which a keeper
// that starts without a quorum gives hints. Its answer to damage is to start empty.
type saved struct {
	db    *database
	log   *slog.Logger
	wiped chan struct{} // has a token if the copy must be made again
}

// savedValue is a change as it lies on disk.
type savedValue struct {
	_        struct{} `cbor:",toarray"`
	Revision int64
	Value    []byte
}

func openSaved(fs vfs.FS, dir string, log *slog.Logger) (*saved, error) {
	db, err := openDatabase(fs, dir, log)
	return &saved{db: db, log: log, wiped: make(chan struct{}, 1)}, err
}

func (s *saved) load() *state {
	mirror := newState()
	err := s.db.scan(func(key string, value []byte) error {
		var v savedValue
		err := codec.Unmarshal(value, &v)
		mirror.take(change{key, v.Value, v.Revision}, &news{}, s.log)
		return err
	})
	if s.check(err) != nil {
		return newState()
	}
	return mirror
}

// check returns err, having emptied the copy if there was one.
func (s *saved) check(err error) error {
	if err == nil || errors.Is(err, errClosed) {
		return err
	}
	s.log.Error("the saved catalog is damaged; it will be copied from etcd again", "err", err)
	if err := s.db.wipe(); err != nil {
		s.log.Error("the catalog cannot be saved; see to the keeper's disk and restart it", "err", err)
	}
	signal(s.wiped)
	return err
}

// save brings the copy up to date. Who is alive is not saved: that is no use
// after a restart.
func (s *saved) save(changes []change) {
	const perBatch = 4096
	for chunk := range slices.Chunk(changes, perBatch) {
		var writes []write
		for _, ch := range chunk {
			if kind, _ := ch.split(); kind == kindKeeper {
				continue
			}
			w := write{key: ch.key}
			if !ch.deleted() {
				w.value = codec.MustMarshal(savedValue{Revision: ch.revision, Value: ch.value})
			}
			writes = append(writes, w)
		}
		if s.check(s.db.apply(writes)) != nil {
			return
		}
	}
}

// replace starts the copy afresh, but for its groups. Those are too many to
// write again, so they stay unless changes say otherwise.
func (s *saved) replace(changes []change) {
	if s.check(errors.Join(s.db.clear("\x00", kindGroup), s.db.clear(clientv3.GetPrefixRangeEnd(kindGroup), "\xff"))) == nil {
		s.save(changes)
	}
}
