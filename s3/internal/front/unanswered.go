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
	// unansweredRows is so many that the PUTs of a busy front seldom share one. The later of two then takes it.
	unansweredRows = 1 << 16
	// rowSize is that of a PUT's digest, and its date in seconds.
	rowSize = sha256.Size + 8
)

// unanswered is a table of the PUTs that have had no final answer. It is a file, so it outlasts
// a front that dies, and fronts may share it. If it cannot be read or written, it has no PUT.
type unanswered struct {
	file func() *os.File
}

// openUnanswered makes the file when it is first needed.
func openUnanswered(path string, log *slog.Logger) unanswered {
	return unanswered{sync.OnceValue(func() *os.File {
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

func rowOf(put [sha256.Size]byte) int64 {
	return int64(binary.BigEndian.Uint32(put[:])%unansweredRows) * rowSize
}

// since returns the date of a PUT, if the table has it.
func (u unanswered) since(put [sha256.Size]byte) (time.Time, bool) {
	var row [rowSize]byte
	_, err := u.file().ReadAt(row[:], rowOf(put))
	return time.Unix(int64(binary.BigEndian.Uint64(row[sha256.Size:])), 0), err == nil && bytes.HasPrefix(row[:], put[:])
}

func (u unanswered) add(put [sha256.Size]byte, date time.Time) {
	_, _ = u.file().WriteAt(binary.BigEndian.AppendUint64(put[:], uint64(date.Unix())), rowOf(put))
}

func (u unanswered) remove(put [sha256.Size]byte) {
	if _, ok := u.since(put); ok {
		_, _ = u.file().WriteAt(make([]byte, rowSize), rowOf(put))
	}
}
