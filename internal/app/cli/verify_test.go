package cli

import (
	"context"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spf13/cobra"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/app/bulk"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// verifyWithNoTime has `verify --json` go through a thousand files once its timeout is over.
func verifyWithNoTime(t *testing.T, out, complaints io.Writer) error {
	cmd := new(cobra.Command)
	cmd.PersistentFlags().Bool("json", true, "")
	cmd.SetOut(out)
	cmd.SetErr(complaints)
	ctx, cancel := context.WithTimeout(t.Context(), 0)
	defer cancel()
	return verify(ctx, cmd, new(client.Client), bulk.List{Items: make([]bulk.Item, 1000)}, client.ProofsOnly)
}

// B722. The JSON lines serve as a list, so none may be left out.
func TestFilesThatVerifyHadNoTimeForAreListedAndOnlyCounted(t *testing.T) {
	var out, complaints strings.Builder
	if err := verifyWithNoTime(t, &out, &complaints); codeOf(err) != rpc.Unavailable || !strings.Contains(err.Error(), "1000 of 1000") {
		t.Errorf("it ended with %v", err)
	}
	if lines := strings.Count(out.String(), "\n"); lines != 1000 || complaints.Len() > 0 {
		t.Errorf("it printed %d lines, and %d complaints", lines, strings.Count(complaints.String(), "\n"))
	}
}

// slowDisk takes a tenth of a millisecond for each byte.
type slowDisk struct{}

func (slowDisk) Write(p []byte) (int, error) {
	time.Sleep(time.Duration(len(p)) * 100 * time.Microsecond)
	return len(p), nil
}

func TestVerifyInJSONEndsAtItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		_ = verifyWithNoTime(t, slowDisk{}, io.Discard) // It fails in any case.
		var late error
		if took := time.Since(began); took > outputGrace {
			late = fmt.Errorf("it ended %v after its timeout", took)
		}
		knownbug.Shows(t, "B722", late)
	})
}
