package volunteer

import (
	"fmt"

	"github.com/ferrowood/holdfast/internal/format/identity"
)

// Admission says whether a host is invited or a guest.
type Admission struct {
	Invited    bool   `json:"invited"`
	Invitation string `json:"invitation,omitempty"` // the name on its voucher; if it is not Invited, that one has been revoked
	Open       bool   `json:"network_open"`         // guests may take any seat
}

func admissionOf(vouchers identity.Vouchers, set identity.Set) Admission {
	invitation := vouchers.Best(set).Peek()
	return Admission{Invited: set.Honours(invitation.ID()), Invitation: invitation.Name, Open: !set.Closed}
}

func (a Admission) describe() string {
	text := "guest: "
	if a.Invited {
		return fmt.Sprintf("invited: it may take any seat, by the invitation %q", a.Invitation)
	} else if a.Invitation != "" {
		text = fmt.Sprintf("guest, since the invitation %q was revoked: ", a.Invitation)
	}
	if a.Open {
		return text + "the network is open, so it may take any seat"
	}
	return text + "it gets only seats that a file can spare. To change that, start it with --join and a private invitation"
}
