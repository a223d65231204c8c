package shelf

import (
	"testing"

	"github.com/ferrowood/holdfast/internal/system/disk"
)

// eagerDisk counts the writes of slots that lengthen a file. XFS allocates ahead of those.
type eagerDisk struct {
	disk.FS
	extended, appends *int64
}

type eagerFile struct {
	disk.File
	eagerDisk eagerDisk
}

func (d eagerDisk) Open(name string) (disk.File, error) {
	f, err := d.FS.Open(name)
	return eagerFile{f, d}, err
}

func (f eagerFile) Extend(size int64) { *f.eagerDisk.extended = size }

func (f eagerFile) WriteAt(p []byte, off int64) (int, error) {
	if off >= SlotsAt && off+int64(len(p)) > *f.eagerDisk.extended {
		*f.eagerDisk.appends++
	}
	return f.File.WriteAt(p, off)
}

// B1454.
func TestUnderALimitAFileIsLengthenedBeforeASlotIsWritten(t *testing.T) {
	fsys := eagerDisk{disk.Dir(t.TempDir()), new(int64), new(int64)}
	newRig(t, fsys, Options{Space: 8 << 20}, 1000, 1<<20, 300_000).putAll()
	if *fsys.appends > 0 || *fsys.extended == 0 {
		t.Errorf("%d writes went past the %d bytes that were advised", *fsys.appends, *fsys.extended)
	}
}
