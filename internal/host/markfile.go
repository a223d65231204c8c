package host

import (
	"bytes"
	"encoding/binary"
	"errors"
	"maps"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/merkle"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

// A witness saves a mark for each store. To replace the state file takes a new file, a rename and two syncs, so what
// has changed since is written in place instead. The mark file has room for two updates, and each write goes over the
// older. A power cut can therefore tear only the update that was not yet acknowledged. journal/marks-in-place.md has the measurements.
const (
	markFile = "mark"
	// markRoom is for one update: its length in four bytes, and then as in the state file. No sector or page has bytes of both.
	markRoom = 64 << 10
)

// markUpdate is all that has changed since a state file was written. It counts only beside that very file.
type markUpdate struct {
	Base    [merkle.HashSize]byte                     `cbor:"1,keyasint"` // that file's checksum
	Number  uint64                                    `cbor:"2,keyasint"` // from 1; an odd one lies in the second room
	Mark    *api.SignedMark                           `cbor:"3,keyasint"`
	Charges map[uint8]identity.Signed[api.ChargePage] `cbor:"4,keyasint,omitempty"`
}

// markWriter writes the updates of a state file that this process has itself made durable. After an error it must not be used again.
type markWriter struct {
	fs      disk.FS
	rest    []byte // see [state.withoutMark]
	charges map[uint8]identity.Signed[api.ChargePage]
	latest  markUpdate
}

func newMarkWriter(fsys disk.FS, saved state, file []byte) *markWriter {
	return &markWriter{fs: fsys, rest: saved.withoutMark(), charges: saved.Charges, latest: markUpdate{Base: [merkle.HashSize]byte(file), Mark: saved.Mark}}
}

// withoutMark encodes what no [markUpdate] has.
func (r state) withoutMark() []byte {
	r.Mark, r.Charges = nil, nil
	return codec.MustMarshal(r)
}

func samePage(a, b identity.Signed[api.ChargePage]) bool {
	return bytes.Equal(a.Body, b.Body) && bytes.Equal(a.Cert, b.Cert)
}

var errNoUpdate = errors.New("too much has changed")

// write returns nil once the two files together have a state.
func (w *markWriter) write(now state) error {
	next := w.latest
	next.Mark, next.Charges = now.Mark, maps.Clone(now.Charges)
	maps.DeleteFunc(next.Charges, func(number uint8, page identity.Signed[api.ChargePage]) bool {
		return samePage(page, w.charges[number])
	})
	if !bytes.Equal(now.withoutMark(), w.rest) {
		return errNoUpdate
	} else if next.Mark == w.latest.Mark && maps.EqualFunc(next.Charges, w.latest.Charges, samePage) {
		return nil
	}
	next.Number++
	summed := withChecksum(next)
	data := append(binary.LittleEndian.AppendUint32(nil, uint32(len(summed))), summed...)
	if len(data) > markRoom {
		return errNoUpdate
	}
	open := w.fs.Open
	if next.Number == 1 { // The state file has all that earlier updates had.
		open = w.fs.Create
	}
	f, err := open(markFile)
	if err != nil {
		return err
	}
	if _, err = f.WriteAt(data, int64(next.Number%2)*markRoom); err == nil {
		err = f.Sync()
	}
	if err = errors.Join(err, f.Close()); err == nil && next.Number == 1 {
		err = w.fs.Sync()
	}
	w.latest = next
	return err
}

// applyMarkFile gives a state that was read from a file the latest whole update of that file, if there is one.
func (r *state) applyMarkFile(fsys disk.FS, file []byte) error {
	data, err := disk.ReadFile(fsys, markFile, 2*markRoom)
	if err != nil && !disk.IsMissing(err) {
		return err
	}
	var latest markUpdate
	for ; len(data) > 4; data = data[min(len(data), markRoom):] {
		var update markUpdate
		summed := data[4:][:min(binary.LittleEndian.Uint32(data), uint32(len(data)-4))]
		if decodeWithChecksum(summed, &update) == nil && bytes.HasPrefix(file, update.Base[:]) && update.Number > latest.Number {
			latest = update
		}
	}
	if latest.Number > 0 {
		all := map[uint8]identity.Signed[api.ChargePage]{}
		maps.Copy(all, r.Charges)
		maps.Copy(all, latest.Charges)
		r.Mark, r.Charges = latest.Mark, all
	}
	return nil
}
