package client_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	. "github.com/ferrowood/holdfast/internal/client/clienttest"
)

// B5048
func TestPutFileOfAQuietPipeEndsWithItsContext(t *testing.T) {
	for name, hasWriter := range map[string]bool{"whose writer has stalled": true, "that has no writer yet": false} {
		t.Run(name, func(t *testing.T) {
			c, path := NewSwarm(t, 1, N).Client(Patient), filepath.Join(t.TempDir(), "pipe")
			if err := syscall.Mkfifo(path, 0o600); err != nil {
				t.Fatal(err)
			}
			openWriter := func() *os.File {
				w, err := os.OpenFile(path, os.O_RDWR, 0)
				if err != nil {
					t.Fatal(err)
				}
				return w
			}
			if hasWriter {
				defer openWriter().Close()
			}
			defer func() { openWriter().Close() }() // which ends an open that is still waiting
			ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
			defer cancel()
			ended := make(chan error, 1)
			go func() {
				_, _, err := c.PutFile(ctx, path)
				ended <- err
			}()
			select {
			case err := <-ended:
				if !errors.Is(err, context.DeadlineExceeded) {
					t.Errorf("it ended with %v", err)
				}
			case <-time.After(30 * time.Second):
				t.Error("it has outlasted its context")
			}
		})
	}
}
