package verdict

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/record"
)

// This file says where a storm's time went, from the samples of its hosts. Times are seconds from the first loss.

// lastShown is how many of the last rebuilds are described.
const lastShown = 3

// printTime does nothing if the hosts were not sampled.
func (s *Storm) printTime(line line) {
	healing, others := s.sortRebuilds()
	if len(healing) == 0 || s.Link == 0 {
		return
	}
	var bytes int64
	for _, r := range healing {
		bytes += r.Bytes
	}
	limit := float64(bytes) * cmp.Or(s.RepairCost, 1) / (float64(s.Hosts-s.Left) * float64(s.Link) / 8)
	line("limit", "%.1f s for the shares of %d shelves (%d MB), if every host that stayed sent nothing else; it took %.2f times that",
		limit, len(healing), bytes/1e6, healing[len(healing)-1].Ended.Sub(s.During.From).Seconds()/limit)

	line("hosts that had finished", "half; 90%%; the last")
	line("  loss noticed", "%s", s.quantiles(s.noticed()))
	line("  first order", "%s", s.quantiles(byHost(healing, slices.Min, func(r record.Rebuild) record.Time { return r.Ordered })))
	line("  last order", "%s", s.quantiles(byHost(healing, slices.Max, func(r record.Rebuild) record.Time { return r.Ordered })))
	line("  fetched", "%s", s.quantiles(byHost(healing, slices.Max, func(r record.Rebuild) record.Time { return r.Fetched })))
	line("  written", "%s", s.quantiles(byHost(healing, slices.Max, func(r record.Rebuild) record.Time { return r.Written })))
	seated := byHost(healing, slices.Max, func(r record.Rebuild) record.Time { return r.Ended })
	line("  proved and seated", "%s", s.quantiles(seated))

	s.printShares(line, record.Span{From: s.During.From, To: quantile(seated, 0.9)})
	printRebuilds(line, healing, others)
	for _, r := range healing[max(len(healing)-lastShown, 0):] {
		line("among the last", "%s", s.describe(r, others))
	}
}

// sortRebuilds returns the rebuilds that healed lost slots, in the order of their ends, and the others that were ordered before the last of those.
// Stat names no group, so a heal belongs to the rebuild of its index on its host that ended nearest to it.
func (s *Storm) sortRebuilds() (healing, others []record.Rebuild) {
	addrs, written, healed := map[string]string{}, map[string][]record.Rebuild{}, map[record.Rebuild]bool{}
	for _, n := range s.record.Nodes {
		addrs[n.Name] = n.Addr
	}
	for _, r := range s.record.Rebuilds {
		if r.Written > s.During.From {
			written[r.Addr] = append(written[r.Addr], r)
		}
	}
	for _, h := range s.losses.heals {
		candidates := slices.DeleteFunc(slices.Clone(written[addrs[h.onto]]), func(r record.Rebuild) bool { return r.Index != h.Index || r.Written > h.at })
		if len(candidates) > 0 {
			healed[slices.MinFunc(candidates, func(a, b record.Rebuild) int { return cmp.Compare(a.Ended.Sub(h.at).Abs(), b.Ended.Sub(h.at).Abs()) })] = true
		}
	}
	healing = slices.SortedFunc(maps.Keys(healed), func(a, b record.Rebuild) int { return cmp.Compare(a.Ended, b.Ended) })
	for _, r := range s.record.Rebuilds {
		if len(healing) > 0 && !healed[r] && r.Ended > s.During.From && r.Ordered < healing[len(healing)-1].Ended {
			others = append(others, r)
		}
	}
	return healing, others
}

// noticed returns when status first called each lost host silent.
func (s *Storm) noticed() (times []record.Time) {
	for host, left := range s.losses.departed {
		if i := slices.IndexFunc(s.record.Reports, func(r record.Report) bool { return r.To > left && slices.Contains(r.Silent, host) }); i >= 0 {
			times = append(times, s.record.Reports[i].To)
		}
	}
	return times
}

// byHost picks one time for each host, from a step of each of its rebuilds.
func byHost(rebuilds []record.Rebuild, pick func([]record.Time) record.Time, step func(record.Rebuild) record.Time) (picked []record.Time) {
	times := map[string][]record.Time{}
	for _, r := range rebuilds {
		times[r.Addr] = append(times[r.Addr], step(r))
	}
	for _, of := range times {
		picked = append(picked, pick(of))
	}
	return picked
}

// quantile returns the least of some values that a share of them do not exceed. There must be one.
func quantile[T cmp.Ordered](values []T, share float64) T {
	return slices.Sorted(slices.Values(values))[max(int(share*float64(len(values))+0.999), 1)-1]
}

func (s *Storm) since(t record.Time) float64 { return t.Sub(s.During.From).Seconds() }

func (s *Storm) quantiles(times []record.Time) string {
	if len(times) == 0 {
		return "not seen"
	}
	return fmt.Sprintf("%.1f; %.1f; %.1f s", s.since(quantile(times, 0.5)), s.since(quantile(times, 0.9)), s.since(quantile(times, 1)))
}

// use is what one host did during a span. The first seven are shares of the time, and the rest are for each second.
type use struct {
	computing, sending, receiving float64
	// The rest of the upload's time, by what it waited for: the host's disk, rebuilders who had asked, the first request, or a later one.
	forDisk, forRebuilders, forStart, forRequests float64

	shares, reads, writes, diskBytes float64
}

// useOf sums up one host's samples, which are in order.
func (s *Storm) useOf(samples []record.Work) (u use) {
	first, last := samples[0], samples[len(samples)-1]
	seconds, link := last.At.Sub(first.At).Seconds(), float64(s.Link)/8
	rate := func(from, to int64) float64 { return float64(to-from) / seconds }
	u.computing, u.sending, u.receiving = (last.Busy-first.Busy)/seconds, rate(first.Up, last.Up)/link, rate(first.Down, last.Down)/link
	u.shares, u.diskBytes = rate(first.Shares, last.Shares), rate(first.DiskBytes, last.DiskBytes)
	u.reads, u.writes = rate(first.DiskReads, last.DiskReads), rate(first.DiskWrites, last.DiskWrites)
	for i, w := range samples[1:] {
		idle := (w.At.Sub(samples[i].At).Seconds() - float64(w.Up-samples[i].Up)/link) / seconds
		switch {
		case w.AtDisk > 0:
			u.forDisk += idle
		case w.Helping > 0:
			u.forRebuilders += idle
		case w.Shares == first.Shares:
			u.forStart += idle
		default:
			u.forRequests += idle
		}
	}
	return u
}

// uses returns those of the hosts that stayed and ran throughout, by address.
func (s *Storm) uses(during record.Span) map[string]use {
	samples, uses := map[string][]record.Work{}, map[string]use{}
	for _, w := range s.record.Work {
		if during.From <= w.At && w.At <= during.To {
			samples[w.Addr] = append(samples[w.Addr], w)
		}
	}
	for _, n := range s.record.Nodes {
		of := samples[n.Addr]
		slices.SortFunc(of, func(a, b record.Work) int { return cmp.Compare(a.At, b.At) })
		rising := slices.IsSortedFunc(of, func(a, b record.Work) int { return cmp.Compare(a.Up, b.Up) })
		if len(of) > 1 && rising && !s.liars[n.Name] && !s.losses.isGone(n.Name) {
			uses[n.Addr] = s.useOf(of)
		}
	}
	return uses
}

func (s *Storm) printShares(line line, during record.Span) {
	uses := slices.Collect(maps.Values(s.uses(during)))
	if len(uses) == 0 {
		return
	}
	mean := func(of func(use) float64) (mean float64) {
		for _, u := range uses {
			mean += of(u) / float64(len(uses))
		}
		return mean
	}
	line("until 90% had", "the mean of %d hosts", len(uses))
	line("  links", "sending %.2f, of which %.2f in shares; receiving %.2f", mean(func(u use) float64 { return u.sending }),
		mean(func(u use) float64 { return u.shares })/(float64(s.Link)/8), mean(func(u use) float64 { return u.receiving }))
	line("  uploads waited", "%.2f for the first request, %.2f for the disk, %.2f for rebuilders to take more, %.2f for another request",
		mean(func(u use) float64 { return u.forStart }), mean(func(u use) float64 { return u.forDisk }),
		mean(func(u use) float64 { return u.forRebuilders }), mean(func(u use) float64 { return u.forRequests }))
	if computing := mean(func(u use) float64 { return u.computing }); computing > 0 {
		line("  computing", "%.2f of the cores", computing)
		line("  disk", "%.0f reads, %.0f writes and %.0f MB a second", mean(func(u use) float64 { return u.reads }),
			mean(func(u use) float64 { return u.writes }), mean(func(u use) float64 { return u.diskBytes })/1e6)
	}
}

func printRebuilds(line line, healing, others []record.Rebuild) {
	var all, onDisk, unseated time.Duration
	var took []time.Duration
	var needed, ofLost, ofOthers int64
	for _, r := range healing {
		took = append(took, r.Ended.Sub(r.Ordered))
		all, onDisk, unseated, needed = all+r.Ended.Sub(r.Ordered), onDisk+r.OnDisk, unseated+r.Ended.Sub(r.Written), needed+r.Bytes
	}
	line("a rebuild", "p50 %.1f s, p99 %.1f s: %.2f waiting for helpers, %.2f for its own disk, %.2f for its proof and seat",
		quantile(took, 0.5).Seconds(), quantile(took, 0.99).Seconds(), ratio(all-onDisk-unseated, all), ratio(onDisk, all), ratio(unseated, all))
	lost := map[string]bool{}
	for _, r := range healing {
		lost[r.Shelf()] = true
	}
	var extra int
	for _, r := range others {
		// What it made after the last heal held nothing up.
		ran := record.Span{From: r.Ordered, To: cmp.Or(r.Fetched, r.Ended)}
		made := int64(float64(r.Made) * min(1, ratio(healing[len(healing)-1].Ended.Sub(ran.From), max(ran.Length(), 1))))
		if lost[r.Shelf()] {
			extra, ofLost = extra+1, ofLost+made
		} else {
			ofOthers += made
		}
	}
	line("other rebuilds", "%d of the same shelves made %.3f more bytes, and %d of other shelves %.3f",
		extra, ratio(ofLost, needed), len(others)-extra, ratio(ofOthers, needed))
}

// describe tells of one rebuild, with what could have made it late: its size, earlier tries, its host, or the wait for an order.
func (s *Storm) describe(r record.Rebuild, others []record.Rebuild) string {
	var text strings.Builder
	fmt.Fprintf(&text, "%.1f MB on %s: ordered %.1f, fetched %.1f, written %.1f, seated %.1f s",
		float64(r.Bytes)/1e6, r.Addr, s.since(r.Ordered), s.since(r.Fetched), s.since(r.Written), s.since(r.Ended))
	if u, ok := s.uses(record.Span{From: r.Ordered, To: r.Fetched})[r.Addr]; ok {
		fmt.Fprintf(&text, "; its host was receiving %.2f", u.receiving)
		if u.computing > 0 {
			fmt.Fprintf(&text, " and computing %.2f", u.computing)
		}
	}
	for _, o := range others {
		if o.Shelf() == r.Shelf() {
			fmt.Fprintf(&text, "; %s tried from %.1f to %.1f", o.Addr, s.since(o.Ordered), s.since(o.Ended))
		}
	}
	return text.String()
}
