package shelf

import (
	"syscall"
	"testing"

	"github.com/ferrowood/holdfast/internal/system/disk/disktest"
)

// B1667. Ext4, XFS and Btrfs give EUCLEAN for a file whose own structures are corrupt.
func TestAScrubTakesACorruptFileSystemsErrorForDamage(t *testing.T) {
	for _, failure := range []error{syscall.EIO, syscall.EBADMSG, syscall.EUCLEAN} {
		fsys := disktest.New()
		r := newRig(t, fsys, Options{}, 100_000).putAll().prove(0)
		r.want(nil, r.shelf.Seal(r.Seal(2, 0)))
		r.want(nil, r.shelf.Scrub(func(int) error { // Only the slots are read at a pace.
			fsys.SetHook(failing(disktest.Read, failure))
			return nil
		}))
		fsys.SetHook(nil)
		r.wantDamaged(true)
	}
}
