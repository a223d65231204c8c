package rebuild

import (
	"cmp"
	"time"

	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/gather"
)

const (
	// usualAtOnce keeps the link full while one rebuild syncs and another waits
	// for a straggler. More would only make each one slower.
	usualAtOnce = 3
	// Small shelves on a fast link spend their time on round trips and syncs.
	// The host then takes more, up to maxAtOnce, while its link is under idleShare.
	maxAtOnce = 8
	idleShare = 0.5
	// Rebuilds that get less than stuckShare of the link, in stuckAfter measurements in a row, are waiting for
	// a slow helper. The host may then take another. That is longer than the handshakes at the start of a storm last.
	stuckShare = 0.4
	stuckAfter = 12
	// A host asks for a second rebuild once the first has secondWithin moves of its link left, less up to secondSpread at
	// random. In a storm all hosts begin together on shelves of like size, and would else fill and idle their links in step.
	secondWithin, secondSpread = 2, 1.4
	// A host also asks for more once all that it has left is under lastPart of one shelf. That comes from the busiest
	// helpers, and cannot fill the link. It matters only where a shelf is large for the link: journal/what-the-storm-had-lost.md.
	lastPart = 0.45
	// rateDecay is what the fastest rate is multiplied by at each measurement.
	rateDecay = 0.99

	// maxMemory is for the batches of all rebuilds, apart from what they borrow.
	maxMemory = usualAtOnce * gather.RebuildMemory
	// maxUncollected keeps a heartbeat short, if keepers order and never return.
	maxUncollected = 64
)

// load is the work in hand.
type load struct {
	running, uncollected int
	memory               int64
	down                 int64 // the link, in bytes a second; zero if unknown
	backlog              int64 // bytes that the running rebuilds have yet to read
}

// pace decides how many rebuilds may run at once. It does no I/O.
type pace struct {
	extra     int     // beyond usualAtOnce
	lastBytes int64   // that the latest rebuild had to read
	chance    float64 // from 0 to 1, drawn when it began
	stuck     int     // slow measurements in a row, since the latest rebuild began
	fastest   float64 // bytes a second that rebuilds have lately reached

	at       time.Time
	received int64
	full     bool // the host had all the rebuilds that it would take, at that time
}

// room returns how many more rebuilds the host can take at all.
func (p *pace) room(l load) int {
	if l.uncollected >= maxUncollected {
		return 0
	}
	byMemory := int((maxMemory - l.memory) / gather.RebuildMemory)
	return max(min(usualAtOnce+p.extra-l.running, byMemory), 0)
}

// spare returns how many more rebuilds the host asks for: only those that it could start on soon, if they
// are like the last one. After a large loss the helpers' links are full, so more would only lengthen every
// queue, and leave more unfinished at the end.
func (p *pace) spare(l load, deadline settings.Deadline) int {
	rate := cmp.Or(float64(l.down), p.fastest)
	left := max(rate*deadline.RebuildQueue().Seconds(), lastPart*float64(p.lastBytes)) - float64(l.backlog)
	// One rebuild alone goes at the pace of its slowest helper, and leaves the link idle for a sixth of the time.
	wantsSecond := l.running == 1 && float64(l.backlog) < rate*(secondWithin-p.chance*secondSpread)*deadline.Move().Seconds()
	switch {
	case left < 0 && p.stuck < stuckAfter && !wantsSecond:
		return 0
	case left < 0, p.lastBytes == 0:
		return min(p.room(l), 1)
	}
	return min(p.room(l), 1+int(left/float64(p.lastBytes)))
}

// observe takes the total bytes received. It allows one more rebuild at once only if the present number
// left the link idle.
func (p *pace) observe(now time.Time, l load, received int64) {
	if !now.After(p.at) {
		return
	}
	rate := float64(received-p.received) / now.Sub(p.at).Seconds()
	if rate > 0 {
		p.fastest = max(rate, rateDecay*p.fastest)
	}
	if p.stuck++; rate >= stuckShare*cmp.Or(float64(l.down), p.fastest) {
		p.stuck = 0
	}
	idle := rate < idleShare*float64(l.down)
	full := l.running >= usualAtOnce+p.extra
	switch {
	case idle && full && p.full:
		p.extra = min(p.extra+1, maxAtOnce-usualAtOnce)
	case !idle || l.running == 0:
		p.extra = max(p.extra-1, 0)
	}
	p.at, p.received, p.full = now, received, full
}
