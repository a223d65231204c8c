package bulk

import (
	"context"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/rpc"
)

var errHostsDown = rpc.Errorf(rpc.Unavailable, "its hosts are down")

// haltingFile fails after each byte but the last.
type haltingFile struct{ File }

func (f haltingFile) CopyRange(ctx context.Context, w io.Writer, from, to int64) error {
	if err := f.File.CopyRange(ctx, w, from, from+1); err != nil || from+1 == to {
		return err
	}
	return errHostsDown
}

// B2197
func TestOneFileIsTriedUntilTheDeadlineAndNoByteComesTwice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, back := &memory{}, time.Now().Add(50*time.Second)
		cid := m.add("content")
		source := Patient{sourceFunc(func(ctx context.Context, stored client.Stored) (File, error) {
			if time.Now().Before(back) {
				return nil, errHostsDown
			}
			file, err := m.Find(ctx, stored)
			return haltingFile{file}, err
		})}
		var got strings.Builder
		if _, err := Copy(t.Context(), source, cid, &got, new(Progress)); err != errHostsDown {
			t.Errorf("with no deadline: %v", err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
		defer cancel()
		if _, err := Copy(ctx, source, cid, &got, new(Progress)); err != nil || got.String() != "content" {
			t.Errorf("it gave %q: %v", &got, err)
		}
	})
}
