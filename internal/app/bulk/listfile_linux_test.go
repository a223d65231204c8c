package bulk

import (
	"path/filepath"
	"syscall"
	"testing"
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
	result := Result{Path: "dir/b", CID: cidOf("b")}
	asJSON, err := result.MarshalJSON()
	check(t, err)
	other := Result{Path: "a", CID: cidOf("a")}.Line()
	for _, line := range []string{result.Line(), string(asJSON)} {
		for _, half := range []string{line[:20], line[:len(line)-1], line[:20] + "\x00\x00", line[:20] + cutMark[:4]} {
			path := filepath.Join(tree{"list": other + "\n" + half}.write(t), "list")
			add := func(line string, items, bad int) {
				list, err := OpenListFile(path)
				check(t, err)
				defer list.Close()
				check(t, list.Append(line))
				if read, err := list.readFrom(0); err != nil || len(read.Items) != items || len(read.Bad) != bad {
					t.Errorf("%q and then %q gave %d files, and the bad lines %v: %v", half, line, len(read.Items), read.Bad, err)
				}
			}
			add(other, 2, 1)
			add(line, 3, 0)
		}
	}
}
