package record

import (
	"bufio"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
)

// Name shortens an ID for the record.
func Name(id []byte) string { return hex.EncodeToString(id[:min(len(id), 6)]) }

// Writer appends events to a file. It is safe for concurrent use.
type Writer struct {
	mu   sync.Mutex
	file *os.File
	err  error
}

// Append opens a record's file, keeping what an earlier process wrote to it.
func Append(path string) (*Writer, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	// A power cut may have left half a line.
	_, err = file.WriteString("\n")
	return &Writer{file: file, err: err}, nil
}

// Write appends one line. Close reports an error, as it spoils the whole record.
func (w *Writer) Write(events Record) {
	line, err := json.Marshal(events)
	w.mu.Lock()
	defer w.mu.Unlock()
	if err == nil {
		_, err = w.file.Write(append(line, '\n'))
	}
	if w.err == nil {
		w.err = err
	}
}

// Sync makes what was written outlast a power cut.
func (w *Writer) Sync() error { return w.file.Sync() }

// Close reports the first error in writing.
func (w *Writer) Close() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return errors.Join(w.err, w.file.Close())
}

// Read joins the records in some files. It skips, and counts, torn lines.
func Read(paths ...string) (all *Record, torn int, err error) {
	all = new(Record)
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return nil, 0, err
		}
		n, err := all.read(file)
		file.Close()
		if err != nil {
			return nil, 0, fmt.Errorf("read %s: %w", path, err)
		}
		torn += n
	}
	return all, torn, nil
}

// maxLine has room for a first sweep of a million slots.
const maxLine = 128 << 20

func (r *Record) read(from io.Reader) (torn int, err error) {
	lines := bufio.NewScanner(from)
	lines.Buffer(nil, maxLine)
	for lines.Scan() {
		var events Record
		if len(lines.Bytes()) == 0 {
			continue
		} else if json.Unmarshal(lines.Bytes(), &events) != nil {
			torn++
			continue
		}
		r.add(events)
	}
	return torn, lines.Err()
}

func (r *Record) add(e Record) {
	r.Runs = append(r.Runs, e.Runs...)
	r.NameWrites = append(r.NameWrites, e.NameWrites...)
	r.NameReads = append(r.NameReads, e.NameReads...)
	r.Nodes = append(r.Nodes, e.Nodes...)
	r.Faults = append(r.Faults, e.Faults...)
	r.Stores = append(r.Stores, e.Stores...)
	r.Fetches = append(r.Fetches, e.Fetches...)
	r.Probes = append(r.Probes, e.Probes...)
	r.Sweeps = append(r.Sweeps, e.Sweeps...)
	r.Lies = append(r.Lies, e.Lies...)
	r.Asks = append(r.Asks, e.Asks...)
	r.Seats = append(r.Seats, e.Seats...)
	r.Swaps = append(r.Swaps, e.Swaps...)
	r.Orders = append(r.Orders, e.Orders...)
	r.Starts = append(r.Starts, e.Starts...)
	r.Reports = append(r.Reports, e.Reports...)
	r.Memory = append(r.Memory, e.Memory...)
	r.Delays = append(r.Delays, e.Delays...)
	r.Storms = append(r.Storms, e.Storms...)
	r.Readings = append(r.Readings, e.Readings...)
	r.Inspections = append(r.Inspections, e.Inspections...)
	r.Proofs = append(r.Proofs, e.Proofs...)
	r.Usage = append(r.Usage, e.Usage...)
	r.Work = append(r.Work, e.Work...)
	r.Rebuilds = append(r.Rebuilds, e.Rebuilds...)
}
