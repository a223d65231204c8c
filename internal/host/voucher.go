package host

import (
	"context"
	"slices"
	"sync"

	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// vouchers guards those that the host has been given.
type vouchers struct {
	saving sync.Mutex // held while one is added, so that no ping waits for the disk

	mu   sync.Mutex
	held identity.Vouchers
}

func (v *vouchers) get() identity.Vouchers {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.held
}

func (v *vouchers) set(held identity.Vouchers) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.held = slices.Clone(held)
}

// voucher returns the one that the host shows to keepers and clients, or nil if it has never had one.
func (h *Host) voucher() identity.Voucher { return h.vouchers.get().Best(h.cfg.Self.Trust().Set()) }

// takeVoucher saves a voucher from the network's admin, and joins again to show it to the keepers.
func (h *Host) takeVoucher(_ context.Context, _ rpc.Caller, voucher identity.Voucher) (rpc.None, error) {
	if _, err := voucher.Open(h.cfg.Self.Network(), h.cfg.Self.ID()); err != nil {
		return rpc.None{}, rpc.Errorf(rpc.Denied, "%v", err)
	} else if h.cfg.SaveVouchers == nil {
		return rpc.None{}, rpc.Errorf(rpc.Failed, "this host has nowhere to save a voucher")
	}
	h.vouchers.saving.Lock()
	defer h.vouchers.saving.Unlock()
	all := h.vouchers.get().With(voucher)
	if err := h.cfg.SaveVouchers(all); err != nil {
		return rpc.None{}, rpc.Errorf(rpc.Failed, "save the voucher: %v", err)
	}
	h.vouchers.set(all)
	signal(h.rejoin)
	return rpc.None{}, nil
}
