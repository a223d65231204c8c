package cli

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/ferrowood/holdfast/internal/system/disk"
)

// B1814.
func TestTheImageMakesNoHostInAnEmptyVolume(t *testing.T) {
	image, err := os.ReadFile("../../../Dockerfile")
	if err != nil {
		t.Fatal(err)
	}
	for _, variable := range regexp.MustCompile(`(?m)^ENV (\w+)=(.*)$`).FindAllStringSubmatch(string(image), -1) {
		t.Setenv(variable[1], variable[2])
	}
	volume, mounts := t.TempDir(), disk.Mounts{Notes: t.TempDir()}
	folders := []string{volume, filepath.Join(volume, "hosts", "one")}
	for _, dir := range folders {
		if makeFolder(dir, dir, mounts) == nil {
			t.Fatalf("a host was made in %s", dir)
		}
	}
	if err := os.WriteFile(filepath.Join(volume, "invitation.txt"), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	for _, dir := range folders {
		if err := makeFolder(dir, dir, mounts); err != nil {
			t.Error(err)
		}
	}
}
