package emulated

import (
	"context"
	"encoding/json"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/ferrowood/holdfast/internal/drill/harddisk"
)

const imageName, totalsAttr = "image", "user.totals"

// Totals is what a disk has done.
type Totals struct {
	Requests, Seeks, Bytes int64
	Busy                   time.Duration
}

// Spent returns what the disk does during work, and to write all of it out. It is for the program on the disk.
func (f Folder) Spent(work func()) (Totals, error) {
	before, err := f.syncedTotals()
	if err != nil {
		return before, err
	}
	work()
	after, err := f.syncedTotals()
	return Totals{after.Requests - before.Requests, after.Seeks - before.Seeks, after.Bytes - before.Bytes, after.Busy - before.Busy}, err
}

func (f Folder) syncedTotals() (t Totals, _ error) {
	root, err := os.Open(f.Disk())
	if err != nil {
		return t, err
	}
	defer root.Close()
	if err := unix.Syncfs(int(root.Fd())); err != nil {
		return t, err
	}
	text := make([]byte, 256)
	n, err := unix.Getxattr(f.served(imageName), totalsAttr, text)
	if err != nil {
		return t, err
	}
	return t, json.Unmarshal(text[:n], &t)
}

// image is a file that is as slow as a disk.
type image struct {
	fs.Inode
	disk   harddisk.Disk
	size   int64
	memory *os.File

	mu     sync.Mutex
	free   time.Time // when the arm has done all that has been asked
	at     int64     // and where it then is
	totals Totals
}

func serve(dir string, i *image) error {
	root := new(fs.Inode)
	_, err := fs.Mount(dir, root, &fs.Options{
		MountOptions: fuse.MountOptions{DirectMountStrict: true, MaxWrite: 1 << 20, MaxBackground: 1024},
		OnAdd: func(ctx context.Context) {
			root.AddChild(imageName, root.NewPersistentInode(ctx, i, fs.StableAttr{}), false)
		},
	})
	return err
}

// await returns once the arm has come to n bytes at off, and has passed over them.
func (i *image) await(off int64, n int) {
	i.mu.Lock()
	took, seek := i.disk.Reach(off - i.at)
	took += i.disk.Time(0, float64(n))
	if seek {
		i.totals.Seeks++
	}
	if idle := time.Now().Add(-time.Millisecond); i.free.Before(idle) { // The millisecond makes up for late timers.
		i.free = idle
	}
	i.free, i.at = i.free.Add(took), off+int64(n)
	i.totals.Requests, i.totals.Bytes, i.totals.Busy = i.totals.Requests+1, i.totals.Bytes+int64(n), i.totals.Busy+took
	free := i.free
	i.mu.Unlock()
	time.Sleep(time.Until(free))
}

func (i *image) Getattr(_ context.Context, _ fs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	out.Mode, out.Size = 0o600, uint64(i.size)
	return 0
}

func (i *image) Getxattr(_ context.Context, name string, dest []byte) (uint32, syscall.Errno) {
	if name != totalsAttr {
		return 0, syscall.ENODATA
	}
	i.mu.Lock()
	defer i.mu.Unlock()
	text, _ := json.Marshal(i.totals) // It has only numbers.
	if copy(dest, text) < len(text) {
		return uint32(len(text)), syscall.ERANGE
	}
	return uint32(len(text)), 0
}

func (*image) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return nil, fuse.FOPEN_DIRECT_IO, 0
}

func (i *image) Read(_ context.Context, _ fs.FileHandle, p []byte, off int64) (fuse.ReadResult, syscall.Errno) {
	i.await(off, len(p))
	return fuse.ReadResultFd(i.memory.Fd(), off, len(p)), 0
}

func (i *image) Write(_ context.Context, _ fs.FileHandle, p []byte, off int64) (uint32, syscall.Errno) {
	i.await(off, len(p))
	n, err := i.memory.WriteAt(p, off)
	return uint32(n), fs.ToErrno(err)
}

// Fsync has nothing to do, as the disk has no cache.
func (*image) Fsync(context.Context, fs.FileHandle, uint32) syscall.Errno { return 0 }
