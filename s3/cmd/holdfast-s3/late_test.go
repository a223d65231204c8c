package main

import (
	"errors"
	"fmt"
	"testing"

	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
)

// These tests are of what a front learns only at the commit, when it has acted on a guess already.

func TestNoKeyLeavesInATarWhoseCompleteOmitsAPart(t *testing.T) {
	t.Parallel()
	const size = 200 << 10
	s := startSwarmWith(t, swarm.Options{Hosts: 5, Keepers: 1, K: 2, N: 4})
	f := startFront(t, s.Config, holdingNothing)
	f.want(t, 200, "PUT /b", "")
	u := f.begin(t, "/b/a")
	f.want(t, 200, "PUT "+u+"&partNumber=1", string(make([]byte, size))) // With this part first, the upload is no tar.
	var chosen []string
	for i, part := range cutInto(size, tarAcross(t, 3*size, madeUpKey)) {
		f.do(fmt.Sprint("PUT ", u, "&partNumber=", i+2), part)
		chosen = append(chosen, partXML(i+2, part))
	}
	wantRefusals(t, f.do("POST "+u, completion(chosen...)))
	has, err := s.HostsHave(keyMark)
	check(t, err)
	var leaked error
	if has {
		leaked = errors.New("the upload was refused, but the hosts have some of the key")
	}
	knownbug.Shows(t, "B5153", leaked)
}

func TestAPutThatStaysPermanentNamesNoEnd(t *testing.T) {
	t.Parallel()
	s := startSwarm(t, 1)
	f, keeping, data := startFront(t, s.Config), startFront(t, s.Config, "--keep", "b=7d"), random(100<<10)
	f.want(t, 200, "PUT /b", "")
	f.want(t, 200, "PUT /b/a", data)
	var broken error
	if end := keeping.want(t, 200, "PUT /b/a", data).header.Get("x-amz-expiration"); end != "" {
		broken = errors.New("the answer has " + end)
	}
	if end := keeping.want(t, 200, "HEAD /b/a", "").header.Get("x-amz-expiration"); end != "" {
		t.Fatalf("the object has gained a term: %s", end)
	}
	knownbug.Shows(t, "B5154", broken)
}
