package e2e

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/config"
)

// contentsOf describes every file and folder under a path.
func contentsOf(t *testing.T, dir string) map[string]string {
	all := map[string]string{}
	check(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if all[path] = "no file"; err != nil || !entry.Type().IsRegular() {
			return err
		}
		data, err := os.ReadFile(path)
		all[path] = fmt.Sprint(sha256.Sum256(data))
		return err
	}))
	return all
}

func hasStamp(dir string) error {
	_, err := os.Stat(filepath.Join(dir, config.StampName(config.Format)))
	return err
}

func TestEachFolderIsStampedAndOneOfALaterFormatIsLeftAlone(t *testing.T) {
	t.Parallel()
	root, port := t.TempDir(), freePorts(4)
	admin, host := filepath.Join(root, "network"), filepath.Join(root, "host")
	keeper, invitation := filepath.Join(admin, "keeper-1"), filepath.Join(admin, "invitation.txt")
	want(t, done, "init", "--dir", admin, "--k", "2", "--n", "4", loopback(port))
	check(t, hasStamp(admin))
	for _, run := range []string{"first", "after its data was erased"} {
		for role, dir := range map[string]string{"keeper": keeper, "host": host} {
			check(t, os.RemoveAll(config.DataDir(dir)))
			var flags []string
			if role == "host" {
				flags = []string{"--join", invitation, "--listen", loopback(port + 3)}
			}
			stop := start(t, role, dir, flags...)
			before(t, time.Now().Add(waitLimit), func() error { return hasStamp(config.DataDir(dir)) })
			if stop(); hasStamp(dir) != nil {
				t.Errorf("the %s's folder has no stamp after the run %s", role, run)
			}
		}
	}

	ofHost := []string{"host", "host --join " + invitation, "host status", "host leave", "inspect"}
	for _, c := range []struct {
		dir, stamped string
		commands     []string
	}{
		{host, host, ofHost},
		{host, config.DataDir(host), ofHost},
		{keeper, keeper, []string{"keeper", "keeper --restored"}},
		{keeper, config.DataDir(keeper), []string{"keeper"}},
		{admin, admin, []string{"operator add bob", "keeper announce", "invitation refresh", "end-wait", "untrash", "init " + loopback(port), "dev"}},
	} {
		stamp := filepath.Join(c.stamped, config.StampName(config.Format+1))
		check(t, os.WriteFile(stamp, nil, 0o600))
		was := contentsOf(t, c.dir)
		for _, command := range c.commands {
			ctx, cancel := context.WithTimeout(t.Context(), waitLimit) // A node that took the folder would run for ever.
			said, err := exec.CommandContext(ctx, holdfast, append(strings.Fields(command), "--dir", c.dir)...).CombinedOutput()
			if cancel(); err == nil || !strings.Contains(string(said), "Upgrade holdfast") || !maps.Equal(was, contentsOf(t, c.dir)) {
				t.Fatalf("%s did not refuse the folder, or changed it: %v: %s", command, err, said)
			}
		}
		check(t, os.Remove(stamp))
	}
}

func TestInspectStampsNoFolderOfARelease(t *testing.T) {
	t.Parallel()
	host := unpackReleased(t, format3).host(2)
	was := contentsOf(t, host)
	if want(t, done, "inspect", "--dir", host); !maps.Equal(was, contentsOf(t, host)) {
		t.Error("the folder has changed")
	}
}
