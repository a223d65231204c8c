package promises

import (
	"os/exec"
	"syscall"
)

// ownMounts gives cmd a mount namespace of its own, if this user may have one.
// What it mounts is then seen by nobody else, and goes when it does.
func ownMounts(cmd *exec.Cmd) bool {
	cmd.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS}
	trial := exec.Command("true")
	trial.SysProcAttr = cmd.SysProcAttr
	return trial.Run() == nil
}
