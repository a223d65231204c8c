package members

import (
	"context"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/placement"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B3832. Such a host cannot join, so once it has lost its seats nothing else would tell the keeper of it.
func TestAKeeperThatStartsLearnsWhichOfItsHostsAreTooOld(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		teller, _ := newService(t)
		k, _ := newService(t)
		v := &view.View{Self: teller.ID()}
		v.Add(view.Host{Host: placement.Host{Num: 1}, Status: view.Status{Num: 1, Version: api.Version{Protocol: rpc.FirstProtocol}}})
		v.Add(view.Host{Host: placement.Host{Num: 2}, Status: view.Status{Num: 2, Version: api.Version{Protocol: rpc.ThisProtocol}}})
		teller.SetView(v)
		k.table.hosts[1], k.table.hosts[2] = &host{keeper: k.ID()}, &host{keeper: k.ID()}
		var g gossip
		check(t, codec.Unmarshal(codec.MustMarshal(teller.gossipSince(0)), &g))
		k.hearGossip(v.Self, g, 0, k.SteadyTime())
		if old, current := k.table.hosts[1].status.Version, k.table.hosts[2].status.Version; old.Protocol != rpc.FirstProtocol || current.Protocol != 0 {
			t.Errorf("the keeper has the old host as %+v, and one that it has yet to ping as %+v", old, current)
		}
	})
}

// B3930. A host that has lost its seats is not pinged again once this is forgotten.
func TestAHostIsTooOldUntilItHasBeenSilentForAGrace(t *testing.T) {
	w := &Monitor{deadline: settings.Deadline(30 * time.Minute)}
	grace := w.deadline.Grace()
	version := w.versionAfter(time.Hour, rpc.OldPeerError{Protocol: rpc.FirstProtocol}, api.Version{})
	if version = w.versionAfter(time.Hour+grace, context.DeadlineExceeded, version); !isTooOld(version) {
		t.Error("a ping that timed out ended the warning")
	}
	if isTooOld(w.versionAfter(time.Hour+2*grace, context.DeadlineExceeded, version)) {
		t.Error("the warning outlasts the host")
	}
}
