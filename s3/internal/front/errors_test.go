package front

import (
	"context"
	"log/slog"
	"net/http"
	"testing"

	"github.com/versity/versitygw/s3err"
)

// B2191.
func TestARequestThatAStopCutsShortIsToldToTryAgain(t *testing.T) {
	life, end := context.WithCancel(t.Context())
	end()
	f := front{life: life, log: slog.New(slog.DiscardHandler)}
	if got := f.s3Error(life.Err()).(s3err.APIError); got.HTTPStatusCode != http.StatusServiceUnavailable {
		t.Errorf("it got %d", got.HTTPStatusCode)
	}
}
