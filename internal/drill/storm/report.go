package storm

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/ferrowood/holdfast/internal/unit"
)

// Report holds a storm's figures.
type Report struct {
	Params Params
	Held   int64 // by all hosts, before the calm
	Left   int   // hosts
	Healing
	ByDanger map[int]time.Duration // median heal, by the slots that the file lacked

	Span       time.Duration // from the first loss to the last heal
	Wire       int64         // sent from host to host in that span
	CPU        time.Duration // of all the product's processes, likewise
	PeakMemory Memory        // likewise

	Overruns int64 // packets lost by a machine that could not keep up

	Calm, Storm   Service
	FailedFetches []error

	Banned, RobbedHosts, RobbedSlots int // of honest hosts
	Lies                             int64
	LiarBanned                       bool
}

// line writes one figure.
type line func(name, format string, args ...any)

func lineTo(w io.Writer) line {
	return func(name, format string, args ...any) {
		fmt.Fprintf(w, "%-25s %s\n", name+":", fmt.Sprintf(format, args...))
	}
}

// Print writes one figure a line, with the heal time last.
func (r *Report) Print(w io.Writer) {
	p, line := r.Params, lineTo(w)
	line("swarm", "%d hosts on %v, deadline %v, %s %d-of-%d, seed %d", p.Hosts, p.Link, p.Deadline, cmp.Or(p.Code, "default code"), p.K, p.N, p.Seed)
	if r.Overruns > 0 {
		line("warning", "this machine was too busy, and lost %d packets that the links would have carried", r.Overruns)
	}
	r.printWeight(line)
	r.printLoss(line, p.deadlines(p.Over))
	r.printService(line)
	if p.Liar {
		line("liar", "%d wrong replies, banned: %v", r.Lies, r.LiarBanned)
	}
	r.printHarm(line)
	line("peak host memory", "%.1f MiB anonymous", ratio(r.PeakMemory.Host, int64(unit.MiB)))
	line("peak keeper memory", "%.1f MiB anonymous", ratio(r.PeakMemory.Keeper, int64(unit.MiB)))
	line("CPU", "%.0f CPU-s in %.0f s", r.CPU.Seconds(), r.Span.Seconds())
	line("repair traffic", "%.2f of all hosts' upload", float64(r.Wire)/(p.allLinks()*r.Span.Seconds()))
	line("wire bytes per lost byte", "%.2f", ratio(r.Wire, r.HealedBytes))
	r.printOrder(line)
	r.printHealing(line)
}

func (r *Report) printWeight(line line) {
	perHost := r.Held / int64(r.Params.Hosts)
	line("weight", "%.2f deadlines of link (%d MB a host)", ratio(perHost, int64(r.Params.Link.In(r.Params.Deadline))), perHost/1e6)
}

func (r *Report) printLoss(line line, over time.Duration) {
	line("loss", "%d hosts over %v: %d slots, of which %d healed (%d MB)", r.Left, over.Round(time.Second), r.Lost, r.Lost-r.Unhealed, r.HealedBytes/1e6)
}

func (r *Report) printService(line line) {
	line("fetch p99 calm", "%s", r.Calm.fetches())
	line("fetch p99 storm", "%s, %.2f times calm", r.Storm.fetches(), ratio(r.Storm.FetchP99, r.Calm.FetchP99))
	if n := len(r.FailedFetches); n > 0 {
		line("failed fetches", "%d, the first: %.300v", n, r.FailedFetches[0])
	} else {
		line("failed fetches", "0")
	}
	if r.Params.Restores > 0 {
		line("slowest restore", "%.2f of its link (calm: %.2f)", r.Storm.Restore, r.Calm.Restore)
	}
	line("stores acknowledged", "%.2f, %d of %d (calm: %d of %d)", ratio(r.Storm.Acknowledged, r.Storm.Offered), r.Storm.Acknowledged, r.Storm.Offered, r.Calm.Acknowledged, r.Calm.Offered)
}

func (r *Report) printHarm(line line) {
	line("honest hosts banned", "%d", r.Banned)
	line("honest hosts robbed", "%d, of %d slots", r.RobbedHosts, r.RobbedSlots)
}

func (r *Report) printOrder(line line) {
	var medians []string
	for _, short := range slices.Sorted(maps.Keys(r.ByDanger)) {
		medians = append(medians, fmt.Sprintf("%d: %.0f s", short, r.ByDanger[short].Seconds()))
	}
	line("heal by slots lacking", "%s", strings.Join(medians, ", "))
}

func (r *Report) printHealing(line line) {
	line("median heal", "%.1f s", r.Median.Seconds())
	name := "heal time"
	if r.Unhealed > 0 {
		name = "not healed after"
	}
	line(name, "%.1f s, %.2f of the deadline", r.Longest.Seconds(), ratio(r.Longest, r.Params.Deadline))
}

func (s Service) fetches() string {
	return fmt.Sprintf("%d ms (p50 %d ms, %d fetches)", s.FetchP99.Milliseconds(), s.FetchP50.Milliseconds(), s.Fetches)
}

func ratio[T ~int | ~int64](a, b T) float64 { return float64(a) / float64(b) }
