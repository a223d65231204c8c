package core

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// Timing is how long a client waits for things. It follows the network's
// deadline, within bounds that suit real links and a person at a terminal.
type Timing struct {
	Linger   time.Duration // for other small files to share a ticket
	Pause    time.Duration // the first pause between two tries; later ones double
	Brief    time.Duration // for a refusal that waiting is unlikely to cure
	SlowHost time.Duration // for a host that holds up the others
	Silence  time.Duration // for one keeper that should answer at once
	Answer   time.Duration // for any keeper at all to answer a question
	Limit    time.Duration // for a busy swarm, when the caller set no deadline
	Call     time.Duration // for a keeper that is alive, and waiting on hosts
	LateHost time.Duration // for a host that a read cannot do without
}

// TimingOf returns the timing for a network's deadline.
func TimingOf(d settings.Deadline) Timing {
	return Timing{
		Linger:   10 * time.Millisecond,
		Pause:    50 * time.Millisecond,
		Brief:    min(max(3*d.Beat(), time.Second), 3*time.Second),
		SlowHost: max(2*d.Beat(), 2*time.Second),
		Silence:  max(2*d.Beat(), 2*time.Second),
		Answer:   max(2*d.Beat(), 5*time.Second),
		Limit:    min(max(d.Grace(), 5*time.Second), 30*time.Second),
		Call:     max(d.Grace(), 30*time.Second),
		LateHost: max(d.AnswerLimit(), 30*time.Second),
	}
}

// Backoff returns the pause after the nth failure in a row, counted from zero.
// It is at least what the peer asked for, and jittered so that clients that
// were refused together do not return together.
func (t Timing) Backoff(n int, asked time.Duration) time.Duration {
	d := max(min(t.Pause<<min(n, 10), t.Brief/2), min(asked, t.Limit/2))
	return d + rand.N(d/2+1)
}

// Briefly returns a function that pauses before another try, and reports false
// instead once the brief time is over.
func (t Timing) Briefly() func(context.Context) bool { return t.until(time.Now().Add(t.Brief)) }

// UntilDeadline is like [Timing.Briefly], but goes on until ctx's deadline if it has
// one: a caller that has said how long it will wait outlasts a keeper's restart.
func (t Timing) UntilDeadline(ctx context.Context) func(context.Context) bool {
	if deadline, ok := ctx.Deadline(); ok {
		return t.until(deadline.Add(t.Brief)) // so that it is ctx that ends the wait
	}
	return t.Briefly()
}

// ForHosts is like [Timing.Briefly], but goes on longer if ctx has a deadline. It does
// not go on until then, since most hosts that refuse for so long are gone.
func (t Timing) ForHosts(ctx context.Context) func(context.Context) bool {
	if _, ok := ctx.Deadline(); ok {
		return t.until(time.Now().Add(t.Limit))
	}
	return t.Briefly()
}

func (t Timing) until(end time.Time) func(context.Context) bool {
	tries := 0
	return func(ctx context.Context) bool {
		left := time.Until(end)
		tries++
		return left > 0 && pause.For(ctx, min(left, t.Backoff(tries, 0)))
	}
}

// CheckTime is how much longer a host may take to answer, if it must first read some bytes
// of slots. A busy one reads 16 MiB a second for all such checks, and may have 16 of ours.
func CheckTime(bytes int64) time.Duration {
	const bytesASecond = 1 << 20
	return time.Duration(float64(bytes) / bytesASecond * float64(time.Second))
}
