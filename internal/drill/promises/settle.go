package promises

import (
	"context"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/record"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// longestCalm is how many deadlines after the last fault the drill stops waiting
// for the swarm to settle: one to repair, and three for hosts to hand over what
// kept them from taking a seat.
const longestCalm = 4

// settle waits, from the end of the last fault, until every loss is overdue and
// status shows nothing under way. It returns the time that this took.
func (r *run) settle(ctx context.Context, since record.Time) record.Span {
	deadline := r.clients.Deadline()
	// The admin acts only after the load. If the faults ended long before that, the swarm must still have time to show what came of it.
	since = max(since, record.Now().Add(-time.Duration((longestCalm-firstFault)*float64(deadline))))
	load.Sleep(ctx, since.Add(time.Duration(lastCalm*float64(deadline))).Sub(record.Now()))
	for {
		status, ok := r.clients.Status(ctx)
		if status.AwaitsHosts || status.AwaitsAdmin {
			r.endWait(ctx)
		}
		if ok && status.Moving == 0 && !status.Incomplete || record.Since(since).Length() > longestCalm*deadline || load.Sleep(ctx, deadline/30) != nil {
			return record.Since(since)
		}
	}
}

// endWait does as the runbook tells an admin who knows that the missing hosts
// are gone for good.
func (r *run) endWait(ctx context.Context) {
	ctx, cancel := r.clients.WithTimeout(ctx)
	defer cancel()
	r.Log.Info("the admin ends the wait for hosts", "error", giveWord(ctx, api.EndWaitRequest{AcceptLoss: true}, r.swarm.admin(), r.swarm.dial(), r.operator.Keepers))
}

// giveWord is `holdfast end-wait`.
func giveWord(ctx context.Context, req api.EndWaitRequest, key *identity.Self, dial rpc.Dial, keepers []rpc.Peer) error {
	admin := rpc.NewClient(key, rpc.ClientOptions{Dial: dial})
	defer admin.Close()
	_, err := api.Ask(ctx, api.NewKeepers(admin, keepers), api.EndWait, req)
	return err
}
