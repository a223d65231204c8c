package model

import (
	"fmt"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
)

// checker holds a run to the promises. It sees only the events, and shares no
// state with the world or the policies. Its rules are spelled out on purpose.
type checker struct {
	deadline time.Duration
	k, n     int
	hosts    map[group.HostNum]*checkedHost
	seats    [][]checkedSeat

	broken       map[string]int // promises, and how often
	longest      time.Duration
	lowestMargin int
}

type checkedHost struct {
	region     int
	downSince  time.Duration
	lastOutage time.Duration
	liar       bool
	seats      int
	stoodBy    map[[2]int]bool // the seats that it has had
}

type checkedSeat struct {
	host      *checkedHost
	droppedAt time.Duration
	givesWay  bool
}

func (s checkedSeat) lostAt() time.Duration {
	if s.droppedAt != 0 || s.host == nil {
		return s.droppedAt
	}
	return s.host.downSince
}

func newChecker(p Params) *checker {
	c := &checker{
		deadline: p.Deadline, k: p.Code.K, n: p.Code.N, lowestMargin: p.Code.N - p.Code.K,
		hosts: map[group.HostNum]*checkedHost{}, broken: map[string]int{},
	}
	for range p.Groups {
		c.seats = append(c.seats, make([]checkedSeat, p.Code.N))
	}
	return c
}

func (c *checker) require(kept bool, promise string) {
	if !kept {
		c.broken[promise]++
	}
}

func (c *checker) see(e Event) {
	h := c.hosts[e.Host]
	if h == nil {
		h = &checkedHost{region: e.Region, stoodBy: map[[2]int]bool{}}
		c.hosts[e.Host] = h
	}
	switch e.Kind {
	case Seated:
		c.seat(e, h)
	case Down:
		h.downSince = e.At
		for _, seats := range c.seats {
			c.countSurvivors(seats)
		}
	case Up:
		h.lastOutage, h.downSince = e.At-h.downSince, 0
	case Dropped:
		c.seats[e.Group][e.Index].droppedAt = e.At
		c.countSurvivors(c.seats[e.Group])
	case GaveWay:
		c.seats[e.Group][e.Index].givesWay = true
	case Corrupted:
		h.liar = true
	case Banned:
		c.require(h.liar, "no honest host is banned")
	case Forgotten:
		delete(c.hosts, e.Host)
	default:
		panic(fmt.Sprint("unknown event ", e))
	}
}

func (c *checker) seat(e Event, h *checkedHost) {
	seats := c.seats[e.Group]
	old := seats[e.Index]
	if lost := old.lostAt(); lost != 0 {
		c.longest = max(c.longest, e.At-lost)
		c.require(e.At-lost <= c.deadline, inTime)
	}
	if from := old.host; old.givesWay {
		c.require(h.stoodBy[[2]int{e.Group, e.Index}] && h.seats < from.seats, "a sound seat goes only to an emptier host that has had it")
	} else if from != nil && !from.liar && old.droppedAt == 0 {
		silence := from.lastOutage
		if from.downSince != 0 {
			silence = e.At - from.downSince
		}
		c.require(silence >= c.deadline/6, "nothing is taken inside the grace")
	}
	c.require(h.downSince == 0, "a new host has just passed a proof")

	if old.host != nil {
		old.host.seats--
	}
	seats[e.Index], h.seats, h.stoodBy[[2]int{e.Group, e.Index}] = checkedSeat{host: h}, h.seats+1, true
	copies, neighbours := 0, 0
	for _, s := range seats {
		if s.host == h {
			copies++
		}
		if s.host != nil && s.host.region == h.region && s.host.downSince == 0 {
			neighbours++
		}
	}
	c.require(copies == 1, "every shelf is on a distinct host")
	c.require(neighbours <= 4, "at most four shelves are in one region")
}

const inTime = "a lost shelf is rebuilt within the deadline"

func (c *checker) countSurvivors(seats []checkedSeat) {
	margin := c.n - c.k
	for _, s := range seats {
		if s.lostAt() != 0 {
			margin--
		}
	}
	c.lowestMargin = min(c.lowestMargin, margin)
	c.require(margin >= 0, "k shelves are always in reach")
}

func (c *checker) finish() {
	for _, seats := range c.seats {
		for _, s := range seats {
			c.require(s.lostAt() == 0, "all is healed once the faults stop")
		}
	}
}
