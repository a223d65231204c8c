package bulk

import (
	"context"
	"fmt"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/knownbug"
)

// The writer stands for a hung disk or a stopped terminal: it blocks, and is not one of the system's pipes.
func TestAHungOutputEndsAtTheTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		m, began := &memory{}, time.Now()
		_, hung := io.Pipe()
		defer hung.Close()
		time.AfterFunc(time.Hour, func() { hung.Close() })
		var late error
		if _, err := Copy(ctx, m, m.add("bytes"), Output(ctx, 0, hung), &Progress{}); time.Since(began) > time.Minute {
			late = fmt.Errorf("it ended after %v: %w", time.Since(began), err)
		}
		knownbug.Shows(t, "B1521", late)
	})
}
