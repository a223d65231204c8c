package guard

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"os"
	"os/exec"
	"strings"
	"testing"
	"testing/synctest"
)

func TestAPanicEndsAProgramThatHasNotAskedToSurviveIt(t *testing.T) {
	if os.Getenv("GUARD_TEST_CHILD") != "" {
		Run(func() { panic("a slip") })
		return
	}
	child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), "GUARD_TEST_CHILD=1")
	if out, err := child.CombinedOutput(); err == nil || !bytes.Contains(out, []byte("a slip")) || !bytes.Contains(out, []byte("guard_test.go")) {
		t.Fatalf("%v: %s", err, out)
	}
}

func TestAPanicFailsItsWorkAndIsLogged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log strings.Builder
		defer Contain()()
		SetLog(slog.New(slog.NewTextHandler(&log, nil)))
		defer SetLog(nil)

		err := Do(func() error {
			var parts Group
			parts.Go(func() {})
			parts.Go(func() { panic("a slip") })
			parts.Wait()
			return nil
		})
		if !errors.Is(err, ErrPanic) || Panics() != 1 || !strings.Contains(log.String(), "guard_test.go") {
			t.Fatalf("%v, after %d panics: %s", err, Panics(), &log)
		}

		runs := 0
		Loop(t.Context(), func(context.Context) {
			if runs++; runs <= 15 {
				panic("another")
			}
		})
		if lines := strings.Count(log.String(), "level=ERROR"); runs != 16 || lines != 2 {
			t.Fatalf("%d runs in 15 s, and %d lines", runs, lines)
		}
	})
}
