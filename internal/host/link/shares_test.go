package link

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/rpc"
)

func TestASlowHostKeepsUpWithItsProofsAndHeartbeats(t *testing.T) {
	const limit = mbit / 4
	simulate(t, limit, limit, func(t *testing.T, tr *sender) {
		tr.send(rpc.Control, 64)
		tr.send(rpc.Read, 4)
		tr.send(rpc.Repair, 30)
		time.Sleep(3 * time.Second)
		parts := sharesOf(&tr.up, limit, 20*time.Second)
		within(t, "proofs", parts[rpc.Control], 0.75, 0.85)
		within(t, "reads", parts[rpc.Read], 0.05, 0.15)
		for range 10 {
			time.Sleep(time.Second)
			within(t, "the wait of a ping that fills a packet", tr.timeToSend(rpc.Control, 1800).Seconds(), 0, 0.3)
		}
	})
}
