package catalog

import (
	"bufio"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"iter"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

// saved is a copy of the mirror on disk, from which a keeper that starts without a
// quorum gives hints. It is a log of changes to etcd's keys, in which the last change
// to a key wins, and it is rewritten whenever it has doubled.
//
// The log is read up to the last whole batch before its first damaged record. So a crash,
// a full disk or a bad sector leaves an older copy, which the next load from etcd brings up to date.
type saved struct {
	fs disk.FS

	mu      sync.Mutex
	pending batch

	// The rest is for the one goroutine that calls flush.
	unwritten batch // what a flush that failed had taken
	end       int64 // of the last whole batch
	named     bool  // the folder has been synced since the file got its name
	live      int64 // the bytes that a rewrite would have kept, when last counted
}

// batch is changes that have yet to be written. It has one for each key, so it
// stays small while the disk fails.
type batch struct {
	reset   bool // all keys but those of groups go first
	changes map[string]change
}

func (b batch) empty() bool { return !b.reset && len(b.changes) == 0 }

// savedRecord follows its length and checksum in the log. One with no key is a reset.
type savedRecord struct {
	Key      []byte `cbor:"1,keyasint"`
	Revision int64  `cbor:"2,keyasint"`
	Value    []byte `cbor:"3,keyasint"`
	More     bool   `cbor:"4,keyasint,omitempty"` // of its batch follows
}

func (r savedRecord) change() change {
	return change{key: string(r.Key), value: r.Value, revision: r.Revision}
}

const (
	savedFile    = "mirror"
	recordHeader = 4 + 4
	// maxRecord is well over the largest value that etcd takes.
	maxRecord = 16 << 20
	// minRewrite keeps a small log from being rewritten every few seconds.
	minRewrite = 1 << 20
	// While each flush has busyBatch changes, as after a lost catalog, the log may grow to busyGrowth
	// times its size. To rewrite a million groups takes 15 s of a core that the keeper then needs.
	busyBatch, busyGrowth = 1000, 8
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	errDamaged = errors.New("a record is damaged or cut short")
)

// openSaved returns the copy in a folder, and as much of the mirror as it can read.
func openSaved(fs disk.FS, log *slog.Logger) (*saved, *state) {
	s, mirror := &saved{fs: fs}, newState()
	end, err := s.eachLive(func(ch change, size int64) error {
		mirror.take(ch, &news{}, log)
		s.live += size
		return nil
	})
	if s.end = end; err != nil && !disk.IsMissing(err) {
		log.Error("the saved catalog cannot be read; it will be copied from etcd again", "err", err)
		return &saved{fs: fs}, newState()
	}
	return s, mirror
}

// save takes in changes to the mirror. Who is alive is not saved: that is no use
// after a restart.
func (s *saved) save(changes []change) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pending.add(false, slices.Values(changes))
}

// replace starts the copy afresh, but for its groups. Those are too many to
// write again, so they stay unless changes say otherwise.
func (s *saved) replace(changes []change) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pending.add(true, slices.Values(changes))
}

func (b *batch) add(reset bool, changes iter.Seq[change]) {
	if reset {
		b.reset = true
		keepOnlyGroups(b.changes)
	}
	if b.changes == nil {
		b.changes = map[string]change{}
	}
	for ch := range changes {
		if kind, _ := ch.split(); kind != kindKeeper && kind != "" {
			b.changes[ch.key] = ch
		}
	}
}

func keepOnlyGroups[V any](byKey map[string]V) {
	maps.DeleteFunc(byKey, func(key string, _ V) bool { return !strings.HasPrefix(key, kindGroup) })
}

// flush writes and syncs the changes so far, once syncFirst has made what they rest on outlast a crash.
// If either fails, the next call writes them again.
func (s *saved) flush(syncFirst func() error) error {
	s.mu.Lock()
	taken := s.pending
	s.pending = batch{}
	s.mu.Unlock()
	s.unwritten.add(taken.reset, maps.Values(taken.changes))
	if err := syncFirst(); err != nil {
		return err
	}
	growth := int64(2)
	if len(s.unwritten.changes) >= busyBatch {
		growth = busyGrowth
	}
	if err := s.writeBatch(); err != nil || s.end < max(growth*s.live, minRewrite) {
		return err
	}
	return s.rewrite()
}

// writeBatch appends s.unwritten to the log, and empties it.
func (s *saved) writeBatch() error {
	b := s.unwritten
	if b.empty() {
		return nil
	}
	f, err := s.fs.Open(savedFile)
	if disk.IsMissing(err) {
		s.end, s.named = 0, false
		f, err = s.fs.Create(savedFile)
	}
	if err != nil {
		return err
	}
	defer f.Close()
	// Or records beyond a damaged one could be read after newer ones.
	if err := f.Truncate(s.end); err != nil {
		return err
	}
	w, size := bufio.NewWriter(io.NewOffsetWriter(f, s.end)), 0
	keys := slices.Sorted(maps.Keys(b.changes))
	if b.reset {
		keys = slices.Insert(keys, 0, "")
	}
	for i, key := range keys {
		n, _ := w.Write(encodeInBatch(b.changes[key], i < len(keys)-1)) // Flush returns any error.
		size += n
	}
	if err = errors.Join(w.Flush(), f.Sync()); err == nil && !s.named {
		err = s.fs.Sync()
	}
	if err == nil {
		s.end, s.named, s.unwritten = s.end+int64(size), true, batch{}
	}
	return err
}

// rewrite replaces the log by one with a record for each key.
func (s *saved) rewrite() error {
	var size int64
	err := disk.Replace(s.fs, savedFile, func(f disk.File) error {
		w := bufio.NewWriter(io.NewOffsetWriter(f, 0))
		_, err := s.eachLive(func(ch change, _ int64) error {
			n, err := w.Write(encodeRecord(ch))
			size += int64(n)
			return err
		})
		return errors.Join(err, w.Flush())
	})
	if err == nil || errors.Is(err, disk.ErrUnsynced) { // The new file has the name.
		s.end, s.named = size, err == nil
	}
	s.live = s.end // After a failure too, so that a full disk is not tried at every flush.
	return err
}

// eachLive visits the last record of each key that has a value, in the order of the
// keys. It returns where the whole batches end.
func (s *saved) eachLive(visit func(ch change, size int64) error) (end int64, _ error) {
	f, err := s.fs.Open(savedFile)
	if err != nil {
		return 0, err
	}
	defer f.Close()
	type extent struct { // The values of a million groups would not fit in memory twice.
		key          string
		deleted      bool
		offset, size int64
	}
	var unfinished []extent
	last := map[string]extent{}
	for r, offset := bufio.NewReader(io.NewSectionReader(f, 0, 1<<62)), int64(0); ; {
		record, size, err := readRecord(r)
		if errors.Is(err, errDamaged) {
			break
		} else if err != nil {
			return 0, err
		}
		ch := record.change()
		unfinished = append(unfinished, extent{ch.key, ch.deleted(), offset, size})
		if offset += size; record.More {
			continue
		}
		for _, e := range unfinished {
			switch {
			case e.key == "":
				keepOnlyGroups(last)
			case e.deleted:
				delete(last, e.key)
			default:
				last[e.key] = e
			}
		}
		unfinished, end = unfinished[:0], offset
	}
	for _, key := range slices.Sorted(maps.Keys(last)) {
		record, size, err := readRecord(io.NewSectionReader(f, last[key].offset, last[key].size))
		if err == nil {
			err = visit(record.change(), size)
		}
		if err != nil {
			return 0, err
		}
	}
	return end, nil
}

// encodeRecord returns a change as a batch of its own.
func encodeRecord(ch change) []byte { return encodeInBatch(ch, false) }

func encodeInBatch(ch change, more bool) []byte {
	body := codec.MustMarshal(savedRecord{Key: []byte(ch.key), Revision: ch.revision, Value: ch.value, More: more})
	record := binary.LittleEndian.AppendUint32(make([]byte, 0, recordHeader+len(body)), uint32(len(body)))
	return append(binary.LittleEndian.AppendUint32(record, crc32.Checksum(body, castagnoli)), body...)
}

// readRecord returns [errDamaged] at the end of the log too.
func readRecord(r io.Reader) (record savedRecord, length int64, _ error) {
	fill := func(p []byte) error {
		_, err := io.ReadFull(r, p)
		if err == io.EOF || err == io.ErrUnexpectedEOF {
			return errDamaged
		}
		return err
	}
	var header [recordHeader]byte
	if err := fill(header[:]); err != nil {
		return record, 0, err
	}
	size, sum := binary.LittleEndian.Uint32(header[:]), binary.LittleEndian.Uint32(header[4:])
	if size > maxRecord {
		return record, 0, errDamaged
	}
	body := make([]byte, size)
	if err := fill(body); err != nil {
		return record, 0, err
	} else if crc32.Checksum(body, castagnoli) != sum || codec.Unmarshal(body, &record) != nil {
		return record, 0, errDamaged
	}
	return record, recordHeader + int64(size), nil
}
