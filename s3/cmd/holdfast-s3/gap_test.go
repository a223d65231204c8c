package main

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
)

// `sync --delete` would act on a short listing.
func TestAListingThatCrossesAGapIsNeverShort(t *testing.T) {
	s := startSwarmWith(t, swarm.Options{Hosts: 6, Keepers: 1, K: 2, N: 4})
	c, err := client.Open(s.Config)
	check(t, err)
	defer c.Close()
	name, err := c.OpenName("chain")
	check(t, err)
	var changes []client.Change
	for i := range 6000 {
		changes = append(changes, client.Change{Object: client.Object{Key: fmt.Sprintf("%04d", i)}})
	}
	_, err = name.Apply(t.Context(), changes...)
	check(t, err)
	version, err := name.Snapshot(t.Context())
	check(t, err)
	path, _, _, err := version.Holdings(t.Context(), "3000")
	check(t, err)
	check(t, s.Spoil(t.Context(), path[len(path)-1].CID.String()))

	f, pages := startFront(t, s.Config), []int{}
	for _, after := range []string{"", "0999", "1499", "3000", "4999"} {
		page := f.do("GET /chain?list-type=2&start-after="+after, "")
		if pages = append(pages, page.status); page.status == 200 && strings.Count(page.body, "<Key>") != 1000 {
			t.Errorf("the page after %q is short", after)
		}
	}
	if !slices.Equal(pages, []int{200, 200, 503, 503, 200}) {
		t.Errorf("the pages give %v", pages)
	}
	f.want(t, 503, "GET /chain?prefix=3000", "")
	f.want(t, 503, "GET /chain/3000", "")
	f.want(t, 503, "PUT /chain/3000", "", "If-None-Match: *")
	f.want(t, 404, "GET /chain/absent", "")
	f.want(t, 200, "PUT /chain/3000", "new")
	f.want(t, 204, "DELETE /chain/3001", "")
	other := startFront(t, s.Config)
	other.wantObject(t, "/chain/3000", "new")
	other.want(t, 404, "GET /chain/3001", "")
	other.want(t, 503, "GET /chain?prefix=300", "")
}
