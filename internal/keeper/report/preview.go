package report

import (
	"context"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// previewSet goes by the same reckoning as admission, so that the admin signs no set that stops all stores unawares.
func (s *Service) previewSet(_ context.Context, _ rpc.Caller, set identity.Set) (api.Limit, error) {
	if err := set.Sides.Validate(); err != nil {
		return "", rpc.Errorf(rpc.Usage, "%v", err)
	}
	v, network := s.View(), s.CurrentSettings()
	if v.Session == 0 || v.Counted == 0 {
		return "", node.ErrNoQuorum
	}
	v = v.Under(set, network.Code, func(h *view.Host) identity.InvitationID { return s.hostReport(h).InvitationID })
	return v.Headroom(network).Limit(v.Holdings.With(network.Code, slot.Align).Stored), nil
}
