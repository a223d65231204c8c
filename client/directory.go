package client

import (
	"slices"
	"sync"

	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/wire"
)

// directory remembers the working keepers in a file beside the config, so that
// a config outlives all the keepers that it names. There is no file until a
// keeper appears that it does not name, and a client can do without.
type directory struct {
	path    string
	network identity.ID

	mu    sync.Mutex
	known []wire.Peer // from the file, or else the config
}

// openDirectory also returns the keepers that were working when last heard of.
func openDirectory(configPath string, cfg config.Invitation) (*directory, []wire.Peer) {
	d := &directory{path: configPath + ".keepers", network: cfg.Network, known: cfg.Keepers}
	var saved config.Invitation
	if config.Load(d.path, &saved) != nil || saved.Network != cfg.Network {
		return d, nil
	}
	d.known = saved.Keepers
	return d, saved.Keepers
}

// note writes the working keepers down if any of them is new. The list never gets
// shorter, as the first keeper to be back after an outage knows only of itself.
func (d *directory) note(working []wire.Peer) {
	if d == nil {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if slices.ContainsFunc(working, func(p wire.Peer) bool { return !slices.Contains(d.known, p) }) {
		absent := slices.DeleteFunc(slices.Clone(d.known), func(old wire.Peer) bool {
			return slices.ContainsFunc(working, func(p wire.Peer) bool { return p.ID == old.ID })
		})
		d.known = slices.Concat(working, absent[:min(len(absent), max(0, len(d.known)-len(working)))])
		// The config's folder may well be read-only.
		_ = config.Save(d.path, "The keepers that a Holdfast client last heard of.", config.Invitation{Network: d.network, Keepers: d.known})
	}
}
