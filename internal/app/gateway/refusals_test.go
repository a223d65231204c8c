package gateway

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
)

// status sends a request byte for byte, and returns the answer's status.
func status(t *testing.T, url, request string) int {
	conn, err := net.Dial("tcp", strings.TrimPrefix(url, "http://"))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	_, _ = io.WriteString(conn, strings.ReplaceAll(request, "\n", "\r\n"))
	res, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		t.Fatal(err)
	}
	return res.StatusCode
}

const postHello = "POST /files HTTP/1.1\nHost: 127.0.0.1\nContent-Length: 5\n"

func TestOnlyAWholeFileIsStoredOrServed(t *testing.T) {
	s := &shelf{}
	url, get := serve(t, s, Config{Open: true}), "GET /ipfs/"+s.add(nil).String()
	for request, want := range map[string]int{
		"POST /files HTTP/1.0\n\nhello":                                              411,
		"POST /files HTTP/1.1\nHost: 127.0.0.1\n\nhello":                             411,
		"POST /files HTTP/1.1\nHost: 127.0.0.1\nContent-Length: 0\n\n":               200,
		"POST /files HTTP/1.1\nHost: 127.0.0.1\nTransfer-Encoding: chunked\n\n0\n\n": 200,
		postHello + "Content-Range: bytes 5-9/10\n\nhello":                           400,
		postHello + "Content-Type: Multipart/Form-Data; boundary=x\n\nhello":         415,
		postHello + "Content-Encoding: gzip\n\nhello":                                415,
		postHello + "Content-Type: application/x-www-form-urlencoded\n\nhello":       200, // curl --data-binary
		get + "?format=car HTTP/1.0\n\n":                                             400,
		get + "/ HTTP/1.0\n\n":                                                       400,
		get + "/name HTTP/1.0\n\n":                                                   400,
		get + "?format=raw HTTP/1.0\n\n":                                             200,
	} {
		if got := status(t, url, request); got != want {
			t.Errorf("%q got %d, want %d", request, got, want)
		}
	}
}

func TestNoWebPageCanStoreThroughAnOpenGateway(t *testing.T) {
	url := serve(t, &shelf{}, Config{Open: true})
	for _, headers := range []string{
		"Origin: https://evil.example\nSec-Fetch-Site: cross-site\n",
		"Origin: null\n",
		// A page that has pointed its own name at the gateway has the gateway's origin.
		"Origin: http://127.0.0.1\nSec-Fetch-Site: same-origin\n",
	} {
		if got := status(t, url, postHello+headers+"\nhello"); got != http.StatusForbidden {
			t.Errorf("%q got %d", headers, got)
		}
	}
}
