package bulk

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// blameLink rewords a restore's failure on the disk, if a folder on the way to the file is a link that a restore does not follow.
func blameLink(root *os.Root, name string, err error) error {
	if _, onDisk := errors.AsType[*fs.PathError](err); !onDisk {
		return err
	}
	for folder := filepath.Dir(name); folder != "."; folder = filepath.Dir(folder) {
		if target, notLink := root.Readlink(folder); notLink != nil {
			continue
		} else if _, unreachable := root.Stat(folder); unreachable != nil {
			return fmt.Errorf("%s is a link to %s, and a restore follows only relative links to folders within its own: mount that folder there instead, or restore those files straight into it", folder, target)
		}
	}
	return err
}
