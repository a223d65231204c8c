package scale

import (
	"encoding/hex"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/host/shelf"
)

// slowRebuilds has the rebuild of a made-up shelf take half of a move on average, about as long as one of 250 MB does, with its files
// at even intervals. Otherwise a storm would be over before its moves had filled the keepers' budgets. It sets inStorm at the first.
func slowRebuilds(d *memDisk, set identity.Set, files int, inStorm *atomic.Bool) {
	type pace struct {
		began   time.Time
		perFile time.Duration
	}
	var paces sync.Map
	span, marker := slot.Entry{Code: set.Code, Size: fileSize}.Layout().Span(), hex.EncodeToString([]byte(madeUp))+"-"
	d.beforeWrite = func(name string, offset int64) {
		if offset < shelf.SlotsAt || !strings.Contains(name, marker) {
			return
		}
		inStorm.Store(true)
		move := set.Deadline.Move()
		known, _ := paces.LoadOrStore(name, pace{time.Now(), (move/4 + rand.N(move/2)) / time.Duration(files)})
		p := known.(pace)
		time.Sleep(time.Until(p.began.Add(p.perFile * time.Duration(1+(offset-shelf.SlotsAt)/span))))
	}
}

// isSlow reports whether a host is the one in a hundred that answers late in a storm.
func isSlow(host int) bool { return host%100 == 99 }

// slowAnswer is 7 s by default: over a beat, after which a full budget ends a call, but not yet silence.
func slowAnswer(d settings.Deadline) time.Duration { return d.Beat() * 7 / 5 }

// slowListener delays every answer while slow is set, but no handshake.
type slowListener struct {
	net.Listener
	delay time.Duration
	slow  *atomic.Bool
}

func (l slowListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &slowConn{Conn: conn, listener: l}, nil
}

type slowConn struct {
	net.Conn
	listener slowListener
	asked    atomic.Bool  // it has read since it last wrote
	answers  atomic.Int64 // of which the first is the handshake's
}

func (c *slowConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > 0 {
		c.asked.Store(true)
	}
	return n, err
}

func (c *slowConn) Write(p []byte) (int, error) {
	if c.asked.Swap(false) && c.answers.Add(1) > 1 && c.listener.slow.Load() {
		time.Sleep(c.listener.delay)
	}
	return c.Conn.Write(p)
}
