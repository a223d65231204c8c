package gateway

import (
	"fmt"
	"io"
	"testing"
	"testing/synctest"
	"time"
)

func TestNginxIsToldNotToBufferADownload(t *testing.T) {
	s := &shelf{}
	if res, _ := do(t, "GET", serve(t, s, Config{})+"/ipfs/"+s.add([]byte("bytes")).String(), ""); res.Header.Get("X-Accel-Buffering") != "no" {
		t.Errorf("the headers are %v", res.Header)
	}
}

// A proxy reads nothing while its reader empties its buffer.
func TestADownloadMayPauseWhileThereAreTurnsToSpare(t *testing.T) {
	const size = 100_000
	for pause, whole := range map[time.Duration]bool{50 * time.Minute: true, 70 * time.Minute: false} {
		synctest.Test(t, func(t *testing.T) {
			s := &shelf{}
			conn := servePipes(t, New(s, Config{})).dial(t)
			fmt.Fprintf(conn, "GET /ipfs/%v HTTP/1.1\r\nHost: x\r\nConnection: close\r\n\r\n", s.add(make([]byte, size)))
			time.Sleep(pause)
			if got, _ := io.Copy(io.Discard, conn); got > size != whole {
				t.Errorf("after a pause of %v, %d bytes came", pause, got)
			}
		})
	}
}
