// Package field is a storm in pieces, for a swarm that already runs on many
// machines. The pieces never talk to each other. They agree on the files because
// those follow from a seed, and each writes a record, to be judged afterwards.
package field

import (
	"bufio"
	"cmp"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/identity"
)

// Event is a line of a record. It has a time, and one of the rest.
type Event struct {
	At      time.Time           `json:"at"`
	Request *Request            `json:"request,omitempty"`
	Restore *Progress           `json:"restore,omitempty"`
	Group   *Group              `json:"group,omitempty"`
	Swarm   *client.SwarmReport `json:"swarm,omitempty"` // with the hosts that are new or have changed
	Proofs  *Proofs             `json:"proofs,omitempty"`
	Usage   *Usage              `json:"usage,omitempty"`
}

// The kinds of request.
const (
	Fetch   = "fetch"
	Store   = "store"
	Restore = "restore"
)

// Request is one that has just ended.
type Request struct {
	Kind  string        `json:"kind"`
	Took  time.Duration `json:"took"`
	Error string        `json:"error,omitempty"`
	Wrong bool          `json:"wrong,omitempty"` // the swarm gave wrong bytes
}

// Progress is how far an operator has come with a restore.
type Progress struct {
	Operator uint64 `json:"operator"`
	Bytes    int64  `json:"bytes"`
}

// Group is what the keepers say of one file, which stands for all in its group.
type Group struct {
	Files  int      `json:"files"`
	Bytes  int64    `json:"bytes"`
	Sample string   `json:"sample"` // its content ID
	K      int      `json:"k"`
	Hosts  []string `json:"hosts"`            // by index
	Unheld []int    `json:"unheld,omitempty"` // the slots that are suspect or lost
}

// Name is what records call a host. The short ID of the logs would not tell
// 10,000 of them apart for sure.
func Name(host identity.ID) string { return hex.EncodeToString(host[:6]) }

// Proofs holds the waits of some slots, by host, each from one passed proof to
// the next.
type Proofs struct {
	Ended map[string][]time.Duration `json:"ended,omitempty"`
	Open  map[string]time.Duration   `json:"open,omitempty"` // the longest so far, of those past a period
}

// Recorder appends events to a record. It is safe for concurrent use.
type Recorder struct {
	mu  sync.Mutex
	w   io.Writer
	err error
}

// NewRecorder returns a recorder that writes each event at once, as its machine
// may be the next to go.
func NewRecorder(w io.Writer) *Recorder { return &Recorder{w: w} }

func (r *Recorder) add(e Event) {
	e.At = time.Now()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.err = cmp.Or(r.err, json.NewEncoder(r.w).Encode(e))
}

// Err returns the first failure to write.
func (r *Recorder) Err() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.err
}

// Read merges records, in order of time.
func Read(paths ...string) (events []Event, err error) {
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		events, err = decode(events, file)
		if file.Close(); err != nil {
			return nil, fmt.Errorf("read %s: %w", path, err)
		}
	}
	slices.SortStableFunc(events, func(a, b Event) int { return a.At.Compare(b.At) })
	return events, nil
}

// decode drops a last line that has no end: the record was copied as it grew.
func decode(events []Event, r io.Reader) ([]Event, error) {
	for lines := bufio.NewReader(r); ; {
		line, err := lines.ReadBytes('\n')
		if err == io.EOF {
			return events, nil
		} else if err != nil {
			return nil, err
		}
		var e Event
		if err := json.Unmarshal(line, &e); err != nil {
			return nil, err
		}
		events = append(events, e)
	}
}
