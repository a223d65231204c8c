package quorum

import (
	"cmp"
	"context"
	"io"
	"net"
	"net/http"
	"reflect"
	"sync"
	"time"
	"unsafe"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"

	"github.com/ferrowood/holdfast/internal/format/identity"
)

// After packets have been dropped for a while, TCP leaves a connection silent for up to two minutes, though its path works again.
// So each of raft's connections ends once it has stalled, and etcd makes another. Etcd means to do that itself, but its
// listener is not in use here, and it sets the dialler's limits in [http.Transport.Dial], which its own DialContext overrides.

const (
	// stallLimit is how long a connection may move no byte. Etcd writes to each stream three times in that time.
	stallLimit = rafthttp.DefaultConnReadTimeout
	// UnheardAfter allows for a stream that has stalled to be made again.
	UnheardAfter = 2 * stallLimit
)

// links knows when each other member's streams last brought a byte.
type links struct {
	heard sync.Map // stream to time.Time
}

// stream is one of the two that a member sends: heartbeats can go on arriving while writes do not.
type stream struct{ peerAddr, path string }

// heardAt returns when the more silent of a member's streams last brought a byte, or zero if none has.
func (l *links) heardAt(peerAddr string) (at time.Time) {
	for key, value := range l.heard.Range {
		if last := value.(time.Time); key.(stream).peerAddr == peerAddr && (at.IsZero() || last.Before(at)) {
			at = last
		}
	}
	return at
}

// limitLinks gives stall limits to the connections that an etcd dials, which must not have been started.
// Etcd has no setting for its dialler, so this replaces two unexported fields. If a later etcd renames them, it panics in every test.
func limitLinks(etcd *etcdserver.EtcdServer) *links {
	l := new(links)
	transport := unexported[rafthttp.Transporter](reflect.ValueOf(etcd).Elem().FieldByName("r"), "transport")
	fields := reflect.ValueOf((*transport).(*rafthttp.Transport)).Elem()
	streams, posts := unexported[http.RoundTripper](fields, "streamRt"), unexported[http.RoundTripper](fields, "pipelineRt")

	(*transport).RemoveAllPeers() // They have begun to dial, and nothing else reads those fields.
	*streams, *posts = notingTransport{withStallLimit(*streams), l}, withStallLimit(*posts)
	for _, m := range etcd.Cluster().Members() {
		if m.ID != etcd.MemberID() {
			(*transport).AddPeer(m.ID, m.PeerURLs)
		}
	}
	return l
}

func unexported[T any](of reflect.Value, name string) *T {
	field := of.FieldByName(name)
	return reflect.NewAt(field.Type(), unsafe.Pointer(field.UnsafeAddr())).Interface().(*T)
}

func withStallLimit(etcds http.RoundTripper) *http.Transport {
	t := etcds.(*http.Transport).Clone()
	dial := t.DialContext
	t.DialContext = func(ctx context.Context, network, addr string) (net.Conn, error) {
		conn, err := dial(ctx, network, addr)
		if err != nil {
			return nil, err
		}
		return dialledConn{conn}, nil
	}
	return t
}

// dialledConn fails once no byte has moved either way for [stallLimit]. A post awaits its answer while it is still being written.
type dialledConn struct{ net.Conn }

func (c dialledConn) Read(p []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(stallLimit)) // If it is closed, the read says so.
	return c.Conn.Read(p)
}

func (c dialledConn) Write(p []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(stallLimit))
	return c.Conn.Write(p)
}

// acceptedConn fails a write that has stalled, since etcd takes up no new stream of a member while it is writing to the last.
// Reads are left to [http.Server], which sets deadlines of its own.
type acceptedConn struct{ net.Conn }

func (c acceptedConn) Write(p []byte) (int, error) {
	_ = c.SetWriteDeadline(time.Now().Add(stallLimit))
	return c.Conn.Write(p)
}

// notingTransport tells links of the bytes on each stream that a member has accepted.
type notingTransport struct {
	*http.Transport
	links *links
}

func (t notingTransport) RoundTrip(req *http.Request) (*http.Response, error) {
	res, err := t.Transport.RoundTrip(req)
	if err == nil && res.StatusCode == http.StatusOK {
		res.Body = notingBody{res.Body, func() { t.links.heard.Store(stream{req.URL.Host, req.URL.Path}, time.Now()) }}
	}
	return res, err
}

type notingBody struct {
	io.ReadCloser
	note func()
}

func (b notingBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if n > 0 {
		b.note()
	}
	return n, err
}

// Unheard returns the members from which this one's etcd has had nothing on some stream for [UnheardAfter]. It returns none while that is not running.
func (n *Node) Unheard() (members []identity.ID) {
	n.mu.Lock()
	s := n.server
	n.mu.Unlock()
	for i, m := range n.cfg.Members {
		if s == nil || i == n.index {
			continue
		} else if time.Since(cmp.Or(s.links.heardAt(m.PeerAddr), s.started)) > UnheardAfter {
			members = append(members, m.Peer.ID)
		}
	}
	return members
}
