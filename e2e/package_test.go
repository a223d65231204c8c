package e2e

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/ferrowood/holdfast/internal/drill/skip"
)

func TestTheDebianPackageHasEachUnitAndItsProgram(t *testing.T) {
	if _, err := exec.LookPath("dpkg-deb"); err != nil {
		skip.Because(t, "dpkg-deb is not installed")
	}
	must := func(data []byte, err error) []byte {
		t.Helper()
		if err != nil {
			t.Fatalf("%v: %s", err, data)
		}
		return data
	}
	dist, root := t.TempDir(), t.TempDir()
	for _, program := range []string{"holdfast", "holdfast-s3"} {
		must(nil, os.WriteFile(filepath.Join(dist, program+"-linux-arm64"), []byte(program), 0o600))
	}
	deb := filepath.Join(dist, "holdfast-linux-arm64.deb")
	build := func() []byte {
		must(exec.Command("../deploy/debian/build", dist, "arm64").CombinedOutput())
		return must(os.ReadFile(deb))
	}
	if first, second := build(), build(); !bytes.Equal(first, second) {
		t.Error("two builds differ")
	}
	must(exec.Command("dpkg-deb", "--extract", deb, root).CombinedOutput())
	for _, file := range []string{"README.md", "docs/runbook.md", "docs/dashboard.png", "deploy/prometheus/alerts.yml", "deploy/nginx/holdfast-gateway.conf"} {
		must(os.ReadFile(filepath.Join(root, "usr/share/doc/holdfast", file)))
	}
	for role, want := range map[string]string{"host": "holdfast", "host@": "holdfast", "keeper": "holdfast", "gateway": "holdfast", "s3": "holdfast-s3"} {
		unit := must(os.ReadFile(filepath.Join(root, "usr/lib/systemd/system/holdfast-"+role+".service")))
		program := filepath.Join(root, string(regexp.MustCompile(`(?m)^ExecStart=(\S+)`).FindSubmatch(unit)[1]))
		if info, err := os.Stat(program); err != nil || info.Mode().Perm()&0o100 == 0 || string(must(os.ReadFile(program))) != want {
			t.Errorf("the unit of %s cannot run %s: %v", role, want, err)
		}
	}
}
