package disk_test

import (
	"testing"

	"github.com/ferrowood/holdfast/internal/system/disk"
	"github.com/ferrowood/holdfast/internal/system/disk/disktest"
)

// B5032.
func TestAPowerCutBringsNoRemovedFileBack(t *testing.T) {
	for name, cutOff := range map[string]bool{"the first try": false, "after one that was killed before its sync": true} {
		files := disktest.New()
		if check(t, disk.WriteFile(files, "leaving", nil)); cutOff {
			check(t, files.Remove("leaving"))
		}
		check(t, disk.RemoveFile(files, "leaving"))
		if _, err := files.Crash(nil).Open("leaving"); !disk.IsMissing(err) {
			t.Errorf("%s: opening it gives %v", name, err)
		}
	}
}
