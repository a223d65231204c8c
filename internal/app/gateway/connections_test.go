package gateway

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// caller returns a function that opens a connection to a gateway, sends something, and gives the status of the reply, or zero.
func caller(t *testing.T, g *Gateway) func(request string) <-chan int {
	listener := servePipes(t, g)
	return func(request string) <-chan int {
		conn := listener.dial(t)
		status := make(chan int, 1)
		go io.WriteString(conn, request)
		go func() {
			defer close(status)
			if res, err := http.ReadResponse(bufio.NewReader(conn), nil); err == nil {
				status <- res.StatusCode
				io.Copy(io.Discard, res.Body)
			}
		}()
		return status
	}
}

const mostConnections = DefaultMaxUploads + DefaultMaxDownloads + spareConnections

const unfinished = "GET /healthz HTTP/1.1\r\nHost: x\r\n"

func TestUnfinishedRequestsAreBoundedInNumberAndSize(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		call := caller(t, New(&shelf{}, Config{}))
		if status := <-call(unfinished + strings.Repeat("a: b\r\n", 1500) + "\r\n"); status != http.StatusRequestHeaderFieldsTooLarge {
			t.Errorf("9 kB of headers got %d", status)
		}
		for range mostConnections {
			call(unfinished)
		}
		began := time.Now()
		if status := <-call(unfinished + "\r\n"); status != http.StatusOK || time.Since(began) != patience {
			t.Errorf("one more connection got %d after %v; it should wait until the others have had their time", status, time.Since(began))
		}
	})
}

func TestConnectionsThatRestKeepNoOtherWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		call, began := caller(t, New(&shelf{}, Config{})), time.Now()
		for i := range mostConnections + 88 {
			if status := <-call(unfinished + "\r\n"); status != http.StatusOK || time.Since(began) > 0 {
				t.Fatalf("connection %d got %d after %v", i, status, time.Since(began))
			}
		}
	})
}

func TestADownloadWhoseBodyNeverComesGivesUpItsTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &shelf{}
		call := caller(t, New(s, Config{MaxDownloads: 1}))
		request := fmt.Sprintf("GET /ipfs/%v HTTP/1.1\r\nHost: x\r\n", s.add(make([]byte, 100_000)))
		call(request + "Content-Length: 1\r\n\r\n")
		time.Sleep(2 * time.Minute)
		if status := <-call(request + "\r\n"); status != http.StatusOK {
			t.Errorf("a later download got %d", status)
		}
	})
}

func TestConnectionsThatStallOutsideATransferMakeWay(t *testing.T) {
	for name, request := range map[string]string{"silent": "", "no body": unfinished + "Content-Length: 1\r\n\r\n"} {
		synctest.Test(t, func(t *testing.T) {
			call, began := caller(t, New(&shelf{}, Config{})), time.Now()
			for range 2*mostConnections + 76 {
				call(request)
			}
			if status := <-call(unfinished + "\r\n"); status != http.StatusOK || time.Since(began) > 4*time.Second {
				t.Errorf("%s: a request behind them got %d after %v", name, status, time.Since(began))
			}
		})
	}
}

func TestASlowTransferDoesNotMakeWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &shelf{}
		listener := servePipes(t, New(s, Config{Open: true}))
		download, upload := listener.dial(t), listener.dial(t)
		fmt.Fprintf(download, "GET /ipfs/%v HTTP/1.1\r\nHost: x\r\n\r\n", s.add([]byte("small enough for the server's buffer")))
		io.WriteString(upload, "POST /files HTTP/1.1\r\nHost: x\r\nContent-Length: 1\r\n\r\n")
		for range 2000 {
			listener.dial(t)
		}
		time.Sleep(30 * time.Second)
		io.WriteString(upload, "x")
		for name, conn := range map[string]net.Conn{"download": download, "upload": upload} {
			if res, err := http.ReadResponse(bufio.NewReader(conn), nil); err != nil || res.StatusCode != http.StatusOK {
				t.Errorf("the %s got %v, %v", name, res, err)
			}
		}
	})
}

func TestADownloadWaitsForNoBody(t *testing.T) {
	for _, body := range []string{"Content-Length: 1", "Transfer-Encoding: chunked"} {
		synctest.Test(t, func(t *testing.T) {
			s := &shelf{}
			call := caller(t, New(s, Config{MaxDownloads: 1}))
			request := fmt.Sprintf("GET /ipfs/%v HTTP/1.1\r\nHost: x\r\n", s.add([]byte("small")))
			call(request + body + "\r\n\r\n")
			synctest.Wait()
			if status := <-call(request + "\r\n"); status != http.StatusOK {
				t.Errorf("behind one with %q, a download got %d", body, status)
			}
		})
	}
}

func TestHeadersHaveTenSecondsAtAGatewayThatIsNotFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		call, began := caller(t, New(&shelf{}, Config{})), time.Now()
		if status := <-call(unfinished); status == http.StatusOK || time.Since(began) != 10*time.Second {
			t.Errorf("an unfinished request got %d after %v", status, time.Since(began))
		}
	})
}

// B1705. The server used to close every resting connection when it was full, and with them the stores that were on their way.
func TestAConnectionThatHasJustRestedIsNotClosedForNewOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener := servePipes(t, New(&shelf{}, Config{Open: true}))
		store := func(conn net.Conn) (*http.Response, error) {
			go io.WriteString(conn, "POST /files HTTP/1.1\r\nHost: x\r\nContent-Length: 1\r\n\r\nx")
			res, err := http.ReadResponse(bufio.NewReader(conn), nil)
			if err == nil {
				_, err = io.Copy(io.Discard, res.Body)
			}
			return res, err
		}
		var kept []net.Conn
		for range mostConnections + 88 {
			conn := listener.dial(t)
			if res, err := store(conn); err != nil {
				t.Fatal(err)
			} else if !res.Close {
				kept = append(kept, conn)
			}
		}
		for _, conn := range kept {
			if _, err := store(conn); err != nil {
				t.Fatalf("a store on a connection that the gateway had kept: %v", err)
			}
		}
	})
}
