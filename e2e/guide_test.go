//go:build unix

package e2e

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/skip"
)

// guide runs the commands of a document, top to bottom, in one bash that stops
// at the first failure and ends its background jobs when it is done.
//
// It runs every "sh" block, and the lines after "$ " in every "console" block.
// The other lines of a console block must then appear in the output, in order;
// in them, "..." and any word with a digit stand for any text. Two comments,
// which readers do not see, each take a line of their own:
//
//	<!-- test: COMMAND -->    runs here: to set the scene, to wait, or to check
//	<!-- not run: WHY -->     passes over the next block
//
// A hidden command can wait with "eventually COMMAND".
type guide struct {
	path string   // from the root of the repository
	dir  string   // to run in; by default an empty folder
	env  []string // such as "HOLDFAST_CONFIG=..."
	swap []string // pairs of old and new text for the commands: ports, paths, machines
}

const guidePrelude = `set -eu -o pipefail
trap 'echo "FAILED with status $?: $BASH_COMMAND"' ERR
trap 'kill $(jobs -p) 2>/dev/null || true; wait' EXIT
eventually() { until eval "$*" >/dev/null 2>&1; do sleep 0.2; done; }
`

// run returns all that the commands printed.
func (g guide) run(t *testing.T) string {
	t.Helper()
	needTools(t, "bash")
	text, err := os.ReadFile(filepath.Join("..", g.path))
	check(t, err)
	script, shown := readGuide(string(text))
	if script == "" {
		t.Fatalf("%s has no commands", g.path)
	}
	if g.dir == "" {
		g.dir = t.TempDir()
	}

	ctx, cancel := context.WithTimeout(t.Context(), 2*waitLimit)
	defer cancel()
	cmd := exec.CommandContext(ctx, "bash", "-c", guidePrelude+strings.NewReplacer(g.swap...).Replace(script))
	cmd.Dir = g.dir
	cmd.Env = slices.Concat(os.Environ(), []string{"PATH=" + filepath.Dir(holdfast) + ":" + os.Getenv("PATH")}, g.env)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGTERM) }
	cmd.WaitDelay = 30 * time.Second
	output, err := cmd.CombinedOutput()
	if err == nil {
		err = findInOrder(string(output), shown)
	}
	if err != nil {
		t.Fatalf("%s: %v\n%s", g.path, err, output[max(0, len(output)-8000):])
	}
	return string(output)
}

// needTools skips a test that lacks a program. CI has them all.
func needTools(t *testing.T, names ...string) {
	t.Helper()
	for _, name := range names {
		if _, err := exec.LookPath(name); err != nil {
			skip.Because(t, "this test needs "+name+": install it, or run .ci/run")
		}
	}
}

// readGuide returns a document's commands, and the lines that it shows as their output.
func readGuide(text string) (script string, shown []string) {
	var block string // the language of the open block
	var skip, continued bool
	for line := range strings.Lines(text) {
		bare := strings.TrimSpace(line)
		language, fence := strings.CutPrefix(bare, "```")
		hidden, isHidden := strings.CutPrefix(bare, "<!-- test:")
		command, prompted := strings.CutPrefix(line, "$ ")
		switch {
		case fence && block != "":
			block, skip = "", false
		case fence:
			if block = language; skip || block == "" {
				block = "text"
			}
		case block == "" && isHidden:
			script += strings.TrimSuffix(hidden, "-->") + "\n"
		case block == "":
			skip = skip || strings.HasPrefix(bare, "<!-- not run")
		case block == "sh":
			script += line
		case block == "console" && (prompted || continued):
			script, continued = script+command, strings.HasSuffix(bare, `\`)
		case block == "console" && bare != "":
			shown = append(shown, bare)
		}
	}
	return script, shown
}

func findInOrder(output string, shown []string) error {
	for _, line := range shown {
		words := strings.Fields(line)
		for i, word := range words {
			if words[i] = regexp.QuoteMeta(word); strings.Contains(word, "...") || strings.ContainsAny(word, "0123456789") {
				words[i] = ".*"
			}
		}
		at := regexp.MustCompile(strings.Join(words, `[ \t]+`)).FindStringIndex(output)
		if at == nil {
			return fmt.Errorf("no command printed %q where the guide shows it", line)
		}
		output = output[at[1]:]
	}
	return nil
}

func TestReadingAGuide(t *testing.T) {
	script, shown := readGuide(strings.ReplaceAll(`Prose.
'''sh
one
'''
<!-- test: two -->
<!-- not run: it needs root -->
'''sh
never
'''
'''toml
never
'''
'''console
$ three \
four
stored 12 files in ...
done
'''
`, "'", "`"))
	if want := []string{"one", "two", "three", `\`, "four"}; !slices.Equal(strings.Fields(script), want) {
		t.Errorf("the script is %q", script)
	}
	check(t, findInOrder("noise\nstored 7 files in a while\ndone\n", shown))
	for _, wrong := range []string{"done\nstored 7 files in a while\n", "lost 7 files in a while\ndone\n"} {
		if findInOrder(wrong, shown) == nil {
			t.Errorf("%q passed for %q", wrong, shown)
		}
	}
}

func TestTheReadme(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	check(t, os.CopyFS(filepath.Join(dir, "docs"), os.DirFS("../docs")))
	guide{path: "README.md", dir: dir, swap: []string{
		"make build", ":", "bin/holdfast", "holdfast", "/tmp/", dir + "/",
		"dev --dir", "dev --hosts 4 --k 2 --n 4 --dir",
	}}.run(t)
}
