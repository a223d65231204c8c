package front

import (
	"context"
	"log/slog"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/versity/versitygw/s3err"

	"github.com/ferrowood/holdfast/internal/secrets"
)

func ampleDisk() (int64, error) { return 1 << 40, nil }

func spoolingFront() (*front, *upload) {
	search := secrets.NewSearch("")
	return &front{life: context.Background(), log: slog.New(slog.DiscardHandler), room: tempRoom{free: ampleDisk}},
		&upload{parts: map[int32]*part{}, spooled: map[int32]*part{}, partSearch: partSearch{search: search}}
}

func (f *front) receiveText(u *upload, number int32) (*part, error) {
	b, err := newBody(strings.NewReader("text"), 4, "", checksum{})
	if err != nil {
		return nil, err
	}
	return f.receivePart(u, number, b)
}

func TestPartsThatComeEarlyLeaveRoomForTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, u := spoolingFront()
		giveBack, _ := f.room.spool(maxSpooledEarly, false)
		began := time.Now()
		_, err := f.receiveText(u, 2)
		if refusal, _ := err.(s3err.APIError); refusal.HTTPStatusCode != http.StatusServiceUnavailable || time.Since(began) != maxPartWait {
			t.Errorf("an early part got %v after %v", err, time.Since(began))
		}
		time.AfterFunc(time.Second, giveBack)
		for number, wait := range []time.Duration{0, time.Second} {
			began = time.Now()
			p, err := f.receiveText(u, int32(number+1))
			if err != nil || time.Since(began) != wait {
				t.Fatalf("part %d got %v after %v", number+1, err, time.Since(began))
			}
			u.keep(1, p)
		}
		f.uploads.add(u)
		time.Sleep(uploadTimeout + time.Second)
		if f.uploads.add(&upload{}); f.room.spooled != 0 {
			t.Errorf("a part that was replaced, and one that was abandoned, still take %d bytes", f.room.spooled)
		}
	})
}

func TestAPartWaitsOnlyForEarlierOnesThatAreArrivingAndNotForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, u := spoolingFront()
		wantWait := func(want time.Duration) {
			t.Helper()
			began := time.Now()
			if err := u.awaitEarlierParts(2, new(part)); err != nil || time.Since(began) != want {
				t.Errorf("%v after %v, want %v", err, time.Since(began), want)
			}
		}
		u.noteArriving(3)
		wantWait(0)
		arrived := u.noteArriving(1)
		wantWait(maxPartWait)
		time.AfterFunc(time.Second, arrived)
		wantWait(time.Second)
	})
}

func TestTheSearchPassesOverMissingNumbersOnlyOnceRoomRunsOut(t *testing.T) {
	f, u := spoolingFront()
	u.search.With(secrets.NewOwn([32]byte{1, 2, 3}, strings.Repeat("s3", 20)))
	defer u.dropParts()
	const last = 2*maxBehindDoubted/leastSpooled + 5
	for number := int32(1); number <= last; number += 2 {
		b, err := newBody(strings.NewReader(strings.Repeat("\x01", 600)), 600, "", checksum{})
		if err != nil {
			t.Fatal(err)
		}
		p, err := b.spool(func() {})
		if err != nil {
			t.Fatal(err)
		}
		p.isTended = true // So it is not stored.
		u.keep(number, p)
		if err := f.searchOn(u); err != nil || u.isCleared(1) {
			t.Fatalf("after part %d the first is cleared: %v", number, err)
		}
	}
	arrived := u.noteArriving(4)
	if err := f.makeRoom(u); err != nil || !u.isCleared(1) || u.isCleared(3) {
		t.Errorf("with part 4 on its way, %d have been searched: %v", u.searched, err)
	}
	arrived()
	if err := f.makeRoom(u); err != nil || !u.isCleared(last-2) || u.isCleared(last) {
		t.Errorf("%d of %d have been searched: %v", u.searched, last, err)
	}
}

// B5591.
func TestPartsThatComeEarlyDoNotFillASmallDisk(t *testing.T) {
	const disk, part = 2 << 30, 64 << 20
	for _, together := range []bool{false, true} { // Parts that arrive together have their room before any is written.
		var taken, written int64
		room := tempRoom{free: func() (int64, error) { return disk - written, nil }}
		for giveBack, _ := room.spool(part, false); giveBack != nil; giveBack, _ = room.spool(part, false) {
			if taken += part; !together {
				written = taken
			}
		}
		if next, _ := room.spool(part, true); taken > disk/2 || taken < disk/3-part || next == nil {
			t.Errorf("early parts take %d of %d bytes (together: %v); the next has room: %v", taken, int64(disk), together, next != nil)
		}
	}
}
