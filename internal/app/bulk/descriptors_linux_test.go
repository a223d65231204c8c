package bulk

import (
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"
)

// B2287
func TestAStoreKeepsWithinALowLimitOnDescriptors(t *testing.T) {
	files := tree{}
	for i := range 200 {
		files[fmt.Sprint("a/b/", i)] = "content"
	}
	dir := files.write(t)
	const limit = 64
	for range limit / 2 { // A client takes as many for its connections.
		f, err := os.Open(os.DevNull)
		check(t, err)
		defer f.Close()
	}
	var usual syscall.Rlimit
	check(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &usual))
	check(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: limit, Max: usual.Max}))
	_, failed := store(t, &Store{Sink: sinkFunc{&memory{}, func(string) { time.Sleep(20 * time.Millisecond) }}}, dir)
	if check(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &usual)); len(failed) > 0 {
		t.Errorf("%d files failed", len(failed))
	}
}
