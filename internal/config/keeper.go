package config

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/format/sums"
	"github.com/ferrowood/holdfast/internal/format/unit"
)

// Keeper is a keeper's settings.
type Keeper struct {
	Addr     string             `toml:"addr"`             // where others reach it
	Listen   string             `toml:"listen,omitempty"` // if that is not where it listens
	Set      identity.SignedSet `toml:"set"`              // the newest when this was written
	Settings Settings           `toml:"settings"`
	Members  []Member           `toml:"members"`
}

// Member is one of the keepers that embed etcd.
type Member struct {
	ID         identity.ID `toml:"id"`
	Addr       string      `toml:"addr"`
	PeerAddr   string      `toml:"etcd_peer"`
	ClientAddr string      `toml:"etcd_client"`
}

// Settings is [settings.Network] as people write it.
type Settings struct {
	Code      string        `toml:"code"`
	K         int           `toml:"k"`
	N         int           `toml:"n"`
	Helpers   int           `toml:"helpers,omitzero"`
	Deadline  unit.Duration `toml:"deadline"`
	Period    unit.Duration `toml:"period,omitzero"`
	ShelfSize unit.Size     `toml:"shelf_size,omitzero"`
	PartSize  unit.Size     `toml:"part_size,omitzero"`
	Proofs    Proofs        `toml:"proofs,omitzero"` // keepers go by the set

	ProbePeriod unit.Duration `toml:"probe_period,omitzero"`
}

// DefaultSettings are those of the chain's network.
//
// The lane code takes 28% more disk than the others, and moves 28% fewer bytes than "msr" to repair the same
// files. Links limit what a network can hold long before disks do. See journal/the-lane-code.md.
var DefaultSettings = Settings{Code: "lanes", K: 8, N: 24, Deadline: unit.Duration(settings.DefaultDeadline)}

// minDeadline makes a heartbeat 8 ms, which is as fast as a busy machine can
// be expected to wake a process.
const minDeadline = unit.Duration(time.Second)

// Network checks the settings and returns them as the keepers use them.
func (s Settings) Network() (settings.Network, error) {
	kind, err := erasure.ParseKind(s.Code)
	if err != nil {
		return settings.Network{}, err
	}
	code, err := erasure.UsualCode(kind, s.K, s.N)
	if err == nil && s.Helpers != 0 {
		code, err = code.WithHelpers(s.Helpers)
	}
	if err != nil {
		return settings.Network{}, err
	}
	if err := slot.CheckPartSize(int64(s.PartSize)); err != nil && s.PartSize != 0 {
		return settings.Network{}, err
	}
	if s.Proofs == Sums && !sums.Supports(code) {
		return settings.Network{}, fmt.Errorf("sums cannot prove files under the code %v: choose Merkle proofs, or a code such as the default", code)
	}
	if s.Deadline < minDeadline {
		return settings.Network{}, fmt.Errorf("a deadline of %v cannot be kept: choose %v or more", s.Deadline, minDeadline)
	}
	if s.ProbePeriod != 0 && s.ProbePeriod < minDeadline {
		return settings.Network{}, fmt.Errorf("a probe period of %v is too short: choose %v or more", s.ProbePeriod, minDeadline)
	}
	return settings.Network{
		Code: code, Deadline: settings.Deadline(s.Deadline), Period: time.Duration(s.Period), ShelfSize: int64(s.ShelfSize),
		ProbePeriod: time.Duration(s.ProbePeriod),
	}, nil
}

// WithCode returns s with another code. It names the helpers only if they are not the usual number.
func (s Settings) WithCode(code erasure.Code) Settings {
	s.Code, s.K, s.N, s.Helpers = code.Kind.String(), code.K, code.N, 0
	if usual, _ := erasure.UsualCode(code.Kind, code.K, code.N); usual != code {
		s.Helpers = code.D
	}
	return s
}

// Pinned returns s with its helpers named, as it is to be saved. A later program
// may have another default, and under another code no file is one that it has.
func (s Settings) Pinned() Settings {
	if network, err := s.Network(); err == nil {
		s.Helpers = network.Code.D
	}
	return s
}

func keeperFile(dir string) string { return filepath.Join(dir, "keeper.toml") }

// LoadKeeper reads the settings in a keeper's folder.
func LoadKeeper(dir string) (k Keeper, err error) {
	if err := CheckFormat(dir); err != nil {
		return Keeper{}, err
	} else if err := Load(keeperFile(dir), &k); err != nil {
		return Keeper{}, err
	}
	if err := k.validate(); err != nil {
		return Keeper{}, fmt.Errorf("%s: %w", keeperFile(dir), err)
	}
	return k, nil
}

func (k Keeper) validate() error {
	if len(k.Members) == 0 {
		return errors.New("no members are named")
	}
	if _, _, err := SplitAddr(k.Addr); err != nil {
		return err
	}
	_, err := k.Settings.Network()
	return err
}

// Save writes the settings into a keeper's folder.
func (k Keeper) Save(dir string) error {
	return Save(keeperFile(dir), "A Holdfast keeper. Its settings and members must be the same as every other keeper's.", k)
}

// NoteRun records that the keeper of a folder has had a catalog. The note lies outside [DataDir], so it outlasts that.
func NoteRun(dir string) error {
	return WriteFile(hasRunFile(dir), []byte("If this keeper finds no catalog, one has been lost.\n"))
}

// HasRun reports whether [NoteRun] has been called for a folder.
func HasRun(dir string) bool {
	_, err := os.Stat(hasRunFile(dir))
	return err == nil
}

func hasRunFile(dir string) string { return filepath.Join(dir, "has-run") }

// NoteMembers saves a set whose members are not those of the keeper's settings. It lies beside them, outside [DataDir].
// A keeper that had lost it with its data would found a second catalog, among the old members.
func NoteMembers(dir string, set identity.SignedSet) error { return WriteFile(membersFile(dir), set) }

// AdoptMembers takes up the set that [NoteMembers] saved, if any.
func AdoptMembers(dir string, trust *identity.Trust) error {
	set, err := os.ReadFile(membersFile(dir))
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err == nil {
		_, err = identity.SignedSet(set).Open(trust.Network()) // Adopt would pass an empty one.
	}
	if err != nil {
		return fmt.Errorf("%s: %w; copy keeper.toml from the network's folder again, and then remove this file", membersFile(dir), err)
	}
	_, err = trust.Adopt(set)
	return err
}

func membersFile(dir string) string { return filepath.Join(dir, "members") }
