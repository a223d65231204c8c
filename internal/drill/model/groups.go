package model

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"math/bits"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/placement"
	"github.com/ferrowood/holdfast/internal/keeper/repair/planner"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
)

// maxSeats lets a word hold a set of one group's seats.
const maxSeats = 64

// seat is a group's number and an index, in four bytes: there are 24 million.
type seat uint32

func seatAt(g, index int) seat    { return seat(g*maxSeats + index) }
func seatOf(s group.ShelfID) seat { return seatAt(numberOf(s.Group), s.Index) }
func (s seat) group() int         { return int(s / maxSeats) }
func (s seat) index() int         { return int(s % maxSeats) }
func (s seat) bit() uint64        { return 1 << s.index() }
func numberOf(id group.ID) int    { return int(binary.BigEndian.Uint32(id[12:])) }

// groupState is a group's record, and sets of its seats that spare us from
// asking the policies about a million groups at every step.
type groupState struct {
	wanting  uint64 // [seats.Needs] would name them
	lost     uint64 // those of them that are not merely at risk
	moving   uint64
	dropped  uint64 // by their holders, whether or not anybody knows
	listed   bool   // among its keeper's faulty groups
	standbys []standby
	group.Record
}

func (w *world) holderOf(s seat) group.HostNum { return w.groups[s.group()].Seats[s.index()].Host }

// populate makes the swarm as if its hosts had joined long ago, and all its
// groups had just been opened.
func (w *world) populate() error {
	w.swarm.Sides, w.swarm.Closed = w.Sides, w.Sides > 0
	w.addNumber() // group.Vacant's
	slow := int(math.Round(w.SlowShare * float64(w.Hosts)))
	for i, rank := range w.rng.Perm(w.Hosts) {
		w.join(i%w.Regions, w.sideOf(i), rank < slow).goodSince -= w.deadline.Day()
	}
	for i := range w.Keepers {
		w.keepers = append(w.keepers, newKeeper(w, i))
	}
	w.groups, w.absent = make([]groupState, w.Groups), make([]uint8, w.Groups)
	for g := range w.groups {
		if g%max(1, w.Groups/100) == 0 {
			w.weigh()
			if w.FillEvenly {
				w.swarm.Pool = w.evenPool()
			}
		}
		hosts, ok := w.swarm.Pool.Fill(w.rng, w.swarm.Limits, nil, w.Code.N, nil)
		if !ok {
			return errors.New("too few hosts have room for a group; add --space or --hosts")
		}
		w.open(g, hosts)
	}
	w.takeStatuses(0)
	return nil
}

// sideOf returns the side of the i-th host. The first has its share, and the others take turns, in every region.
func (w *world) sideOf(i int) identity.Side {
	if w.Sides == 0 {
		return identity.Side{}
	}
	side := identity.Side{Number: 1, Of: uint8(w.Sides)}
	if float64(i) >= cmp.Or(w.FirstSide, 1/float64(w.Sides))*float64(w.Hosts) {
		side.Number = uint8(2 + i/w.Regions%(w.Sides-1))
	}
	return side
}

func (w *world) evenPool() *placement.Pool {
	var hosts []placement.Host
	for _, h := range w.swarm.Hosts[1:] {
		h.Weight = 1
		hosts = append(hosts, h.Host)
	}
	return placement.NewPool(hosts)
}

func (w *world) open(g int, hosts []placement.Host) {
	rec := &w.groups[g].Record
	*rec = group.Record{Code: w.Code, Stage: group.Indexed, Seats: make([]group.Seat, len(hosts))}
	rec.Contents.Files, rec.Contents.Span = w.Files, int64(w.ShelfSize)
	binary.BigEndian.PutUint64(rec.ID[:], w.rng.Uint64())
	binary.BigEndian.PutUint32(rec.ID[12:], uint32(g))
	for i, h := range hosts {
		rec.Seats[i].Host = h.Num
		w.give(seatAt(g, i), w.hosts[h.Num])
	}
}

func (w *world) give(s seat, h *host) {
	h.seats = append(h.seats, s)
	w.hold(h, +1)
	w.trace(Seated, h, s)
}

// review brings a seat's sets into line with its holder and its faults.
func (w *world) review(s seat, holder seats.Presence) {
	g := &w.groups[s.group()]
	w.backlog -= bits.OnesCount64(g.wanting)
	g.wanting, g.lost = g.wanting&^s.bit(), g.lost&^s.bit()
	if holder == seats.Gone || seats.FaultOf(&g.Record, s.index()).Kind == group.Lost {
		g.wanting, g.lost = g.wanting|s.bit(), g.lost|s.bit()
	} else if holder == seats.Silent {
		g.wanting |= s.bit()
	}
	w.backlog += bits.OnesCount64(g.wanting)
	w.list(s.group())
}

// list brings a group to its keeper's notice, if there may be a move to plan.
func (w *world) list(number int) {
	if g := &w.groups[number]; !g.listed && w.worthPlanning(g) {
		k := w.keepers[number%len(w.keepers)]
		g.listed, k.faulty = true, append(k.faulty, number)
	}
}

// worthPlanning passes over the commonest case, one silent host in calm times,
// which [planner.Planner.Queue] would drop unless the code is very narrow.
func (w *world) worthPlanning(g *groupState) bool {
	lone := g.lost == 0 && bits.OnesCount64(g.wanting) == 1 && w.Code.N-w.Code.K >= 4
	return g.wanting&^g.moving != 0 && (w.early || !lone)
}

// reviewBacklog asks whether to start on the shelves of silent hosts.
func (w *world) reviewBacklog() {
	was := w.early
	w.early = planner.Early(w.deadline, planner.Floor(w.Code, int64(w.backlog)*int64(w.ShelfSize), w.capacity))
	if w.early {
		w.earlyAt = w.now
	}
	if !w.early || was {
		return
	}
	for _, h := range w.watched {
		for _, s := range w.seatsOf(h) {
			w.list(s.group())
		}
	}
}
