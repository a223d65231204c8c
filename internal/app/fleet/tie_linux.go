package fleet

import (
	"os/exec"
	"runtime"
	"syscall"
)

// tie has the kernel kill cmd when the calling thread ends, and keeps that
// thread until untie is called.
func tie(cmd *exec.Cmd) (untie func()) {
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	runtime.LockOSThread()
	return runtime.UnlockOSThread
}
