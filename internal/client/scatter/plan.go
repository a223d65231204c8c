package scatter

import (
	"cmp"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
)

const (
	// maxTries is how many relays are sent one stripe. After those its blocks come from the client.
	maxTries = 2
	// maxMisses is how many blocks in a row may fail between one relay and one host, before that way is no longer tried.
	maxMisses = 2
	// A host that misses maxMissesOfAll blocks in a row that other hosts got is sent its blocks by the client for cutOffRest.
	maxMissesOfAll, cutOffRest = 6, 10 * time.Second
	// maxGiven is how many blocks the client sends a host in one call. It is also how many stripes are begun without a
	// relay at a time, so that a moment in which all relays are busy does not cost a whole window of blocks.
	maxGiven = 16
	// busyRest is how long a relay that has declined is left alone, and badRest one that has lost most of a stripe's blocks.
	busyRest, badRest = time.Second, time.Minute
)

// plan decides who sends each block. Its rule is that a host's missing block, of a stripe that has been begun, is always in exactly one
// of three places: with a relay, in line for another, or the client's to send. It goes by what each host says that it has, and never by
// what a relay says that it has sent. It does no I/O.
type plan struct {
	stripes api.Stripes
	hosts   []host
	next    int    // the first stripe that has not been begun
	tries   []*try // under way
	again   []*try // that were late, and whose stripes wait for another relay
	turn    int    // the relay that wins the next tie
	opened  time.Time
}

type hostState int

const (
	opening hostState = iota
	open
	ended
)

// outcome is what became of a relay's latest stripe.
type outcome int

const (
	untried outcome = iota
	delivered
	overdue // whether the relay or the client's own link held it up
)

// host is one of the ticket's, as a receiver and as a relay.
type host struct {
	state hostState
	at    api.Assembly
	trip  time.Duration // to it and back
	owed  []int         // stripes whose blocks the client is to send, in order
	busy  bool          // with a call of the client's that gives blocks

	missed      int // blocks in a row, from any relays
	cutOffUntil time.Time

	calls     int // that relay stripes, under way
	tickets   int // of this client's that it is taking now
	relayed   int
	last      outcome
	stuck     bool // one has been late on its way there
	restUntil time.Time
	misses    []int // by receiver
}

// try is one stripe on its way through one relay.
type try struct {
	stripe, relay int
	number        int   // from one, among its stripe's
	targets       []int // that have yet to report their blocks
	asked         int   // how many there were at first

	began, returned time.Time
	arrived, spread time.Time // when the first target had its block, and when over half had
	declined        bool
}

func newPlan(stripes api.Stripes, firstRelay int) *plan {
	p := &plan{stripes: stripes, hosts: make([]host, stripes.Code.N), turn: firstRelay}
	for i := range p.hosts {
		p.hosts[i].misses = make([]int, len(p.hosts))
	}
	return p
}

func (h *host) needs(stripe int) bool { return h.state != ended && !h.at.Has(stripe) }

// load is a relay's calls, and two for each ticket. A host that is in several of the client's groups at once sets the pace of all, by its
// download, and it takes a fifth less if it relays nothing.
func (h *host) load() int { return h.calls + 2*h.tickets }

func (p *plan) count(is func(*host) bool) (n int) {
	for i := range p.hosts {
		if is(&p.hosts[i]) {
			n++
		}
	}
	return n
}

func (p *plan) live() int { return p.count(func(h *host) bool { return h.state != ended }) }

// heard records a host's report. It returns the tries that this has shown to have reached their relays, and most of their targets.
func (p *plan) heard(now time.Time, index int, at api.Assembly) (arrived, spread []*try) {
	h := &p.hosts[index]
	if h.state == ended || at.Next < h.at.Next {
		return nil, nil
	}
	h.state, h.at = open, at
	h.owed = slices.DeleteFunc(h.owed, at.Has)
	if p.opened.IsZero() && 2*p.count(func(h *host) bool { return h.state == open }) >= p.live() {
		p.opened = now
	}
	for _, t := range p.tries {
		if place := slices.Index(t.targets, index); place >= 0 && at.Has(t.stripe) {
			if t.targets, p.hosts[t.relay].misses[index] = slices.Delete(t.targets, place, place+1), 0; index != t.relay {
				h.missed = 0
			}
			if t.arrived.IsZero() {
				t.arrived, arrived, p.hosts[t.relay].last = now, append(arrived, t), delivered
			}
			if t.spread.IsZero() && 2*len(t.targets) < t.asked {
				t.spread, spread = now, append(spread, t)
			}
		}
	}
	return arrived, spread
}

// end records that a host takes no more blocks.
func (p *plan) end(index int) {
	p.hosts[index].state, p.hosts[index].owed = ended, nil
	for _, t := range p.tries {
		if t.targets = slices.DeleteFunc(t.targets, func(i int) bool { return i == index }); t.relay == index && t.arrived.IsZero() {
			t.declined = true
		}
	}
}

// returned records the end of a relay's call.
func (p *plan) returned(now time.Time, t *try, declined bool) {
	t.returned, t.declined = now, t.declined || declined
	p.hosts[t.relay].calls--
	if declined {
		p.rest(t.relay, now.Add(busyRest))
	}
}

func (p *plan) rest(relay int, until time.Time) {
	if h := &p.hosts[relay]; until.After(h.restUntil) {
		h.restUntil = until
	}
}

// pace is how long stripes have lately taken to reach most of their hosts.
type pace struct {
	usual  time.Duration // zero if none has yet
	latest time.Time     // when the last of them to begin did so

	stalls    int // times that stripes have been given up for no clear reason, since one last got through
	stalledAt time.Time
}

// mayBeOurs reports whether the client's own link may be what holds a try up: nothing has come of it, nor of any stripe that began later.
func (t *try) mayBeOurs(pace pace) bool {
	return t.arrived.IsZero() && t.returned.IsZero() && !pace.latest.After(t.began)
}

// isLate times each leg of a try apart, so that a stripe which has waited for the uplink does not make its relay seem slow.
func (p *plan) isLate(now time.Time, t *try, pace pace) bool {
	const slack, withNoPace, ifOurs = 100 * time.Millisecond, 30 * time.Second, 4
	trip := p.hosts[t.relay].trip
	furthest := p.hosts[slices.MaxFunc(t.targets, func(a, b int) int { return cmp.Compare(p.hosts[a].trip, p.hosts[b].trip) })].trip
	toArrive, toPassOn := withNoPace, api.MostToPassOn+2*idleTrips*trip
	if pace.usual > 0 {
		toArrive, toPassOn = 2*pace.usual+idleTrips*trip+slack, min(toPassOn, pace.usual+idleTrips*trip+slack)
		if t.mayBeOurs(pace) {
			toArrive *= ifOurs
		}
	}
	if t.mayBeOurs(pace) && !t.began.Before(pace.stalledAt) { // If the link has slowed, a stripe must get through to show how much.
		toArrive <<= min(2*pace.stalls, 4)
	}
	switch {
	case t.declined, !t.returned.IsZero() && now.Sub(t.returned) > trip+furthest+slack: // The hosts' reports were sent before the relay's answer.
		return true
	case t.arrived.IsZero():
		return now.Sub(t.began) > toArrive
	case t.spread.IsZero():
		return now.Sub(t.arrived) > toPassOn
	}
	return now.Sub(t.spread) > 4*(trip+furthest)+3*slack // time for a handshake, or for a lost packet
}

// settle removes the tries that are whole, and those that are late. It returns the relays of those that lost most of their blocks too.
func (p *plan) settle(now time.Time, pace pace) (whole, late []*try, bad []int) {
	p.tries = slices.DeleteFunc(p.tries, func(t *try) bool {
		if len(t.targets) == 0 {
			whole = append(whole, t)
			return true
		} else if !p.isLate(now, t, pace) {
			return false
		}
		if !t.declined && t.spread.IsZero() {
			p.hosts[t.relay].last = overdue
		}
		if late, p.again = append(late, t), append(p.again, t); t.declined || t.mayBeOurs(pace) {
			return true
		}
		if h := &p.hosts[t.relay]; t.arrived.IsZero() && t.returned.IsZero() && !h.stuck { // A lost packet may have held it up.
			h.stuck = true
			p.rest(t.relay, now.Add(busyRest))
		} else if p.noteMisses(now, t); t.spread.IsZero() {
			p.rest(t.relay, now.Add(badRest))
			bad = append(bad, t.relay)
		}
		return true
	})
	return whole, late, bad
}

// noteMisses takes a try that is late.
func (p *plan) noteMisses(now time.Time, t *try) {
	for _, i := range t.targets {
		p.hosts[t.relay].misses[i]++
		if h := &p.hosts[i]; !t.spread.IsZero() {
			if h.missed++; h.missed >= maxMissesOfAll {
				h.cutOffUntil = now.Add(cutOffRest)
			}
		}
	}
}

// mayReach reports whether a relay is likely to get a block to a host.
func (p *plan) mayReach(now time.Time, relay, index int) bool {
	h := &p.hosts[index]
	return h.state == open && p.hosts[relay].misses[index] < maxMisses && !now.Before(h.cutOffUntil)
}

// isWorthRelaying reports whether a stripe is clearly smaller than so many of its blocks.
func (p *plan) isWorthRelaying(blocks int) bool { return isWorthRelaying(p.stripes.Code, blocks) }

// mayBegin reports whether the next stripe lies in every host's window. The first waits a moment for the last hosts to open.
func (p *plan) mayBegin(now time.Time) bool {
	for _, h := range p.hosts {
		if h.state == opening && (p.opened.IsZero() || now.Sub(p.opened) < 3*h.trip) {
			return false
		}
	}
	return p.next < p.stripes.Count() && !p.isWindowFull()
}

func (p *plan) mayRelay(now time.Time, h *host) bool {
	return h.state == open && !now.Before(h.restUntil) && h.relayed < p.stripes.Allowance() && int(h.at.Next) != p.stripes.Count()
}

// mayRisk reports whether a relay that has not delivered may have a stripe that another could take. Only a later stripe that overtakes
// it tells a silent relay from a slow uplink (see [try.mayBeOurs]). So such relays must not hold all turns on the uplink, or the last stripes.
func (p *plan) mayRisk(h *host, second bool) bool {
	if second || h.calls > 0 {
		return false
	}
	return h.last == untried || p.next+len(p.hosts) < p.stripes.Count() && p.count(func(h *host) bool { return h.last == overdue && h.calls > 0 }) == 0
}

// chooseRelay returns the least busy relay, or -1 if none is free. It reports false if too few can be used to be quicker than the client alone.
// For a second try, not is the relay of the first.
func (p *plan) chooseRelay(now time.Time, not int) (best int, enough bool) {
	best, usable := -1, 0
	anyDelivered := p.count(func(h *host) bool {
		return h.last == delivered && p.mayRelay(now, h) && (not < 0 || h != &p.hosts[not])
	}) > 0
	for step := range p.hosts {
		i := (p.turn + step) % len(p.hosts)
		h := &p.hosts[i]
		if !p.mayRelay(now, h) {
			continue
		} else if usable++; i == not || h.calls >= api.MaxRelaying || anyDelivered && h.last != delivered && !p.mayRisk(h, not >= 0) {
			continue
		}
		if best < 0 || h.load() < p.hosts[best].load() {
			best = i
		}
	}
	return best, areEnoughRelays(usable, len(p.hosts)) && (usable > 1 || not < 0)
}

// begin returns the next stripe to send to a relay, or nil if there is none for now. It asks mayUpload just before it returns one.
// On the way it makes the client owe the blocks that no relay can bring.
func (p *plan) begin(now time.Time, mayUpload func() bool) *try {
	for len(p.again) > 0 || p.mayBegin(now) {
		t, needy, not := &try{stripe: p.next, number: 1, began: now}, p.everyone(), -1
		if len(p.again) > 0 {
			last := p.again[0]
			t.stripe, t.number, needy, not = last.stripe, last.number+1, slices.Clone(last.targets), last.relay
		}
		needy = slices.DeleteFunc(needy, func(i int) bool { return !p.hosts[i].needs(t.stripe) })
		relay, enough := p.chooseRelay(now, not)
		if enough && t.number <= maxTries && p.isWorthRelaying(len(needy)) {
			if relay < 0 {
				return nil
			}
			t.relay = relay
			t.targets = slices.DeleteFunc(slices.Clone(needy), func(i int) bool { return !p.mayReach(now, relay, i) })
		}
		if !p.isWorthRelaying(len(t.targets)) {
			if t.targets = nil; t.number == 1 && 2*p.count(func(h *host) bool { return len(h.owed) >= maxGiven }) > p.live() {
				return nil
			}
		} else if !mayUpload() {
			return nil
		}
		if p.start(t, needy); relay >= 0 {
			p.turn = relay + 1
		}
		if t.targets != nil {
			return t
		}
	}
	return nil
}

func (p *plan) everyone() []int {
	indexes := make([]int, len(p.hosts))
	for i := range indexes {
		indexes[i] = i
	}
	return indexes
}

// start takes a try's stripe out of the line. The client owes a block to each host that needs one and is no target.
func (p *plan) start(t *try, needy []int) {
	if t.number == 1 {
		p.next++
	} else {
		p.again = p.again[1:]
	}
	for _, i := range needy {
		if h := &p.hosts[i]; !slices.Contains(t.targets, i) {
			place, _ := slices.BinarySearch(h.owed, t.stripe)
			h.owed = slices.Insert(h.owed, place, t.stripe)
		}
	}
	if t.asked = len(t.targets); t.asked > 0 {
		p.tries = append(p.tries, t)
		p.hosts[t.relay].calls++
		p.hosts[t.relay].relayed++
	}
}

// give returns the stripes whose blocks the client is to send a host now, in one call. The caller clears the host's busy when that ends.
func (p *plan) give(index int) []int {
	h := &p.hosts[index]
	if h.state != open || h.busy || len(h.owed) == 0 {
		return nil
	}
	stripes := slices.Clone(h.owed[:min(len(h.owed), maxGiven)])
	h.owed, h.busy = h.owed[len(stripes):], true
	return stripes
}

// awaits reports whether it is a host's own turn: the block that it needs next has been begun, and is with no relay. So no relay can make that so.
func (p *plan) awaits(index int) bool {
	h := &p.hosts[index]
	next := int(h.at.Next)
	brings := func(t *try) bool { return t.stripe == next && slices.Contains(t.targets, index) && !h.at.Has(next) }
	return h.state == opening || next == p.stripes.Count() || next < p.next && !slices.ContainsFunc(p.tries, brings) && !slices.ContainsFunc(p.again, brings)
}

// isHeldBack reports whether some host's window has left far fewer stripes on their way than the uplink would take.
func (p *plan) isHeldBack(uplinkLimit int) bool {
	return p.isWindowFull() && 4*len(p.tries) < min(uplinkLimit, p.stripes.Window())
}

func (p *plan) isWindowFull() bool {
	return p.next < p.stripes.Count() && p.count(func(h *host) bool { return h.state != ended && p.next >= int(h.at.Next)+p.stripes.Window() }) > 0
}
