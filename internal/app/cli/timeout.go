package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/ferrowood/holdfast/internal/app/bulk"
	"github.com/ferrowood/holdfast/internal/format/unit"
	"github.com/ferrowood/holdfast/internal/rpc"
)

const (
	// outputGrace is how long a command that has been ended waits for a pipe to take its last lines.
	outputGrace = 2 * time.Second
	// lastGrace is how long such a command may add nothing to its output file before it is left behind.
	lastGrace = 12 * time.Second
)

// endedKey leads to a function that tells [unlessHung] that the command has been ended.
type endedKey struct{}

// limitTime returns a context that ends with the timeout, if there is one, and keeps the
// command's output from holding it up after that. The context lasts beyond the command's
// work, as its error is still to be printed.
func limitTime(cmd *cobra.Command, timeout unit.Duration) context.Context {
	ctx := cmd.Context()
	if timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, time.Duration(timeout))
		context.AfterFunc(cmd.Context(), cancel)
	}
	if ended, ok := ctx.Value(endedKey{}).(context.CancelFunc); ok {
		context.AfterFunc(ctx, ended)
	}
	cmd.SetOut(bulk.Output(ctx, outputGrace, cmd.OutOrStdout()))
	cmd.SetErr(bulk.Output(ctx, outputGrace, cmd.ErrOrStderr()))
	return ctx
}

// unlessHung returns the exit status of run. A call to a hung file system or a stopped terminal cannot be called off,
// so a command that outlasts [limitTime] is left behind. That does no more harm than to kill it.
func unlessHung(ctx context.Context, run func(context.Context) int) int {
	ended, end := context.WithCancel(context.Background())
	defer end()
	status := make(chan int, 1)
	go func() {
		status <- run(context.WithValue(ctx, endedKey{}, end))
		end()
	}()
	<-ended.Done()
	printed := func() (int64, error) { return os.Stdout.Seek(0, io.SeekCurrent) }
	for before, now := int64(-1), briefly(printed); now > before; before, now = now, briefly(printed) {
		select {
		case s := <-status:
			return s
		case <-time.After(lastGrace):
		}
	}
	briefly(func() (int, error) {
		return fmt.Fprintln(os.Stderr, "holdfast: gave up on a file system or terminal that does not answer; the output may be cut short")
	})
	return exitStatus[rpc.Unavailable]
}

// briefly returns what call does, or zero if it fails or takes over a second.
func briefly[T any](call func() (T, error)) T {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	value, _ := bulk.Await(ctx, call)
	return value
}
