package bulk

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

// slowPipe takes that long over each write.
type slowPipe time.Duration

func (s slowPipe) Write(p []byte) (int, error) {
	time.Sleep(time.Duration(s))
	return len(p), nil
}

func TestASlowPipeHasOneGraceForAllThatIsLeft(t *testing.T) {
	const lines, grace = 5000, 2 * time.Second
	for pace, want := range map[time.Duration]int{time.Millisecond: lines, 900 * time.Millisecond: 2} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			out := &output{ctx: ctx, grace: grace, pipe: slowPipe(pace)}
			write := func() (written int) {
				for range lines {
					n, _ := out.Write([]byte("\n"))
					written += n
				}
				return written
			}
			before := write()
			cancel()
			if after := write(); before != lines || after != want {
				t.Errorf("at %v a line, %d were written before the end and %d after", pace, before, after)
			}
			time.Sleep(pace) // for the write that was left behind
		})
	}
}

func TestAPipeThatTakesEachLinePromptlyIsNotWaitedForWithoutEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pace, grace = 7 * time.Millisecond, 2 * time.Second
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		out, began := &output{ctx: ctx, grace: grace, pipe: slowPipe(pace)}, time.Now()
		var err error
		for range 10_000 {
			_, err = out.Write([]byte("\n"))
		}
		if took := time.Since(began); err == nil || took > 10*time.Second {
			t.Errorf("after %v: %v", took, err)
		}
		time.Sleep(pace) // for the write that was left behind
	})
}
