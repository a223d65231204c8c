package e2e

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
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

// B5003: every commit's package had the same version, so apt took the old one for the newest.
func TestALaterCommitsPackageHasAHigherVersion(t *testing.T) {
	t.Parallel()
	for _, tool := range []string{"dpkg-deb", "git"} {
		if _, err := exec.LookPath(tool); err != nil {
			skip.Because(t, tool+" is not installed")
		}
	}
	source, dist := t.TempDir(), t.TempDir()
	sh := func(script string) string {
		t.Helper()
		cmd := exec.Command("sh", "-ec", script)
		cmd.Env = append(os.Environ(), "SOURCE="+source, "DIST="+dist, "GIT_CONFIG_GLOBAL="+os.DevNull)
		output, err := cmd.CombinedOutput()
		if err != nil {
			t.Fatalf("%s: %v: %s", script, err, output)
		}
		return strings.TrimSpace(string(output))
	}
	sh(`cd .. && cp -R README.md CHANGELOG.md SECURITY.md docs deploy client "$SOURCE" && touch "$DIST/holdfast-linux-arm64" "$DIST/holdfast-s3-linux-arm64"`)
	const commitAt = `git init -q && git -c user.name=test -c user.email=test@example.org commit -q --allow-empty -m test`
	earlier := "0.1.0" // The version of every package before 0.2.0.
	for _, step := range []string{
		"touch -d 2027-01-01T12:00:00Z client/client.go", // An export has no history.
		"export GIT_COMMITTER_DATE=2027-01-02T23:00:00+1200 && " + commitAt,
		"export GIT_COMMITTER_DATE=2027-01-02T12:00:00+0000 && " + commitAt,
	} {
		version := sh(`cd "$SOURCE" && ` + step + ` && deploy/debian/build "$DIST" arm64 >/dev/null && dpkg-deb --field "$DIST"/*.deb Version`)
		if exec.Command("dpkg", "--compare-versions", version, "gt", earlier).Run() != nil {
			t.Errorf("%s does not upgrade %s", version, earlier)
		}
		earlier = version
	}
}
