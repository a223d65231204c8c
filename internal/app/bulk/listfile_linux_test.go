package bulk

import (
	"path/filepath"
	"syscall"
	"testing"

	"github.com/ferrowood/holdfast/internal/drill/knownbug"
)

// B2282
func TestAListTakesMoreLinesAfterAWriteThatWasCutShort(t *testing.T) {
	path := filepath.Join(t.TempDir(), "list")
	open := func() *ListFile {
		list, err := OpenListFile(path)
		check(t, err)
		t.Cleanup(func() { list.Close() })
		return list
	}
	line := func(name string) string { return Result{Path: name, CID: cidOf(name)}.Line() }
	list := open()
	const before = 1 << 17 // lines. The limit below binds every file of the process, so it must be beyond their sizes.
	for range before {
		check(t, list.Append(line("a")))
	}

	var usual syscall.Rlimit
	check(t, syscall.Getrlimit(syscall.RLIMIT_FSIZE, &usual))
	check(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: uint64(open().Info.Size()) + uint64(len(line("cut"))), Max: usual.Max}))
	err := list.Append(line("cut short"))
	check(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &usual))
	if err == nil {
		t.Fatal("a line that did not fit gave no error")
	}

	check(t, open().Append(line("b")))
	read, err := open().Read()
	if check(t, err); len(read.Items) != before+1 || read.Items[before].Path != "b" || len(read.Bad) > 0 {
		t.Errorf("the list ends with %+v, and has the bad lines %v", read.Items[before:], read.Bad)
	}
}

// A power cut leaves such a line, and so does a full disk that copies on write.
func TestAListTakesMoreLinesAfterHalfALineThatWasNotErased(t *testing.T) {
	line := Result{Path: "a", CID: cidOf("a")}.Line() + "\n"
	list, err := OpenListFile(filepath.Join(tree{"list": line + line[:20]}.write(t), "list"))
	if err == nil {
		list.Close()
	}
	knownbug.Shows(t, "B2282", err)
}
