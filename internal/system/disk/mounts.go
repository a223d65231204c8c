package disk

import (
	"crypto/sha256"
	"encoding/hex"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// Mounts tells a folder that has never existed from one whose disk is not mounted. Nothing
// at the folder's own path shows which it is, so it goes by two records that lie elsewhere.
type Mounts struct {
	Table string // a file in the form of /etc/fstab
	Notes string // a folder, in which [Mounts.Note] keeps a file for each mount point
}

// Unmounted returns the mount point at or above path that lacks its disk, and the file that
// says that a disk belongs there. Both are empty if there is none.
func (m Mounts) Unmounted(path string) (point, record string) {
	listed := m.listed()
	for _, point := range upwards(path) {
		if isMountPoint(point) {
			break
		} else if slices.Contains(listed, point) {
			return point, m.Table
		} else if _, err := os.Stat(m.noteOf(point)); err == nil {
			return point, m.noteOf(point)
		}
	}
	return "", ""
}

// MountPoint returns where the disk that path lies on is mounted, or "" for the root. The path need not exist yet.
func MountPoint(path string) string {
	for _, point := range upwards(path) {
		if isMountPoint(point) {
			return point
		}
	}
	return ""
}

// Note records where the disk that path lies on is mounted, unless that is the root.
func (m Mounts) Note(path string) error {
	point := MountPoint(path)
	if point == "" {
		return nil
	}
	note := m.noteOf(point)
	if _, err := os.Stat(note); err == nil {
		return nil
	} else if err := MakeDir(m.Notes); err != nil {
		return err
	} else if err := os.WriteFile(note, []byte(point+"\n"), 0o644); err != nil { // Only its name counts. The text is for people.
		return err
	}
	return SyncDir(m.Notes)
}

func (m Mounts) noteOf(point string) string {
	sum := sha256.Sum256([]byte(point))
	return filepath.Join(m.Notes, hex.EncodeToString(sum[:8]))
}

// listed returns the table's mount points. It leaves out bind mounts, since [isMountPoint] cannot see one within a disk.
func (m Mounts) listed() (points []string) {
	table, _ := os.ReadFile(m.Table) // Many systems have none.
	unescape := strings.NewReplacer(`\040`, " ", `\011`, "\t", `\134`, `\`)
	for line := range strings.Lines(string(table)) {
		f := strings.Fields(line)
		if len(f) >= 3 && !strings.HasPrefix(f[0], "#") && filepath.IsAbs(f[1]) && !strings.Contains(strings.Join(f[2:], ","), "bind") {
			points = append(points, resolve(unescape.Replace(f[1])))
		}
	}
	return points
}

// upwards returns the folder that path leads to and those above it, but for the root.
func upwards(path string) (folders []string) {
	for path = resolve(path); path != filepath.Dir(path); path = filepath.Dir(path) {
		folders = append(folders, path)
	}
	return folders
}

// resolve makes a path absolute, and follows the links in as much of it as exists.
func resolve(path string) string {
	if absolute, err := filepath.Abs(path); err == nil {
		path = absolute
	}
	if resolved, err := filepath.EvalSymlinks(path); err == nil {
		return resolved
	} else if path == filepath.Dir(path) {
		return path
	}
	return filepath.Join(resolve(filepath.Dir(path)), filepath.Base(path))
}

// isMountPoint reports whether a folder is on another disk than its parent. The system's list of
// mounts would not do: systemd mounts a service's folders onto themselves, with or without their disks.
func isMountPoint(path string) bool {
	folder, err := os.Stat(path)
	parent, parentErr := os.Stat(filepath.Dir(path))
	return err == nil && parentErr == nil && !sameDisk(folder, parent)
}
