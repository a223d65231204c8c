package front

import (
	"context"
	"net/http"
	"syscall"

	"github.com/valyala/fasthttp"
	"github.com/versity/versitygw/s3err"
)

var errCallerGone = s3err.APIError{
	Code: "RequestTimeout", Description: "the connection was closed before the answer, so nothing was changed", HTTPStatusCode: http.StatusBadRequest,
}

// httpOf returns the request behind the context that versitygw passes.
func httpOf(request context.Context) *fasthttp.RequestCtx { return request.(*fasthttp.RequestCtx) }

// caller is the far end of a request's connection.
type caller struct{ socket syscall.Conn }

func callerOf(request context.Context) caller {
	return caller{httpOf(request).Conn().(*connection).Conn.(syscall.Conn)}
}

// checkWaiting returns [errCallerGone] once either end has closed the connection. It asks the kernel each time:
// after the front was paused, a goroutine that watched the socket might not have run yet.
func (c caller) checkWaiting() error {
	closed := true
	if raw, err := c.socket.SyscallConn(); err != nil || raw.Control(func(fd uintptr) { closed = peerHasClosed(fd) }) != nil || closed {
		return errCallerGone
	}
	return nil
}
