package cli

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

// B2070. A folder in the file's place refuses the write, as a full disk does.
func TestAKeeperWaitsUntilItCanSaveNewMembers(t *testing.T) {
	for name, c := range map[string]struct {
		removed string // after half a minute
		saved   bool
		err     error
	}{
		"the disk works again":  {"members", true, nil},
		"the folder goes":       {config.KeyFile(""), false, disk.ErrGone},
		"the keeper is stopped": {"unrelated", false, nil},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				dir, set := t.TempDir(), identity.SignedSet("a set")
				file := filepath.Join(dir, "members")
				if err := errors.Join(os.Mkdir(file, 0o700), os.WriteFile(config.KeyFile(dir), nil, 0o600)); err != nil {
					t.Fatal(err)
				}
				defer time.AfterFunc(time.Minute/2, func() {
					if err := os.RemoveAll(filepath.Join(dir, c.removed)); err != nil {
						t.Error(err)
					}
				}).Stop()
				ctx, stop := context.WithTimeout(t.Context(), time.Minute)
				defer stop()
				saved, err := saveMembers(ctx, dir, set, slog.New(slog.DiscardHandler))
				if held, _ := os.ReadFile(file); saved != c.saved || !errors.Is(err, c.err) || set.Equal(held) != c.saved {
					t.Errorf("it gave %v and %v, and the file has %q", saved, err, held)
				}
			})
		})
	}
}
