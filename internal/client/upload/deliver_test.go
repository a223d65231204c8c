package upload

import (
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/client/errs"
	"github.com/ferrowood/holdfast/internal/rpc"
)

func TestADeliveryThatFailedIsNeverAnAcknowledgement(t *testing.T) {
	d := &delivery{store: &store{}, offer: api.OfferReply{Hosts: make([]rpc.Peer, 1)}}
	if err := d.blame(map[int]error{0: errCutShort}, nil); errs.CodeOf(err) != rpc.Busy {
		t.Fatalf("got %v", err)
	}
}
