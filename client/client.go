package client

import (
	"context"
	"net"
	"net/netip"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/client/wiring"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// MaxFileSize is the size of the largest file, in bytes: 64 TiB.
const MaxFileSize = slot.MaxParts * slot.DefaultPartSize

// Release is the number of the release of Holdfast that this source is, or leads up to.
const Release = "0.2.0"

type (
	// ContentID names a file by the BLAKE3 of its bytes. As text it is a CIDv1.
	ContentID = slot.ContentID
	// Root names one encoding of a file. Anyone who may store can claim a content
	// ID for other bytes, but only the same bytes have the same root.
	Root = slot.Hash
	// FileReport is the health of a file.
	FileReport = api.FileReport
	// RootReport is the health of one of several roots under a content ID.
	RootReport = api.RootReport
	// PartReport is the health of one part of a large file.
	PartReport = api.PartReport
	// SlotReport is the health of one of a file's slots.
	SlotReport = api.SlotReport
	// FullRead says when a slot was last read in full, and whose word that is.
	FullRead = api.FullRead
	// SwarmReport is the health of the swarm.
	SwarmReport = api.SwarmReport
	// HostReport is what the keepers make of one host.
	HostReport = api.HostReport
)

// ParseContentID reads the text form of a content ID.
func ParseContentID(s string) (ContentID, error) {
	cid, err := slot.ParseContentID(s)
	if err != nil {
		return cid, rpc.Errorf(Usage, "%v", err)
	}
	return cid, nil
}

// Client is a connection to one swarm. It is safe for concurrent use, and
// should be shared: concurrent calls pool connections, look-ups and memory.
type Client struct {
	handle
	sightings sightings
}

// handle hides the client's parts from all but Holdfast's own programs.
type handle = wiring.Handle

func (c *Client) parts() *wiring.Parts { return wiring.Of(&c.handle) }

// An Option changes how [Open] sets a client up.
type Option func(*options)

type options = wiring.Options

// WithSource makes every connection from the given local address.
func WithSource(addr netip.Addr) Option { return func(o *options) { o.Source = addr } }

// WithDialer makes every connection with dial. Without it, a client obeys HTTPS_PROXY and
// NO_PROXY as [net/http.ProxyFromEnvironment] describes.
func WithDialer(dial func(ctx context.Context, network, addr string) (net.Conn, error)) Option {
	return func(o *options) { o.Dial = dial }
}

// WithHosts gives the addresses of some hosts, for when every keeper is gone and so are the hosts that the client
// knows of. One that still runs is enough, and it need not be trusted. An address without a port has the usual one.
func WithHosts(addrs ...string) Option {
	return func(o *options) { o.Hosts = append(o.Hosts, addrs...) }
}

// WithKeepersOnly makes a fetch fail if no keeper can say where its file is, which spares it a connection to every host:
// about 70 MB among 40,000. It is off because the file is then unavailable though its hosts have it. Turn it on in a program
// that checks the keepers, whose faults would otherwise be hidden. See journal/reads-without-keepers.md.
func WithKeepersOnly() Option { return func(o *options) { o.KeepersOnly = true } }

// WithRate limits the bytes a second that all stores together send (about the files' size
// where hosts relay them, and otherwise 3.84 times that by default), and that all fetches together
// receive. Zero is no limit.
func WithRate(bytesPerSecond int64) Option { return func(o *options) { o.Rate = bytesPerSecond } }

// WithMaxReadAhead lets only so many fetches at once read ahead of their writers, which takes 6 MiB
// each, and on a fast link 32 MiB more among them. The others are slower, and take 0.6 MiB. Zero is no limit.
func WithMaxReadAhead(fetches int) Option {
	return func(o *options) { o.MaxReadAhead = max(fetches, 0) }
}

// WithPartsAhead lets a read that goes through a large file in order fetch a few later parts into [os.TempDir], while hosts' links
// are full. A crowd of such readers then draws on more than one group, and is about twice as fast. It is off by default, since it
// takes the 1.5 GiB that [Client.PutStream] may. Turn it on where others will read the same files at the same time.
// See journal/a-crowd-on-one-file.md.
func WithPartsAhead() Option { return func(o *options) { o.PartsAhead = true } }

// Open returns a client for the swarm that a config file describes. It makes
// no connection yet. A config without an operator's key can only read, and so
// can a file that holds an invitation.
//
// Keepers that join later, some hosts, and the newest set that the network's key has signed,
// are remembered beside the config, in a file of the same name
// with ".keepers" added, if that can be written. The roots that [Client.Stat]
// need not read again go in one with ".roots" added. One with ".marks" added records how far the keepers' catalog had come at the last
// store or read, so that keepers which have gone back to a backup answer [Unavailable], and never [NotFound] or with an old version.
// If that one cannot be written, it goes in the user's state folder, which is ~/.local/state/holdfast by default.
func Open(configPath string, opts ...Option) (*Client, error) {
	cfg, err := config.LoadClient(configPath)
	if err != nil {
		return nil, rpc.Errorf(Usage, "%v", err)
	}
	c := new(Client)
	if err := wiring.Connect(c, cfg.Self, cfg.Keepers, opts...).UseConfig(configPath, cfg); err != nil {
		c.Close()
		return nil, rpc.Errorf(Usage, "%v", err)
	}
	return c, nil
}

// Close gives complaints about hosts a moment to reach a keeper, and then
// closes the client's connections. Other calls must have returned.
func (c *Client) Close() error {
	c.parts().Close()
	return nil
}

// Status reports on the swarm. If no keeper has a quorum, the report is what one
// of them last knew: it is not Complete, and has a warning that says why. If none
// answers at all, the error says how each of them failed.
func (c *Client) Status(ctx context.Context) (SwarmReport, error) { return c.parts().Core.Status(ctx) }

// Ping returns nil if some keeper answers. One without a quorum will do, as it still
// says where files are.
func (c *Client) Ping(ctx context.Context) error { return c.parts().Core.Ping(ctx) }

// Received returns the bytes that have arrived on the client's connections so far. They are counted as they come,
// though on a slow link a record of TLS takes seconds to be complete.
func (c *Client) Received() int64 { return c.parts().Core.Received() }

// Echo waits for a keeper to answer a look-up of no files. The answer queues behind whatever fills the client's link.
func (c *Client) Echo(ctx context.Context) error { return c.parts().Core.Echo(ctx) }

// FirstKeeper returns the address of the keeper that [Client.Echo] would now ask first.
func (c *Client) FirstKeeper() string { return c.parts().Core.Keepers.First().Addr }

// FollowHosts has the client keep up its lists of the keepers, and of the hosts to turn to if all those are gone, in the background, until
// it is closed. Stores and fetches do that anyway, so this is for a program that may stand idle for days. Call it once.
func (c *Client) FollowHosts() { c.parts().Core.FollowHosts() }

// Secret derives a secret for one purpose from the operator's key, so that every machine with the
// config has the same one. It reveals nothing of the key, or of the secret for another purpose.
func (c *Client) Secret(purpose string) ([32]byte, error) {
	if !c.parts().Core.IsOperator() {
		return [32]byte{}, rpc.Errorf(Denied, "this config has no operator's key")
	}
	return c.parts().Core.RPC.Self().Secret("client secret: " + purpose), nil
}
