//go:build unix

package e2e

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/swarm"
)

// prints runs a command, and matches its standard output.
func (o operator) prints(status int, pattern string, args ...string) *outcome {
	o.t.Helper()
	got := want(o.t, status, append(args, "--config", o.config)...)
	if !regexp.MustCompile(pattern).MatchString(got.stdout.String()) {
		o.t.Errorf("the output does not match %s: %v", pattern, got)
	}
	return got
}

func TestAnOperatorSeesAndRemovesWhatItHasStored(t *testing.T) {
	t.Parallel()
	d := startDev(t, swarm.Options{Hosts: 4, Keepers: 1, K: 2, N: 4, Deadline: time.Minute})
	files := fileTree{"day/small": "one", "day/large": strings.Repeat("large", 100_000), "kept": "two"}
	d.prints(done, `^\{"bytes":0,"quota":0\}\n$`, "usage", "--json")
	d.named(done, "put", "--name", "n", files.write(t))
	d.prints(done, `^\{"bytes":[5-9]\d{5},"quota":0\}\n$`, "usage", "--json")
	d.prints(done, `^ +500000  \d{4}-\S+Z  bafkr4\w+  day/large\n +3  \S+Z  \(only in the name\) +day/small\n$`, "ls", "-l", "n/day/")
	for path, data := range files {
		if got := d.prints(done, "", "cat", "n/"+path); got.stdout.String() != data {
			t.Errorf("cat gave %d other bytes for %s", got.stdout.Len(), path)
		}
	}
	d.prints(notFound, "^$", "cat", "n/day")
	for _, slip := range [][]string{{"n/day"}, {"n"}, {"-r", "n/"}, {"n@1/kept"}, {"n/kept", "m/kept"}} {
		d.prints(usage, "^$", append([]string{"rm"}, slip...)...)
	}
	d.prints(notFound, "^$", "rm", "n/kept", "n/mistyped")
	if got := d.prints(done, `^removed  day/large\nremoved  day/small\nn~\w+ is at version 2\n$`, "rm", "-r", "n/day"); !strings.Contains(got.stderr.String(), "earlier versions keep") {
		t.Errorf("rm did not warn: %v", got)
	}
	d.prints(done, `^\{"version":2,"time":"\S+Z"\}\n\{"version":1,"time":"\S+Z"\}\n$`, "log", "--json", "n")
	d.wantRestored("n@"+time.Now().UTC().Format(time.DateOnly), fileTree{"kept": "two"})
	d.wantRestored("n@1", files)

	into := t.TempDir()
	check(t, os.Symlink(t.TempDir(), filepath.Join(into, "day")))
	if got := d.prints(failed, "kept", "get", "--name", "n@1", "--into", into); !strings.Contains(got.stderr.String(), "day is a link") {
		t.Errorf("get did not name the link: %v", got)
	}
}

func TestAFolderIsTriedAndThenMirrored(t *testing.T) {
	t.Parallel()
	d := startDev(t, swarm.Options{Hosts: 4, Keepers: 1, K: 2, N: 4, Deadline: time.Minute})
	d.named(done, "put", "--name", "n/day", fileTree{"gone": "1", "same": "2"}.write(t))
	files := fileTree{"same": "2", "sub/new": "3"}
	dir, list := files.write(t), filepath.Join(t.TempDir(), "list")
	used := d.prints(done, "bytes", "usage", "--json").stdout.String()
	for _, line := range []string{"would keep    day/same\n", "would store   day/sub/new\n", "would remove  day/gone\n$"} {
		d.prints(done, line, "put", "--name", "n/day", "--mirror", "--dry-run", dir)
	}
	d.prints(done, "would store   same\n", "put", "--list", list, "--remove", "--min-age", "0s", "--dry-run", dir)
	d.prints(done, "would keep    day/same\nwould delete  "+regexp.QuoteMeta(filepath.Join(dir, "same")), "put", "--name", "n/day", "--remove", "--min-age", "0s", "--dry-run", "--exclude", "sub", dir)
	clashing := filepath.Join(t.TempDir(), "list")
	check(t, os.WriteFile(clashing, []byte("bafkr4ifucew547lftgjyxtka4qk2upyevvp5evtsdjxizuddydnlzplbfu  sub\n"), 0o600))
	d.prints(usage, "^would store   same\n$", "put", "--list", clashing, "--dry-run", dir)
	d.prints(failed, `^\{"path":"key.pem","code":"failed"`, "put", "--json", "--dry-run", fileTree{"key.pem": "-----BEGIN PRIVATE KEY-----\n" + strings.Repeat("A", 64)}.write(t))
	d.prints(usage, "^$", "put", "--name", "n/day", "--mirror", "--remove", dir)
	d.prints(usage, "^$", "put", "--mirror", dir)
	d.prints(usage, "^$", "put", "--name", "n/day", "--mirror", t.TempDir())
	d.prints(done, regexp.QuoteMeta(used), "usage", "--json")
	if files.wantIn(t, dir); !errors.Is(os.Remove(list), fs.ErrNotExist) {
		t.Error("a dry run has made its list")
	}
	d.prints(done, `\nremoved  day/gone\nn~\w+ is at version 2\n$`, "put", "--name", "n/day", "--mirror", dir)
	into := t.TempDir()
	d.named(done, "get", "--name", "n", "--strip", "1", "--into", into)
	files.wantIn(t, into)
	d.prints(failed, "^left over  sub/new\n$", "get", "--name", "n@1", "--strip", "1", "--replace", "--into", into)
	files.wantIn(t, into)
	d.named(usage, "get", "--name", "n", "--strip", "2", "--into", t.TempDir())
}
