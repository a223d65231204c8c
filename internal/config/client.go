package config

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"

	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Client is a client's config. It is one file, so that it is easy to hand over.
type Client struct {
	Self *identity.Self // an operator's key, or a fresh one for a reader
	Invitation
	Succession *identity.Succession // nil unless the operator's names are those of an earlier key
}

type clientFile struct {
	Key        pemText              `toml:"key,omitempty"`
	Succession *identity.Succession `toml:"succession,omitempty"`
	Invitation
}

// pemText keeps its lines in a TOML file.
type pemText string

func (p pemText) MarshalTOML() ([]byte, error) { return []byte("'''\n" + p + "'''"), nil }

// LoadClient reads a client's config, or a file with an invitation, which makes a reader. Its key trusts
// the config's set, or a newer one that the client has saved since.
func LoadClient(path string) (Client, error) {
	file, err := loadClientFile(path)
	if err != nil {
		return Client{}, err
	}
	client, err := file.client()
	if err == nil {
		_, err = client.Self.Trust().Adopt(client.Set)
	}
	if err != nil {
		return Client{}, fmt.Errorf("%s: %w", path, err)
	}
	if learned, ok := LoadLearned(path, client.Network); ok {
		_, err = client.Self.Trust().Adopt(learned.Set)
	}
	return client, err
}

func loadClientFile(path string) (file clientFile, _ error) {
	text, err := readFile(path)
	if err != nil {
		return file, err
	}
	if _, isInvitation := cutInvitationPrefix(string(text)); isInvitation {
		file.Invitation, _, err = decodeInvitation(string(text))
	} else {
		err = decode(text, &file)
	}
	if err != nil {
		return file, fmt.Errorf("%s: %w", path, err)
	}
	return file, nil
}

// learnedFile holds what a client has learned since its config was made.
func learnedFile(configPath string) string { return configPath + ".keepers" }

// RootsFile holds the roots that a client knows to be their files' own.
func RootsFile(configPath string) string { return configPath + ".roots" }

// MarksFile holds the marks that keepers have given a client.
func MarksFile(configPath string) string { return configPath + ".marks" }

// SpareMarksFile takes the place of [MarksFile] while that cannot be written.
func SpareMarksFile(configPath string, network identity.Network) string {
	if abs, err := filepath.Abs(configPath); err == nil {
		configPath = abs
	}
	sum := sha256.Sum256([]byte(configPath))
	return filepath.Join(StateDir(), "marks", fmt.Sprintf("%s-%x.marks", network.Short(), sum[:8]))
}

// StateDir returns the state folder that systemd gives a service, or else the user's.
func StateDir() string {
	home, _ := os.UserHomeDir()
	user := cmp.Or(os.Getenv("XDG_STATE_HOME"), filepath.Join(cmp.Or(home, "/"), ".local", "state"))
	return filepath.SplitList(cmp.Or(os.Getenv("STATE_DIRECTORY"), filepath.Join(user, "holdfast")))[0]
}

// ClientFiles returns a config and the files that a client keeps beside it, by the name given and by each that links lead to.
func ClientFiles(configPath string) (files []string) {
	const mostLinks = 255
	for range mostLinks {
		files = append(files, configPath, learnedFile(configPath), RootsFile(configPath), MarksFile(configPath))
		target, err := os.Readlink(configPath)
		if err != nil {
			break
		} else if !filepath.IsAbs(target) {
			folder, _ := filepath.Split(configPath)
			target = folder + target // Not cleaned, as the folder may be a link, and the target begin with "..".
		}
		configPath = target
	}
	return files
}

// LoadLearned returns what [SaveLearned] saved, if that is sound.
func LoadLearned(configPath string, network identity.Network) (learned Invitation, ok bool) {
	ok = Load(learnedFile(configPath), &learned) == nil && learned.Network == network && learned.validate() == nil
	return learned, ok
}

// LoadHosts returns the hosts that a config and the file beside it name now, as far as those are sound and of a given network.
func LoadHosts(configPath string, network identity.Network) (hosts []rpc.Peer) {
	if learned, ok := LoadLearned(configPath, network); ok {
		hosts = learned.Hosts
	}
	if info, err := os.Stat(configPath); err != nil || !info.Mode().IsRegular() { // A pipe can be read only once.
		return hosts
	}
	if file, err := loadClientFile(configPath); err == nil && file.Network == network && file.validate() == nil {
		hosts = append(hosts, file.Hosts...)
	}
	return hosts
}

// SaveLearned saves a set, a list of keepers and some hosts beside a client's config. It keeps
// a newer set that another process has saved there.
func SaveLearned(configPath string, learned Invitation) error {
	newest := identity.NewTrust(learned.Network)
	saved, _ := LoadLearned(configPath, learned.Network)
	_, _ = newest.Adopt(saved.Set) // if it is sound
	if _, err := newest.Adopt(learned.Set); err != nil {
		return err
	}
	learned.Set = newest.SignedSet()
	return Save(learnedFile(configPath), "The keepers, the signed set and some hosts that a Holdfast client last heard of.", learned)
}

func (f clientFile) client() (Client, error) {
	if err := f.validate(); err != nil {
		return Client{}, err
	}
	if f.Key == "" {
		return Client{Self: identity.NewAnyone(f.Network), Invitation: f.Invitation}, nil
	}
	self, err := identity.DecodePEM([]byte(f.Key))
	if err != nil {
		return Client{}, err
	}
	if network := self.Network(); network != f.Network {
		return Client{}, fmt.Errorf("the key is for another network, %s", network.Short())
	}
	return Client{self, f.Invitation, f.Succession}, nil
}

// Save writes the config. Without a key it is a reader's.
func (c Client) Save(path string) error {
	if c.Self == nil {
		return Save(path, "Lets anyone fetch from a Holdfast network. It holds no secret.", clientFile{Invitation: c.Invitation})
	}
	return Save(path, "An operator of a Holdfast network. Keep it secret: whoever has it can store files.",
		clientFile{pemText(c.Self.EncodePEM()), c.Succession, c.Invitation})
}
