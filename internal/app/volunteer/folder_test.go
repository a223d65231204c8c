//go:build unix

package volunteer

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/host"
)

func TestAHostIsSeenToRunThoughItsFolderAndTMPDIRAreTooLongForASocket(t *testing.T) {
	long := filepath.Join(t.TempDir(), strings.Repeat("x", maxSocketPath))
	if err := os.Mkdir(long, 0o700); err != nil {
		t.Fatal(err)
	}
	t.Setenv("TMPDIR", long)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	served := make(chan error, 1)
	go func() { served <- Folder(long).Serve(ctx, func() host.Status { return host.Status{} }) }()
	for Folder(long).Running() == nil {
		select {
		case err := <-served:
			t.Fatalf("the host gives no status: %v", err)
		case <-time.After(time.Millisecond):
		}
	}
	stop()
	if err := <-served; err != nil {
		t.Error(err)
	}
}
