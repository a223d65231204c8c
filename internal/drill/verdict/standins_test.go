package verdict

import (
	"strings"
	"testing"

	"github.com/ferrowood/holdfast/internal/drill/record"
)

// A host's first letter is its side, and "g" is a guest.
func TestWhoMayHaveWhichSeatAtTwoOfSix(t *testing.T) {
	for hosts, want := range map[string]string{
		"a1 a2 g":    "a ag",
		"a1 b1 g":    "a b a b abg",
		"a1 b1 c1 g": "a b c abc abcg",
	} {
		h := &history{Record: &record.Record{}, run: record.Run{K: 2, N: 6}}
		for _, name := range strings.Fields(hosts) {
			node := record.Node{Name: name[:1], Invitation: strings.TrimPrefix(name[:1], "g")}
			if node.Invitation != "" && strings.Contains(hosts, "b") {
				node.Side = 1 + int(name[0]-'a')
			}
			h.Nodes = append(h.Nodes, node)
		}
		var got []string
		for index := range h.run.N {
			may := ""
			for _, host := range "abcg" {
				if strings.ContainsRune(hosts, host) && h.seating().maySit(string(host), index) {
					may += string(host)
				}
			}
			if len(got) == 0 || got[len(got)-1] != may {
				got = append(got, may)
			}
		}
		if strings.Join(got, " ") != want {
			t.Errorf("%s: the seats are for %v, want %s", hosts, got, want)
		}
	}
}
