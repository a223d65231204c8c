package host

import (
	"context"
	"sync/atomic"

	"github.com/ferrowood/holdfast/internal/system/disk"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// writeCheck finds out whether the host's folder takes new files. A disk can have free bytes and take none,
// for want of inodes or permission. A host that offered that room would be counted on by stores and `status`.
type writeCheck struct {
	fs      disk.FS
	due     chan struct{} // signals that a write has failed
	failing atomic.Bool
}

func (c *writeCheck) passes() bool {
	const name = "writable" + disk.TempSuffix
	err := disk.WriteFile(c.fs, name, []byte{1})
	_ = c.fs.Remove(name) // A restart removes it too.
	c.failing.Store(err != nil && (!disk.IsFull(err) || c.hasFreeBytes()))
	return !c.failing.Load()
}

// hasFreeBytes is false for a disk that is plainly full, where the trash can still make room.
func (c *writeCheck) hasFreeBytes() bool {
	free, _ := c.fs.Free()
	return free > 1<<20
}

// checkWrites tests the folder after a write has failed, and then once a beat until it passes.
func (h *Host) checkWrites(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-h.writes.due:
		}
		for !h.writes.passes() && pause.For(ctx, h.deadline().Beat()) {
		}
	}
}
