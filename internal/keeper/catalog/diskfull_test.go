package catalog_test

import (
	"errors"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum/quorumtest"
	"github.com/ferrowood/holdfast/internal/system/disk"
	"github.com/ferrowood/holdfast/internal/system/disk/disktest"
)

// noRoomForRows is a full disk on which only the index's rows need a new block.
type noRoomForRows struct {
	*disktest.FS
	full atomic.Bool
}

type rowsFile struct {
	disk.File
	full *atomic.Bool
}

func (d *noRoomForRows) Open(name string) (disk.File, error) {
	f, err := d.FS.Open(name)
	if err == nil && name == "rows" {
		f = rowsFile{f, &d.full}
	}
	return f, err
}

func (f rowsFile) WriteAt(p []byte, offset int64) (int, error) {
	if f.full.Load() {
		return 0, syscall.ENOSPC
	}
	return f.File.WriteAt(p, offset)
}

func TestAKeeperWithAFullDiskKeepsAListThatAnotherHasIndexed(t *testing.T) {
	t.Parallel()
	c, fs := quorumtest.Start(t, 1), &noRoomForRows{FS: disktest.New()}
	owner, k := startKeeper(t, c), newKeeper(t, c)
	rec, list := owner.open(), files(100)
	owner.commit(rec, list)
	k.opts.FS = fs
	k.start()
	k.sync()
	k.stop() // which saves the entries

	fs.full.Store(true)
	k.start()
	k.sync()
	owner.markIndexed(rec.ID)
	k.sync()
	k.wantFiles(rec.ID, list)

	k.stop()
	saved, err := catalog.Open(k.dir, k.opts) // as if it had no quorum
	must(t, err)
	(&keeper{Catalog: saved, t: t}).wantFiles(rec.ID, list)
	must(t, saved.Close())

	k.start() // It loads a catalog that no longer has the entries.
	k.sync()
	k.wantFiles(rec.ID, list)

	fs.full.Store(false)
	await(t, "the list to be indexed", k.HasAllLists)
	k.wantFiles(rec.ID, list)
}

func TestAKeeperWithAFullDiskKeepsAListThatItHasFetched(t *testing.T) {
	t.Parallel()
	c, fs := quorumtest.Start(t, 1), &noRoomForRows{FS: disktest.New()}
	owner, k := startKeeper(t, c), newKeeper(t, c)
	k.opts.FS = fs
	k.start()
	k.stop()
	rec, list := owner.open(), files(100)
	owner.commit(rec, list)
	owner.markIndexed(rec.ID)

	fs.full.Store(true)
	k.start()
	k.sync()
	if err := k.AddList(rec.ID, list); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("a full index took a list with %v", err)
	}
	k.wantFiles(rec.ID, list)

	fs.full.Store(false)
	await(t, "the list to be indexed", k.HasAllLists)
	k.wantFiles(rec.ID, list)
}
