package load

import (
	"net"
	"testing"

	"github.com/ferrowood/holdfast/internal/keeper/node/nodetest"
)

func TestACallerThatHasGivenUpIsNotLetIn(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	nodetest.Check(t, err)
	defer l.Close()
	var waiting net.Conn
	for i := range 4 {
		waiting, err = net.Dial("tcp", l.Addr().String())
		nodetest.Check(t, err)
		defer waiting.Close()
		_, err = waiting.Write([]byte("the start of a handshake"))
		if nodetest.Check(t, err); i < 3 {
			// Close alone would send nothing while a process that another test is starting has a copy of the socket.
			nodetest.Check(t, waiting.(*net.TCPConn).CloseWrite())
		}
	}
	conn, err := slowListener{l, func() bool { return false }}.Accept()
	nodetest.Check(t, err)
	defer conn.Close()
	if conn.RemoteAddr().String() != waiting.LocalAddr().String() {
		t.Errorf("it let in %v, and only %v still waits", conn.RemoteAddr(), waiting.LocalAddr())
	}
}
