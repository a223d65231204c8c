//go:build unix

package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/app/bulk"
	"github.com/ferrowood/holdfast/internal/format/unit"
)

// zeros is a file that is larger than a pipe holds.
type zeros struct{}

func (z zeros) Find(context.Context, client.Stored) (bulk.File, error) { return z, nil }
func (zeros) Size() int64                                              { return 4 << 20 }

func (zeros) CopyRange(_ context.Context, w io.Writer, from, to int64) error {
	_, err := w.Write(make([]byte, to-from))
	return err
}

func commandOnPipes(t *testing.T) (_ *cobra.Command, output io.Reader) {
	cmd := new(cobra.Command)
	cmd.SetContext(t.Context())
	r, w, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	input, writer := io.Pipe()
	t.Cleanup(func() { r.Close(); w.Close(); writer.Close() })
	cmd.SetIn(input)
	cmd.SetOut(w)
	cmd.SetErr(w)
	return cmd, r
}

func TestATimeoutEndsACommandWhosePipeDoesNotMove(t *testing.T) {
	named, id := filepath.Join(t.TempDir(), "pipe"), client.ContentID{}.String()
	if err := syscall.Mkfifo(named, 0o600); err != nil {
		t.Fatal(err)
	}
	for name, run := range map[string]func(context.Context, *cobra.Command) error{
		"a file to standard output": func(ctx context.Context, cmd *cobra.Command) error { return getOne(ctx, cmd, zeros{}, id, "", true) },
		"a file to a named pipe":    func(ctx context.Context, cmd *cobra.Command) error { return getOne(ctx, cmd, zeros{}, id, named, true) },
		"a list from standard input": func(ctx context.Context, cmd *cobra.Command) error {
			return getList(ctx, cmd, &bulk.Restore{}, "-", t.TempDir(), true)
		},
		"a message": func(_ context.Context, cmd *cobra.Command) error {
			_, err := cmd.ErrOrStderr().Write(make([]byte, zeros{}.Size()))
			return err
		},
	} {
		cmd, _ := commandOnPipes(t)
		ended := make(chan error, 1)
		go func() { ended <- run(limitTime(cmd, unit.Duration(time.Millisecond)), cmd) }()
		select {
		case err := <-ended:
			if !errors.Is(err, context.DeadlineExceeded) {
				t.Errorf("%s: %v", name, err)
			}
		case <-time.After(time.Minute):
			t.Fatalf("%s: it hangs", name)
		}
	}
}

func TestWhatWasNotDoneIsStillPrintedAfterATimeout(t *testing.T) {
	cmd, output := commandOnPipes(t)
	<-limitTime(cmd, 1).Done()
	line := []byte("a failure\n")
	_, _ = cmd.OutOrStdout().Write(line) // On a starved machine it may be left behind, and arrive all the same.
	if got, _ := io.ReadAll(io.LimitReader(output, int64(len(line)))); !bytes.Equal(got, line) {
		t.Errorf("it printed %q", got)
	}
}

func TestNoLineOfJSONFollowsAFileIntoThePipeThatIsStandardOutput(t *testing.T) {
	cmd, output := commandOnPipes(t)
	cmd.PersistentFlags().Bool("json", true, "")
	pipe, got := cmd.OutOrStdout().(*os.File), make(chan int64)
	go func() {
		n, _ := io.Copy(io.Discard, output)
		got <- n
	}()
	err := getOne(limitTime(cmd, 0), cmd, zeros{}, client.ContentID{}.String(), fmt.Sprint("/dev/fd/", pipe.Fd()), true)
	pipe.Close()
	if n := <-got; err != nil || n != (zeros{}).Size() {
		t.Errorf("%d bytes came, and the error is %v", n, err)
	}
}
