package emulated

import (
	"errors"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/harddisk"
	"github.com/ferrowood/holdfast/internal/drill/skip"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

var onFolder = flag.String("folder", "", "set by a test, when it starts itself again on the disk")

func runOnADisk(t *testing.T, folder string, cmd *exec.Cmd) error {
	cmd.Stdout, cmd.Stderr = t.Output(), t.Output()
	err := Folder(folder).Run(harddisk.Usual, 256<<20, cmd)
	if errors.Is(err, ErrUnsupported) {
		skip.Because(t, err.Error())
	}
	return err
}

func TestEachScatteredReadTakesASeek(t *testing.T) {
	if *onFolder == "" {
		folder := t.TempDir()
		if err := runOnADisk(t, folder, exec.Command(os.Args[0], "-test.run", t.Name(), "-folder", folder)); err != nil {
			t.Fatal(err)
		}
		return
	}
	const reads, gap = 16, 2 << 20
	folder := Folder(*onFolder)
	dir := disk.Dir(folder.Disk())
	if err := disk.WriteFile(dir, "file", make([]byte, reads*gap)); err != nil {
		t.Fatal(err)
	}
	dir.Uncache("file")
	f, err := dir.Open("file")
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	f.Scatter()
	start := time.Now()
	spent, err := folder.Spent(func() {
		for i := range int64(reads) {
			if _, err := f.ReadAt(make([]byte, 4096), (reads-1-i)*gap); err != nil {
				t.Error(err)
			}
		}
	})
	// Each may be served up to a millisecond early.
	least := harddisk.Usual.Time(reads, 0) - reads*time.Millisecond
	if took := time.Since(start); err != nil || spent.Seeks < reads || spent.Seeks > 2*reads || took < least {
		t.Errorf("%d reads took %v, and the disk counted %+v, %v", reads, took, spent, err)
	}
}

func TestAKilledProgramLeavesNoLoopDevice(t *testing.T) {
	folder := t.TempDir()
	// The kernel gives a loop device a new sequence number whenever it is attached or freed.
	dirty := `loop=/sys/block/$(basename "$(findmnt -no SOURCE "$0/disk")") && echo "$loop/diskseq $(cat "$loop/diskseq")" > "$0/loop" &&
		head -c 1000000 /dev/zero > "$0/disk/file" && kill -KILL $$`
	if err := runOnADisk(t, folder, exec.Command("/bin/sh", "-c", dirty, folder)); err == nil || !strings.Contains(err.Error(), "killed") {
		t.Fatalf("the program ended with %v, and should have been killed", err)
	}
	noted, _ := os.ReadFile(filepath.Join(folder, "loop"))
	path, number, _ := strings.Cut(string(noted), " ")
	attached := func() bool {
		now, err := os.ReadFile(path)
		if err != nil {
			skip.Because(t, "this kernel does not number its disks: "+err.Error())
		}
		return string(now) == number
	}
	for giveUp := time.Now().Add(time.Minute); attached(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(giveUp) {
			t.Fatal("the loop device is still attached")
		}
	}
}
