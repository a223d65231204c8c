package config

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ferrowood/holdfast/internal/format/identity"
)

func TestAPrivateInvitationIsReadHoweverItIsGivenAndIsInNoError(t *testing.T) {
	admin, path := identity.NewNetwork(), filepath.Join(t.TempDir(), "invitation.txt")
	secret, _ := identity.NewInvitation(admin, "alice")
	if err := invitationTo(admin).SavePrivate(path, secret); err != nil {
		t.Fatal(err)
	}
	text, _ := os.ReadFile(path)
	word := invitationTo(admin).encodeWith(secret)
	for _, given := range []string{path, word, " " + word, string(text), strings.ReplaceAll(string(text), "\n", "\r\n")} {
		if _, got, err := LoadInvitation(given); err != nil || !bytes.Equal(got, secret) {
			t.Errorf("%.20q gave another secret: %v", given, err)
		}
	}
	foreign, _ := identity.NewInvitation(identity.NewNetwork(), "alice")
	for i, bad := range []string{word[3:], "x" + word, word + "x", invitationTo(admin).encodeWith(foreign), invitationTo(admin).encodeWith(secret[:10])} {
		if _, _, err := LoadInvitation(bad); err == nil || strings.Contains(err.Error(), bad[len(bad)-40:]) {
			t.Errorf("bad invitation %d: %v", i, err)
		}
	}
}

func TestAHostLoadsOnlyItsOwnVouchers(t *testing.T) {
	admin, dir := identity.NewNetwork(), t.TempDir()
	host := identity.NewAnyone(admin.Network())
	if got, err := LoadVouchers(dir, host); got != nil || err != nil {
		t.Errorf("a guest: %v, %v", got, err)
	}
	secret, _ := identity.NewInvitation(admin, "alice")
	own, _ := secret.Vouch(admin.Network(), host.ID())
	others, _ := secret.Vouch(admin.Network(), admin.ID())
	if err := SaveVouchers(dir, identity.Vouchers{others, own}); err != nil {
		t.Fatal(err)
	}
	if got, err := LoadVouchers(dir, host); len(got) != 1 || !got[0].Equal(own) || err == nil {
		t.Errorf("got %v, %v", got, err)
	}
}
