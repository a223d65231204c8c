package front

import (
	"net"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyAnIdleConnectionIsClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ours, theirs := net.Pipe()
		conn, b := &connection{Conn: ours, listener: &listener{}}, make([]byte, 1)
		go theirs.Write([]byte("ab"))
		for range 2 {
			if _, err := conn.Read(b); err != nil {
				t.Fatal(err)
			}
			time.Sleep(2 * idleTimeout) // The front is slow, not the peer.
		}
		began := time.Now()
		if _, err := conn.Write(b); err == nil || time.Since(began) != idleTimeout {
			t.Fatalf("a write that nobody took ended with %v after %v", err, time.Since(began))
		}
	})
}

func TestAbandonedUploadsMakeRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := uploads{byID: map[string]*upload{}}
		for i := range maxUploads {
			s.byID[string(rune(i))] = &upload{used: time.Now()}
		}
		time.Sleep(uploadTimeout)
		if _, err := s.add(&upload{}); err == nil {
			t.Fatal("one upload too many was begun")
		}
		s.get("a", "", "")
		time.Sleep(time.Second)
		if _, err := s.add(&upload{}); err != nil || len(s.byID) != 2 || s.byID["a"] == nil {
			t.Fatalf("%d uploads are left (%v), want the new one and the one in use", len(s.byID), err)
		}
	})
}
