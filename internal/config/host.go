package config

import (
	"fmt"
	"path/filepath"
	"strings"
	"unicode"

	"github.com/ferrowood/holdfast/internal/unit"
)

// Host is a host's settings.
type Host struct {
	Listen    string    `toml:"listen"`
	Advertise string    `toml:"advertise,omitempty"` // where others reach it, if it cannot tell
	Region    string    `toml:"region,omitempty"`
	Space     unit.Size `toml:"space,omitzero"` // zero for whatever the disk has
	Link      unit.Rate `toml:"link,omitzero"`  // each way; zero for no limit
	Invitation
}

// maxRegion is in bytes.
const maxRegion = 64

func hostFile(dir string) string { return filepath.Join(dir, "host.toml") }

// LoadHost reads the settings in a host's folder.
func LoadHost(dir string) (h Host, err error) {
	if err := Load(hostFile(dir), &h); err != nil {
		return Host{}, err
	}
	if err := h.Validate(); err != nil {
		return Host{}, fmt.Errorf("%s: %w", hostFile(dir), err)
	}
	return h, nil
}

// Validate reports whether a host could run with these settings.
func (h Host) Validate() error {
	if _, _, err := SplitAddr(h.Listen); err != nil {
		return err
	}
	if _, _, err := SplitAddr(h.Advertise); err != nil && h.Advertise != "" {
		return err
	}
	if len(h.Region) > maxRegion || strings.ContainsFunc(h.Region, unicode.IsControl) {
		return fmt.Errorf("%.80q is no region: choose a short name like eu-west", h.Region)
	}
	return h.validate()
}

// Save writes the settings into a host's folder.
func (h Host) Save(dir string) error {
	return Save(hostFile(dir), "A Holdfast host. Flags given to `holdfast host` are saved here.", h)
}
