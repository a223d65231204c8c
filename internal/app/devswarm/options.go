package devswarm

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/ferrowood/holdfast/internal/app/admin"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/unit"
)

// Options are a swarm's shape. They are saved in its folder.
type Options struct {
	Hosts     int             `toml:"hosts"`
	Keepers   int             `toml:"keepers"`
	Regions   int             `toml:"regions"`
	Link      unit.Rate       `toml:"link"`
	HostSpace unit.Size       `toml:"host_space"`
	Settings  config.Settings `toml:"settings"`
	Block     Block           `toml:"addresses"` // chosen on the first run
	Network   string          `toml:"network"`   // the ID of the one that the first run made

	// Open lets guests take any seat from now on. The network's own folder remembers that.
	Open bool `toml:"-"`
	// Terms are those that writers may choose. That folder remembers them too.
	Terms settings.Terms `toml:"-"`
}

// DefaultOptions have twice the hosts that a file needs, and regions small
// enough to lose.
var DefaultOptions = Options{Hosts: 48, Keepers: 1, Regions: 12, Settings: config.DefaultSettings, Terms: admin.UsualTerms}

func optionsFile(dir string) string { return filepath.Join(dir, "dev.toml") }

// LoadOptions returns the options of the swarm in dir, or the defaults if
// there is none.
func LoadOptions(dir string) (o Options, err error) {
	if err := config.CheckFormat(dir); err != nil {
		return o, err
	} else if err = config.Load(optionsFile(dir), &o); errors.Is(err, fs.ErrNotExist) {
		return DefaultOptions, nil
	}
	o.Terms = admin.UsualTerms
	if network, err := admin.Open(networkDir(dir)); err == nil { // `holdfast code` may have changed its code since.
		o.Terms = network.Terms()
		code, _ := network.Codes()
		if saved, _ := o.Settings.Network(); saved.Code != code {
			o.Settings = o.Settings.WithCode(code)
		}
		o.Settings.Proofs = network.Proofs() // and `holdfast proofs` that
	}
	return o, err
}

func (o Options) save(dir string) error {
	return config.Save(optionsFile(dir), "The swarm that `holdfast dev` runs in this folder.", o)
}

func (o Options) validate() error {
	switch {
	case o.Hosts < 0 || o.Hosts > maxHosts:
		return fmt.Errorf("--hosts must be from 0 to %d", maxHosts)
	case o.Keepers < 1 || o.Keepers > maxKeepers:
		return fmt.Errorf("--keepers must be from 1 to %d", maxKeepers)
	case o.Regions < 1:
		return errors.New("--regions must be at least 1")
	}
	_, err := o.Settings.Network()
	return err
}
