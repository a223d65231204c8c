package knownbug

import (
	"errors"
	"testing"
)

type recorder struct {
	testing.TB
	failed bool
}

func (r *recorder) Errorf(string, ...any) { r.failed = true }

func TestAnExpectedFailureFailsOnceItsBugIsGone(t *testing.T) {
	for _, broken := range []error{nil, errors.New("the file is lost")} {
		r := &recorder{TB: t}
		Shows(r, "an example", broken)
		if r.failed != (broken == nil) {
			t.Errorf("given %v, the test failed: %v", broken, r.failed)
		}
	}
}
