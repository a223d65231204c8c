// Package e2e tests the built program as its users meet it: as processes, with
// real sockets and disks.
package e2e

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// holdfast is the program under test.
var holdfast string

func TestMain(m *testing.M) {
	dir, err := os.MkdirTemp("", "holdfast-e2e-")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(dir)
	if out, err := exec.Command("go", "build", "-o", dir, "../cmd/holdfast").CombinedOutput(); err != nil {
		panic(fmt.Sprintf("build holdfast: %v\n%s", err, out))
	}
	if holdfast, err = exec.LookPath(filepath.Join(dir, "holdfast")); err != nil {
		panic(err)
	}
	os.Setenv("XDG_STATE_HOME", filepath.Join(dir, "state"))
	os.Setenv("HOLDFAST_UPNP", "off")
	os.Setenv("HOLDFAST_CACHE", "0") // A read must show that the swarm has the file.
	m.Run()
}

// The exit statuses.
const (
	done = iota
	failed
	usage
	notFound
	unavailable
	busy
	denied
)

// outcome is how a command ended.
type outcome struct {
	args           []string
	status         int
	stdout, stderr bytes.Buffer
}

func (o *outcome) String() string {
	return fmt.Sprintf("holdfast %s: exit %d\n%.2000s%.2000s", strings.Join(o.args, " "), o.status, &o.stdout, &o.stderr)
}

func run(t *testing.T, args ...string) *outcome {
	t.Helper()
	o, cmd := &outcome{args: args}, exec.CommandContext(t.Context(), holdfast, args...)
	cmd.Stdout, cmd.Stderr = &o.stdout, &o.stderr
	if err := cmd.Run(); cmd.ProcessState == nil {
		t.Fatal(err)
	}
	o.status = cmd.ProcessState.ExitCode()
	return o
}

// want runs a command, and ends the test unless it exits with status.
func want(t *testing.T, status int, args ...string) *outcome {
	t.Helper()
	o := run(t, args...)
	if o.status != status {
		t.Fatalf("want exit %d from %v", status, o)
	}
	return o
}

// lines decodes what a command printed under --json.
func lines[T any](t *testing.T, o *outcome) (all []T) {
	t.Helper()
	for text := range bytes.Lines(o.stdout.Bytes()) {
		var line T
		if err := json.Unmarshal(text, &line); err != nil {
			t.Fatalf("%v in %v", err, o)
		}
		all = append(all, line)
	}
	return all
}

// waitLimit is for things that have no deadline of their own, on a slow machine.
const waitLimit = 2 * time.Minute

// before ends the test unless lacking, asked before the deadline, returns nil.
func before(t *testing.T, deadline time.Time, lacking func() error) {
	t.Helper()
	err := errors.New("it had passed before the first look")
	for ; time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if err = lacking(); err == nil {
			return
		}
	}
	t.Fatalf("missed the deadline: %v", err)
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// showLogs prints the end of some nodes' logs if the test has failed.
func showLogs(t *testing.T, dirs ...string) {
	if !t.Failed() {
		return
	}
	for _, dir := range dirs {
		paths, _ := filepath.Glob(filepath.Join(dir, "*log"))
		for _, path := range paths {
			text, _ := os.ReadFile(path)
			t.Logf("%s ends:\n%s", path, text[max(0, len(text)-6000):])
		}
	}
}
