package volunteer

import (
	"encoding/json"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/host"
	"github.com/ferrowood/holdfast/internal/rpc"
)

func TestWhatTheOwnerIsTold(t *testing.T) {
	running, leaving := Report{Running: new(host.Status)}, Report{Running: new(host.Status), Leaving: true, Shelves: 2}
	for want, c := range map[string]struct {
		Report
		account api.Account
		err     error
	}{
		"wrong bytes 2 times lately, and is banned at 3":  {running, api.Account{Standing: api.Good, Conduct: api.Conduct{Lies: 2, BanAt: 3}}, nil},
		"readers 1 time lately, and loses its shelves at": {running, api.Account{Standing: api.Slow, Conduct: api.Conduct{FailedReads: 1, DismissAt: 3}}, nil},
		"admin will decide whether it is banned":          {running, api.Account{Standing: api.Slow, Conduct: api.Conduct{Lies: 4, BanAt: 3}}, nil},
		"banned: it gave wrong bytes 3 times":             {running, api.Account{Standing: api.Banned, Conduct: api.Conduct{Lies: 3}}, nil},
		"gone: it did not answer for 5m":                  {running, api.Account{Standing: api.Gone, Grace: 5 * time.Minute, Complete: true, Conduct: api.Conduct{DismissAt: 3}}, nil},
		"it may start afresh within 1h":                   {running, api.Account{Standing: api.Gone, Complete: true, Conduct: api.Conduct{FailedReads: 2, DismissAt: 3, ShutOutFor: time.Hour}}, nil},
		"a keeper has just reached it":                    {Report{Running: &host.Status{PingedAt: time.Now()}}, api.Account{Standing: api.Silent}, nil},
		"silent: the keepers cannot reach it":             {running, api.Account{Standing: api.Silent}, nil},
		"with its trash it takes 500MB more than --space": {Report{Used: 15e8, Trash: 1e9, Space: 1e9}, api.Account{}, nil},
		"1.5GB used of 1GB":                               {Report{Used: 15e8, Space: 1e9}, api.Account{}, nil},

		"Keep it running: 2 shelves have yet to move":  {leaving, api.Account{Seats: 2, Complete: true}, nil},
		"Keep it running: 1 shelf has moved to hosts":  {leaving, api.Account{Needed: 1, Complete: true}, nil},
		"Keep it running: the keepers are catching up": {leaving, api.Account{}, nil},
		"Keep it running: no keeper":                   {leaving, api.Account{}, errors.New("no keeper")},
		// Keepers that have lost their disks do not know it either.
		"Keep it running: it has not joined":                      {leaving, api.Account{}, rpc.Errorf(rpc.NotFound, "")},
		"Keep it running: it has not joined the swarm":            {Report{Leaving: true, Trash: 4096}, api.Account{}, rpc.Errorf(rpc.NotFound, "")},
		"It is safe to switch off: the swarm":                     {Report{Leaving: true}, api.Account{}, rpc.Errorf(rpc.NotFound, "")},
		"2 shelves have yet to be handed over":                    {leaving, api.Account{Complete: true}, nil},
		"1 shelf cannot be handed over: abc-3":                    {Report{Running: &host.Status{Stuck: 1}, Leaving: true, Shelves: 1, NotHandedOver: []string{"abc-3"}}, api.Account{Complete: true}, nil},
		"1 shelf cannot be opened, and so not handed over: abc-3": {Report{Running: new(host.Status), Leaving: true, Shelves: 1, Unreadable: []string{"abc-3"}}, api.Account{Complete: true}, nil},
		"1 shelf is among the last of a group":                    {Report{Running: new(host.Status), Leaving: true, Shelves: 1}, api.Account{Complete: true, Stranded: 1}, nil},
		"1 shelf cannot be handed over: def-3":                    {Report{Running: &host.Status{Stuck: 1}, Leaving: true, Shelves: 1, NotHandedOver: []string{"def-3"}}, api.Account{Needed: 1, Complete: true}, nil},
		"It is safe to switch off: the swarm needs":               {leaving, api.Account{Standing: api.Leaving, Complete: true, Superseded: 2}, nil},
		"Keep it running: 2 shelves have yet to be handed":        {leaving, api.Account{Complete: true, Superseded: 1}, nil},
		"It is safe to switch off":                                {Report{Running: new(host.Status), Leaving: true}, api.Account{Standing: api.Leaving, Complete: true}, nil},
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
		if r.conclude(api.Account{}, errors.New("no keeper")); r.Describe(time.Now()) == "" || r.Safe {
			t.Errorf("with no keeper's word, %+v is described as %q", r, r.Describe(time.Now()))
		}
	})
}
