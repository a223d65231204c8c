package e2e

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ferrowood/holdfast/client"
)

// stoppedTerminal returns one at which Ctrl-S has been typed.
func stoppedTerminal(t *testing.T) *os.File {
	keyboard, err := os.OpenFile("/dev/ptmx", os.O_RDWR|unix.O_NOCTTY, 0)
	check(t, err)
	t.Cleanup(func() { keyboard.Close() })
	check(t, unix.IoctlSetPointerInt(int(keyboard.Fd()), unix.TIOCSPTLCK, 0))
	number, err := unix.IoctlGetUint32(int(keyboard.Fd()), unix.TIOCGPTN)
	check(t, err)
	terminal, err := os.OpenFile(fmt.Sprint("/dev/pts/", number), os.O_RDWR|unix.O_NOCTTY, 0)
	check(t, err)
	t.Cleanup(func() { terminal.Close() })
	check(t, unix.IoctlSetInt(int(terminal.Fd()), unix.TCXONC, unix.TCOOFF))
	return terminal
}

// B1521
func TestATimeoutEndsACommandWhoseTerminalIsStopped(t *testing.T) {
	t.Parallel()
	admin := t.TempDir()
	want(t, done, "init", "--dir", admin, loopback(freePorts(4)))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	get := exec.CommandContext(ctx, holdfast, "get", "--config", admin+"/operator.toml", "--timeout", "1s", client.ContentID{}.String())
	get.Stderr = stoppedTerminal(t)
	if err := get.Run(); get.ProcessState.ExitCode() != unavailable {
		t.Errorf("it ended with %v", err)
	}
}
