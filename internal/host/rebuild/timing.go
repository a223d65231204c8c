package rebuild

import (
	"io"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/gather"
)

// maxTimings is how many ended rebuilds are remembered: several seconds' worth of the smallest.
const maxTimings = 32

// Timing is where one rebuild's time went. A step that it has not reached has the zero time.
type Timing struct {
	Group   group.ID  `json:"group"`
	Index   int       `json:"index"`
	Bytes   int64     `json:"bytes"` // of the shelf's slots
	Made    int64     `json:"bytes_made"`
	Extra   bool      `json:"extra,omitempty"` // it yields to other rebuilds
	Ordered time.Time `json:"ordered"`
	Fetched time.Time `json:"fetched,omitzero"` // its last block was made
	Written time.Time `json:"written,omitzero"` // the shelf was synced and sealed
	Ended   time.Time `json:"ended,omitzero"`   // a keeper seated it, or called it off
	// OnDisk is the seconds for which it waited for this host's disk. Helpers went on sending what it had asked for.
	OnDisk float64 `json:"seconds_on_disk"`
}

// Timings returns those of the latest rebuilds, ended or not, in the order of their orders.
func (r *Rebuilder) Timings() []Timing {
	r.mu.Lock()
	defer r.mu.Unlock()
	timings := slices.Clone(r.timings)
	for _, j := range r.jobs {
		timings = append(timings, j.timed())
	}
	slices.SortFunc(timings, func(a, b Timing) int { return a.Ordered.Compare(b.Ordered) })
	return timings
}

// remember keeps the timing of a job that has been ended. The caller holds r.mu.
func (r *Rebuilder) remember(j *job) {
	t := j.timed()
	t.Ended = time.Now()
	r.timings = append(r.timings[max(len(r.timings)+1-maxTimings, 0):], t)
}

func (j *job) timed() Timing {
	j.mu.Lock()
	defer j.mu.Unlock()
	t := j.timing
	t.Made, t.OnDisk = min(j.bytes.Load(), j.span), time.Duration(j.onDisk.Load()).Seconds()
	return t
}

// noteWritten records that the shelf has just been sealed.
func (j *job) noteWritten(fetched time.Time) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.timing.Fetched, j.timing.Written = fetched, time.Now()
}

// noteOnDisk counts the time since then as spent on the disk.
func (j *job) noteOnDisk(since time.Time) { j.onDisk.Add(int64(time.Since(since))) }

// timedShelf tells a job how long its writes take, apart from the waits for blocks. One goroutine uses it.
type timedShelf struct {
	gather.Shelf
	job     *job
	fetched time.Time // when the latest slot had its last block
}

func (s *timedShelf) Restore(place group.Place, head slot.Head, write func(io.Writer) error) error {
	since := time.Now()
	defer func() { s.job.noteOnDisk(since) }()
	return s.Shelf.Restore(place, head, func(body io.Writer) error {
		s.job.noteOnDisk(since)
		err := write(timedWriter{body, s.job})
		since = time.Now()
		s.fetched = since
		return err
	})
}

type timedWriter struct {
	io.Writer
	job *job
}

func (w timedWriter) Write(p []byte) (int, error) {
	defer w.job.noteOnDisk(time.Now())
	return w.Writer.Write(p)
}
