package scale

import (
	"context"
	"fmt"
	"log"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/app/admin"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Observer asks the keepers about a swarm of packed hosts. Close must be called.
type Observer struct {
	layout  Layout
	set     identity.Set
	client  *rpc.Client
	peers   []rpc.Peer
	numbers map[string]int // of the hosts, by address
	seats   []int          // that each host has at the start
	network string
}

// Observe takes the folder that holdfast init made.
func Observe(network string, l Layout) (*Observer, error) {
	if err := l.validate(); err != nil {
		return nil, err
	}
	n, err := admin.Open(network)
	if err != nil {
		return nil, err
	}
	invitation := n.Invitation()
	o := &Observer{layout: l, peers: invitation.Keepers, numbers: map[string]int{}, seats: make([]int, l.Hosts), network: network}
	if o.set, err = invitation.Set.Open(invitation.Network); err != nil {
		return nil, err
	}
	for host := range l.Hosts {
		o.numbers[l.addr(host)] = host
	}
	for s := range l.seats(o.set.Code.N, 0, l.Hosts) {
		o.seats[s.host]++
	}
	o.client = rpc.NewClient(identity.NewAnyone(invitation.Network), rpc.ClientOptions{})
	return o, nil
}

// Close hangs up on the keepers.
func (o *Observer) Close() { o.client.Close() }

// census sums up one status.
type census struct {
	api.SwarmReport
	took             time.Duration
	standings        map[api.Standing]int // of the hosts outside the lost region
	good             int                  // in any region
	seats, seatsLost int                  // in all, and in that region
	seated, emptied  int                  // hosts that have as many seats as at the start, and those of the lost region that have none
	slowAndSilent    int                  // hosts outside it that only answer late, and are shown as worse than slow
}

func (c census) String() string {
	return fmt.Sprintf("%d keepers, %d hosts, %d good; outside %s %v, %d of the slow ones silent; %d files, %d groups, %d seats, %d in %s; "+
		"%d hosts seated, %d emptied; %d slots lost, %d moves; %d proofs, lag %.0f s; sure %v, storing %v; status took %.2f s",
		c.Keepers, len(c.Hosts), c.good, lostRegion, c.standings, c.slowAndSilent, c.Files, c.Groups, c.seats, c.seatsLost, lostRegion,
		c.seated, c.emptied, c.SlotsLost, c.Moving, c.ProofsChecked, c.ProofLag, c.Complete, c.Storing, c.took.Seconds())
}

func (o *Observer) census(ctx context.Context, keeper int) (c census, err error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	began := time.Now()
	c.SwarmReport, err = api.Status.Do(ctx, o.client, o.peers[keeper], rpc.None{})
	c.took, c.standings = time.Since(began), map[api.Standing]int{}
	for _, h := range c.Hosts {
		if c.seats += h.Shelves; h.Standing == api.Good {
			c.good++
		}
		if number, known := o.numbers[h.Addr]; known && h.Shelves >= o.seats[number] {
			c.seated++
		}
		if h.Region == lostRegion {
			if c.seatsLost += h.Shelves; h.Shelves == 0 {
				c.emptied++
			}
		} else if c.standings[h.Standing]++; isSlow(o.numbers[h.Addr]) && h.Standing != api.Good && h.Standing != api.Slow {
			c.slowAndSilent++
		}
	}
	return c, err
}

// Follow logs one keeper's census about once a beat, until ctx ends.
func (o *Observer) Follow(ctx context.Context, keeper int, log *log.Logger) error {
	if keeper < 0 || keeper >= len(o.peers) {
		return fmt.Errorf("the network has %d keepers", len(o.peers))
	}
	_, _ = o.follow(ctx, keeper, log, func(census) (bool, error) { return false, nil })
	return nil
}

// follow returns the first census that is done. It asks seldom, since a report of 40,000 hosts is itself work.
func (o *Observer) follow(ctx context.Context, keeper int, log *log.Logger, done func(census) (bool, error)) (census, error) {
	for {
		if err := load.Sleep(ctx, o.set.Deadline.Beat()); err != nil {
			return census{}, err
		}
		c, err := o.census(ctx, keeper)
		if err != nil {
			log.Print("no status: ", err)
			continue
		}
		log.Print(c)
		if ok, err := done(c); ok || err != nil {
			return c, err
		}
	}
}

// SeatCounts compares the catalog's seats with the layout's.
type SeatCounts struct {
	Kept    int // by their first hosts
	Healed  int // were in the lost region, and have another host
	Robbed  int // were outside it, and have another host
	Missing int // have no host, or belong to a group that a look-up does not find
	Waiting int // are in the lost region still. They count as kept too
	Stuck   int // likewise, but no rebuild of them can end
	// Examples names the first few seats that are robbed, missing or waiting, to be looked for in the keepers' logs.
	Examples []string
}

// add counts a seat that is not as it should be after a storm.
func (c *SeatCounts) add(count *int, what string, shelf group.ShelfID, firstHost int32) {
	const examples = 10
	if *count++; *count <= examples {
		c.Examples = append(c.Examples, fmt.Sprintf("%s: seat %d of group %v, which host %d had", what, shelf.Index, shelf.Group, firstHost))
	}
}

// Seats looks up the file of every group, asking the first few keepers in turn.
func (o *Observer) Seats(ctx context.Context, keepers int) (sum SeatCounts, _ error) {
	l, n := o.layout, o.set.Code.N
	first := make([]int32, l.groups(n)*n)
	for s := range l.seats(n, 0, l.Hosts) {
		first[s.group*n+s.index] = int32(s.host)
	}
	var mu sync.Mutex
	batches := slices.Collect(slices.Chunk(first, api.MaxLookup*n))
	err := load.Each(ctx, batches, 8, func(ctx context.Context, batch int, hosts []int32) error {
		holders, err := o.holders(ctx, batch%min(keepers, len(o.peers)), consecutive(batch*api.MaxLookup, len(hosts)/n))
		mu.Lock()
		defer mu.Unlock()
		for i, holder := range holders {
			add := func(count *int, what string) {
				sum.add(count, what, group.ShelfID{Group: l.groupID(batch*api.MaxLookup + i/n), Index: i % n}, hosts[i])
			}
			switch {
			case holder == int(hosts[i]):
				if sum.Kept++; holder < l.Hosts/regions && l.isStuck(batch*api.MaxLookup+i/n) {
					sum.Stuck++
				} else if holder < l.Hosts/regions {
					add(&sum.Waiting, "waiting")
				}
			case holder < 0:
				add(&sum.Missing, "missing")
			case l.region(int(hosts[i])) == lostRegion:
				sum.Healed++
			default:
				add(&sum.Robbed, "robbed")
			}
		}
		return err
	})
	return sum, err
}

func consecutive(first, count int) []int {
	numbers := make([]int, count)
	for i := range numbers {
		numbers[i] = first + i
	}
	return numbers
}

// holders returns the host of each seat of some groups, or -1. A seat's holder is its first source.
func (o *Observer) holders(ctx context.Context, keeper int, groups []int) ([]int, error) {
	var req api.LookupRequest
	for _, number := range groups {
		cid, err := slot.ParseContentID(o.layout.file(number).CID)
		if err != nil {
			return nil, err
		}
		req.CIDs = append(req.CIDs, cid)
	}
	reply, err := api.Lookup.Do(ctx, o.client, o.peers[keeper], req)
	if err != nil {
		return nil, err
	}
	n := o.set.Code.N
	holders := slices.Repeat([]int{-1}, len(groups)*n)
	for i, found := range reply[:min(len(groups), len(reply))] {
		for _, at := range found.Locations {
			for _, source := range slices.Backward(at.Sources) {
				if host, known := o.numbers[source.Peer.Addr]; known && at.Group == o.layout.groupID(groups[i]) {
					holders[i*n+source.Index] = host
				}
			}
		}
	}
	return holders, nil
}
