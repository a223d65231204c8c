package repair

import (
	"time"

	"github.com/ferrowood/holdfast/internal/erasure"
	"github.com/ferrowood/holdfast/internal/settings"
)

// Cost returns the bytes that a rebuild reads for each that it makes: d shares,
// each a (d-k+1)th of a block. That is k for Reed-Solomon, where d is k.
func Cost(code erasure.Code) float64 { return float64(code.D) / float64(code.D-code.K+1) }

// Floor returns the least time in which links that total rate bytes a second
// could rebuild so many lost bytes.
func Floor(code erasure.Code, lost, rate int64) time.Duration {
	return seconds(float64(lost)*Cost(code), float64(rate))
}

// Early reports whether to rebuild the shelves of silent hosts before the grace
// is over, given the floor for all that is lost or at risk. Waiting saves the
// traffic of every reboot, but a backlog this large marks the start of a storm,
// and a storm needs the whole deadline.
func Early(d settings.Deadline, floor time.Duration) bool { return floor > d.Grace()/3 }

// sharing is how many times slower than its link an honest rebuild may be: it shares
// with its host's other rebuilds, with readers, and with its helpers' other work.
const sharing = 12

// Patience returns how long a rebuild that keeps reporting progress may run, on
// a host whose link takes rate bytes a second. Past that it is a trickle.
func Patience(d settings.Deadline, code erasure.Code, bytes, rate int64) time.Duration {
	return max(time.Duration(d)/2, Floor(code, bytes, rate/sharing))
}

// Overdue reports whether to abandon a rebuild that has made so much of its shelf.
// If its sources are crowded, in a storm or for being the last k, one that is half done
// gets as long again: they are likelier to blame than its host, and the next would
// begin with nothing on the same links.
func Overdue(took, patience time.Duration, made, bytes int64, crowded bool) bool {
	if crowded && 2*made >= bytes {
		patience *= 2
	}
	return took > patience
}
