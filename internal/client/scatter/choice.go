package scatter

import (
	"cmp"
	"context"
	"math"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/client/core"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
)

const (
	// leastStripe is the least that a ticket's stripes may have on average. A smaller one has blocks of a few packets, each in a call of its own.
	leastStripe = 48 << 10
	// extraTrips is how many more round trips a relayed ticket takes than a direct one.
	extraTrips = 6
	// usualUplink is what the client takes its link to be until it has seen it carry more: 100 Mbit/s.
	usualUplink = 12_500_000
	// gigabit is in bytes a second.
	gigabit = 125_000_000
	// nearby is the round trip under which hosts are on this machine or its own network. There the processor is the limit, and relaying takes more of it.
	nearby = 3 * time.Millisecond
	// That holds only from fastUplink on, which is 200 Mbit/s. A store of under worthProbing bytes takes it on trust.
	fastUplink, worthProbing = 2 * usualUplink, 4 << 20
	// stripesPerStall is how many stripes a rate limit must allow in the time after which hosts give up. They see nothing until one is whole.
	stripesPerStall = 8
	// remembered is how long a measure counts, since links change.
	remembered = 30 * time.Minute
	// rateSpan is the time over which the uplink's rate is taken.
	rateSpan = time.Second
	// storeTime is about how long a relayed store of a few MB takes on an idle link.
	storeTime = 2500 * time.Millisecond
)

// isWorthRelaying reports whether a stripe is clearly smaller than so many of its blocks.
func isWorthRelaying(code erasure.Code, blocks int) bool {
	return 4*blocks*code.Block() >= 5*erasure.StripeSize
}

// areEnoughRelays reports whether so many of n hosts can pass a file on more quickly than a client with a link like theirs could send it.
func areEnoughRelays(relays, n int) bool { return relays > 0 && 5*relays >= n }

// measure is a number that is forgotten after a while.
type measure[T any] struct {
	value T
	at    time.Time
}

func (m measure[T]) get() (value T) {
	if time.Since(m.at) < remembered {
		return m.value
	}
	return value
}

func (m *measure[T]) set(value T) { m.value, m.at = value, time.Now() }

// choice is what a client knows of which way is quicker. It relays, unless its hosts are nearby and its uplink fast, it has too little to send to make up for the
// round trips, or a large ticket has gone more quickly without. It tries that only when relaying has left its uplink idle. It is safe for concurrent use.
type choice struct {
	mu       sync.Mutex
	trip     measure[time.Duration] // to a typical host, with no queue
	nearby   measure[bool]
	probed   measure[float64] // bytes a second; see [Sender.probeUplink]
	peak     measure[float64] // the most bytes a second that the uplink has carried
	relayed  measure[float64] // bytes of file a second, of the latest large ticket that went that way
	direct   measure[float64]
	tryNext  bool  // the next large ticket is to go directly, as a trial
	underWay int64 // bytes of the files that have tickets, or are being offered
	reserved int64 // see [Sender.Reserve]

	counted      int // bytes that have reached relays
	countedSince time.Time
	lately       float64 // bytes a second, before that
}

func (c *choice) distance() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.trip.get()
}

// noteSent counts a stripe that has reached its relay.
func (c *choice) noteSent(now time.Time, bytes int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.counted += bytes
	if span := now.Sub(c.countedSince); span >= rateSpan {
		c.lately, c.counted, c.countedSince = float64(c.counted)/span.Seconds(), 0, now
		c.notePeak(c.lately)
	}
}

func (c *choice) notePeak(rate float64) {
	if rate >= c.peak.get() {
		c.peak.set(rate)
	}
}

// isLarge reports whether a ticket of so many bytes lasts long enough to show its way's rate.
func isLarge(bytes int64) bool { return bytes >= 2*api.UsualWindow*erasure.StripeSize }

// noteRelayed records how long a ticket took. If the uplink had room, it may be one of the usual sizes that would carry the slots themselves sooner:
// 1 Gbit/s if the hosts are slow, or 10 if they have been sent more than 1.
func (c *choice) noteRelayed(stripes api.Stripes, took time.Duration, uplinkFull bool) {
	var bytes int64
	for _, p := range stripes.Places {
		bytes += p.Entry.Size
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if isLarge(bytes) {
		c.relayed.set(float64(bytes) / took.Seconds())
		all := max(c.relayed.get(), c.peak.get())
		c.tryNext = !uplinkFull && c.direct.get() == 0 && (2*all*stripes.Code.DiskCost() < gigabit || all > gigabit)
	}
}

// NoteDirect records how long it took to send all the slots of some files by [api.PutSlot].
func (s *Sender) NoteDirect(files []slot.Entry, took time.Duration) {
	c, bytes := &s.choice, sizeOf(files)
	c.mu.Lock()
	defer c.mu.Unlock()
	if rate := float64(bytes) / max(took, time.Millisecond).Seconds(); isLarge(bytes) {
		c.direct.set(rate)
		c.notePeak(rate * files[0].Code.DiskCost())
	}
}

func sizeOf(files []slot.Entry) (bytes int64) {
	for _, e := range files {
		bytes += e.Size
	}
	return bytes
}

// Join counts some files among those that share the uplink, until leave is called.
func (s *Sender) Join(bytes int64) (leave func()) {
	add := func(bytes int64) {
		s.choice.mu.Lock()
		defer s.choice.mu.Unlock()
		s.choice.underWay += bytes
	}
	add(bytes)
	return func() { add(-bytes) }
}

// Reserve counts a file among those that are stored beyond the client's memory budget, until done is called. It returns nil unless
// the file is likely to be relayed, and the uplink has lately carried all such files' bytes in [storeTime].
func (s *Sender) Reserve(file slot.Entry) (done func()) {
	c, wanted := &s.choice, s.Wants([]slot.Entry{file})
	c.mu.Lock()
	defer c.mu.Unlock()
	if !wanted || time.Since(c.countedSince) > storeTime || float64(c.reserved+file.Size) > c.lately*storeTime.Seconds() {
		return nil
	}
	c.reserved += file.Size
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.reserved -= file.Size
	}
}

// Wants reports whether an offer of some files, which have joined, should ask for a ticket that may be relayed.
func (s *Sender) Wants(files []slot.Entry) bool {
	var stripes int64
	for _, e := range files {
		stripes += e.Layout().Stripes()
	}
	code, bytes := files[0].Code, sizeOf(files)
	if bytes == 0 || bytes < leastStripe*stripes || !isWorthRelaying(code, code.N) || !s.room.hasConns(code) {
		return false
	}
	c := &s.choice
	c.mu.Lock()
	defer c.mu.Unlock()
	uplink := max(c.peak.get(), usualUplink)
	trip := cmp.Or(c.trip.get(), s.core.RPC.Latency().RoundTrip()) // A keeper's must do until hosts have been timed.
	if limit := s.core.Throttle.Up; limit != nil && float64(limit.Limit()) <= uplink {
		if uplink = float64(limit.Limit()); uplink*s.core.Trust().Set().Deadline.UploadStall().Seconds() < stripesPerStall*erasure.StripeSize {
			return false
		}
	} else if c.nearby.get() && (c.probed.get() >= fastUplink || c.probed.get() == 0 && c.underWay < worthProbing) {
		return false
	}
	saved := float64(c.underWay) * (code.DiskCost() - 1) / uplink
	isSlower := c.relayed.get() > 0 && c.direct.get() > c.relayed.get()
	return saved > max(extraTrips*trip, leastSaving).Seconds() && !isSlower
}

// leastSaving is the time that is not worth n² calls among the hosts.
const leastSaving = 200 * time.Millisecond

// Prefers reports whether a ticket should be sent by [Sender.Run]. The first that it is asked about costs a round trip.
func (s *Sender) Prefers(ctx context.Context, signed identity.Signed[api.Ticket], isBadRelay func(identity.ID) bool) bool {
	ticket, err := signed.Peek()
	if err != nil || ticket.Places.Validate() != nil {
		return false
	} else if _, ok := api.StripesOf(ticket); !ok {
		return false
	}
	hosts, files := ticket.Relays.Hosts, make([]slot.Entry, len(ticket.Places))
	for i, p := range ticket.Places {
		files[i] = p.Entry
	}
	if s.choice.distance() == 0 {
		s.timeHosts(ctx, hosts)
	}
	if s.noteIfNearby(hosts); s.Wants(files) {
		s.probeUplink(ctx, hosts)
	}
	good := slices.DeleteFunc(slices.Clone(hosts), func(p rpc.Peer) bool { return isBadRelay(p.ID) })
	return areEnoughRelays(len(good), len(hosts)) && s.Wants(files) && !s.choice.takeTrial(sizeOf(files))
}

func (c *choice) takeTrial(bytes int64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	trial := c.tryNext && isLarge(bytes)
	c.tryNext = c.tryNext && !trial
	return trial
}

// timeHosts finds the round trip to a typical host, and leaves connections for the store.
func (s *Sender) timeHosts(ctx context.Context, hosts []rpc.Peer) {
	trips := make(chan time.Duration, len(hosts))
	for _, host := range hosts {
		go func() {
			ctx, cancel := context.WithTimeout(ctx, s.core.Timing().SlowHost)
			defer cancel()
			_, _ = api.Echo.Do(ctx, s.core.RPC, host, rpc.None{}) // If it fails, the store will find out why.
			trips <- s.core.RPC.Latency().RoundTripTo(host.ID)
		}()
	}
	first := make([]time.Duration, len(hosts)/2+1)
	for i := range first {
		first[i] = <-trips
	}
	if slices.Sort(first); ctx.Err() == nil {
		s.choice.mu.Lock()
		defer s.choice.mu.Unlock()
		s.choice.trip.set(min(max(first[len(first)*3/4], 1), cmp.Or(s.choice.trip.get(), math.MaxInt64)))
	}
}

// noteIfNearby goes by the time to connect, which a busy processor does not lengthen. A host on the
// internet is never nearby, as the client's uplink lies between them however short the way is.
func (s *Sender) noteIfNearby(hosts []rpc.Peer) {
	near := 0
	for _, host := range hosts {
		at, _ := netip.ParseAddrPort(host.Addr)
		if max(rpc.ScopeOf(at.Addr()), host.MinScope) != rpc.Internet && s.core.RPC.Latency().IsWithin(host.ID, nearby) {
			near++
		}
	}
	if 3*near > len(hosts) {
		s.choice.mu.Lock()
		defer s.choice.mu.Unlock()
		s.choice.nearby.set(true)
	}
}

// paddedEcho is [api.Echo] with bytes that a host reads and ignores.
var paddedEcho = rpc.Call[padding, rpc.None]{Path: api.Echo.Path, Class: api.Echo.Class}

type padding struct {
	Bytes []byte `cbor:"1,keyasint"`
}

// probeUplink times about a megabyte to nearby hosts, since a ticket cannot change its way once it has shown that to be slow.
// It goes by the better of two tries, and by most of the hosts, so that a pause or a silent host is not taken for a slow link.
func (s *Sender) probeUplink(ctx context.Context, hosts []rpc.Peer) {
	const each = 48 << 10
	if core.Enter(ctx, s.probing) != nil {
		return
	}
	defer func() { <-s.probing }()
	c := &s.choice
	c.mu.Lock()
	isNeeded := c.nearby.get() && c.probed.get() == 0 && (s.core.Throttle.Up == nil || s.core.Throttle.Up.Limit() > usualUplink)
	c.mu.Unlock()
	calls, rate := max(len(hosts), 24), 1.0
	if !isNeeded {
		return
	}
	for try := 0; try < 2 && rate < fastUplink; try++ {
		began, ended := time.Now(), make(chan struct{}, calls)
		for i := range calls {
			go func() {
				ctx, cancel := context.WithTimeout(ctx, s.core.Timing().SlowHost)
				defer cancel()
				_, _ = paddedEcho.Do(ctx, s.core.RPC, hosts[i%len(hosts)], padding{make([]byte, each)})
				ended <- struct{}{}
			}()
		}
		for range calls * 2 / 3 {
			<-ended
		}
		if rate = float64(calls*each) / max(time.Since(began), time.Microsecond).Seconds(); rate < fastUplink/8 {
			break // which no pause is likely to explain, and a second try would take long
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.probed.set(rate)
}
