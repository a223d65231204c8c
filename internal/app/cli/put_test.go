//go:build unix

package cli

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/spf13/cobra"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/app/bulk"
	"github.com/ferrowood/holdfast/internal/format/merkle"
)

// sink acknowledges every file, and does something else meanwhile.
type sink struct {
	bulk.Sink
	meanwhile func() error
}

func (s sink) PutOpened(_ context.Context, f *os.File, _ ...client.PutOption) (client.ContentID, int64, error) {
	data, _ := io.ReadAll(f)
	return merkle.Sum(data), int64(len(data)), s.meanwhile()
}

// A list that has been deleted can still be written to, and only its sync fails.
func TestAFileIsRemovedOnlyOnceItsLineIsSynced(t *testing.T) {
	for _, syncs := range []bool{true, false} {
		dir, cmd := t.TempDir(), new(cobra.Command)
		cmd.SetOut(io.Discard)
		cmd.SetErr(io.Discard)
		file, list := filepath.Join(dir, "block"), filepath.Join(dir, "ids")
		if err := os.WriteFile(file, []byte("a block"), 0o600); err != nil {
			t.Fatal(err)
		}
		job := &bulk.Store{Remove: true, Sink: sink{meanwhile: func() error {
			if syncs {
				return nil
			}
			return os.Remove(list)
		}}}
		err := reportStores(cmd, job, putOptions{listPath: list, quiet: true}, func() error { job.Run(t.Context(), []string{file}); return nil })
		if _, gone := os.Stat(file); (gone != nil) != syncs || (err == nil) != syncs {
			t.Errorf("the list can be synced: %v; put gave %v, and the file %v", syncs, err, gone)
		}
	}
}
