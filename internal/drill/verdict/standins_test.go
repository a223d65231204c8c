package verdict

import (
	"strings"
	"testing"

	"github.com/ferrowood/holdfast/internal/drill/record"
)

// At 2 of 4 the last seat is for guests. A host's first letter is its invitation, and "g" is a guest.
func TestWhenAGuestMayLoseAGuestsSeat(t *testing.T) {
	for _, c := range []struct {
		hosts string // the first four have the seats
		want  bool
	}{
		{"a1 a2 b1 g c1", true},
		{"a1 b1 c1 g a2", false},
		{"a1 a2 b1 g b2", false},
	} {
		hosts := strings.Fields(c.hosts)
		h := &history{Record: &record.Record{}, run: record.Run{K: 2, N: 4}}
		for _, name := range hosts {
			h.Nodes = append(h.Nodes, record.Node{Name: name, Invitation: strings.TrimPrefix(name[:1], "g")})
		}
		before, after := record.Seats{Hosts: hosts[:4]}, record.Seats{Hosts: append(hosts[:3:3], hosts[4])}
		if got := h.stoodIn("g", 3, before, after); got != c.want {
			t.Errorf("%s: got %v", c.hosts, got)
		}
	}
}
