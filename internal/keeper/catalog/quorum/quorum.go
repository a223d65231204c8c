// Package quorum runs etcd inside a keeper, and gets it going again after any
// mix of crashes and old, empty or damaged disks, with no help from a person.
//
// Raft trusts its disk, and a member cannot tell that its disk is old. So a
// member never starts from its own disk as it finds it. It begins idle, asks the
// others how they are, and enters a cluster in one of three ways:
//
//   - Join. A quorum is at work without us. One of its members commits a write,
//     which puts it past all that we ever acknowledged, and sends its database.
//   - Found. No quorum is at work, a majority is idle, and our log is the best of
//     theirs. We start a cluster with a new ID on that log, and invite the rest.
//   - Follow. We are invited, and copy the founder's database and log.
//
// Every cluster has all members as voters from its first moment, and a member
// is in one cluster at a time, so two can never both take writes. A new disk
// is laid out beside the old and renamed into place, so a member can be killed
// at any step. journal/keeper-with-an-old-disk.md has the reasoning.
package quorum

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/fnv"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"

	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Member is a keeper that runs etcd.
type Member struct {
	Peer       rpc.Peer
	PeerAddr   string // host:port where the other members reach its etcd
	ClientAddr string // host:port where keepers do
}

// raftID is a member's number in every cluster.
func (m Member) raftID() uint64 { return binary.BigEndian.Uint64(m.Peer.ID[:]) }

// Config is the same for [New] and [Dial], which needs no Dir or Client.
type Config struct {
	Dir    string
	Self   *identity.Self
	Client *rpc.Client
	// Members must be the same on every keeper. To change it, stop all members,
	// and start them with the new list, and with the old one in Former.
	Members []Member
	Former  []FormerMembers
	// Restored is the admin's word that the catalog is lost, so that no former member is worth waiting for.
	Restored bool
	Listen   netip.Addr // where we listen and connect from; if not set, any address
	Deadline settings.Deadline
	Log      *slog.Logger
	// Intact, if set, reports whether a key and its value are as they were written. A disk with
	// any that are not is damaged: it founds nothing, and is not copied.
	Intact func(key, value []byte) bool

	quota int64 // in bytes; zero for the usual one
}

func (c Config) logger() *slog.Logger { return cmp.Or(c.Log, slog.New(slog.DiscardHandler)) }

// hostOf returns an address as it stands before a colon and a port.
func hostOf(addr netip.Addr) string {
	if !addr.IsValid() {
		return ""
	}
	return strings.TrimSuffix(netip.AddrPortFrom(addr, 0).String(), ":0")
}

// memberIndex returns our index in Members, or -1.
func (c Config) memberIndex() int {
	return slices.IndexFunc(c.Members, func(m Member) bool { return m.Peer.ID == c.Self.ID() })
}

func (c Config) peers() []rpc.Peer {
	peers := make([]rpc.Peer, len(c.Members))
	for i, m := range c.Members {
		peers[i] = m.Peer
	}
	return peers
}

// membersHash sums up Members, so that keepers who count majorities differently
// never found a cluster together.
func (c Config) membersHash() uint64 {
	h := fnv.New64()
	for _, m := range c.Members {
		fmt.Fprintln(h, m.Peer.ID, m.PeerAddr)
	}
	return h.Sum64()
}

// newNonce returns a random number that is not zero.
func newNonce() uint64 { return rand.Uint64() | 1 }
