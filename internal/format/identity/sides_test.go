package identity

import (
	"testing"

	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/settings"
)

func TestWhoeverHasOneInvitationLeavesKSeatsToOthers(t *testing.T) {
	for n := 2; n <= 32; n++ {
		for k := 1; k < n; k++ {
			for sides := 2; sides <= MaxSides; sides++ {
				code := erasure.Code{K: k, N: n}
				sided, guest := SidedSeats(code, sides), Side{Of: uint8(sides)}
				if sided == 0 {
					if outsideFirst := n - (n+sides-1)/sides; outsideFirst >= k {
						t.Fatalf("%d sides could protect %d of %d", sides, k, n)
					}
					continue
				}
				for _, side := range EachSide(sides) {
					denied, own := 0, 0
					for index := range n {
						if !side.MaySit(code, index) && !guest.MaySit(code, index) {
							denied++
						} else if index < sided {
							own++
						}
					}
					if denied < k || side.Number == 1 && denied > k || own != side.Seats(code) {
						t.Fatalf("at %d of %d, side %v of %d has %d seats, and is denied %d", k, n, side, sides, own, denied)
					}
				}
			}
		}
	}
}

func TestAVoucherGivesOnlyItsOwnSidesSeats(t *testing.T) {
	admin := NewNetwork()
	host := NewAnyone(admin.Network())
	voucher := voucherFor(t, admin, host.ID())
	own := voucher.Peek().ID()
	code, _ := erasure.NewCode(erasure.ReedSolomon, 2, 4)
	for number, c := range []struct {
		set            Set
		invited, guest string
	}{
		{Set{Sides: Sides{{own}}}, "++++", "++++"},
		{Set{Closed: true, NoSides: true}, "++++", "---+"},
		{Set{Closed: true, Sides: Sides{{1}}}, "+-+-", "----"},
		{Set{Closed: true, Sides: Sides{{1, own}}}, "-+-+", "----"},
		{Set{Closed: true, Sides: Sides{{1}, {own}}}, "--++", "---+"},
		{Set{Closed: true, Sides: Sides{{own}}, RevokedInvitations: []InvitationID{own}}, "----", "----"},
	} {
		c.set.Number, c.set.Keepers, c.set.Code, c.set.Deadline = uint64(number+1), []ID{{1}}, code, settings.DefaultDeadline
		if _, err := host.Trust().Adopt(SignSet(admin, c.set)); err != nil {
			t.Fatal(err)
		}
		for index := range code.N {
			invited, guest := host.Trust().MaySit(code, index, host.ID(), voucher), host.Trust().MaySit(code, index, host.ID(), nil)
			if invited != (c.invited[index] == '+') || guest != (c.guest[index] == '+') {
				t.Errorf("set %d, seat %d: with the voucher %v, without it %v", c.set.Number, index, invited, guest)
			}
		}
	}
}

func TestASetWithUnclearSidesIsRefused(t *testing.T) {
	admin := NewNetwork()
	code, _ := erasure.NewCode(erasure.ReedSolomon, 2, 4)
	for _, set := range []Set{{Sides: Sides{{1}}, NoSides: true}, {Sides: Sides{{1}, {1}}}, {Sides: Sides{{2, 1}}}, {Sides: Sides{{}}}} {
		set.Number, set.Keepers, set.Code, set.Deadline = 1, []ID{{1}}, code, settings.DefaultDeadline
		if _, err := SignSet(admin, set).Open(admin.Network()); err == nil {
			t.Errorf("sides %v were accepted, with NoSides %v", set.Sides, set.NoSides)
		}
	}
}
