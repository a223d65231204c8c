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

func spoolingFront() (*front, *upload) {
	search := secrets.NewSearch("")
	return &front{life: context.Background(), log: slog.New(slog.DiscardHandler)},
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
		giveBack, _ := f.spoolRoom.take(maxSpooledEarly, false)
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
		if f.uploads.add(&upload{}); f.spoolRoom.used != 0 {
			t.Errorf("a part that was replaced, and one that was abandoned, still take %d bytes", f.spoolRoom.used)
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
