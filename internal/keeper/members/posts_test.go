package members

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestAPostCountsOnlyForTheKeeperThatSignedIt(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k, network := newService(t)
		other := network.Keeper().ID()
		posted := catalog.Post{Message: k.signPost(post{Requests: map[identity.ID]request{other: {}}})}
		if len(k.openPost(k.ID(), posted).Requests) != 1 {
			t.Error("a keeper's own post does not open")
		}
		if len(k.openPost(other, posted).Requests) != 0 {
			t.Error("one keeper's post passes for another's")
		}
	})
}

func TestAnAnswerThatIsReadLateMakesNothingSeemFresh(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k, _ := newService(t)
		other, v := identity.ID{2}, &view.View{Self: k.ID(), Session: 7}
		k.Note(catalog.Host{Num: 1, Peer: rpc.Peer{ID: identity.ID{1}}})
		h := k.table.hosts[1]
		h.keeper = other
		answer := func(r request, free int64) {
			status := view.Status{Num: 1, Standing: api.Good, Proved: time.Hour, Free: free}
			k.hearAnswer(v, other, post{Answered: map[identity.ID]request{v.Self: r}, Gossip: &gossip{Now: time.Hour, Statuses: []view.Status{status}}})
		}
		asked, askedAt := k.SteadyTime(), time.Now()
		time.Sleep(time.Minute)
		if answer(request{Session: 7, At: asked}, 1); h.status.Proved != asked || !h.statusAt.Equal(askedAt) || k.HeardWithin(other, time.Minute) {
			t.Errorf("the proofs seem %v fresher than the request, and the status %v", h.status.Proved-asked, h.statusAt.Sub(askedAt))
		}
		for name, r := range map[string]request{"the same request": {Session: 7, At: asked}, "another session's": {Session: 6, At: asked + 1}} {
			if answer(r, 2); h.status.Free != 1 {
				t.Errorf("an answer to %s was taken in", name)
			}
		}
	})
}

func TestPostsAtTheTargetsSizeComeEveryBeatAndFitTheirBudget(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const hosts = 40_000
		k, _ := newService(t)
		for _, keepers := range []int{3, 32} {
			p := post{Requests: map[identity.ID]request{}, Gossip: &gossip{}}
			for i := range keepers - 1 {
				p.Requests[identity.ID{byte(i)}] = request{1 << 60, k.SteadyTime(), k.SteadyTime(), time.Hour}
			}
			for i := range hosts / keepers {
				p.Gossip.Statuses = append(p.Gossip.Statuses, view.Status{
					Num: group.HostNum(1<<17 + i), Standing: api.Good, Scanned: 1 << 40, Heard: 1 << 40, Free: 50e9, Up: 12.5e6, Down: 12.5e6,
					Disk: 100e6, Spare: 4, Trashed: 3, Replies: 1e5, Age: 5 * time.Second, Proved: k.SteadyTime(),
				})
			}
			p.Answered = p.Requests
			size := len(k.signPost(p))
			t.Logf("each of %d keepers posts %d bytes", keepers, size)
			if d := settings.DefaultDeadline; postInterval(d, size, keepers) > d.Beat() {
				t.Errorf("each of %d keepers may post only every %v", keepers, postInterval(d, size, keepers))
			}
			d := settings.Deadline(24 * time.Hour)
			if posts := int(d.History() / postInterval(d, size, keepers)); posts*size*keepers > postBudget {
				t.Errorf("with a deadline of a day, etcd keeps %d posts of each of %d keepers", posts, keepers)
			}
		}
	})
}
