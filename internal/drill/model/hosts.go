package model

import (
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/ferrowood/holdfast/internal/app/plan/outages"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/placement"
	"github.com/ferrowood/holdfast/internal/keeper/repair/planner"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
)

// host is one volunteer, alone on its machine.
type host struct {
	num    group.HostNum
	region int
	side   identity.Side
	rate   int64 // of its link, in bytes a second
	joined time.Duration

	seats    []seat  // use [world.seatsOf]
	held     int     // how many of them are still its own
	slotTime float64 // shelves held, times seconds, up to counted
	counted  time.Duration
	trash    trash

	downSince  time.Duration // zero while it is up
	lastOutage time.Duration // the length of its last silence
	left       bool          // for good
	leftAt     time.Duration
	lag        time.Duration // of its proofs, during a slow spell
	vice       vice
	dropped    map[seat]time.Duration // and when

	// The keepers' side.
	standing  standing
	goodSince time.Duration
	backAt    time.Duration // when it last came back from being gone
	lies      int
	watch     *watch
	stirred   bool
}

func (h *host) up() bool { return h.downSince == 0 }

// join adds an empty host. It reuses numbers as the catalog does, only sooner.
func (w *world) join(region int, side identity.Side, slow bool) *host {
	h := &host{region: region, side: side, rate: w.drawRate(slow), joined: w.now, counted: w.now, goodSince: w.now}
	if n := len(w.unused); n > 0 {
		h.num, w.unused = w.unused[n-1], w.unused[:n-1]
	} else {
		h.num = group.HostNum(len(w.hosts))
		w.addNumber()
	}
	w.hosts[h.num], w.holders[h.num] = h, seats.Holder{}
	w.links[h.num] = link{rate: float64(h.rate) * w.Usable, helping: w.links[h.num].helping}
	w.swarm.Hosts[h.num] = planner.Host{
		Host:   placement.Host{Num: h.num, Machine: strconv.Itoa(int(h.num)), Region: regionName(region), Newcomer: true, Side: side, Invitation: identity.InvitationID(side.Number)},
		Member: true, Reachable: true,
	}
	w.stir(h)
	w.capacity += h.rate
	if w.Mix[outages.Sleep] > 0 && w.rng.Float64() < w.Mix[outages.Sleep] {
		w.sleepDaily(h, w.now+w.between(0, w.deadline.Day()))
	}
	return h
}

func (w *world) addNumber() {
	w.hosts, w.links = append(w.hosts, nil), append(w.links, link{})
	w.holders, w.swarm.Hosts = append(w.holders, seats.Holder{Presence: seats.Gone}), append(w.swarm.Hosts, planner.Host{})
}

// regionName is a byte long where it can be, as Go then need not allocate it.
func regionName(region int) string { return strconv.FormatInt(int64(region), 36) }

func (w *world) drawRate(slow bool) int64 {
	rate := float64(w.Link.BytesPerSecond())
	if slow {
		return int64(rate * w.SlowSpeed)
	}
	if s := w.Spread * math.Ln2; s > 0 {
		rate *= math.Exp(s*(2*w.rng.Float64()-1)) * s / math.Sinh(s) // which averages one
	}
	return int64(rate)
}

// forget frees the number of a host that has left and holds nothing, once the
// planners can remember nothing of it.
func (w *world) forget(h *host) {
	w.report.noteVolunteer(w.usage(h))
	w.trace(Forgotten, h, 0)
	w.hosts[h.num] = nil
	for s := range h.trash.since {
		w.endStandby(h, s)
	}
	w.agenda.add(w.now+2*w.Deadline, func() { w.unused = append(w.unused, h.num) })
}

// seatsOf returns a host's seats. Those that it has lost are cleared out only
// now, since most hosts that lose any never come back.
func (w *world) seatsOf(h *host) []seat {
	if len(h.seats) != h.held {
		h.seats = slices.DeleteFunc(h.seats, func(s seat) bool { return w.holderOf(s) != h.num })
		slices.Sort(h.seats)
		h.seats = slices.Compact(h.seats) // it may have lost a seat and won it back
	}
	return h.seats
}

// hold changes the number of shelves that a host holds.
func (w *world) hold(h *host, more int) {
	if h.up() {
		h.slotTime += float64(h.held) * (w.now - h.counted).Seconds()
	}
	h.held, h.counted = h.held+more, w.now
}

// stir has a host's next ping bring news.
func (w *world) stir(h *host) {
	if !h.stirred {
		h.stirred, w.stirred = true, append(w.stirred, h)
	}
}

// takeStatuses has the hosts speak of themselves, after some keeper's turn in a step.
func (w *world) takeStatuses(turn int) {
	// A planner heeds only a word that is later than its own last dealings.
	asOf := w.wallTime().Add(time.Duration(1 + turn))
	// That nothing has changed is news too, to keepers that wait for their turn at a host.
	if w.storm.raging() {
		for _, h := range w.hosts {
			if h != nil {
				w.stir(h)
			}
		}
	}
	for _, h := range w.stirred {
		if h.stirred = false; h.up() {
			w.tidyTrash(h)
			seen := &w.swarm.Hosts[h.num]
			seen.Free, seen.Spare, seen.AsOf, seen.StatusCount = w.means(h).Free, w.spare(h.num), asOf, seen.StatusCount+1
			seen.Weight = w.weight(h)
		}
	}
	w.stirred = w.stirred[:0]
}

func (w *world) means(h *host) placement.Means {
	shelves := int64(h.held+h.trash.kept) + int64(w.links[h.num].building)
	return placement.Means{Free: int64(w.Space) - shelves*int64(w.ShelfSize), Up: h.rate, Shelves: h.held, Spares: len(h.trash.since), Side: h.side.Number}
}

// weigh does for the whole swarm what a keeper does at every tick.
func (w *world) weigh() {
	var means []placement.Means
	for _, h := range w.hosts {
		if h != nil && w.answering(h) {
			if len(h.trash.since) > 0 {
				w.stir(h) // Time frees its room.
			}
			means = append(means, w.means(h))
		}
	}
	w.typical = placement.Typical(means)
	w.typicals = placement.BySide(means, w.typical, func(side uint8) int64 {
		return int64(w.Groups * identity.Side{Number: side, Of: uint8(w.Sides)}.Seats(w.Code))
	})
	members, answering := make([]placement.Host, 0, len(w.hosts)), make([]placement.Host, 0, len(w.hosts))
	for _, h := range w.hosts {
		if h == nil || h.standing != good {
			continue
		}
		seen := &w.swarm.Hosts[h.num]
		seen.Weight, seen.Newcomer = w.weight(h), w.now-h.goodSince < w.deadline.Day()
		if members = append(members, seen.Host); seen.Reachable {
			answering = append(answering, seen.Host)
		}
	}
	w.swarm.Pool, w.swarm.Limits = placement.NewPool(answering), placement.Tightest(w.Code, members)
}

func (w *world) weight(h *host) float64 {
	return placement.Weigh(w.means(h), w.typicals[h.side.Number])
}

func (w *world) answering(h *host) bool { return h.standing == good && w.swarm.Hosts[h.num].Reachable }
