package stopgap

import (
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/placement"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/keeper/shelves"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/keeper/view"
)

// shelfCopy is a shelf that has been ordered for a lost seat.
type shelfCopy struct {
	host group.HostNum
	made bool
}

var copyTask = &task.Kind{Name: "copy a lost shelf without a quorum", Limit: maxCalls}

// holderOf returns the host that has a seat's shelf or its copy, or is making that, unless both are lost. It needs the lock.
func (o *outage) holderOf(rec *group.Record, index int) (group.HostNum, bool) {
	present := func(num group.HostNum) bool {
		return o.answers(num) && !o.unproved[node.HostInGroup{Group: rec.ID, Host: num}]
	}
	if num := rec.Seats[index].Host; present(num) && seats.FaultOf(rec, index).Kind != group.Lost {
		return num, true
	}
	num := o.copies[group.ShelfID{Group: rec.ID, Index: index}].host
	return num, present(num)
}

func (o *outage) answers(num group.HostNum) bool {
	return o.hosts[num] != nil && o.hosts[num].missed < lostAfter
}

// Copies has those of the last outage, until inventories have found them. The zero value has none.
type Copies struct{ outage atomic.Pointer[outage] }

// SparesIn returns the copies of a group's shelves.
func (made *Copies) SparesIn(rec *group.Record) (copies shelves.Table) {
	o := made.outage.Load()
	if o == nil {
		return nil
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	for index := range rec.Seats {
		if c, ok := o.copies[group.ShelfID{Group: rec.ID, Index: index}]; ok {
			copies = append(copies, shelves.Row{Index: index, Host: c.host, State: shelves.Stray})
		}
	}
	return copies
}

// needs returns the shelves that have no holder, first those of the groups that can spare the fewest.
func (o *outage) needs() (queue []group.ShelfID) {
	bySpare := map[int][]group.ShelfID{}
	for rec := range o.Catalog.Groups() {
		lost := o.lostIn(rec)
		if spare := len(rec.Seats) - len(lost) - rec.Code.K; len(lost) > 0 && spare >= 0 && o.ContentsOf(rec).Files > 0 {
			bySpare[spare] = append(bySpare[spare], lost...)
		}
	}
	for _, spare := range slices.Sorted(maps.Keys(bySpare)) {
		queue = append(queue, bySpare[spare]...)
	}
	return queue
}

func (o *outage) lostIn(rec *group.Record) (lost []group.ShelfID) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for index := range rec.Seats {
		if _, held := o.holderOf(rec, index); !held {
			lost = append(lost, group.ShelfID{Group: rec.ID, Index: index})
		}
	}
	return lost
}

// dispatch starts as many of the queue's copies as there is room for. One that fails or has no host waits for the next survey.
func (o *outage) dispatch() {
	if len(o.queue) == 0 || !lacksQuorum(o.Node) {
		return
	}
	v := o.View()
	var hosts []placement.Host
	for h := range v.All() {
		equal := h.Host
		equal.Weight = 1 // so that every keeper draws the same host for a shelf
		hosts = append(hosts, equal)
	}
	for pool := placement.NewPool(hosts); len(o.queue) > 0 && o.Tasks.Count(copyTask) < o.Connections(maxCalls); o.queue = o.queue[1:] {
		if rec, known := o.Catalog.Group(o.queue[0].Group); known {
			o.startCopy(v, pool, rec, o.queue[0])
		}
	}
}

func (o *outage) startCopy(v *view.View, pool *placement.Pool, rec *group.Record, shelf group.ShelfID) {
	bytes := o.ContentsOf(rec).Span
	o.mu.Lock()
	defer o.mu.Unlock()
	var seated []placement.Host
	var sources []api.Source
	for index := range rec.Seats {
		if num, held := o.holderOf(rec, index); held {
			seated = append(seated, v.Host(num).Host)
			sources = append(sources, api.Source{Index: index, Peer: v.Host(num).ReadersPeer, Doubtful: num != rec.Seats[index].Host || o.hosts[num].missed > 0})
		} else if num := rec.Seats[index].Host; o.answers(num) { // It may lack only a few cells.
			sources = append(sources, api.Source{Index: index, Peer: v.Host(num).ReadersPeer, Doubtful: true})
		}
	}
	fits := func(h placement.Host) bool {
		seen, isSeated := o.hosts[h.Num], slices.ContainsFunc(seated, func(other placement.Host) bool { return other.Num == h.Num })
		key := node.HostInGroup{Group: rec.ID, Host: h.Num}
		return seen != nil && seen.takes && seen.room >= bytes && !isSeated && rec.IndexOf(h.Num) < 0 && (!h.Guest || h.MaySit(rec.Code, shelf.Index)) &&
			!o.failed[key] && !o.unproved[key]
	}
	key := sha256.Sum256(fmt.Append(nil, shelf))
	rng, limits := rand.New(rand.NewChaCha8(key)), v.Swarm.LimitsOf(rec.Code)
	to, found := pool.Draw(rng, limits, seated, func(h placement.Host) bool { return h.MaySit(rec.Code, shelf.Index) && fits(h) })
	if !found { // A host of another side may stand in.
		to, found = pool.Draw(rng, limits, seated, fits)
	}
	if !found {
		return
	}
	target := *v.Host(to.Num)
	started := o.Tasks.Start(copyTask, shelf, func(ctx context.Context) error {
		err := o.rebuild(ctx, rec, shelf, &target, sources)
		o.mu.Lock()
		defer o.mu.Unlock()
		if o.copies[shelf] = (shelfCopy{to.Num, true}); err != nil {
			o.failed[node.HostInGroup{Group: rec.ID, Host: to.Num}] = true // Or the same draw would give it the shelf again.
			delete(o.copies, shelf)
		} else {
			o.hosts[to.Num].copies = append(o.hosts[to.Num].copies, shelf)
		}
		return err
	})
	if started {
		o.copies[shelf] = shelfCopy{host: to.Num}
		o.hosts[to.Num].room -= bytes
	}
}
