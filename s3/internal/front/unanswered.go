package front

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"log/slog"
	"os"
	"sync"
	"time"
)

const (
	// The table has unansweredRows, and a PUT may have any of the bucketRows that its digest picks. So it loses its row only to that many later ones, all unanswered.
	unansweredRows, bucketRows = 1 << 16, 16
	// rowSize is that of a PUT's digest, and its date in seconds.
	rowSize = sha256.Size + 8
)

// unanswered is a table of the PUTs that have had no final answer. It is a file, so it outlasts
// a front that dies, and fronts may share it. If it cannot be read or written, it has no PUT.
type unanswered struct {
	mu   *sync.Mutex // keeps two PUTs from taking one empty row
	file func() *os.File
}

// openUnanswered makes the file when it is first needed.
func openUnanswered(path string, log *slog.Logger) unanswered {
	return unanswered{new(sync.Mutex), sync.OnceValue(func() *os.File {
		file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
		if err != nil {
			log.Warn("the dates of unanswered uploads will not outlast this front", "err", err)
			if s, err := newSpool(func() {}); err == nil {
				return s.File
			}
		}
		return file
	})}
}

// find returns where a PUT's row is, and its date. If it has none, that is the row to give it: an empty one, or else the oldest.
func (u unanswered) find(put [sha256.Size]byte) (at, dateS int64, found bool) {
	var bucket [bucketRows * rowSize]byte
	start := int64(binary.BigEndian.Uint32(put[:])%unansweredRows/bucketRows) * int64(len(bucket))
	_, _ = u.file().ReadAt(bucket[:], start) // Rows beyond the file's end are empty.
	for i := range int64(bucketRows) {
		row := bucket[i*rowSize:]
		if s := int64(binary.BigEndian.Uint64(row[sha256.Size:])); bytes.HasPrefix(row, put[:]) {
			return start + i*rowSize, s, true
		} else if i == 0 || s < dateS {
			at, dateS = start+i*rowSize, s
		}
	}
	return at, dateS, false
}

// since returns the date of a PUT, if the table has it.
func (u unanswered) since(put [sha256.Size]byte) (time.Time, bool) {
	_, dateS, found := u.find(put)
	return time.Unix(dateS, 0), found
}

func (u unanswered) add(put [sha256.Size]byte, date time.Time) {
	u.mu.Lock()
	defer u.mu.Unlock()
	at, _, _ := u.find(put)
	_, _ = u.file().WriteAt(binary.BigEndian.AppendUint64(put[:], uint64(date.Unix())), at)
}

func (u unanswered) remove(put [sha256.Size]byte) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if at, _, found := u.find(put); found {
		_, _ = u.file().WriteAt(make([]byte, rowSize), at)
	}
}
