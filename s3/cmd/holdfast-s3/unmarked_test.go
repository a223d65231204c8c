//go:build linux

package main

import (
	"net/http"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/swarm"
)

// B3260. The first attempts have no ID and get 503, and then their front dies.
func TestARetryThatIsNotMarkedHasItsFirstAttemptsDate(t *testing.T) {
	t.Parallel()
	s := startSwarmWith(t, swarm.Options{Hosts: 4, Keepers: 1, K: 2, N: 4, Deadline: 30 * time.Minute})
	f, keeper, data := startFront(t, s.Config), s.Keepers()[0], random(1000)
	f.host = "localhost" // The next front has another port.
	f.want(t, 200, "PUT /b", "")
	dateOf := func(path, data string) time.Time {
		f.untilSure("PUT "+path, data)
		date, err := http.ParseTime(f.untilSure("HEAD "+path, "").header.Get("Last-Modified"))
		check(t, err)
		return date
	}

	began := time.Now().Truncate(time.Second)
	check(t, keeper.Kill())
	f.want(t, 503, "PUT /b/retried", data)
	f.want(t, 503, "PUT /b/changed", data)
	check(t, f.process.Kill())
	time.Sleep(time.Second)
	rewritten := time.Now().Truncate(time.Second)
	check(t, keeper.Restart())
	f = startFront(t, s.Config)
	f.host = "localhost"

	if date := dateOf("/b/retried", data); date.Before(began) || !date.Before(rewritten) {
		t.Errorf("a retry is dated %v, want its first attempt's date, from %v and before %v", date, began, rewritten)
	}
	if date := dateOf("/b/retried", data); date.Before(rewritten) {
		t.Errorf("after its answer, the same PUT is dated %v, before it began at %v", date, rewritten)
	}
	if date := dateOf("/b/changed", "other bytes"); date.Before(rewritten) {
		t.Errorf("a PUT of other bytes is dated %v, before it began at %v", date, rewritten)
	}
}
