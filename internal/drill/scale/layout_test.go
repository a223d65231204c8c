package scale

import (
	"slices"
	"testing"
)

func TestPacksAgreeOnGroupsThatAreFullAndSpreadOut(t *testing.T) {
	const n, pack = 24, 50
	l := Layout{Hosts: 400, Shelves: 30, Seed: 7}
	holders := make([][n][]int, l.groups(n))
	for first := 0; first < l.Hosts; first += pack {
		for s := range l.seats(n, first, pack) {
			holders[s.group][s.index] = append(holders[s.group][s.index], s.host)
		}
	}
	for number, seats := range holders {
		var hosts []int
		inRegion := map[string]int{}
		for index, held := range seats {
			if len(held) != 1 || slices.Contains(hosts, held[0]) {
				t.Fatalf("seat %d of group %d is held by %v, beside %v", index, number, held, hosts)
			}
			hosts = append(hosts, held[0])
			if inRegion[l.region(held[0])]++; inRegion[l.region(held[0])] > 2 {
				t.Fatalf("group %d has three hosts in one region: %v", number, hosts)
			}
		}
	}
}
