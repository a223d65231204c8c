package swarm

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// HostsHave reports whether some bytes are on any host's disk. A file's own bytes lie there unchanged, in stretches of a cell or more.
func (s *Swarm) HostsHave(wanted string) (found bool, err error) {
	for _, host := range s.Hosts() {
		err = errors.Join(err, filepath.WalkDir(host.DataDir(), func(path string, entry fs.DirEntry, err error) error {
			if err == nil && entry.Type().IsRegular() {
				var data []byte
				data, err = os.ReadFile(path)
				found = found || bytes.Contains(data, []byte(wanted))
			}
			if errors.Is(err, fs.ErrNotExist) { // The host is running.
				return nil
			}
			return err
		}))
	}
	return found, err
}
