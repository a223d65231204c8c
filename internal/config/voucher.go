package config

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/ferrowood/holdfast/internal/format/identity"
)

type vouchersFile struct {
	Vouchers identity.Vouchers `toml:"vouchers"`
}

// vouchersPath lies beside the key, so that a host whose [DataDir] is erased stays invited.
func vouchersPath(dir string) string { return filepath.Join(dir, "vouchers.toml") }

// LoadVouchers returns those in a host's folder that are truly its own. A guest has none, which is no error.
// An error says that the file is damaged or another host's, and comes with the vouchers that are still good.
func LoadVouchers(dir string, host *identity.Self) (own identity.Vouchers, err error) {
	var file vouchersFile
	if err = Load(vouchersPath(dir), &file); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, voucher := range file.Vouchers {
		if _, bad := voucher.Open(host.Network(), host.ID()); bad != nil {
			err = fmt.Errorf("%s: %w", vouchersPath(dir), bad)
		} else {
			own = append(own, voucher)
		}
	}
	return own, err
}

// SaveVouchers writes a host's vouchers into its folder.
func SaveVouchers(dir string, vouchers identity.Vouchers) error {
	return Save(vouchersPath(dir), "Shows that this Holdfast host was invited. It holds no secret. Keep it with key.pem.", vouchersFile{vouchers})
}
