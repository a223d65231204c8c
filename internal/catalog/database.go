package catalog

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// database is a Pebble database that can be thrown away while it is in use. Writes
// are synced only now and then: a crash may lose the latest batches, but only whole ones.
type database struct {
	fs   vfs.FS
	dir  string
	log  *slog.Logger
	lock io.Closer // keeps a second process out, so that it cannot wipe ours

	mu sync.RWMutex // held for reading while db is in use
	db *pebble.DB   // nil if closed

	dirty  atomic.Bool // there are writes to flush
	failed atomic.Bool // Pebble has given up, and may not be used again, even to close it
}

// write sets a key. With no value it deletes it.
type write struct {
	key   string
	value []byte
}

var errClosed = errors.New("the saved catalog is closed")

func openDatabase(fs vfs.FS, dir string, log *slog.Logger) (*database, error) {
	if err := fs.MkdirAll(dir, 0o700); err != nil {
		return nil, fmt.Errorf("open the saved catalog: %w", err)
	}
	lock, err := fs.Lock(filepath.Join(dir, "lock"))
	if err != nil {
		return nil, fmt.Errorf("lock the index in %s (is this keeper running already?): %w", dir, err)
	}
	d := &database{fs: fs, dir: filepath.Join(dir, "pebble"), log: log, lock: lock}
	if err = d.open(); err != nil {
		log.Error("the saved catalog cannot be read; it will be copied from etcd again", "err", err)
		err = d.wipe()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open the saved catalog: %w", err), lock.Close())
	}
	return d, nil
}

func (d *database) open() (err error) {
	defer func() { // Pebble panics on some kinds of damage.
		if r := recover(); r != nil {
			err = fmt.Errorf("%v", r)
		}
	}()
	d.db, err = pebble.Open(d.dir, d.options())
	return err
}

// options suit a database that is written all day, and read once.
func (d *database) options() *pebble.Options {
	o := &pebble.Options{
		FS:                 d.fs,
		Logger:             pebbleLog{d.log},
		FormatMajorVersion: pebble.FormatColumnarBlocks,
		MemTableSize:       32 << 20,
		LBaseMaxBytes:      256 << 20,
		// The default is to exit. The read that met the damage reports it.
		EventListener: &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}},
	}
	o.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	return o
}

func (d *database) wipe() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.db != nil {
		_ = d.db.Close() // Whatever is wrong with it is about to go.
		d.db = nil
	}
	if err := d.fs.RemoveAll(d.dir); err != nil {
		return err
	}
	return d.open()
}

func (d *database) close() (err error) {
	if d.failed.Load() {
		return d.lock.Close()
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.db != nil {
		err, d.db = d.db.Close(), nil
	}
	return errors.Join(err, d.lock.Close())
}

func (d *database) use(f func(*pebble.DB) error) (err error) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	if d.db == nil || d.failed.Load() {
		return errClosed
	}
	defer func() { // Pebble panics when it cannot write its log.
		if r := recover(); r != nil {
			d.failed.Store(true)
			d.log.Error("the catalog cannot be saved; see to the keeper's disk and restart it", "err", r)
			err = errClosed
		}
	}()
	return f(d.db)
}

// apply makes all of the writes or none.
func (d *database) apply(writes []write) error {
	return d.use(func(db *pebble.DB) error {
		b := db.NewBatch()
		defer b.Close()
		for _, w := range writes { // These cannot fail on a batch without an index.
			if w.value == nil {
				_ = b.Delete([]byte(w.key), nil)
			} else {
				_ = b.Set([]byte(w.key), w.value, nil)
			}
		}
		defer d.dirty.Store(true)
		return b.Commit(pebble.NoSync)
	})
}

// flush syncs what has been written since the last flush, if anything has.
func (d *database) flush() error {
	if !d.dirty.Swap(false) {
		return nil
	}
	return d.use(func(db *pebble.DB) error { return db.LogData(nil, pebble.Sync) })
}

func (d *database) clear(from, to string) error {
	return d.use(func(db *pebble.DB) error { return db.DeleteRange([]byte(from), []byte(to), pebble.NoSync) })
}

// scan visits every key. A value is good only during its visit.
func (d *database) scan(visit func(key string, value []byte) error) error {
	return d.use(func(db *pebble.DB) error {
		it, err := db.NewIter(nil)
		if err != nil {
			return err
		}
		for ok := it.First(); ok && err == nil; ok = it.Next() {
			err = visit(string(it.Key()), it.Value())
		}
		return errors.Join(err, it.Close())
	})
}

// pebbleLog passes on Pebble's errors, and not its chatter.
type pebbleLog struct{ log *slog.Logger }

func (pebbleLog) Infof(string, ...any) {}

func (l pebbleLog) Errorf(format string, args ...any) {
	l.log.Error("trouble in the saved catalog", "err", fmt.Sprintf(format, args...))
}

func (pebbleLog) Fatalf(format string, args ...any) { panic(fmt.Sprintf(format, args...)) }
