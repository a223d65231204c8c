package disk

import (
	"errors"
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

func TestFreeSpaceIsCountedInFragments(t *testing.T) {
	for _, s := range []unix.Statfs_t{{Bavail: 10, Frsize: 4096, Bsize: 1 << 20}, {Bavail: 10, Bsize: 4096}} {
		if got := available(&s); got != 40960 {
			t.Errorf("%d bytes are free, by %+v", got, s)
		}
	}
}

// Only root can mount a disk, so /proc stands for one that is mounted.
func TestADiskIsMissedWhereOneWasNotedOrListed(t *testing.T) {
	root := resolve(t.TempDir())
	m := Mounts{Table: root + "/fstab", Notes: root + "/notes"}
	table := "proc /proc proc defaults\n/dev/a / ext4 defaults\n/dev/b " + root + `/my\040disk` + " ext4 nofail 0 2\n" +
		"#/dev/c " + root + "/old ext4 defaults\n/srv " + root + "/bound none bind\n"
	err := errors.Join(
		os.WriteFile(m.Table, []byte(table), 0o644), os.Mkdir(root+"/usb", 0o755), os.Symlink("usb", root+"/link"),
		m.Note("/proc/sys"), os.Link(m.noteOf("/proc"), m.noteOf(root+"/usb")),
	)
	if err != nil {
		t.Fatal(err)
	}
	for path, want := range map[string]string{
		"/proc/host": "", root + "/host": "", root + "/old/host": "", root + "/bound/host": "",
		root + "/my disk/a/host": root + "/my disk", root + "/usb": root + "/usb", root + "/link/host": root + "/usb",
	} {
		if got, _ := m.Unmounted(path); got != want {
			t.Errorf("%s lacks the disk at %q, want %q", path, got, want)
		}
	}
}

// B1164.
func TestAReadOnlyDiskHasNoRoom(t *testing.T) {
	if free := available(&unix.Statfs_t{Bavail: 10, Frsize: 4096, Flags: unix.ST_RDONLY}); free != 0 {
		t.Errorf("%d bytes are free", free)
	}
}
