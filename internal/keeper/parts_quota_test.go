package keeper_test

import (
	"bytes"
	"testing"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B1448
func TestALostPartNeedsOnlyItsOwnRoomInTheQuota(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, f := newSwarmWithSmallParts(t), largeFile(5*testPart)
		s.client = s.clientOf(s.network.Admin.Issue(identity.Operator, identity.Grant{Quota: 8 * testPart}))
		s.putLarge(f)
		other, before := append(make([]byte, 4*testPart), f.data[4*testPart:]...), s.anyStatus().Files
		if _, err := s.client.Put(t.Context(), bytes.NewReader(other), 5*testPart); client.CodeOf(err) != client.Denied || s.anyStatus().Files != before {
			t.Errorf("a file with four new parts: %v", err)
		}
		s.spoilSlots(s.packPart(f, 0).Entry)
		s.putLarge(f)
	})
}
