//go:build !linux

package promises

import "os/exec"

func ownMounts(*exec.Cmd) bool { return false }
