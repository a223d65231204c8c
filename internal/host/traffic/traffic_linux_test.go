package traffic

import (
	"io"
	"net"
	"testing"
)

func TestAConnectionCountsOnceOpenOrClosed(t *testing.T) {
	const size = 4 << 20
	var sender, receiver Meter
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer inner.Close()
	out, err := net.Dial("tcp", inner.Addr().String())
	check(t, err)
	out = sender.Watch(out)
	in, err := receiver.Listen(inner).Accept()
	check(t, err)
	go out.Write(make([]byte, size))
	_, err = io.CopyN(io.Discard, in, size)
	check(t, err)

	for _, when := range []string{"open", "closed", "closed twice"} {
		sent, _ := sender.Totals()
		acks, received := receiver.Totals()
		if sent <= size || sent >= 2*size || received <= size || received >= 2*size || acks == 0 || acks > size/10 {
			t.Errorf("%s: %d bytes were sent and %d received, for %d of acknowledgements", when, sent, received, acks)
		}
		out.Close()
		in.Close()
	}
	if len(sender.open)+len(receiver.open) > 0 {
		t.Error("a closed connection is still watched")
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
