package quorum

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// What a member answers.
var (
	askStatus = rpc.Call[rpc.None, status]{Path: "/v1/quorum/status", From: identity.Keeper, Class: rpc.Control}
	// askCopy yields a length, that many bytes of image, and then a database.
	askCopy = rpc.Download[copyRequest]{Path: "/v1/quorum/copy", From: identity.Keeper, Class: rpc.Control}
)

type copyRequest struct {
	Cluster uint64 `cbor:"1,keyasint"`
	Ticket  uint64 `cbor:"2,keyasint"` // the nonce of a follower, or of the former member that is asked; zero for a joiner
	Process uint64 `cbor:"3,keyasint"` // see [status]
}

var errTwin = &rpc.Error{
	Code: rpc.Conflict, Cause: "twin",
	Message: "another process with this keeper's key answers at its address; if this machine has been replaced, erase the keeper's folder here",
}

// maxImage bounds the entries that a database has yet to apply, which are
// normally a tenth of a second's worth.
const maxImage = 1 << 30

// Register has s answer the other members.
func (n *Node) Register(s *rpc.Server) {
	askStatus.Handle(s, func(context.Context, rpc.Caller, rpc.None) (status, error) { return n.report(), nil })
	askCopy.Handle(s, n.serveCopy)
}

// poll asks the members for their status.
func (n *Node) poll(ctx context.Context, except ...int) view {
	v := n.askEach(ctx, n.cfg.peers(), append(except, n.index)...)
	v[n.index] = n.report()
	return v
}

func (n *Node) askEach(ctx context.Context, keepers []rpc.Peer, except ...int) view {
	ctx, cancel := context.WithTimeout(ctx, n.cfg.Deadline.Election())
	defer cancel()
	v := make(view, len(keepers))
	var wg sync.WaitGroup
	for i, keeper := range keepers {
		if !slices.Contains(except, i) {
			wg.Go(func() { v[i] = n.ask(ctx, keeper) })
		}
	}
	wg.Wait()
	return v
}

func (n *Node) ask(ctx context.Context, keeper rpc.Peer) status {
	client, at, unanswered := n.route(keeper)
	s, err := askStatus.Do(ctx, client, at, rpc.None{})
	if errors.As(err, new(rpc.OldPeerError)) {
		n.warnOfVersion.Do(func() { n.log.Error("ignoring a member that is too old; upgrade all keepers together", "error", err) })
	}
	if err != nil {
		unanswered()
		return status{}
	}
	if s.MembersHash != n.cfg.membersHash() {
		n.warnOfMembers.Do(func() {
			n.log.Error("ignoring a keeper that lists other members; give all the same settings", "keeper", keeper.ID)
		})
		return status{}
	}
	return s
}

func (n *Node) serveCopy(ctx context.Context, from rpc.Caller, req copyRequest, w io.Writer) error {
	if err := n.callBack(ctx, from.ID, req.Process); err != nil {
		return err
	}
	n.mu.Lock()
	server, cluster, inv := n.server, n.status.Cluster, n.invitation
	n.mu.Unlock()

	img := image{Cluster: cluster}
	switch {
	case n.index < 0 && slices.Contains(inv.nonces(), req.Ticket):
		return writeDisk(w, inv.image)
	case server == nil || cluster != req.Cluster:
		return rpc.Errorf(rpc.Unavailable, "this keeper is not in that cluster now")
	case req.Ticket == 0:
		if err := server.barrier(ctx); err != nil {
			return rpc.Errorf(rpc.Unavailable, "this keeper has no quorum: %v", err)
		}
	case slices.Contains(inv.nonces(), req.Ticket):
		img = inv.image
	default:
		return rpc.Errorf(rpc.Conflict, "the invitation is no longer open")
	}
	if err := writeImage(w, img); err != nil {
		return err
	}
	return server.writeDatabase(w)
}

// callBack checks that a member which asks for a copy is the process at that member's address. Its
// old machine may be running beside its replacement, and the two must not share one vote.
func (n *Node) callBack(ctx context.Context, caller identity.ID, process uint64) error {
	at := slices.IndexFunc(n.cfg.Members, func(m Member) bool { return m.Peer.ID == caller })
	if at < 0 {
		return nil // It has no vote.
	}
	ctx, cancel := context.WithTimeout(ctx, n.cfg.Deadline.FoundingWait()/2)
	defer cancel()
	if s := n.ask(ctx, n.cfg.Members[at].Peer); s.Process == 0 {
		return rpc.Errorf(rpc.Unavailable, "it cannot call this keeper back at %s", n.cfg.Members[at].Peer.Addr)
	} else if s.Process != process {
		return errTwin
	}
	return nil
}

// copy enters a cluster with another member's data.
func (n *Node) copy(ctx context.Context, v verdict, cluster uint64) error {
	was, from := n.status, n.cfg.Members[v.from].Peer
	req := copyRequest{Cluster: cluster, Process: n.process}
	if v.step == follow {
		req.Ticket = was.Nonce
	}
	n.publish(status{Phase: copying, Cluster: cluster}, nil, nil)
	if err := n.download(ctx, from, req); errors.Is(err, errTwin) {
		return errTwin
	} else if err != nil {
		n.publish(was, nil, nil) // The disk is as it was, so the nonce still holds.
		if ctx.Err() == nil {
			n.log.Warn("could not copy etcd's data; will try again", "from", from.ID.Short(), "err", err)
		}
		pause.For(ctx, n.cfg.Deadline.Election()/2)
		return nil
	}
	n.log.Info("entering the quorum", "from", from.ID.Short(), "founding", v.step == follow)
	return n.enterCluster(cluster, nil)
}

// download stages another keeper's data.
func (n *Node) download(ctx context.Context, from rpc.Peer, req copyRequest) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stall := time.AfterFunc(n.cfg.Deadline.FoundingWait(), cancel)
	defer stall.Stop()

	client, at, _ := n.route(from)
	body, err := askCopy.Do(ctx, client, at, req)
	if err != nil {
		return err
	}
	defer body.Close()
	r := progressReader{body, func() { stall.Reset(n.cfg.Deadline.FoundingWait()) }}
	img, err := readImage(r)
	if err != nil {
		return err
	}
	return n.disk.stage(img, n.cfg.Members[n.index], func(path string) error {
		f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
		if err != nil {
			return err
		}
		_, err = io.Copy(f, io.LimitReader(r, maxDatabase))
		return errors.Join(err, f.Sync(), f.Close())
	})
}

type progressReader struct {
	io.Reader
	progress func()
}

func (r progressReader) Read(p []byte) (int, error) {
	r.progress()
	return r.Reader.Read(p)
}

func writeImage(w io.Writer, img image) error {
	body := codec.MustMarshal(img)
	_, err := w.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(body))), body...))
	return err
}

// writeDisk sends an image whose database no etcd has open.
func writeDisk(w io.Writer, img image) error {
	database, err := os.Open(img.database)
	if err != nil {
		return err
	}
	defer database.Close()
	if err := writeImage(w, img); err != nil {
		return err
	}
	_, err = io.Copy(w, database)
	return err
}

func readImage(r io.Reader) (img image, err error) {
	var size uint32
	if err := binary.Read(r, binary.BigEndian, &size); err != nil {
		return image{}, err
	} else if size > maxImage {
		return image{}, fmt.Errorf("a log of %d bytes is too long", size)
	}
	body, err := io.ReadAll(io.LimitReader(r, int64(size))) // Grows only as bytes come.
	if err != nil {
		return image{}, err
	}
	err = codec.Unmarshal(body, &img)
	return img, err
}
