package recent

import (
	"testing"
	"time"
	"unsafe"
)

// B313: a proof from before the clock was set back kept its date, which was later than that of any since.
func TestATimeIsDatedByTheClockAsItIsNow(t *testing.T) {
	// Only a clock that is set parts a time's date from its monotonic reading, so this changes
	// the date by hand. Its seconds begin at bit 30 of the first word.
	then := time.Now()
	ahead := then
	*(*uint64)(unsafe.Pointer(&ahead)) += 3600 << 30
	if ahead.Unix() != then.Unix()+3600 || ahead.Sub(then) != 0 {
		t.Fatal("the layout of time.Time has changed")
	}
	r := Times[int]{new: map[int]time.Time{1: ahead}}
	if got := r.Get(1); got.Unix() > time.Now().Unix()+1 || got.Sub(then) != 0 {
		t.Errorf("what happened at %v is dated %v", then, got)
	}
	if !r.Get(2).IsZero() {
		t.Error("what never happened has a date")
	}
}
