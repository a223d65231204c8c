package main

import (
	"fmt"
	"sync"
	"testing"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
	"github.com/ferrowood/holdfast/internal/format/merkle"
)

// TestFaults does ever more harm to one swarm.
func TestFaults(t *testing.T) {
	s := startSwarm(t, 3)
	a, b := startFront(t, s.Config), startFront(t, s.Config)
	kill := func(nodes ...*swarm.Node) {
		for _, node := range nodes {
			check(t, node.Kill())
		}
	}
	large := random(1 << 20)
	a.want(t, 200, "PUT /chain", "")
	a.want(t, 200, "PUT /chain/large", large)

	t.Log("conditional writes race through two fronts")
	for round := range 3 {
		path := fmt.Sprint("/chain/race", round)
		etag := race(t, a, b, path, "If-None-Match: *")
		race(t, a, b, path, "If-Match: "+etag)
	}

	t.Log("a front is killed among its writers, and then n-k hosts of a group")
	written := writeUntilKilled(t, a, b)
	written["/chain/large"] = large
	reports, err := s.Stat(t.Context(), client.ContentID(merkle.Sum([]byte(large))).String())
	check(t, err)
	for _, slot := range reports[0].Slots[:n-k] {
		kill(s.Node(slot.Host))
	}
	fresh := startFront(t, s.Config)
	for path, data := range written {
		fresh.wantObject(t, path, data)
	}
	fresh.want(t, 404, "GET /chain/absent", "")

	t.Log("every host is killed")
	kill(s.Hosts()...)
	var waits sync.WaitGroup
	wantUnsure := func(f server, requests ...string) {
		for _, request := range requests {
			waits.Go(func() { f.want(t, 503, request, "") })
		}
	}
	cold := startFront(t, s.Config)
	wantUnsure(fresh, "GET /chain/large")
	wantUnsure(cold, "GET /chain/large", "HEAD /chain/absent", "GET /chain", "GET /chain?list-type=2")
	waits.Wait()

	t.Log("the keepers lose their quorum")
	kill(s.Keepers()[:2]...)
	wantUnsure(fresh, "GET /chain/absent", "GET /chain?list-type=2", "HEAD /absent", "PUT /absent/a", "GET /")
	waits.Wait()
}

// race sends conditional writes to both fronts at once, and returns the ETag of the one winner.
func race(t *testing.T, a, b server, path, condition string) (etag string) {
	t.Helper()
	var bodies [12]string
	var answers [len(bodies)]answer
	var writers sync.WaitGroup
	for i := range bodies {
		bodies[i] = random(100)
		writers.Go(func() { answers[i] = []server{a, b}[i%2].do("PUT "+path, bodies[i], condition) })
	}
	writers.Wait()
	for i, got := range answers {
		if got.status == 200 && etag == "" {
			etag = got.header.Get("ETag")
			a.wantObject(t, path, bodies[i])
			b.wantObject(t, path, bodies[i])
		} else if got.status != 412 {
			t.Errorf("%s: a write that did not win got %d: %s", condition, got.status, got.body)
		}
	}
	if etag == "" {
		t.Fatalf("%s: no write won", condition)
	}
	return etag
}

// writeUntilKilled writes through two fronts, and kills one just as it has answered. It returns what was acknowledged.
func writeUntilKilled(t *testing.T, victim, survivor server) map[string]string {
	var mu sync.Mutex
	var writers sync.WaitGroup
	written, killed := map[string]string{}, false
	write := func(f server, path string) (more bool) {
		data := random(1000)
		got := f.do("PUT "+path, data)
		mu.Lock()
		defer mu.Unlock()
		if got.status == 200 {
			written[path] = data
		} else if f == survivor || !killed {
			t.Errorf("PUT %s: %d: %s", path, got.status, got.body)
		}
		if f == victim && !killed && len(written) >= 60 {
			killed = true
			victim.process.Kill()
		}
		return !killed && !t.Failed()
	}
	for w := range 16 {
		writers.Go(func() {
			for i := 0; write([]server{victim, survivor}[w%2], fmt.Sprintf("/chain/%d/%d", w, i)); i++ {
			}
		})
	}
	writers.Wait()
	return written
}
