package client

import (
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/rpc"
)

func TestADeliveryThatFailedIsNeverAnAcknowledgement(t *testing.T) {
	d := &delivery{store: &store{}, offer: api.OfferReply{Hosts: make([]rpc.Peer, 1)}}
	wantCode(t, d.blame(map[int]error{0: errCutShort}, nil), Busy)
}
