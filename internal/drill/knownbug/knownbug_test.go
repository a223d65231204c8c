package knownbug

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
)

const scriptFile = "HOLDFAST_TEST_SCRIPT"

// followScript acts on the first letter in a file, and removes it: the promise is broken or kept, the setup fails, or only another promise is broken.
func followScript(t *testing.T, path string) {
	script, err := os.ReadFile(path)
	if err == nil {
		err = os.WriteFile(path, script[1:], 0o600)
	}
	if err != nil || script[0] == 'f' {
		t.Fatal("the setup failed", err)
	}
	if script[0] == 'b' {
		err = errors.New("the file is lost")
	}
	if Shows(t, "an example", err); script[0] == 'o' {
		t.Error("another promise is broken")
	}
}

func TestAnExpectedFailureFailsOnceItsBugIsGone(t *testing.T) {
	if path := os.Getenv(scriptFile); path != "" {
		t.Run("on fake time (a subtest)", func(t *testing.T) { synctest.Test(t, func(t *testing.T) { followScript(t, path) }) })
		return
	}
	for _, c := range []struct{ script, oneTry, left, failure string }{
		{script: "bk", left: "k"},
		{script: "kkkbk", left: "k"},
		{script: "kkkkb", left: "b", failure: "no longer shows"},
		{script: "kb", oneTry: "1", left: "b", failure: "no longer shows"},
		{script: "kob", left: "b", failure: "another promise is broken"},
		{script: "kfb", left: "b", failure: "the setup failed"},
	} {
		path := filepath.Join(t.TempDir(), "script")
		if err := os.WriteFile(path, []byte(c.script), 0o600); err != nil {
			t.Fatal(err)
		}
		cmd := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		cmd.Env = append(os.Environ(), scriptFile+"="+path, oneTry+"="+c.oneTry)
		out, err := cmd.CombinedOutput()
		left, _ := os.ReadFile(path)
		if (err != nil) != (c.failure != "") || !strings.Contains(string(out), c.failure) || string(left) != c.left {
			t.Errorf("%s: %v, with %q left\n%s", c.script, err, left, out)
		}
	}
}
