package identity

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/settings"
)

func voucherFor(t testing.TB, admin *Self, host ID) Voucher {
	t.Helper()
	secret, err := NewInvitation(admin, "friends")
	if err != nil {
		t.Fatal(err)
	}
	voucher, err := secret.Vouch(admin.Network(), host)
	if err != nil {
		t.Fatal(err)
	}
	return voucher
}

func TestOnlyAVoucherThatTheNetworksKeyBacksInvitesAHost(t *testing.T) {
	admin := NewNetwork()
	network := admin.Network()
	host := NewAnyone(network).ID()
	good, trust := voucherFor(t, admin, host), NewTrust(network)
	if invitation, err := good.Open(network, host); err != nil || invitation.Name != "friends" || !trust.Invited(host, good) {
		t.Fatalf("the good voucher: %+v, %v", invitation, err)
	}

	keepers, _ := NewInvitation(admin.Issue(Keeper, Grant{}), "friends")
	if _, err := keepers.Vouch(network, host); err == nil {
		t.Error("an invitation that a keeper certified gave a voucher")
	}
	bad := []Voucher{
		append(signature(keepers.key(), network, vouched{host}), keepers[32:]...),
		voucherFor(t, NewNetwork(), host), voucherFor(t, admin, NewAnyone(network).ID()), append(slices.Clone(good), 's'),
	}
	for i := range good {
		flipped := slices.Clone(good)
		flipped[i] ^= 1
		bad = append(bad, flipped, good[:i])
	}
	for i, voucher := range bad {
		if trust.Invited(host, voucher) {
			t.Errorf("bad voucher %d invites the host", i)
		}
	}
	if trust.Invited(NewAnyone(network).ID(), good) {
		t.Error("a voucher that has been checked once invites another host too")
	}
}

func TestWhoMaySitWhere(t *testing.T) {
	admin := NewNetwork()
	host := NewAnyone(admin.Network())
	voucher := voucherFor(t, admin, host.ID())
	invitation, _ := voucher.Open(admin.Network(), host.ID())
	code, _ := erasure.NewCode(erasure.ReedSolomon, 8, 24)
	for number, c := range []struct {
		set            Set
		invited, guest int // the first seat that each may have
	}{
		{Set{}, 0, 0},
		{Set{Closed: true}, 0, 16},
		{Set{Closed: true, RevokedInvitations: []InvitationID{1}}, 0, 16},
		{Set{Closed: true, RevokedInvitations: []InvitationID{1, invitation.ID()}}, 16, 16},
	} {
		c.set.Number, c.set.Keepers, c.set.Code, c.set.Deadline = uint64(number+1), []ID{{1}}, code, settings.DefaultDeadline
		if _, err := host.Trust().Adopt(SignSet(admin, c.set)); err != nil {
			t.Fatal(err)
		}
		for index := range code.N {
			invited, guest := host.Trust().MaySit(code, index, host.ID(), voucher), host.Trust().MaySit(code, index, host.ID(), nil)
			if invited != (index >= c.invited) || guest != (index >= c.guest) {
				t.Errorf("set %d, seat %d: with the voucher %v, without it %v", c.set.Number, index, invited, guest)
			}
		}
	}
}

func TestAnInvitationsSecretIsNeverPrinted(t *testing.T) {
	secret, _ := NewInvitation(NewNetwork(), "a")
	if got := fmt.Sprintf("%v %s %x %+v", secret, secret, secret, struct{ S InvitationSecret }{secret}); got != "(secret) (secret) (secret) {S:(secret)}" {
		t.Error(got)
	}
}

func TestNamesOfInvitations(t *testing.T) {
	for _, name := range []string{"", "../up", "A", ".a", "a b", "a\n", strings.Repeat("a", 33)} {
		if _, err := NewInvitation(NewNetwork(), name); err == nil {
			t.Errorf("%q was taken", name)
		}
	}
}

func BenchmarkCheckingAVoucher(b *testing.B) {
	admin := NewNetwork()
	host := NewAnyone(admin.Network()).ID()
	voucher := voucherFor(b, admin, host)
	b.Run("the first time", func(b *testing.B) {
		for b.Loop() {
			voucher.Open(admin.Network(), host)
		}
	})
	b.Run("again", func(b *testing.B) {
		for b.Loop() {
			admin.Trust().Invited(host, voucher)
		}
	})
}
