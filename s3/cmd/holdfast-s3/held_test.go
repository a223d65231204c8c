//go:build linux

package main

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/swarm"
)

// The upload is small, so only its held bytes can bring the early status.
func TestASlowCompleteOfHeldPartsReportsItsFailureAndKeepsThem(t *testing.T) {
	t.Parallel()
	s := startSwarmWith(t, swarm.Options{Hosts: 4, Keepers: 1, K: 2, N: 4, Deadline: 30 * time.Minute})
	f, first, second := startFront(t, s.Config), random(1<<20), random(1<<20)
	f.want(t, 200, "PUT /b", "")
	f.want(t, 200, "PUT /b/held", "old")
	u, parts := f.begin(t, "/b/held"), completion(partXML(1, first), partXML(2, second))
	f.want(t, 200, "PUT "+u+"&partNumber=1", first)
	f.want(t, 200, "PUT "+u+"&partNumber=2", second)
	eachHost := func(do func(*swarm.Node) error) {
		for _, host := range s.Hosts() {
			check(t, do(host))
		}
	}

	eachHost((*swarm.Node).Pause)
	request, err := f.signed("POST "+u, parts, nil)
	check(t, err)
	reply, err := http.DefaultClient.Do(request)
	check(t, err)
	defer reply.Body.Close()
	eachHost((*swarm.Node).Kill)
	body, err := io.ReadAll(reply.Body)
	if check(t, err); reply.StatusCode != 200 || !strings.Contains(string(body), "<Error>") {
		t.Fatalf("with no host, the Complete gave %d: %s", reply.StatusCode, body)
	}

	eachHost((*swarm.Node).Restart)
	if got := f.untilSure("GET /b/held", ""); got.body != "old" {
		t.Errorf("after the failure the key gives %d: %.100s", got.status, got.body)
	}
	for began := time.Now(); strings.Contains(f.untilSure("POST "+u, parts).body, "<Error>") && time.Since(began) < 2*time.Minute; {
		time.Sleep(100 * time.Millisecond)
	}
	f.wantObject(t, "/b/held", first+second)
}
