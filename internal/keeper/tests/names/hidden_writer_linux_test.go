package names_test

import (
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/ferrowood/holdfast/internal/drill/skip"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// This process is the writer. The mirror runs in a second one, which has a PID namespace of its own, as in a container.
func TestAMirrorSeesAWriteThroughAMappingOfAHiddenProcess(t *testing.T) {
	const variable = "HOLDFAST_TEST_MAPPED_FOLDER"
	if dir := os.Getenv(variable); dir != "" {
		simtest.Run(t, func(t *testing.T) { mirrorBesideHiddenWriter(t, dir, os.NewFile(3, "writer")) })
		return
	}
	// On a disk a lease shows the writer, though a writeback may also make its next write change the file's time. In memory none does.
	for _, parent := range []string{t.TempDir(), "/dev/shm"} {
		writeBesideHiddenMirror(t, variable, parent)
	}
}

func writeBesideHiddenMirror(t *testing.T, variable, parent string) {
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	unshare := func(command ...string) *exec.Cmd {
		return exec.CommandContext(t.Context(), "unshare", append([]string{"--pid", "--kill-child", "--mount-proc"}, command...)...)
	}
	if out, err := unshare("true").CombinedOutput(); err != nil {
		skip.Because(t, "this test needs a PID namespace: "+string(out))
	}
	dir, err := os.MkdirTemp(parent, "mapped")
	check(err)
	defer os.RemoveAll(dir)
	f, err := os.Create(filepath.Join(dir, "0"))
	check(err)
	check(f.Truncate(1))
	page, err := unix.Mmap(int(f.Fd()), 0, 1, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	check(err)
	defer unix.Munmap(page)
	check(f.Close()) // The mapping alone is left.
	page[0] = 1

	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	check(err)
	ours, theirs := os.NewFile(uintptr(ends[0]), "ours"), os.NewFile(uintptr(ends[1]), "theirs")
	defer ours.Close()
	served := make(chan struct{})
	go func() {
		defer close(served)
		for value := make([]byte, 1); ; ours.Write(value) {
			if _, err := ours.Read(value); err != nil {
				return
			}
			page[0] = value[0]
		}
	}()
	cmd := unshare(os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
	cmd.Env, cmd.ExtraFiles = append(os.Environ(), variable+"="+dir), []*os.File{theirs}
	out, err := cmd.CombinedOutput()
	theirs.Close()
	<-served
	t.Logf("%s", out)
	check(err)
}

// mirrorBesideHiddenWriter has the writer set the first file's byte, after the mirror has read that.
func mirrorBesideHiddenWriter(t *testing.T, dir string, writer io.ReadWriter) {
	s, files := rig.NewSwarm(t), smallFiles(100) // which take two steps
	delete(files, "0")
	files["zkey"] = keyFile
	writeFiles(s, dir, files)
	m := mirror(s, t.Context(), func() {
		_, unsent := writer.Write([]byte{2})
		_, unanswered := writer.Read(make([]byte, 1))
		s.Must(errors.Join(unsent, unanswered))
	}, nil, dir)
	if now, err := os.ReadFile(filepath.Join(dir, "0")); err != nil || now[0] != 2 {
		t.Fatalf("the file has %v: %v", now, err)
	}
	if m.err == nil || !strings.Contains(m.err.Error(), "changed during") {
		t.Errorf("a file changed while the mirror ran, which gave %v", m.err)
	}
}
