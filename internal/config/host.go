package config

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/ferrowood/holdfast/internal/format/unit"
)

// Host is a host's settings.
type Host struct {
	Listen    string    `toml:"listen"`
	Advertise string    `toml:"advertise,omitempty"` // where others reach it, if it cannot tell
	NoUPnP    bool      `toml:"no_upnp,omitempty"`   // never ask a router to forward the port
	Metrics   string    `toml:"metrics,omitempty"`   // where it shows itself to monitoring, if anywhere
	Region    string    `toml:"region,omitempty"`
	Space     unit.Size `toml:"space,omitzero"`      // zero for whatever the disk has
	Traffic   unit.Size `toml:"traffic,omitzero"`    // in a month, up and down together; zero for no limit
	Link      unit.Rate `toml:"link,omitzero"`       // each way; zero for no limit
	Up        unit.Rate `toml:"up,omitzero"`         // overrides Link
	Down      unit.Rate `toml:"down,omitzero"`       // overrides Link
	DiskSpeed unit.Size `toml:"disk_speed,omitzero"` // read in a second; zero if unknown

	// A folder with a count is no host's: it holds that many hosts' folders.
	Count   int `toml:"count,omitzero"`
	Regions int `toml:"regions,omitzero"` // labels to spread them over

	Invitation
}

// Nth returns the settings of the i-th of a folder's hosts, counting from zero.
func (h Host) Nth(i int) (nth Host, err error) {
	nth = h
	nth.Count, nth.Regions, nth.NoUPnP = 0, 0, true
	if h.Regions > 0 {
		nth.Region = fmt.Sprint(cmp.Or(h.Region, "region"), "-", i%h.Regions+1)
	}
	if nth.Listen, err = ShiftPort(h.Listen, i); err == nil && h.Advertise != "" {
		nth.Advertise, err = ShiftPort(h.Advertise, i)
	}
	if err == nil && h.Metrics != "" {
		nth.Metrics, err = ShiftPort(h.Metrics, i)
	}
	return nth, err
}

// NthDir returns the folder of the i-th of the hosts in dir.
func NthDir(dir string, i int) string { return filepath.Join(dir, fmt.Sprint("host-", i+1)) }

// NthFiles is a pattern for the settings in every [NthDir], within their common folder.
const NthFiles = "host-*/host.toml"

// maxRegion is in bytes.
const maxRegion = 64

func hostFile(dir string) string { return filepath.Join(dir, "host.toml") }

// LoadHost reads the settings in a host's folder.
func LoadHost(dir string) (h Host, err error) {
	if err := CheckFormat(dir); err != nil {
		return Host{}, err
	} else if err := Load(hostFile(dir), &h); err != nil {
		return Host{}, err
	}
	if err := h.Validate(); err != nil {
		return Host{}, fmt.Errorf("%s: %w", hostFile(dir), err)
	}
	return h, nil
}

// Validate reports whether a host could run with these settings.
func (h Host) Validate() error {
	if text := h.Region + h.Listen + h.Advertise + h.Metrics; !utf8.ValidString(text) {
		return errors.New("a region or address is not UTF-8")
	}
	if _, _, err := SplitAddr(h.Listen); err != nil {
		return fmt.Errorf("listen: %w", err)
	}
	if _, _, err := SplitAddr(h.Advertise); err != nil && h.Advertise != "" {
		return fmt.Errorf("advertise: %w", err)
	}
	if _, _, err := SplitAddr(h.Metrics); err != nil && h.Metrics != "" {
		return fmt.Errorf("metrics: %w", err)
	}
	if len(h.Region) > maxRegion || strings.ContainsFunc(h.Region, unicode.IsControl) {
		return fmt.Errorf("%.80q is no region: choose a short name like eu-west", h.Region)
	}
	if h.Count < 0 || h.Regions < 0 || h.Regions > 0 && h.Count == 0 {
		return errors.New("a count must be positive, and regions go with a count")
	}
	if h.Count > 0 {
		if _, err := h.Nth(h.Count - 1); err != nil {
			return err
		}
	}
	return h.validate()
}

// Save writes the settings into a host's folder.
func (h Host) Save(dir string) error {
	return Save(hostFile(dir), "A Holdfast host. Flags given to `holdfast host` are saved here.", h)
}
