package main

import (
	"errors"
	"fmt"
	"slices"
	"strings"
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
	// leaks sends some parts with another among them, and has the Complete leave that out.
	leaks := func(parts []string, at int, extra string) bool {
		u := f.begin(t, "/b/a")
		var chosen []string
		for i, part := range append(slices.Insert(slices.Clone(parts), at, extra), storedAtOnce) {
			if f.want(t, 200, fmt.Sprint("PUT ", u, "&partNumber=", i+1), part); i != at && i <= len(parts) {
				chosen = append(chosen, partXML(i+1, part))
			}
		}
		wantRefusals(t, f.do("POST "+u, completion(chosen...)))
		has, err := s.HostsHave(keyMark)
		check(t, err)
		return has
	}
	parts := cutInto(size, tarAcross(t, 3*size, madeUpKey))
	switch {
	case leaks(parts, 0, string(make([]byte, size))):
		t.Fatal("the key left after a first part that is no tar")
	case leaks(parts, 0, tarAcross(t, 9*size, "")[:size]):
		t.Fatal("the key left within what seemed a member of another tar")
	case leaks(parts, 1, random(size+1)):
		t.Fatal("the key left after a part that made the search lose its place")
	case leaks(cutInto(1500, madeUpKey), 0, random(size)):
		t.Fatal("a key left that is all of the chosen parts")
	case leaks(parts, 3, random(size)), leaks(parts, 3, string(make([]byte, size))), leaks(parts, 3, tarAcross(t, size, "")[:size]):
		t.Fatal("the key left with a stray part in its middle")
	}
	// With this stray part, the parts are the start of a sound and harmless tar, which could go on for terabytes.
	const restOfKey = 2048
	var leaked error
	if leaks(parts, 3, tarAcross(t, 3*size, strings.Repeat(" ", len(madeUpKey)))[3*size:][:restOfKey]+tarAcross(t, 9*size, "")[:512]+random(size-restOfKey)) {
		leaked = errors.New("the hosts have a key whose halves were sent as parts of other members")
	}
	knownbug.Shows(t, "B5153", leaked)
}

func TestAPutThatStaysPermanentNamesNoEnd(t *testing.T) {
	t.Parallel()
	s := startSwarm(t, 1)
	f, keeping, data := startFront(t, s.Config), startFront(t, s.Config, "--keep", "b=7d"), random(100<<10)
	f.want(t, 200, "PUT /b", "")
	f.want(t, 200, "PUT /b/a", data)
	for _, c := range []struct {
		request, body, header string
		ends                  bool
	}{
		{"PUT /b/a", data, "Accept: */*", false},
		{"PUT /b/twin", data, "Accept: */*", true},
		{"PUT /b/a", "", "X-Amz-Copy-Source: b/twin", false},
		{"PUT /b/copy", "", "X-Amz-Copy-Source: b/twin", true},
		{"HEAD /b/a", "", "Accept: */*", false},
	} {
		if end := keeping.want(t, 200, c.request, c.body, c.header).header.Get("x-amz-expiration"); (end != "") != c.ends {
			t.Errorf("%s with %s has the end %q", c.request, c.header, end)
		}
	}
}
