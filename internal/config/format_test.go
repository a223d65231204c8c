package config

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func isStamped(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, StampName(Format)))
	return err == nil
}

// Every later program must spell its stamp so, or this one would not see it.
func TestTheNamesOfStampsNeverChange(t *testing.T) {
	if got := StampName(4) + " " + StampName(12); got != "format-4-f8ecabdf format-12-713669a6" {
		t.Error(got)
	}
}

func TestOnlyATrueStampOfALaterFormatIsRefused(t *testing.T) {
	later := StampName(Format + 1)
	for name, refused := range map[string]bool{
		later:                   true,
		"data/" + later:         true,
		StampName(Format + 100): true,
		StampName(Format):       false,
		StampName(Format - 1):   false,
		"format-2027-01-09":     false,
		later + ".bak":          false,
		strings.Replace(StampName(Format), "-", "-9", 1): false, // rot
	} {
		dir := t.TempDir()
		if err := errors.Join(MakeDir(DataDir(dir)), touch(filepath.Join(dir, name))); err != nil {
			t.Fatal(err)
		}
		unlock, err := Lock(dir)
		if err == nil {
			unlock()
		}
		_, noLock := os.Stat(LockFile(dir))
		if refused && (!errors.Is(err, ErrNewerFormat) || isStamped(dir) || noLock == nil) || !refused && (err != nil || !isStamped(dir)) {
			t.Errorf("%s: %v; stamped: %v; its lock: %v", name, err, isStamped(dir), noLock)
		}
	}
}
