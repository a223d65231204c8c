package quorum

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"

	"go.etcd.io/etcd/server/v3/storage/datadir"

	"github.com/ferrowood/holdfast/internal/format/identity"
	sysdisk "github.com/ferrowood/holdfast/internal/system/disk"
)

// image is a member's whole state: a database, and the log entries that come
// after it. Only the exported fields cross the wire.
type image struct {
	Cluster uint64  `cbor:"1,keyasint"`
	Term    uint64  `cbor:"2,keyasint"` // the highest seen
	Tail    []entry `cbor:"3,keyasint"` // consecutive; those that the database has applied are passed over

	database string // its path; empty for none
	applied  logEnd // the last entry in it
	settled  bool   // all of Tail is committed
}

type entry struct {
	Term  uint64 `cbor:"1,keyasint"`
	Index uint64 `cbor:"2,keyasint"`
	Data  []byte `cbor:"3,keyasint"`
}

func (img image) end() logEnd {
	if len(img.Tail) == 0 {
		return img.applied
	}
	last := img.Tail[len(img.Tail)-1]
	return logEnd{last.Term, last.Index}
}

// disk is a member's folder.
type disk struct {
	dir    string
	intact func(key, value []byte) bool // see [Config]
}

func (d disk) current() string     { return filepath.Join(d.dir, "current") }  // etcd's data
func (d disk) staged() string      { return filepath.Join(d.dir, "staged") }   // what will replace it
func (d disk) replaced() string    { return filepath.Join(d.dir, "replaced") } // what is being replaced
func (d disk) damaged() string     { return filepath.Join(d.dir, "damaged") }  // kept for a person to look at
func (d disk) keyFile() string     { return d.soundPath("keeper.pem") }
func (d disk) networkFile() string { return d.soundPath("network.pem") }

func (d disk) soundPath(name string) string { return sysdisk.SoundPath(filepath.Join(d.dir, name)) }

// prepare writes out our keys, since etcd reads them only from files.
func (d disk) prepare(self *identity.Self) error {
	if err := os.MkdirAll(d.dir, 0o700); err != nil {
		return err
	}
	return errors.Join(
		os.WriteFile(d.keyFile(), append(self.KeyPEM(), self.CertPEM()...), 0o600),
		os.WriteFile(d.networkFile(), self.NetworkCertPEM(), 0o600),
	)
}

// databaseName matches the names that etcd gives to its database and to a leader's snapshot. Other programs leave files such as ._db and Thumbs.db.
var databaseName = regexp.MustCompile(`^([0-9a-f]{16}\.snap\.)?db$`)

// read returns as much of the disk as makes sense, even along with an error.
func (d disk) read() (img image, err error) {
	if !exists(d.current()) && exists(d.replaced()) { // A crash in the middle of a swap.
		err = os.Rename(d.replaced(), d.current())
	}
	// A snapshot from the leader lies beside the database until it is applied.
	files, listErr := os.ReadDir(datadir.ToSnapDir(d.current()))
	if !errors.Is(listErr, fs.ErrNotExist) {
		err = errors.Join(err, listErr)
	}
	for _, file := range files {
		path := filepath.Join(datadir.ToSnapDir(d.current()), file.Name())
		if !databaseName.MatchString(file.Name()) {
			continue
		} else if applied, readErr := checkDatabase(path, d.intact); readErr != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w", path, readErr))
		} else if applied.compare(img.applied) > 0 {
			img.database, img.applied = path, applied
		}
	}
	if img.database == "" {
		return image{}, err
	}
	var logErr error
	img.Term, img.Tail, logErr = readLog(datadir.ToWALDir(d.current()), img.applied)
	return img, errors.Join(err, logErr)
}

// stage lays out a data folder for self beside the current one. fill is to
// make the database, and sync it.
func (d disk) stage(img image, self Member, fill func(path string) error) error {
	if err := sysdisk.Discard(d.staged()); err != nil {
		return err
	}
	if err := os.MkdirAll(datadir.ToSnapDir(d.staged()), 0o700); err != nil {
		return err
	}
	img.database = datadir.ToBackendFileName(d.staged())
	err := fill(img.database)
	if err != nil {
		return err
	}
	if img.applied, err = checkDatabase(img.database, d.intact); err != nil {
		return err
	}
	if err := writeLog(datadir.ToWALDir(d.staged()), img, self); err != nil {
		return err
	}
	return syncDirs(datadir.ToSnapDir(d.staged()), datadir.ToMemberDir(d.staged()), d.staged())
}

// swap makes the staged folder the current one. It deletes the old one, unless that is to be kept as damaged.
func (d disk) swap(keep bool) error {
	if err := move(d.current(), d.replaced()); err != nil {
		return err
	}
	if err := os.Rename(d.staged(), d.current()); err != nil {
		return err
	}
	if err := syncDirs(d.dir); err != nil {
		return err
	}
	if keep {
		return move(d.replaced(), d.damaged())
	}
	return sysdisk.Discard(d.replaced())
}

// setAside leaves the disk empty.
func (d disk) setAside() error { return move(d.current(), d.damaged()) }

// erase leaves the disk empty, and keeps nothing.
func (d disk) erase() error {
	return errors.Join(sysdisk.Discard(d.replaced()), move(d.current(), d.staged()), sysdisk.Discard(d.staged()))
}

// move replaces one folder with another, if there is that other.
func move(from, to string) error {
	if !exists(from) {
		return nil
	}
	if err := sysdisk.Discard(to); err != nil {
		return err
	}
	return os.Rename(from, to)
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return !errors.Is(err, fs.ErrNotExist)
}

func syncDirs(dirs ...string) error {
	for _, dir := range dirs {
		if err := sysdisk.SyncDir(dir); err != nil {
			return err
		}
	}
	return nil
}
