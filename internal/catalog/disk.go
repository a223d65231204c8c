package catalog

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// disk is a Pebble database that can be thrown away while it is in use. Writes
// are synced only now and then: a crash may lose the latest batches, but only whole ones.
type disk struct {
	dir  string
	log  *slog.Logger
	lock io.Closer // keeps a second process out, so that it cannot wipe ours

	mu sync.RWMutex // held for reading while db is in use
	db *pebble.DB   // nil if closed

	dirty atomic.Bool // there are writes to flush
}

// write sets a key or adds to its value. With no value it deletes it.
type write struct {
	key   string
	value []byte
	add   bool
}

var errClosed = errors.New("the index is closed")

func openDisk(dir string, log *slog.Logger) (*disk, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, fmt.Errorf("open the index: %w", err)
	}
	lock, err := vfs.Default.Lock(filepath.Join(dir, "lock"))
	if err != nil {
		return nil, fmt.Errorf("lock the index in %s (is this keeper running already?): %w", dir, err)
	}
	d := &disk{dir: filepath.Join(dir, "pebble"), log: log, lock: lock}
	if err = d.open(); err != nil {
		log.Error("the index cannot be read; it will be rebuilt from etcd and the shelves", "err", err)
		err = d.wipe()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open the index: %w", err), lock.Close())
	}
	return d, nil
}

func (d *disk) open() (err error) {
	defer func() { // Pebble panics on some kinds of damage.
		if r := recover(); r != nil {
			err = fmt.Errorf("%v", r)
		}
	}()
	d.db, err = pebble.Open(d.dir, d.options())
	return err
}

// options suit keys that come in random order, and values that are hashes.
func (d *disk) options() *pebble.Options {
	o := &pebble.Options{
		Logger:             pebbleLog{d.log},
		FormatMajorVersion: pebble.FormatColumnarBlocks,
		// Memtables are charged to the cache. What is left must hold the filters and
		// index blocks of 60 million files, or every look-up reads them again.
		CacheSize:     256 << 20,
		MemTableSize:  32 << 20,
		LBaseMaxBytes: 256 << 20,
		// The default is to exit. The read that met the damage reports it.
		EventListener: &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}},
	}
	o.TargetFileSizes[0] = 16 << 20 // so that 7 GB fit in the thousand tables that are kept open
	o.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	o.Levels[0].FilterPolicy = bloom.FilterPolicy(10)              // and the levels below it
	o.Levels[len(o.Levels)-1].FilterPolicy = pebble.NoFilterPolicy // nearly every look-up ends there
	// With one kind of key to a table, compacting one kind leaves the others be.
	o.Experimental.SpanPolicyFunc = func(from []byte) (pebble.SpanPolicy, []byte, error) {
		return pebble.SpanPolicy{}, []byte(clientv3.GetPrefixRangeEnd(string(from[:min(1, len(from))]))), nil
	}
	return o
}

func (d *disk) wipe() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.db != nil {
		_ = d.db.Close() // Whatever is wrong with it is about to go.
		d.db = nil
	}
	if err := os.RemoveAll(d.dir); err != nil {
		return err
	}
	return d.open()
}

func (d *disk) close() (err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.db != nil {
		err, d.db = d.db.Close(), nil
	}
	return errors.Join(err, d.lock.Close())
}

func (d *disk) use(f func(*pebble.DB) error) error {
	d.mu.RLock()
	defer d.mu.RUnlock()
	if d.db == nil {
		return errClosed
	}
	return f(d.db)
}

// apply makes all of the writes or none.
func (d *disk) apply(writes []write) error {
	return d.use(func(db *pebble.DB) error {
		b := db.NewBatch()
		defer b.Close()
		for _, w := range writes { // These cannot fail on a batch without an index.
			switch {
			case w.value == nil:
				_ = b.Delete([]byte(w.key), nil)
			case w.add:
				_ = b.Merge([]byte(w.key), w.value, nil)
			default:
				_ = b.Set([]byte(w.key), w.value, nil)
			}
		}
		defer d.dirty.Store(true)
		return b.Commit(pebble.NoSync)
	})
}

// flush syncs what has been written since the last flush, if anything has.
func (d *disk) flush() error {
	if !d.dirty.Swap(false) {
		return nil
	}
	return d.use(func(db *pebble.DB) error { return db.LogData(nil, pebble.Sync) })
}

func (d *disk) clear(from, to string) error {
	return d.use(func(db *pebble.DB) error { return db.DeleteRange([]byte(from), []byte(to), pebble.NoSync) })
}

// get visits a key's value, if it has one. That is good only during the visit.
func (d *disk) get(key string, visit func(value []byte) error) error {
	return d.use(func(db *pebble.DB) error {
		value, closer, err := db.Get([]byte(key))
		if errors.Is(err, pebble.ErrNotFound) {
			return nil
		} else if err != nil {
			return err
		}
		return errors.Join(visit(value), closer.Close())
	})
}

// scan visits the keys under prefix, without it. A value is good only during its visit.
func (d *disk) scan(prefix string, visit func(key string, value []byte) error) error {
	return d.use(func(db *pebble.DB) error {
		it, err := db.NewIter(&pebble.IterOptions{
			LowerBound: []byte(prefix),
			UpperBound: []byte(clientv3.GetPrefixRangeEnd(prefix)),
		})
		if err != nil {
			return err
		}
		for ok := it.First(); ok && err == nil; ok = it.Next() {
			err = visit(string(it.Key()[len(prefix):]), it.Value())
		}
		return errors.Join(err, it.Close())
	})
}

// pebbleLog passes on Pebble's errors, and not its chatter.
type pebbleLog struct{ log *slog.Logger }

func (pebbleLog) Infof(string, ...any) {}

func (l pebbleLog) Errorf(format string, args ...any) {
	l.log.Error("trouble in the index", "err", fmt.Sprintf(format, args...))
}

func (pebbleLog) Fatalf(format string, args ...any) { panic(fmt.Sprintf(format, args...)) }
