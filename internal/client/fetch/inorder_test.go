package fetch

import (
	"context"
	"errors"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowood/holdfast/internal/system/pause"
)

func TestCopiersOverlapAndWriteInOrder(t *testing.T) {
	errBroken := errors.New("broken")
	for _, c := range []struct {
		name    string
		letters string // one for each copier, which takes a second to write it; "!" then fails
		extras  int64
		timeout time.Duration
		want    string
		wantErr error
		took    time.Duration
	}{
		{"with no extra fetches", "abcdefgh", 0, time.Hour, "abcdefgh", nil, 8 * time.Second},
		{"with three", "abcdefgh", 3, time.Hour, "abcdefgh", nil, 2 * time.Second},
		{"the first fails", "!bcdefgh", 3, time.Hour, "!", errBroken, time.Second},
		{"an early one fails", "ab!defgh", 3, time.Hour, "ab!", errBroken, time.Second},
		{"time runs out", "abcdefgh", 3, 1500 * time.Millisecond, "abcd", context.DeadlineExceeded, 1500 * time.Millisecond},
	} {
		t.Run(c.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var copiers []Copier
				for _, letter := range c.letters {
					copiers = append(copiers, func(ctx context.Context, w io.Writer) error {
						if !pause.For(ctx, time.Second) {
							return ctx.Err()
						}
						_, err := io.WriteString(w, string(letter))
						if letter == '!' {
							return errBroken
						}
						return err
					})
				}
				var held atomic.Int64
				extra := func() func() {
					if held.Load() == c.extras {
						return nil
					}
					held.Add(1)
					return func() { held.Add(-1) }
				}
				ctx, cancel := context.WithTimeout(t.Context(), c.timeout)
				defer cancel()
				var got strings.Builder
				began := time.Now()
				err := copyInOrder(ctx, &got, len(copiers), func(i int) Copier { return copiers[i] }, extra)
				if took := time.Since(began); got.String() != c.want || !errors.Is(err, c.wantErr) || took != c.took {
					t.Errorf("wrote %q with error %v in %v, want %q with %v in %v", &got, err, took, c.want, c.wantErr, c.took)
				}
				if held.Load() != 0 {
					t.Errorf("%d extra fetches are still held", held.Load())
				}
			})
		})
	}
}
