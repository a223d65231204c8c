package verdict

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/record"
	"github.com/ferrowood/holdfast/internal/format/unit"
)

// Print writes one figure a line, and last the heal time and whether it counts. It leaves out those for
// which the record has nothing.
func (s *Storm) Print(w io.Writer) {
	line := func(name, format string, args ...any) {
		fmt.Fprintf(w, "%-25s %s\n", name+":", fmt.Sprintf(format, args...))
	}
	status := s.lastReport()
	line("swarm", "%s", cmp.Or(s.Title, fmt.Sprintf("%d hosts, %d files in %d groups, deadline %v", s.Hosts, status.Files, status.Groups, s.Deadline)))
	if perHost := s.Held / int64(max(s.Hosts, 1)); s.Link > 0 {
		line("weight", "%.2f deadlines of link (%d MB a host)", ratio(perHost, int64(s.Link.In(s.Deadline))), s.onDisk(perHost)/1e6)
	}
	line("loss", "%d hosts over %v: %d slots, of which %d healed (%d MB)", s.Left, s.Leaving.Length().Round(time.Second), s.Lost, s.Lost-s.Unhealed, s.onDisk(s.HealedBytes)/1e6)
	if s.End == 0 {
		line("at the end", "%d keepers count %d slots lost, %d holes", status.Keepers, status.Lost, status.Holes)
	}
	s.printTime(line)
	s.printService(line)
	s.printHarm(line)
	s.printCosts(line)
	s.printHealing(line)
	if broken := s.Broken(); len(broken) > 0 {
		line("counts", "no: %s", strings.Join(broken, "; "))
	} else {
		line("counts", "yes")
	}
}

// line writes one figure.
type line func(name, format string, args ...any)

func (s *Storm) printService(line line) {
	calm, storm := s.InCalm, s.InStorm
	line("fetch p99 calm", "%s", calm.fetches())
	line("fetch p99 storm", "%s, %.2f times calm", storm.fetches(), ratio(storm.FetchP99, calm.FetchP99))
	if n := len(s.FailedFetches); n > 0 {
		line("failed fetches", "%d, the first: %.300s", n, s.FailedFetches[0])
	} else {
		line("failed fetches", "0")
	}
	if storm.Restores > 0 {
		line("slowest restore", "%.2f of its link (calm: %.2f)", storm.Restore, calm.Restore)
	}
	line("stores acknowledged", "%.2f, %d of %d (calm: %d of %d)", ratio(storm.Acknowledged, storm.Offered), storm.Acknowledged, storm.Offered, calm.Acknowledged, calm.Offered)
	if storm.Acknowledged > 0 {
		line("those stores took", "p50 %d ms, p99 %d ms (calm: %d and %d)", storm.StoreP50.Milliseconds(), storm.StoreP99.Milliseconds(), calm.StoreP50.Milliseconds(), calm.StoreP99.Milliseconds())
	}
}

func (s Service) fetches() string {
	return fmt.Sprintf("%d ms (p50 %d ms, %d fetches)", s.FetchP99.Milliseconds(), s.FetchP50.Milliseconds(), s.Fetches)
}

func (s *Storm) printHarm(line line) {
	if s.Liars == 1 {
		line("liar", "%d wrong replies, banned: %v", s.Lies, s.LiarsBanned == 1)
	} else if s.Liars > 1 {
		line("liars", "%d wrong replies, banned: %d of %d", s.Lies, s.LiarsBanned, s.Liars)
	}
	line("honest hosts banned", "%d", s.Banned)
	slots := 0
	for _, n := range s.Robbed {
		slots += n
	}
	line("honest hosts robbed", "%d, of %d slots", len(s.Robbed), slots)
}

func (s *Storm) printCosts(line line) {
	seconds := s.repairing().Length().Seconds()
	if cpu := s.rises(record.CPU, s.repairing()); len(cpu) > 0 {
		line("peak host memory", "%.1f MiB anonymous", ratio(s.peak(record.HostMemory), int64(unit.MiB)))
		line("peak keeper memory", "%.1f MiB anonymous", ratio(s.peak(record.KeeperMemory), int64(unit.MiB)))
		line("CPU", "%.0f CPU-s in %.0f s", time.Duration(cpu[0]).Seconds(), seconds)
	}
	if wire := s.rises(record.Wire, s.repairing()); len(wire) > 0 {
		line("repair traffic", "%.2f of all hosts' upload", float64(wire[0])/(float64(s.Hosts)*float64(s.Link)/8*seconds))
		line("wire bytes per lost byte", "%.2f", ratio(wire[0], s.onDisk(s.HealedBytes)))
	}
	s.printUploads(line)
	if waits, longest := s.proofWaits(); len(s.record.Proofs) > 0 {
		var lag time.Duration
		for _, r := range s.record.Reports {
			if r.To > s.Calm {
				lag = max(lag, r.ProofLag)
			}
		}
		line("between proofs", "p50 %.0f s, p99 %.0f s, longest %.0f s (%d waits); keepers own to a lag of %.0f s",
			waits.Percentile(50).Seconds(), waits.Percentile(99).Seconds(), longest.Seconds(), waits.Len(), lag.Seconds())
	}
}

// printUploads says where the uploads of the hosts that stayed went. Slow hosts count as if they had the usual link.
func (s *Storm) printUploads(line line) {
	all, wire, keepers, shares := s.rise(record.Uploaded), s.rise(record.Wire), s.rise(record.ToKeepers), s.rise(record.HelpersSent)
	if all == 0 || shares <= 0 {
		return
	}
	needed := int64(float64(s.onDisk(s.HealedBytes)) * cmp.Or(s.RepairCost, 1))
	links := int64(s.Hosts-s.Left) * int64(s.Link.In(s.repairing().Length()))
	line("uploads", "%.2f in shares that were needed, %.2f more to hosts, %.2f to keepers, %.2f to operators, %.2f unused",
		ratio(needed, links), ratio(wire-needed, links), ratio(keepers, links), ratio(all-wire-keepers, links), ratio(links-all, links))
	line("helpers", "sent %.2f bytes per lost byte, and read %.2f for each", ratio(shares, s.onDisk(s.HealedBytes)), ratio(s.rise(record.HelpersRead), shares))
}

func (s *Storm) printHealing(line line) {
	var medians []string
	for _, short := range slices.Sorted(maps.Keys(s.ByDanger)) {
		medians = append(medians, fmt.Sprintf("%d: %.0f s", short, s.ByDanger[short].Seconds()))
	}
	line("heal by slots lacking", "%s", strings.Join(medians, ", "))
	line("median heal", "%.1f s", s.Median.Seconds())
	if s.Forecast > 0 {
		line("forecast for 5% at once", "%.2f of the deadline, swarm full: %v; this storm took %.1f%% of the bytes", ratio(s.Forecast, s.Deadline), s.Full, 100*ratio(s.HealedBytes, s.Held))
	}
	name := "heal time"
	if s.Unhealed > 0 {
		name = "not healed after"
	}
	line(name, "%.1f s, %.2f of the deadline", s.Longest.Seconds(), ratio(s.Longest, s.Deadline))
}

func ratio[T ~int | ~int64](a, b T) float64 { return float64(a) / float64(b) }
