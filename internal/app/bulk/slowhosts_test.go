package bulk

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// stuckList is a list whose first files do not come within its timeout, and whose last is on healthy hosts.
type stuckList struct {
	stuck   int
	link    int64 // the bytes a second that arrive
	echo    time.Duration
	timeout time.Duration

	laterEcho time.Duration // is added to echo after the first second, when another keeper takes over
	found     bool          // the stuck files hang only once they have been found
}

type hangingFile struct{}

func (hangingFile) Size() int64 { return 2 << 20 }

func (hangingFile) CopyRange(ctx context.Context, _ io.Writer, _, _ int64) error {
	<-ctx.Done()
	return rpc.Errorf(rpc.Unavailable, "its hosts were too slow")
}

// restore returns an error unless the healthy file comes within a limit.
func (l stuckList) restore(t *testing.T, limit time.Duration) error {
	m := &memory{}
	var items []Item
	for i := range l.stuck + 1 {
		items = append(items, Item{Path: fmt.Sprint(i), CID: m.add(fmt.Sprint("content ", i))})
	}
	// Files are first in the order of their fetches, which need not be the list's. One that is tried again is still stuck.
	var mu sync.Mutex
	stuck := map[client.ContentID]bool{}
	isStuck := func(cid client.ContentID) bool {
		mu.Lock()
		defer mu.Unlock()
		if len(stuck) < l.stuck {
			stuck[cid] = true
		}
		return stuck[cid]
	}
	ctx, cancel := context.WithTimeout(t.Context(), l.timeout)
	defer cancel()
	began, late := time.Now(), fmt.Errorf("%+v: the healthy file was not restored within %v", l, limit)
	job := &Restore{
		Source: sourceFunc(func(ctx context.Context, file client.Stored) (File, error) {
			if !isStuck(file.CID) && ctx.Err() == nil {
				return m.Find(ctx, file)
			} else if l.found {
				return hangingFile{}, nil
			}
			<-ctx.Done()
			return nil, rpc.Errorf(rpc.Unavailable, "its hosts were too slow")
		}),
		Received: func() int64 { return int64(time.Since(began).Seconds()) * l.link },
		Echo: func(ctx context.Context) error {
			if time.Since(began) >= time.Second {
				pause.For(ctx, l.laterEcho)
			}
			pause.For(ctx, l.echo)
			return ctx.Err()
		},
		Keeper: func() string { return fmt.Sprint(l.laterEcho > 0 && time.Since(began) >= time.Second) },
		Report: func(r Result) {
			if r.Err == nil && time.Since(began) <= limit {
				late = nil
			}
		},
	}
	check(t, job.Run(ctx, items, t.TempDir()))
	return late
}

func TestFilesOnSlowHostsHoldUpOthersForSecondsAtMost(t *testing.T) {
	for _, link := range []int64{thinLinkRate, narrowest * fetchShare} {
		synctest.Test(t, func(t *testing.T) {
			check(t, stuckList{stuck: 10, link: link, echo: promptAnswer / 5, timeout: time.Hour}.restore(t, 12*time.Second))
		})
	}
}

func TestFilesOnSlowHostsStopNoOtherWhenTheKeepersAreSlowToo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		check(t, stuckList{stuck: restoreWidth - 1, link: thinLinkRate, echo: time.Second, timeout: time.Minute}.restore(t, 31*time.Second))
	})
}

func TestARestoreStaysNarrowWhileTheKeepersAnswersQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if (stuckList{stuck: narrowest, link: thinLinkRate, echo: 2 * promptAnswer, timeout: time.Hour}).restore(t, longestHold) == nil {
			t.Error("a third fetch began on a link that was full")
		}
	})
}

func TestManyFilesOnSilentHostsStopNoOther(t *testing.T) {
	for _, echo := range []time.Duration{0, promptAnswer / 5} {
		synctest.Test(t, func(t *testing.T) {
			check(t, stuckList{stuck: 60, echo: echo, timeout: 30 * time.Second}.restore(t, 30*time.Second))
		})
	}
}

func TestManyFilesOnSlowHostsStopNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		check(t, stuckList{stuck: 60, link: thinLinkRate, echo: promptAnswer / 5, timeout: 30 * time.Second}.restore(t, 30*time.Second))
	})
}

func TestManyFilesOnSlowHostsStopNoOtherWhenSomeKeepersAreFurtherAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		list := stuckList{stuck: 60, link: thinLinkRate, echo: promptAnswer / 25, laterEcho: 100 * time.Millisecond, timeout: 30 * time.Second}
		check(t, list.restore(t, 30*time.Second))
		list.timeout = time.Hour
		check(t, list.restore(t, time.Minute))
	})
}

func TestManyLargeFilesThatTrickleStopNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		list := stuckList{stuck: restoreWidth, link: thinLinkRate, echo: promptAnswer / 25, timeout: time.Minute, found: true}
		check(t, list.restore(t, 30*time.Second))
		list.echo = 2 * promptAnswer
		knownbug.Shows(t, "B696", list.restore(t, time.Minute))
	})
}

// A link that is full may stand idle while its connections back off, but then a keeper's answer is late too.
func TestNoFetchGivesWayWhileTheKeepersAnswersQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if (stuckList{stuck: restoreWidth, echo: 2 * promptAnswer, timeout: time.Minute}).restore(t, time.Minute) == nil {
			t.Error("a fetch gave way")
		}
	})
}

func TestFilesThatGaveWayAreRestoredAndHostsThatAreAllLateCostLittle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const files, late = 20 * restoreWidth, 30 * time.Second
		m, restored, began := &memory{}, 0, time.Now()
		var items []Item
		for i := range files {
			items = append(items, Item{Path: fmt.Sprint(i), CID: m.add("content")})
		}
		job := &Restore{
			Source: sourceFunc(func(ctx context.Context, file client.Stored) (File, error) {
				if !pause.For(ctx, late) {
					return nil, ctx.Err()
				}
				return m.Find(ctx, file)
			}),
			Echo:   func(context.Context) error { return nil },
			Report: func(r Result) { check(t, r.Err); restored++ },
		}
		check(t, job.Run(t.Context(), items, t.TempDir()))
		if took := time.Since(began); restored != files || took > (files/restoreWidth+2)*late {
			t.Errorf("%d of %d files were restored, in %v", restored, files, took)
		}
	})
}

func TestTwoFilesOnSilentHostsStopNoneOnLateHosts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fast, stuck, late, delay = 2 * restoreWidth, narrowest, 20 * restoreWidth, 5 * time.Second
		m := &memory{}
		var items []Item
		for i := range fast + stuck + late {
			items = append(items, Item{Path: fmt.Sprint(i), CID: m.add("content")})
		}
		ctx, cancel := context.WithTimeout(t.Context(), 6*delay)
		defer cancel()
		var tried atomic.Int64
		restored := 0
		job := &Restore{
			Source: sourceFunc(func(ctx context.Context, file client.Stored) (File, error) {
				wait := delay
				if n := tried.Add(1); n <= fast {
					wait = time.Duration(n) * time.Millisecond // so that the later fetches begin one by one
				} else if n <= fast+stuck {
					wait = time.Hour
				}
				if !pause.For(ctx, wait) {
					return nil, rpc.Errorf(rpc.Unavailable, "its hosts were too slow")
				}
				return m.Find(ctx, file)
			}),
			Echo: func(context.Context) error { return nil },
			Report: func(r Result) {
				if r.Err == nil {
					restored++
				}
			},
		}
		check(t, job.Run(ctx, items, t.TempDir()))
		if restored < fast+restoreWidth {
			t.Errorf("%d files on late hosts were restored in %v", restored-fast, 6*delay)
		}
	})
}

func TestOneFileOnSilentHostsKeepsNoOtherFromASecondTry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := &memory{}
		items := []Item{{Path: "stuck", CID: m.add("stuck")}, {Path: "healthy", CID: m.add("healthy")}}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		back, broken := time.Now().Add(5*time.Second), fmt.Errorf("the healthy file was not restored, though the keepers were back")
		job := &Restore{
			Source: sourceFunc(func(ctx context.Context, file client.Stored) (File, error) {
				if file.CID == items[0].CID {
					<-ctx.Done()
					return nil, rpc.Errorf(rpc.Unavailable, "its hosts were too slow")
				} else if time.Now().Before(back) || ctx.Err() != nil {
					return nil, rpc.Errorf(rpc.Unavailable, "no keeper answers")
				}
				return m.Find(ctx, file)
			}),
			Report: func(r Result) {
				if r.Err == nil {
					broken = nil
				}
			},
		}
		check(t, job.Run(ctx, items, t.TempDir()))
		check(t, broken)
	})
}

// A restore may begin with a keeper that is near, and have to go on with one that is not.
func TestFilesOnSilentHostsGiveWayAfterTheKeepersAnswersSlow(t *testing.T) {
	const far, timeout = 2 * queueDelay, 30 * time.Second
	synctest.Test(t, func(t *testing.T) {
		check(t, stuckList{stuck: 40, echo: far, timeout: timeout}.restore(t, timeout))
		check(t, stuckList{stuck: 40, laterEcho: far, timeout: timeout}.restore(t, timeout))
	})
}

// The command prints a line for each failure, but only counts the files that were not tried.
func TestFilesThatTheTimeoutLeftNoTurnAreNotTried(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, failed := &memory{}, 0
		var items []Item
		for i := range 10 * restoreWidth {
			items = append(items, Item{Path: fmt.Sprint(i), CID: m.add("content")})
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		job := &Restore{
			Source: sourceFunc(func(ctx context.Context, _ client.Stored) (File, error) {
				<-ctx.Done()
				return nil, rpc.Errorf(rpc.Unavailable, "the file had not arrived yet")
			}),
			Report: func(r Result) {
				if !errors.Is(r.Err, ErrNotTried) {
					failed++
				}
			},
		}
		check(t, job.Run(ctx, items, t.TempDir()))
		if failed > restoreWidth {
			t.Errorf("%d files were reported as tried, though at most %d had a turn", failed, restoreWidth)
		}
	})
}
