// Package seatstest makes group records for tests.
package seatstest

import (
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
)

// Code is that of the groups made here.
var Code, _ = erasure.NewCode(erasure.ReedSolomon, 8, 24)

// Sealed returns a group of three files, on hosts 1 to 24.
func Sealed(id byte) *group.Record {
	rec := &group.Record{ID: group.ID{id}, Code: Code, Version: 5, Stage: group.Indexed, Contents: group.Contents{Files: 3, Span: 3 << 20}}
	for i := range Code.N {
		rec.Seats = append(rec.Seats, group.Seat{Host: group.HostNum(i + 1)})
	}
	return rec
}
