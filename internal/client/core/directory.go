package core

import (
	"fmt"
	"slices"
	"sync"

	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// directory remembers the newest set, its keepers and some hosts in a file beside the
// config, so that a config outlives all the keepers that it names, and a removed
// one stays removed. There is no file until there is something to add to the
// config, and a client can do without.
type directory struct {
	configPath string

	mu         sync.Mutex
	known      config.Invitation // from the file, or else the config
	unsavedSet error             // why the newest set is in neither
}

// openDirectory also returns what the file has, if there is one.
func openDirectory(configPath string, cfg config.Invitation) (*directory, config.Invitation) {
	learned, ok := config.LoadLearned(configPath, cfg.Network)
	if !ok {
		return &directory{configPath: configPath, known: cfg}, config.Invitation{}
	}
	return &directory{configPath: configPath, known: learned}, learned
}

// note writes down a set and all the keepers of it that the client has heard of, if the set or any of those is new.
func (d *directory) note(set identity.SignedSet, keepers []rpc.Peer) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if slices.ContainsFunc(keepers, func(p rpc.Peer) bool { return !slices.Contains(d.known.Keepers, p) }) {
		d.known.Keepers = keepers
	} else if set.Equal(d.known.Set) {
		return
	}
	isNew := !set.Equal(d.known.Set) || d.unsavedSet != nil
	if d.known.Set = set; isNew {
		d.unsavedSet = d.save()
	} else {
		_ = d.save() // Keepers and hosts can be found again.
	}
}

// noteHosts writes down the client's [Seeds].
func (d *directory) noteHosts(hosts []rpc.Peer) {
	if d == nil {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.known.Hosts = hosts
	_ = d.save()
}

func (d *directory) save() error { return config.SaveLearned(d.configPath, d.known) }

// warnings says if the next process will begin with an older set than this one has seen.
func (d *directory) warnings() []string {
	if d == nil {
		return nil
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.unsavedSet == nil {
		return nil
	}
	return []string{fmt.Sprintf("this client cannot remember which keepers and invitations have been removed (%v). "+
		"Let it write beside its config, or ask the admin for a new one", d.unsavedSet)}
}
