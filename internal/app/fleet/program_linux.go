package fleet

import (
	"os"
	"path/filepath"
)

const ownProgram = "/proc/self/exe"

// Linux names a process after the path that was run. Without this, ps, top and the journal would call a node "exe".
func init() {
	if name, _ := os.ReadFile("/proc/self/comm"); string(name) == filepath.Base(ownProgram)+"\n" {
		if program, err := os.Executable(); err == nil {
			_ = os.WriteFile("/proc/self/comm", []byte(filepath.Base(program)), 0) // The name is only for people.
		}
	}
}

// OwnProgram returns a path that runs the program of this process, even if an upgrade has replaced its file.
// The new one would stamp the node's folder, with no way back, ahead of the time that the admin has chosen.
func OwnProgram() (string, error) {
	if _, err := os.Stat(ownProgram); err != nil {
		return os.Executable()
	}
	return ownProgram, nil
}
