//go:build !linux

package fleet

import "os/exec"

func tie(*exec.Cmd) (untie func()) { return func() {} }
