package cli

import (
	"log/slog"

	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/format/identity"
)

// hostVouchers returns those in a host's folder. Given the secret of a private invitation, it first signs and
// saves one more. The secret itself is saved nowhere. No failure stops the host, since a guest can still serve its shelves.
func hostVouchers(dir string, self *identity.Self, secret identity.InvitationSecret, log *slog.Logger) identity.Vouchers {
	vouchers, err := config.LoadVouchers(dir, self)
	if secret != nil {
		var voucher identity.Voucher
		if voucher, err = secret.Vouch(self.Network(), self.ID()); err == nil {
			vouchers = vouchers.With(voucher)
			err = config.SaveVouchers(dir, vouchers)
		}
	}
	if err != nil {
		log.Warn("this host's folder lacks a good voucher, so give --join and a private invitation at its next start", "error", err)
	}
	return vouchers
}

// inviteFolder gives one of the hosts of a --count its key and its voucher before it starts, so that the
// secret is in no other process's arguments.
func inviteFolder(dir string, network identity.Network, secret identity.InvitationSecret, log *slog.Logger) {
	if secret == nil {
		return
	}
	if self, err := hostKey(dir, network); err != nil {
		log.Warn("cannot invite a host", "dir", dir, "error", err)
	} else {
		hostVouchers(dir, self, secret, log)
	}
}

// checkMoreHosts refuses to add guests unasked to a --count of invited hosts. No secret is kept from which
// the new hosts could get vouchers.
func checkMoreHosts(dir string, before, after int, invitation string) error {
	if after <= before || invitation != "" {
		return nil
	}
	last := config.NthDir(dir, before-1)
	if self, err := config.LoadKey(last); err == nil {
		if vouchers, _ := config.LoadVouchers(last, self); len(vouchers) > 0 {
			return usagef("the hosts in %s are invited, and new ones need an invitation too: give --join again, with a private invitation or the one for guests", dir)
		}
	}
	return nil
}
