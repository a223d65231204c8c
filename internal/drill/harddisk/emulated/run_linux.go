package emulated

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/ferrowood/holdfast/internal/drill/harddisk"
)

// ErrUnsupported means that this machine, or this user, cannot have an emulated disk.
var ErrUnsupported = errors.New("no emulated disk (it takes root, /dev/fuse, loop devices, mkfs.ext4 and util-linux)")

// Folder is an empty folder, in which only the program that [Folder.Run] starts sees the disk.
type Folder string

// Disk returns where the file system is mounted.
func (f Folder) Disk() string { return filepath.Join(string(f), "disk") }

func (f Folder) served(name string) string { return filepath.Join(string(f), "fuse", name) }

// mountThenRun takes an image, a mount point and a command. A loop device that mount attaches goes with the mount.
// Without direct I/O it would pass on one request at a time.
const mountThenRun = `mount -o loop,noatime "$1" "$2" && losetup --direct-io=on "$(findmnt -no SOURCE "$2")" && shift 2 && echo >&3 && exec "$@" 3>&-`

// Run runs cmd with a fresh disk of some size. What cmd writes there takes memory until it ends.
func (f Folder) Run(d harddisk.Disk, size int64, cmd *exec.Cmd) error {
	done := make(chan error)
	go func() {
		runtime.LockOSThread() // for good, so that the thread's namespace ends with it
		done <- f.runOnThread(d, size, cmd)
	}()
	return <-done
}

func (f Folder) runOnThread(d harddisk.Disk, size int64, cmd *exec.Cmd) error {
	if err := errors.Join(os.Mkdir(f.Disk(), 0o700), os.Mkdir(f.served(""), 0o700)); err != nil {
		return err
	} else if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
		return fmt.Errorf("%w: make a mount namespace: %w", ErrUnsupported, err)
	} else if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""); err != nil {
		return fmt.Errorf("%w: keep the mounts private: %w", ErrUnsupported, err)
	}
	memory, err := formatted(size)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrUnsupported, err)
	}
	defer memory.Close()
	if err := serve(f.served(""), &image{disk: d, size: size, memory: memory}); err != nil {
		return fmt.Errorf("%w: mount FUSE: %w", ErrUnsupported, err)
	}
	defer unix.Unmount(f.served(""), unix.MNT_DETACH) // The server ends once the loop device has let go.
	return f.runMounted(cmd)
}

func (f Folder) runMounted(cmd *exec.Cmd) error {
	mounted, tell, err := os.Pipe()
	if err != nil {
		return err
	}
	defer mounted.Close()
	cmd.Path, cmd.Args = "/bin/sh", append([]string{"sh", "-c", mountThenRun, "sh", f.served(imageName), f.Disk(), cmd.Path}, cmd.Args[1:]...)
	cmd.ExtraFiles, cmd.SysProcAttr = []*os.File{tell}, &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS, Pdeathsig: syscall.SIGKILL}
	err = cmd.Run()
	tell.Close()
	if n, _ := mounted.Read(make([]byte, 1)); n == 0 {
		return fmt.Errorf("%w: mount ext4 on a loop device: %w", ErrUnsupported, err)
	}
	return err
}

// formatted returns a file in memory with an empty ext4, which has nothing left to write in the background.
func formatted(size int64) (*os.File, error) {
	fd, err := unix.MemfdCreate("emulated disk", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	memory := os.NewFile(uintptr(fd), "emulated disk")
	mkfs := exec.Command("/sbin/mkfs.ext4", "-q", "-T", "largefile", "-E", "lazy_itable_init=0,lazy_journal_init=0", "/dev/fd/3")
	mkfs.ExtraFiles = []*os.File{memory}
	if err := memory.Truncate(size); err != nil {
		return nil, errors.Join(err, memory.Close())
	} else if out, err := mkfs.CombinedOutput(); err != nil {
		return nil, errors.Join(fmt.Errorf("mkfs.ext4: %w: %s", err, out), memory.Close())
	}
	return memory, nil
}
