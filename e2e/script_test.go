package e2e

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/ferrowood/holdfast/internal/drill/swarm"
)

// TestScripts types the commands in testdata, as a user would.
// $SWARM is the folder of a running swarm, which they share.
func TestScripts(t *testing.T) {
	t.Parallel()
	d := startDev(t, swarm.Options{Hosts: 4, K: 2, N: 4})
	testscript.Run(t, testscript.Params{
		Dir:  "testdata",
		Cmds: map[string]func(*testscript.TestScript, bool, []string){"exits": exits},
		Setup: func(env *testscript.Env) error {
			env.Setenv("PATH", filepath.Dir(holdfast)+string(os.PathListSeparator)+env.Getenv("PATH"))
			env.Setenv("SWARM", d.Dir)
			return nil
		},
	})
}

// exits is "exits STATUS COMMAND...".
func exits(ts *testscript.TestScript, _ bool, args []string) {
	status := 0
	if err := ts.Exec(args[1], args[2:]...); err != nil {
		exit, ok := errors.AsType[*exec.ExitError](err)
		if !ok {
			ts.Check(err)
		}
		status = exit.ExitCode()
	}
	if strconv.Itoa(status) != args[0] {
		ts.Fatalf("exit status %d", status)
	}
}
