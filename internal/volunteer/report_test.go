package volunteer

import (
	"encoding/json"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/host"
	"github.com/ferrowood/holdfast/internal/wire"
)

func TestWhatTheOwnerIsTold(t *testing.T) {
	running, leaving := Report{Running: new(host.Status)}, Report{Running: new(host.Status), Leaving: true, Shelves: 2}
	for want, c := range map[string]struct {
		Report
		account wire.Account
		err     error
	}{
		"wrong bytes 2 times lately, and is banned at 3":  {running, wire.Account{Standing: wire.Good, Conduct: wire.Conduct{Strikes: 2, BanAt: 3}}, nil},
		"readers 1 time lately, and loses its shelves at": {running, wire.Account{Standing: wire.Slow, Conduct: wire.Conduct{Convictions: 1, DismissAt: 3}}, nil},
		"admin will decide whether it is banned":          {running, wire.Account{Standing: wire.Slow, Conduct: wire.Conduct{Strikes: 4, BanAt: 3}}, nil},
		"banned: it gave wrong bytes 3 times":             {running, wire.Account{Standing: wire.Banned, Conduct: wire.Conduct{Strikes: 3}}, nil},
		"gone: it did not answer for 5m":                  {running, wire.Account{Standing: wire.Gone, Grace: 5 * time.Minute, Sure: true, Conduct: wire.Conduct{DismissAt: 3}}, nil},
		"a keeper has just reached it":                    {Report{Running: &host.Status{PingedAt: time.Now()}}, wire.Account{Standing: wire.Silent}, nil},
		"silent: the keepers cannot reach it":             {running, wire.Account{Standing: wire.Silent}, nil},
		"1.5GB used of 1GB":                               {Report{Used: 15e8, Space: 1e9}, wire.Account{}, nil},

		"Keep it running: 2 shelves have yet to move":  {leaving, wire.Account{Seats: 2, Sure: true}, nil},
		"Keep it running: 1 shelf has moved to hosts":  {leaving, wire.Account{Needed: 1, Sure: true}, nil},
		"Keep it running: the keepers are catching up": {leaving, wire.Account{}, nil},
		"Keep it running: no keeper":                   {leaving, wire.Account{}, errors.New("no keeper")},
		// Keepers that have lost their disks do not know it either.
		"Keep it running: it has not joined":   {leaving, wire.Account{}, wire.Errorf(wire.NotFound, "")},
		"2 shelves have yet to be handed over": {leaving, wire.Account{Sure: true}, nil},
		"1 shelf cannot be handed over: abc-3": {Report{Running: &host.Status{Stuck: 1}, Leaving: true, Shelves: 1, NotHandedOver: []string{"abc-3"}}, wire.Account{Sure: true}, nil},
		"It is safe to switch off":             {Report{Running: new(host.Status), Leaving: true}, wire.Account{Sure: true}, nil},
	} {
		c.conclude(c.account, c.err)
		if got := c.Describe(time.Now()); !strings.Contains(got, want) || c.Safe != strings.Contains(want, "safe") {
			t.Errorf("want %q; safe is %v, and it says:\n%s", want, c.Safe, got)
		}
	}
}

// FuzzStatus puts into words whatever comes from a host's socket.
func FuzzStatus(f *testing.F) {
	seed, _ := json.Marshal(host.Status{})
	f.Add(seed)
	f.Fuzz(func(t *testing.T, text []byte) {
		r := Report{Running: new(host.Status)}
		if json.Unmarshal(text, r.Running) != nil {
			return
		}
		if r.conclude(wire.Account{}, errors.New("no keeper")); r.Describe(time.Now()) == "" || r.Safe {
			t.Errorf("with no keeper's word, %+v is described as %q", r, r.Describe(time.Now()))
		}
	})
}
