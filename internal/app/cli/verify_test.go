package cli

import (
	"context"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spf13/cobra"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/app/bulk"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// verifyWithNoTime has `verify --json` go through a thousand files with no more time than their lines take.
func verifyWithNoTime(t *testing.T, timeout time.Duration, out, complaints io.Writer) error {
	cmd := new(cobra.Command)
	cmd.PersistentFlags().Bool("json", true, "")
	cmd.SetOut(out)
	cmd.SetErr(complaints)
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	return verify(ctx, cmd, new(client.Client), bulk.List{Items: make([]bulk.Item, 1000)}, client.ProofsOnly)
}

// B722. The JSON lines serve as a list, so none may be left out.
func TestFilesThatVerifyHadNoTimeForAreListedAndOnlyCounted(t *testing.T) {
	var out, complaints strings.Builder
	if err := verifyWithNoTime(t, 0, &out, &complaints); codeOf(err) != rpc.Unavailable || !strings.Contains(err.Error(), "1000 of 1000") {
		t.Errorf("it ended with %v", err)
	}
	if lines := strings.Count(out.String(), "\n"); lines != 1000 || complaints.Len() > 0 {
		t.Errorf("it printed %d lines, and %d complaints", lines, strings.Count(complaints.String(), "\n"))
	}
}

// slowDisk takes that long over each line.
type slowDisk time.Duration

func (d slowDisk) Write(p []byte) (int, error) {
	time.Sleep(time.Duration(d))
	return len(p), nil
}

func TestVerifyInJSONEndsAtItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = 8 * time.Millisecond
		began := time.Now()
		if err := verifyWithNoTime(t, timeout, slowDisk(5*time.Microsecond), io.Discard); codeOf(err) != rpc.Unavailable || time.Since(began) > timeout {
			t.Errorf("it ended after %v with %v", time.Since(began), err)
		}
	})
}
