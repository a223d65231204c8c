package client

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// timing is how long a client waits for things. It follows the network's
// deadline, within bounds that suit real links and a person at a terminal.
type timing struct {
	linger   time.Duration // for other small files to share a ticket
	pause    time.Duration // the first pause between two tries; later ones double
	brief    time.Duration // for a refusal that waiting is unlikely to cure
	slowHost time.Duration // for a host that holds up the others
	silence  time.Duration // for one keeper that should answer at once
	answer   time.Duration // for any keeper at all to answer a question
	limit    time.Duration // for a busy swarm, when the caller set no deadline
	call     time.Duration // for a keeper that is alive, and waiting on hosts
	lateHost time.Duration // for a host that a read cannot do without
}

func timingOf(d settings.Deadline) timing {
	return timing{
		linger:   10 * time.Millisecond,
		pause:    50 * time.Millisecond,
		brief:    min(max(3*d.Beat(), time.Second), 3*time.Second),
		slowHost: max(2*d.Beat(), 2*time.Second),
		silence:  max(2*d.Beat(), 2*time.Second),
		answer:   max(2*d.Beat(), 5*time.Second),
		limit:    min(max(d.Grace(), 5*time.Second), 30*time.Second),
		call:     max(d.Grace(), 30*time.Second),
		lateHost: max(d.AnswerLimit(), 30*time.Second),
	}
}

// backoff returns the pause after the nth failure in a row, counted from zero.
// It is at least what the peer asked for, and jittered so that clients that
// were refused together do not return together.
func (t timing) backoff(n int, asked time.Duration) time.Duration {
	d := max(min(t.pause<<min(n, 10), t.brief/2), min(asked, t.limit/2))
	return d + rand.N(d/2+1)
}

// briefly returns a function that pauses before another try, and reports false
// instead once the brief time is over.
func (t timing) briefly() func(context.Context) bool { return t.until(time.Now().Add(t.brief)) }

// untilDeadline is like [timing.briefly], but goes on until ctx's deadline if it has
// one: a caller that has said how long it will wait outlasts a keeper's restart.
func (t timing) untilDeadline(ctx context.Context) func(context.Context) bool {
	if deadline, ok := ctx.Deadline(); ok {
		return t.until(deadline.Add(t.brief)) // so that it is ctx that ends the wait
	}
	return t.briefly()
}

// forHosts is like [timing.briefly], but goes on longer if ctx has a deadline. It does
// not go on until then, since most hosts that refuse for so long are gone.
func (t timing) forHosts(ctx context.Context) func(context.Context) bool {
	if _, ok := ctx.Deadline(); ok {
		return t.until(time.Now().Add(t.limit))
	}
	return t.briefly()
}

func (t timing) until(end time.Time) func(context.Context) bool {
	tries := 0
	return func(ctx context.Context) bool {
		left := time.Until(end)
		tries++
		return left > 0 && pause.For(ctx, min(left, t.backoff(tries, 0)))
	}
}

// checkTime is how much longer a host may take to answer, if it must first read some bytes
// of slots. A busy one reads 16 MiB a second for all such checks, and may have 16 of ours.
func checkTime(bytes int64) time.Duration {
	const bytesASecond = 1 << 20
	return time.Duration(float64(bytes) / bytesASecond * float64(time.Second))
}
