// Package dns keeps a name server that has stopped answering from delaying every lookup.
//
// Go's resolver asks the servers in order, waits five seconds for each, and remembers nothing. With the first one dead,
// no call to a name would ever succeed if its timeout is shorter, as those between members are. Some of those
// are etcd's, whose dialer cannot be replaced, so this works beneath the resolver that the whole process uses.
// See journal/keepers-and-their-names.md.
package dns

import (
	"context"
	"net"
	"sync"
	"time"
)

// headStart is how long a silent server has before the next is asked. A dial in a quorum has at least 400 ms.
const headStart = 50 * time.Millisecond

// SkipSilentServers changes [net.DefaultResolver], and must be called before that is used.
// It has no effect where the system's own resolver is used, as on macOS and Windows.
func SkipSilentServers() { net.DefaultResolver.Dial = new(servers).dial }

// servers are the name servers that the resolver has tried to ask.
type servers struct {
	mu     sync.Mutex
	silent map[string]bool // by address: whether its last query went unanswered
}

// dial has a silent server's query fail early, unless all are silent.
func (s *servers) dial(ctx context.Context, network, server string) (net.Conn, error) {
	hurried := s.hasBetterThan(server) // Even if the caller has given up, since that is how the next server becomes known.
	conn, err := new(net.Dialer).DialContext(ctx, network, server)
	if udp, ok := conn.(*net.UDPConn); ok {
		return &query{UDPConn: udp, hurried: hurried, note: func(silent bool) { s.note(server, silent) }}, nil
	}
	return conn, err
}

func (s *servers) hasBetterThan(server string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.silent == nil {
		s.silent = map[string]bool{}
	}
	if !s.silent[server] {
		s.silent[server] = false
		return false
	}
	for _, silent := range s.silent {
		if !silent {
			return true
		}
	}
	return false
}

func (s *servers) note(server string, silent bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.silent[server] = silent
}

// query is the socket of one question to one server.
type query struct {
	*net.UDPConn
	hurried  bool
	note     func(silent bool)
	deadline time.Time // the resolver's own
	answered bool
}

func (q *query) SetDeadline(t time.Time) error {
	if q.deadline = t; q.hurried {
		t = time.Now().Add(headStart)
	}
	return q.UDPConn.SetDeadline(t)
}

func (q *query) Read(p []byte) (int, error) {
	n, err := q.UDPConn.Read(p)
	if q.answered = err == nil; q.answered || !q.hurried {
		q.note(!q.answered)
	}
	return n, err
}

// Close goes on waiting for the answer to a hurried query, or a distant server could never show that it is back.
func (q *query) Close() error {
	if !q.hurried || q.answered || q.deadline.IsZero() {
		return q.UDPConn.Close()
	}
	go func() {
		defer q.UDPConn.Close()
		if q.UDPConn.SetDeadline(q.deadline) == nil {
			_, _ = q.Read(make([]byte, 1<<12))
		}
	}()
	return nil
}
