package placement

import "testing"

func TestNoClaimOfALinkAddsToASurplusOrToALack(t *testing.T) {
	typical := Means{Up: 1000, Shelves: 100}
	for seats := range 300 {
		honest := Means{Up: 1000}.Surplus(seats, typical)
		for _, up := range []int64{0, 1, 400, 1500, 1 << 50} {
			if claimed := (Means{Up: up, Free: 1 << 50}).Surplus(seats, typical); claimed < min(0, honest) || claimed > max(0, honest) {
				t.Fatalf("with %d seats the surplus is %.2f, and %.2f on a link of %d", seats, honest, claimed, up)
			}
		}
	}
}

func TestAMachineThatTakesSeatsBackNeverComesToGiveThem(t *testing.T) {
	for level := range 400 {
		typical := Means{Shelves: level}
		for seats := 0; (Means{}).Surplus(seats, typical) < 0; seats++ {
			if after := (Means{}).Surplus(seats+MostTakenBack, typical); after > 0 {
				t.Fatalf("at a level of %d, a turn takes a machine from %d seats to a surplus", level, seats)
			}
		}
	}
	if empty, full := (Means{}).Surplus(0, Means{Shelves: 100}), (Means{}).Surplus(200, Means{Shelves: 100}); empty >= 0 || full <= 0 {
		t.Errorf("an empty machine has a surplus of %.2f, and a full one %.2f", empty, full)
	}
}
