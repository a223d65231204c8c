package probe

import (
	"context"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/keeper/forecast"
	"github.com/ferrowood/holdfast/internal/keeper/load"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/keeper/view"
)

// linkTestSharing is how many other proofs a test of a link may have to share it with.
const linkTestSharing = 4

// Links has some hosts each return a message as large as a proof, and returns those that did not.
//
// A late answer shows that the keeper's link works. So the wait allows for a typical host's link, and is longer for a host whose
// link repairs have filled. Otherwise every keeper would fail this test in the same storm, and give up its work when it is most needed.
func Links(ctx context.Context, work *load.Service, hosts []*view.Host) (missed []*view.Host) {
	ping, errs := api.LinkTestPing(), make([]error, len(hosts))
	transfer := forecast.TransferTime(float64(2*linkTestSharing*len(ping.Padding)), float64(max(work.View().Swarm.Link, 1)))
	task.Each(len(hosts), func(i int) {
		wait := work.Deadline.Prompt() + min(transfer, work.Deadline.UnfitAfter())
		if work.RepairsFill(hosts[i].Num) {
			wait += work.Deadline.UnfitAfter()
		}
		_, errs[i] = node.Ask(ctx, work.Node, wait, api.LinkTest, hosts[i].Record.Peer, ping)
	})
	for i, err := range errs {
		if err != nil {
			missed = append(missed, hosts[i])
		}
	}
	return missed
}
