package verdict

import (
	"strings"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/record"
	"github.com/ferrowood/holdfast/internal/format/unit"
)

// group reports ten files of 2 MB in all.
func group(t float64, hosts string) record.Seats {
	s := on(t, "f", hosts)
	s.Files, s.Size = 10, 2e6
	return s
}

// newStormRecord is of hosts a to f, each on a machine such as ma, with one group on the
// first three. It was watched until 200 s.
func newStormRecord() *record.Record {
	r := &record.Record{
		Storms:  []record.Storm{{Deadline: 100 * time.Second, Link: 8 * unit.Kbit}},
		Seats:   []record.Seats{group(2, "a b c")},
		Reports: []record.Report{{Span: span(200, 200)}},
	}
	for _, host := range strings.Fields("a b c d e f") {
		r.Nodes = append(r.Nodes, record.Node{Name: host, Role: record.Host, Machine: "m" + host, Addr: "m" + host + ":7500"})
	}
	return r
}

func TestJudgingAStorm(t *testing.T) {
	const lossOfA = "1010 calm\n1020 lost ma # a remark\n" // at 10 s and 20 s
	heal := func(r *record.Record) { r.Seats = append(r.Seats, group(50, "d? b c"), group(60, "d b c")) }
	rob := func(r *record.Record) { r.Seats = append(r.Seats, group(60, "d e c")) }
	endAt70 := func(r *record.Record, inspected string) {
		heal(r)
		r.Storms[0].End = at(70)
		r.Inspections = []record.Inspection{{Host: inspected, Intact: []record.FileSlot{{CID: "f"}}}}
	}
	read := func(r *record.Record, meter record.Meter, of string, values map[float64]int64) {
		for t, value := range values {
			r.Readings = append(r.Readings, record.Reading{At: at(t), Meter: meter, Of: of, Value: value})
		}
	}
	serve := func(r *record.Record, secondsInStorm float64) {
		heal(r)
		for range minFetches {
			r.Fetches = append(r.Fetches, record.Fetch{Span: span(11, 12)}, record.Fetch{Span: span(30, 30+secondsInStorm)})
		}
	}
	for _, c := range []struct {
		name, timeline string
		tell           func(*record.Record)
		want           []string // in the figures
		fails          string
	}{
		{"a group counts for all its files", lossOfA, heal, []string{"10 slots, of which 10 healed (1 MB)", "heal time: 40.0 s", "robbed: 0", "weight: 5.00"}, ""},
		{"unhealed", lossOfA, func(r *record.Record) { r.Seats = append(r.Seats, group(50, "d? b c")) }, []string{"not healed after: 180.0 s"}, "10 slots had not healed"},
		{"nothing lost", "1010 calm\n1020 lost mf", func(*record.Record) {}, nil, "held nothing"},
		{"no calm", "1020 lost ma", heal, nil, "needs a calm"},
		{"robbed", lossOfA, rob, []string{"robbed: 1, of 10 slots"}, ""},
		{"a liar is neither robbed nor honest", lossOfA + "1020 lies mb:7500", func(r *record.Record) {
			rob(r)
			r.Reports[0].Banned = []string{"b", "e"}
		}, []string{"robbed: 0", "banned: true", "honest hosts banned: 1"}, ""},
		{"a ban that waits, and is then lifted", lossOfA, func(r *record.Record) {
			heal(r)
			r.Reports = append(r.Reports, record.Report{Span: span(30, 30), BanWaits: []string{"e"}})
		}, []string{"honest hosts banned: 1"}, ""},

		{"a healed slot is on its disk", lossOfA, func(r *record.Record) { endAt70(r, "d") }, []string{"heal time: 40.0 s"}, ""},
		{"a healed slot is on another disk", lossOfA, func(r *record.Record) { endAt70(r, "e") }, nil, "not intact on its disk"},
		{"a heal after the drill gave up", lossOfA, func(r *record.Record) {
			endAt70(r, "d")
			r.Storms[0].End = at(55)
		}, []string{"not healed after: 35.0 s"}, "10 slots had not healed"},
		{"the last roll call finds a host robbed", lossOfA, func(r *record.Record) {
			endAt70(r, "d")
			r.Seats = append(r.Seats, group(71, "d e c"))
		}, []string{"robbed: 1"}, ""},

		{"requests count in the right phase", lossOfA, func(r *record.Record) {
			heal(r)
			busy := failed(record.Busy)
			r.Fetches = []record.Fetch{
				{Span: span(1, 9)}, {Span: span(11, 12)}, {Span: span(19, 25)}, {Span: span(59, 89), Outcome: busy}, {Span: span(79, 80), Outcome: busy},
				{Span: span(5, 90), Restore: true, Outcome: failed(record.Stopped)}, {Span: span(5, 46), Restore: true, Outcome: busy},
			}
			r.Stores = []record.Store{{Span: span(11, 12)}, {Span: span(21, 22)}, {Span: span(22, 23), Outcome: busy}, {Span: span(59, 61)}, {Span: span(61, 62)}}
		}, []string{"calm: 1000 ms (p50 1000 ms, 1 fetches)", "storm: 30000 ms (p50 6000 ms, 2 fetches), 30.00 times calm", "failed fetches: 3", "0.33, 1 of 3 (calm: 1 of 1)"}, ""},
		{"wrong bytes from a restore that was stopped", lossOfA, func(r *record.Record) {
			heal(r)
			r.Fetches = []record.Fetch{{Restore: true, Outcome: failed(record.Stopped), Got: "x", Want: "y"}}
		}, nil, "wrong bytes"},
		{"another file is acknowledged", lossOfA, func(r *record.Record) {
			heal(r)
			r.Stores = []record.Store{{CID: "x", Acked: "y"}}
		}, nil, "wrong bytes"},

		{"meters count in the storm alone", lossOfA, func(r *record.Record) {
			endAt70(r, "d")
			read(r, record.Wire, "", map[float64]int64{10: 1e6, 20: 2e6, 70: 5e6})
			read(r, record.CPU, "", map[float64]int64{20: 1e9, 70: 8e9})
			read(r, record.Overruns, "", map[float64]int64{10: 5, 20: 6, 70: 9})
			read(r, record.HostMemory, "", map[float64]int64{15: 9 << 20, 30: 7 << 20, 40: 6 << 20})
			read(r, record.Restored, "fast", map[float64]int64{10: 0, 20: 8000, 70: 58000})
			read(r, record.Restored, "slow", map[float64]int64{10: 0, 20: 9000, 70: 34000})
		}, []string{"per lost byte: 3.00", "7 CPU-s in 50 s", "lost 4 packets", "host memory: 7.0", "0.50 of its link (calm: 0.80)"}, ""},
		{"the uploads are told apart, and a longer slot counts in full", lossOfA, func(r *record.Record) {
			endAt70(r, "d")
			r.Storms[0].Link, r.Storms[0].SlotScale, r.Storms[0].Forecast = 320*unit.Kbit, 2, 45*time.Second
			for meter, bytes := range map[record.Meter]int64{record.Uploaded: 9e6, record.Wire: 5e6, record.ToKeepers: 1.5e6, record.HelpersSent: 3e6, record.HelpersRead: 12e6} {
				read(r, meter, "", map[float64]int64{20: 1e6, 70: 1e6 + bytes})
			}
		}, []string{
			"per lost byte: 2.50", "0.20 in shares that were needed, 0.30 more to hosts, 0.15 to keepers, 0.25 to operators, 0.10 unused",
			"sent 1.50 bytes per lost byte, and read 4.00", "at once: 0.45 of the deadline", "33.3% of the bytes",
		}, ""},
		{"the meters stop at the last heal", lossOfA, func(r *record.Record) {
			endAt70(r, "d")
			r.Storms[0].Healed = at(61)
			read(r, record.Wire, "", map[float64]int64{20: 0, 61: 2e6, 70: 5e6})
		}, []string{"per lost byte: 2.00"}, ""},
		{"where the time went", lossOfA, func(r *record.Record) {
			heal(r)
			r.Reports = append(r.Reports, record.Report{Span: span(24, 24), Silent: []string{"a"}})
			r.Rebuilds = []record.Rebuild{
				{Addr: "me:7500", Group: "g", Bytes: 1e5, Made: 2e4, Ordered: at(25), Ended: at(30)},
				{Addr: "md:7500", Group: "g", Bytes: 1e5, Made: 1e5, Ordered: at(30), Fetched: at(53), Written: at(54), Ended: at(60), OnDisk: 3 * time.Second},
				{Addr: "md:7500", Group: "other", Bytes: 5e4, Made: 5e4, Ordered: at(25), Fetched: at(39), Written: at(40), Ended: at(41)},
			}
			r.Work = []record.Work{
				{At: at(20), Addr: "mb:7500"}, {At: at(30), Addr: "mb:7500"},
				{At: at(50), Addr: "mb:7500", Up: 16e3, Shares: 12e3, Helping: 1, AtDisk: 1},
				{At: at(60), Addr: "mb:7500", Up: 24e3, Shares: 20e3, Machine: record.Machine{Busy: 10, DiskReads: 4000}},
			}
		}, []string{
			"limit: 20.0 s for the shares of 1 shelves", "took 2.00 times", "noticed: 4.0;", "first order: 10.0;", "fetched: 33.0;", "written: 34.0;", "seated: 40.0;",
			"sending 0.60, of which 0.50 in shares", "0.25 for the first request, 0.10 for the disk, 0.00 for rebuilders to take more, 0.05 for another",
			"computing: 0.25", "100 reads", "0.70 waiting for helpers, 0.10 for its own disk, 0.20 for its proof",
			"1 of the same shelves made 0.200 more bytes, and 1 of other shelves 0.500", "me:7500 tried from 5.0 to 10.0",
		}, ""},
		{"a storm counts if fetches took twice as long", lossOfA, func(r *record.Record) { serve(r, 2) }, []string{"counts: yes"}, ""},
		{"but no longer, and not with other harm", lossOfA, func(r *record.Record) {
			serve(r, 2.1)
			r.Stores = []record.Store{{Span: span(22, 23), Outcome: failed(record.Busy)}}
			r.Seats = append(r.Seats, group(61, "d e c"))
			read(r, record.Restored, "slow", map[float64]int64{20: 0, 60: 19000})
		}, []string{"counts: no: fetch p99 was over 2 times calm; a restore kept under 0.5 of its link; under 0.25 of the stores were acknowledged; honest hosts were robbed"}, ""},
		{"a storm with few fetches does not count", lossOfA, heal, []string{"counts: no: a p99 of under 200"}, ""},
		{"only hosts that stay must be proved, and a keeper that forgets shortens no wait", lossOfA, func(r *record.Record) {
			heal(r)
			for t, proved := range map[float64]float64{11: 0, 70: 60, 130: -50, 140: 135} {
				s := group(t, "a b c")
				s.Proved = []record.Time{at(0), at(proved), at(50)}
				r.Proofs = append(r.Proofs, s)
			}
		}, []string{"p50 60 s, p99 75 s, longest 90 s (2 waits)"}, ""},
	} {
		r := newStormRecord()
		c.tell(r)
		if err := r.AddTimeline(strings.NewReader(c.timeline)); err != nil {
			t.Fatal(err)
		}
		figures, err := JudgeStorm(r)
		if (err == nil) != (c.fails == "") || err != nil && !strings.Contains(err.Error(), c.fails) {
			t.Errorf("%s: error %v, want %q", c.name, err, c.fails)
		}
		var out strings.Builder
		if figures != nil {
			figures.Print(&out)
		}
		for _, want := range c.want {
			if !strings.Contains(strings.Join(strings.Fields(out.String()), " "), want) {
				t.Errorf("%s: no %q in\n%s", c.name, want, &out)
			}
		}
	}
}
