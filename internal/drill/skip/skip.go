// Package skip passes a test over in a way that CI reports. Without -v, go test says nothing of a skipped test.
package skip

import (
	"errors"
	"fmt"
	"os"
	"testing"
)

// Because skips a test. If HOLDFAST_SKIPPED names a file, as under .ci/run, it first adds the test and the reason to that.
func Because(t testing.TB, reason string) {
	t.Helper()
	if path := os.Getenv("HOLDFAST_SKIPPED"); path != "" {
		if err := appendLine(path, t.Name()+": "+reason); err != nil {
			t.Fatal(err)
		}
	}
	t.Skip(reason)
}

func appendLine(path, line string) error {
	f, err := os.OpenFile(path, os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintln(f, line)
	return errors.Join(err, f.Close())
}
