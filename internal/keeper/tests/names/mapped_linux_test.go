package names_test

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// A write to a mapped page that is dirty already changes none of its file's times.
func TestAMirrorSeesAWriteThroughAMapping(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, files := rig.NewSwarm(t), smallFiles(100) // which take two steps
		files["zkey"] = keyFile
		dir := folderOf(s, files)
		f, err := os.OpenFile(filepath.Join(dir, "0"), os.O_RDWR, 0)
		s.Must(err)
		defer f.Close()
		page, err := unix.Mmap(int(f.Fd()), 0, 1, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
		s.Must(err)
		defer unix.Munmap(page)
		page[0] = 0
		s.Must(mirror(s, t.Context(), nil, nil, dir).err)
		page[0] = 1
		if m := mirror(s, t.Context(), func() { page[0] = 2 }, nil, dir); m.err == nil || s.SnapshotOf("n").Version() != 1 {
			t.Errorf("the mirror gave %v", m.err)
		}
	})
}
