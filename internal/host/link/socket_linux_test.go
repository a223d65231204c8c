package link

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/ferrowood/holdfast/internal/drill/skip"
)

// B1132: under BBR, an eighth of what hosts sent in a storm was dropped.
func TestAHostsSocketsDoNotUseBBR(t *testing.T) {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0)
	if err != nil {
		t.Fatal(err)
	}
	file := os.NewFile(uintptr(fd), "socket")
	defer file.Close()
	if err := unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr"); err != nil {
		skip.Because(t, "this kernel offers no BBR: "+err.Error())
	}
	raw, _ := rawOf(file)
	New(0, 0).tune(socket{raw, dialWindow}, false)
	if name, err := unix.GetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION); err != nil || name == "bbr" {
		t.Errorf("the socket uses %q (%v)", name, err)
	}
}
