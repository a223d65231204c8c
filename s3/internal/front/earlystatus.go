package front

import (
	"bytes"
	"context"
	"encoding/xml"
	"io"
	"net/http/httputil"
	"time"

	"github.com/gofiber/fiber/v3"
	"github.com/versity/versitygw/s3err"
)

// Hosts read all of an upload to prove it, which can take far longer than the minute that S3's clients wait for a byte.
// So a long Complete or copy is answered as Amazon answers one: 200, then spaces, then the result or the error.
const (
	spaceEvery = 10 * time.Second
	// An upload within both of these is quick to prove, and always gets its true status.
	quickBytes, quickParts = 1 << 30, 128
	// quickSpooled bytes of its parts may have yet to be stored.
	quickSpooled = 1 << 20

	earlyStatus = "HTTP/1.1 200 OK\r\nContent-Type: application/xml\r\nConnection: close\r\nX-Accel-Buffering: no\r\n"
)

// slowAnswer is a request's value once [keepCallerWaiting] has been called.
type slowAnswer struct {
	body chan []byte
	sent chan struct{}
}

// keepCallerWaiting sends the status early if the answer is slow. It writes to the connection itself, as versitygw sends only whole answers.
func keepCallerWaiting(request context.Context) {
	answer := slowAnswer{make(chan []byte), make(chan struct{})}
	httpOf(request).SetUserValue(slowAnswer{}, answer)
	conn := httpOf(request).Conn()
	head, body, end := earlyStatus+"\r\n", io.Writer(conn), ""
	if httpOf(request).Request.Header.IsHTTP11() {
		head, body, end = earlyStatus+"Transfer-Encoding: chunked\r\n\r\n", httputil.NewChunkedWriter(conn), "0\r\n\r\n"
	}
	go func() { // A write fails only if the caller has gone, which the request finds out by itself.
		defer close(answer.sent)
		for begun := false; ; begun = true {
			select {
			case text := <-answer.body:
				if begun {
					body.Write(bytes.TrimPrefix(text, []byte(xml.Header)))
					io.WriteString(conn, end)
					conn.Close()
				}
				return
			case <-time.After(spaceEvery):
				if !begun {
					io.WriteString(conn, head)
					io.WriteString(body, xml.Header)
				}
				io.WriteString(body, " ")
			}
		}
	}()
}

// finishSlowAnswer ends what [keepCallerWaiting] began.
func finishSlowAnswer(c fiber.Ctx) error {
	defer func() {
		if answer, ok := c.RequestCtx().UserValue(slowAnswer{}).(slowAnswer); ok {
			if len(c.Response().Body()) == 0 { // after a panic
				refuse(c, s3err.GetAPIError(s3err.ErrInternalError))
			}
			answer.body <- c.Response().Body()
			<-answer.sent
		}
	}()
	return c.Next()
}
