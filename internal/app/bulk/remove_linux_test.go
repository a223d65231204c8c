package bulk

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

func TestRemoveLeavesAFileThatIsOpenForWriting(t *testing.T) {
	dir := tree{"open": "a", "opened late": "b", "read": "c"}.write(t)
	open := func(name string, flag int) {
		f, err := os.OpenFile(filepath.Join(dir, name), flag, 0)
		if err != nil {
			t.Error(err)
		}
		t.Cleanup(func() { f.Close() })
	}
	open("open", os.O_WRONLY|os.O_APPEND)
	open("read", os.O_RDONLY)
	failed := map[string]bool{}
	job := &Store{Sink: &memory{}, Remove: true, Report: func(r Result) error {
		if failed[r.Path] = r.Err != nil; r.Path == "opened late" && r.Err == nil {
			open(r.Path, os.O_RDWR)
		}
		return nil
	}}
	job.Run(t.Context(), []string{dir})
	wantTree(t, dir, tree{"open": "a", "opened late": "b"})
	if !failed["open"] || !failed["opened late"] || failed["read"] {
		t.Errorf("failed: %v", failed)
	}
}

func TestAWriterIsFoundWithoutALease(t *testing.T) {
	path := filepath.Join(tree{"file": "a"}.write(t), "file")
	reader, err := os.Open(path)
	check(t, err)
	defer reader.Close()
	if hasWriter(reader) {
		t.Error("a reader was taken for a writer")
	}
	writer, err := os.OpenFile(path, os.O_WRONLY, 0)
	check(t, err)
	defer writer.Close()
	if !hasWriter(reader) {
		t.Error("the writer was not found")
	}
}

// Not even by root, if it gets no lease, as in a container.
func TestAnotherUsersWritersCannotBeRuledOut(t *testing.T) {
	dir := tree{"ours": "a", "theirs": "b"}.write(t)
	theirs := "/etc/passwd" // Only root can give a file away. This one is only opened.
	if os.Geteuid() == 0 {
		theirs = filepath.Join(dir, "theirs")
		check(t, os.Chown(theirs, 1, 1))
	}
	runtime.LockOSThread() // For good, so that the thread ends with the test.
	header, capabilities := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, [2]unix.CapUserData{}
	check(t, unix.Capget(&header, &capabilities[0]))
	capabilities[0].Effective &^= 1 << unix.CAP_LEASE
	check(t, unix.Capset(&header, &capabilities[0]))

	job := &Store{MustSeeWriters: true}
	check(t, job.checkAtRest(filepath.Join(dir, "ours")))
	if err := job.checkAtRest(theirs); err == nil || !strings.Contains(err.Error(), "unseen") {
		t.Errorf("a file whose writers cannot be seen gave %v", err)
	}
}

// A container's own files are on an overlay. Only root can mount one; for others this tests the folder beneath.
func TestAFileThatIsMappedForWritingIsNotAtRest(t *testing.T) {
	dir := tree{"lower/mapped": "a", "lower/other": "b", "upper/x": "", "work/x": ""}.write(t)
	runtime.LockOSThread() // For good, so that the thread and its mounts end with the test.
	files, layers := dir+"/lower", fmt.Sprintf("lowerdir=%[1]s/lower,upperdir=%[1]s/upper,workdir=%[1]s/work", dir)
	if unix.Unshare(unix.CLONE_NEWNS) == nil && unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, "") == nil && unix.Mount("overlay", files, "overlay", 0, layers) == nil {
		defer unix.Unmount(files, unix.MNT_DETACH)
	}
	writer, err := os.OpenFile(files+"/mapped", os.O_RDWR, 0)
	check(t, err)
	mapping, err := unix.Mmap(int(writer.Fd()), 0, 1, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	check(t, err)
	defer unix.Munmap(mapping)
	check(t, writer.Close())
	check(t, new(Store).checkAtRest(files+"/other"))
	if err := new(Store).checkAtRest(files + "/mapped"); !errors.Is(err, errBeingWritten) {
		t.Errorf("a mapped file gave %v", err)
	}
}

func TestAMappingIsFoundWhateverItsNameAndProtection(t *testing.T) {
	for _, c := range []struct {
		name              string
		open, prot, flags int
		want              bool
	}{
		{"a\nb", os.O_RDWR, unix.PROT_WRITE, unix.MAP_SHARED, true},
		{"unlinked", os.O_RDWR, unix.PROT_WRITE, unix.MAP_SHARED, true},
		{"protected for now", os.O_RDWR, unix.PROT_READ, unix.MAP_SHARED, true},
		{"a reader's", os.O_RDONLY, unix.PROT_READ, unix.MAP_SHARED, false},
		{"where a reader's was", os.O_RDWR, unix.PROT_WRITE, unix.MAP_SHARED, true},
		{"private", os.O_RDWR, unix.PROT_WRITE, unix.MAP_PRIVATE, false},
	} {
		dir := tree{c.name: "a"}.write(t)
		path := filepath.Join(dir, c.name)
		f, err := os.OpenFile(path, c.open, 0)
		check(t, err)
		defer f.Close()
		mapped, err := unix.Mmap(int(f.Fd()), 0, 1, c.prot, c.flags)
		check(t, err)
		if c.name == "unlinked" {
			check(t, errors.Join(os.Link(path, path+"2"), os.Remove(path)))
		}
		if got := isMapped(f); got != c.want {
			t.Errorf("%q: found %v", c.name, got)
		}
		check(t, unix.Munmap(mapped)) // The next is likely to get its address.
	}
}
