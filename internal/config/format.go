package config

import (
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"

	"github.com/ferrowood/holdfast/internal/system/disk"
)

// Format numbers what this program writes in a folder. Raise it when an earlier program could misread
// that, or lose a part of it. The three releases up to ba470c3f stamped no folder.
const Format = 4

// ErrNewerFormat means that a later program has used a folder.
var ErrNewerFormat = errors.New("a later version of holdfast has used this folder")

// StampName returns the name of the empty file that gives a folder's format. With nothing in it, it takes no block of a full
// disk, and no power cut can tear it. With a checksum, neither rot nor a user's own file can pass for a later format.
func StampName(format uint) string {
	name := fmt.Sprint("format-", format)
	return fmt.Sprintf("%s-%08x", name, crc32.ChecksumIEEE([]byte(name)))
}

// CheckFormat fails if a folder, or its [DataDir], has the stamp of a later format. Each has its own, since they may be
// on different disks, or from different backups. A folder with no stamp passes: this program reads every earlier format.
func CheckFormat(dir string) error {
	for _, folder := range []string{dir, DataDir(dir)} {
		files, _ := os.ReadDir(folder) // Whoever uses the folder will meet the error.
		for _, file := range files {
			var format uint
			if n, _ := fmt.Sscanf(file.Name(), "format-%d-", &format); n == 1 && format > Format && file.Name() == StampName(format) {
				return fmt.Errorf("%w: %s is of format %d, and this program knows only those up to %d. Nothing was changed. Upgrade holdfast, and keep the folder as it is",
					ErrNewerFormat, filepath.Clean(folder), format, Format)
			}
		}
	}
	return nil
}

// Stamp durably gives a folder the stamp of this [Format], unless it has it. Call it before writing anything else there.
func Stamp(folder disk.FS) error {
	name := StampName(Format)
	if file, err := folder.Open(name); err == nil {
		return file.Close()
	} else if !disk.IsMissing(err) {
		return nil // Its name is all that counts.
	}
	file, err := folder.Create(name)
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), folder.Sync())
}
