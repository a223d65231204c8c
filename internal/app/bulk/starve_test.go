package bulk

import (
	"context"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// waitInVain fails as a client does: at the deadline, or briefly if there is none.
func waitInVain(ctx context.Context, code rpc.Code) error {
	if _, waits := ctx.Deadline(); waits {
		<-ctx.Done()
	} else {
		time.Sleep(3 * time.Second)
	}
	return rpc.Errorf(code, "not now")
}

// unsure is a swarm whose keepers are not sure of a miss.
type unsure struct{ *memory }

func (u unsure) Find(ctx context.Context, file client.Stored) (File, error) {
	if file, err := u.memory.Find(ctx, file); err == nil && ctx.Err() == nil {
		return file, nil
	}
	return nil, waitInVain(ctx, rpc.Unavailable)
}

func TestFilesThatCannotBeHadKeepNoOtherFromItsRestore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, m := t.TempDir(), &memory{}
		var items []Item
		for i := range 2 * restoreWidth {
			items = append(items, Item{Path: fmt.Sprint(i), CID: cidOf("unknown")})
		}
		items = append(items, Item{Path: "readable", CID: m.add("a")})
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		codes := map[client.Code]int{}
		check(t, (&Restore{Source: unsure{m}, Report: func(r Result) { codes[client.CodeOf(r.Err)]++ }}).Run(ctx, items, dir))
		if wantTree(t, dir, tree{"readable": "a"}); codes[""] != 1 || codes[client.Unavailable] != 2*restoreWidth {
			t.Errorf("reported %v", codes)
		}
	})
}

func TestARestoreTriesAgainUntilItsDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, m := t.TempDir(), &memory{}
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		time.AfterFunc(50*time.Minute, func() { m.add("late") })
		source := sourceFunc(func(ctx context.Context, file client.Stored) (File, error) {
			if file, err := m.Find(ctx, file); err == nil {
				return file, nil
			}
			return nil, client.ErrNoKeeper
		})
		var items []Item
		for i := range 3 * restoreWidth {
			items = append(items, Item{Path: fmt.Sprint(i), CID: cidOf("late")})
		}
		check(t, (&Restore{Source: source, Report: func(Result) {}}).Run(ctx, items, dir))
		if got := len(readTree(t, dir)); got != len(items) {
			t.Errorf("%d of %d were restored", got, len(items))
		}
	})
}

type sourceFunc func(context.Context, client.Stored) (File, error)

func (f sourceFunc) Find(ctx context.Context, file client.Stored) (File, error) { return f(ctx, file) }

// nearlyFull is a swarm that has room for small files only, and that from a certain time.
type nearlyFull struct {
	*memory
	from time.Time
}

func (n nearlyFull) PutOpened(ctx context.Context, f *os.File, _ ...client.PutOption) (client.ContentID, int64, error) {
	info, _ := f.Stat()
	if _, waits := ctx.Deadline(); waits && info.Size() <= 10 {
		time.Sleep(time.Until(n.from))
	}
	if info.Size() > 10 || time.Now().Before(n.from) || ctx.Err() != nil {
		return client.ContentID{}, 0, waitInVain(ctx, rpc.Busy)
	}
	return n.memory.PutOpened(ctx, f)
}

func TestFilesThatAreRefusedStopNoSmallerOne(t *testing.T) {
	files := tree{}
	for i := range 2 * widest {
		files[fmt.Sprint("a-checkpoint-", i)], files[fmt.Sprint("block-", i)] = strings.Repeat("x", 100), "x"
	}
	dir := files.write(t)
	for _, c := range []struct{ timeout, fullFor time.Duration }{{}, {timeout: time.Minute}, {time.Hour, time.Minute}} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := t.Context(), func() {}
			if c.timeout > 0 {
				ctx, cancel = context.WithTimeout(ctx, c.timeout)
			}
			defer cancel()
			codes := map[client.Code]int{}
			job := &Store{Sink: nearlyFull{&memory{}, time.Now().Add(c.fullFor)}, Report: func(r Result) error { codes[client.CodeOf(r.Err)]++; return nil }}
			if job.Run(ctx, []string{dir}); codes[""] != 2*widest || codes[client.Busy] != 2*widest {
				t.Errorf("%+v: reported %v", c, codes)
			}
		})
	}
}

// thinLink is a swarm behind a link on which more than two stores at once all fail, after minutes.
type thinLink struct {
	*memory
	progress *Progress
	sharing  atomic.Int64
}

func (l *thinLink) PutOpened(ctx context.Context, f *os.File, _ ...client.PutOption) (client.ContentID, int64, error) {
	l.sharing.Add(1)
	defer l.sharing.Add(-1)
	time.Sleep(time.Minute)
	l.progress.Moved.Add(1)
	crowded := l.sharing.Load() > narrowest
	if time.Sleep(time.Minute); crowded {
		return client.ContentID{}, 0, rpc.Errorf(rpc.Busy, "a host did not take its slot")
	}
	return l.memory.PutOpened(ctx, f)
}

func TestStoresThatCrowdEachOtherOutAreMadeAgainTwoAtATime(t *testing.T) {
	files := tree{}
	for i := range 2 * widest {
		files[fmt.Sprint(i)] = "x"
	}
	dir := files.write(t)
	synctest.Test(t, func(t *testing.T) {
		codes := map[client.Code]int{}
		job := &Store{Report: func(r Result) error { codes[client.CodeOf(r.Err)]++; return nil }}
		job.Sink = &thinLink{memory: &memory{}, progress: &job.Progress}
		if job.Run(t.Context(), []string{dir}); codes[""] != len(files) {
			t.Errorf("reported %v", codes)
		}
	})
}

// spoiler is a swarm in which every store leaves as many copies as one may.
type spoiler struct {
	*memory
	progress *Progress
	stores   atomic.Int64
}

func (s *spoiler) PutOpened(context.Context, *os.File, ...client.PutOption) (client.ContentID, int64, error) {
	s.stores.Add(1)
	time.Sleep(time.Minute)
	s.progress.Moved.Add(1)
	return client.ContentID{}, 0, fmt.Errorf("%w; %w", rpc.Errorf(rpc.Busy, "a host failed its proof"), client.ErrSpoiled)
}

func TestAStoreThatWasSpoiledIsNotMadeAgain(t *testing.T) {
	dir := tree{"a": "x", "b": "y", "c": "z"}.write(t)
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		job := &Store{Report: func(Result) error { return nil }}
		sink := &spoiler{progress: &job.Progress}
		job.Sink = sink
		if job.Run(ctx, []string{dir}); sink.stores.Load() != 3 {
			t.Errorf("3 files took %d stores", sink.stores.Load())
		}
	})
}
