package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/ferrowood/holdfast/internal/rpc"
)

func TestTheExitCodeIsThatOfTheWorstFailure(t *testing.T) {
	rising := []error{
		context.Canceled, errors.New("it lacks a slot"), usagef("a bad line"), rpc.Errorf(rpc.Busy, "no room"),
		rpc.Errorf(rpc.Denied, "over quota"), rpc.Errorf(rpc.Unavailable, "too few slots"), rpc.Errorf(rpc.NotFound, "never stored"),
	}
	for i, worst := range rising {
		for _, lesser := range rising[:i] {
			for _, at := range []int{0, 1, 3 * maxNamed} {
				var failed failures
				for n := range 3*maxNamed + 1 {
					if n == at {
						failed.tell(io.Discard, "the-worst", worst, 100)
					} else {
						failed.tell(io.Discard, fmt.Sprint(n), lesser, 100)
					}
				}
				err := failed.err(100)
				if codeOf(err) != codeOf(worst) || !strings.Contains(err.Error(), "the-worst: "+worst.Error()) || !strings.Contains(err.Error(), "\n  the-worst") {
					t.Fatalf("%q at place %d among many of %q gave %s: %v", worst, at, lesser, codeOf(err), err)
				}
			}
		}
	}
}

func TestAnEarlyEndHidesNoWorseFailure(t *testing.T) {
	var failed failures
	failed.add("lost", rpc.Errorf(rpc.NotFound, "never stored"))
	for _, end := range []error{errors.New("interrupted"), rpc.Errorf(rpc.Unavailable, "no keeper")} {
		if err := failed.stoppedBy(end); codeOf(err) != rpc.NotFound || !strings.Contains(err.Error(), end.Error()) {
			t.Errorf("after %q: %s: %v", end, codeOf(err), err)
		}
	}
}
