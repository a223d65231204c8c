package front

import (
	"errors"
	"net/http"

	"github.com/versity/versitygw/s3err"

	"github.com/ferrowood/holdfast/client"
)

// s3Error returns the answer to give for err, or nil. It makes a 404 of no
// client's error but the end of a term: only the caller knows whether a bucket or key is surely absent.
func (f *front) s3Error(err error) error {
	if err == nil {
		return nil
	} else if answer, ok := errors.AsType[s3err.S3Error](err); ok {
		return answer
	} else if f.life.Err() != nil {
		return s3err.APIError{Code: "ServiceUnavailable", Description: "the front is stopping", HTTPStatusCode: http.StatusServiceUnavailable}
	}
	if errors.Is(err, client.ErrSecret) {
		f.log.Warn("a secret was refused", "err", err)
		return invalidRequest(err.Error())
	} else if errors.Is(err, client.ErrTooSlow) { // A client would repeat a 500, to no avail.
		return invalidRequest(err.Error())
	} else if errors.Is(err, client.ErrExpired) {
		return s3err.APIError{Code: "NoSuchKey", Description: err.Error(), HTTPStatusCode: http.StatusNotFound}
	}
	code, status := "InternalError", http.StatusInternalServerError
	switch client.CodeOf(err) {
	case client.Usage:
		return invalidRequest(err.Error())
	case client.Denied:
		code, status = "AccessDenied", http.StatusForbidden
	case client.Busy:
		code, status = "SlowDown", http.StatusServiceUnavailable
	case client.Unavailable, client.NotFound:
		code, status = "ServiceUnavailable", http.StatusServiceUnavailable
	}
	f.log.Warn("a request failed", "status", status, "err", err)
	return s3err.APIError{Code: code, Description: err.Error(), HTTPStatusCode: status}
}

func invalidRequest(why string) s3err.APIError {
	return s3err.APIError{Code: "InvalidRequest", Description: why, HTTPStatusCode: http.StatusBadRequest}
}

func notImplemented(feature string) s3err.APIError {
	return s3err.APIError{Code: "NotImplemented", Description: "holdfast-s3 does not support " + feature, HTTPStatusCode: http.StatusNotImplemented}
}

func slowDown(why string) s3err.APIError {
	return s3err.APIError{Code: "SlowDown", Description: why, HTTPStatusCode: http.StatusServiceUnavailable}
}
