package e2e

import (
	"os"
	"regexp"
	"strings"
	"testing"
)

// These tests read the systemd units. They do not run systemd.

func eachUnit(t *testing.T, check func(t *testing.T, unit string)) {
	for _, role := range []string{"gateway", "host", "host@", "keeper", "s3"} {
		t.Run(role, func(t *testing.T) {
			unit, err := os.ReadFile("../deploy/systemd/holdfast-" + role + ".service")
			if err != nil {
				t.Fatal(err)
			}
			check(t, string(unit))
		})
	}
}

// Go's runtime exits with 2 when it crashes, as the program does for a bad flag.
func TestAUnitStartsItsNodeAgainWhateverItsExitStatus(t *testing.T) {
	eachUnit(t, func(t *testing.T, unit string) {
		if !strings.Contains(unit, "\nRestart=always\n") || strings.Contains(unit, "\nRestartPreventExitStatus=") {
			t.Error("some exit leaves the node down")
		}
	})
}

// Under ProtectSystem=strict, a node can save what it learns only in its state directory, or on a disk that the unit names.
func TestAUnitGivesItsNodeAFolderThatItCanWriteTo(t *testing.T) {
	eachUnit(t, func(t *testing.T, unit string) {
		given := regexp.MustCompile(`(?m)^ExecStart=.* --(?:dir|config) (\S+)`).FindStringSubmatch(unit)
		state := regexp.MustCompile(`(?m)^StateDirectory=(\S+)`).FindStringSubmatch(unit)
		if disk := regexp.MustCompile(`(?m)^ReadWritePaths=(\S+)`).FindStringSubmatch(unit); disk != nil && given != nil && strings.HasPrefix(given[1], disk[1]+"/") {
			return
		}
		if given == nil || state == nil || !strings.HasPrefix(given[1]+"/", "/var/lib/"+state[1]+"/") {
			t.Errorf("it is given %q, and can write to %q", given, state)
		}
	})
}

// B5050. systemd does not restart a unit that it has stopped with a mount, or has not started because a mount failed.
func TestNoUnitIsStoppedWithItsDisk(t *testing.T) {
	eachUnit(t, func(t *testing.T, unit string) {
		if line := regexp.MustCompile(`(?m)^(Requires|RequiresMountsFor|Requisite|BindsTo|PartOf)=.*`).FindString(unit); line != "" {
			t.Errorf("it has %s", line)
		}
	})
}
