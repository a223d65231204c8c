package front

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/gofiber/fiber/v3"

	"github.com/ferrowood/holdfast/internal/drill/knownbug"
)

// B5361.
func TestAFrontDoubtsRclonesListingsOnceItHasFailedAHead(t *testing.T) {
	f, app := new(front), fiber.New()
	app.Use(f.noteFailedHeads, func(c fiber.Ctx) error { return c.SendStatus(fiber.Query[int](c, "status")) })
	doubtsAfter := func(method, status, agent string) bool {
		f.headFailed.Store(new(time.Now().Add(-2 * headDoubt)))
		r := httptest.NewRequest(method, "/b/key?status="+status, nil)
		r.Header.Set("User-Agent", agent)
		if _, err := app.Test(r, fiber.TestConfig{Timeout: time.Minute}); err != nil {
			t.Fatal(err)
		}
		return f.headMayHaveFailed()
	}
	if !doubtsAfter(http.MethodHead, "503", "rclone/") {
		t.Error("a failed HEAD leaves no doubt")
	} else if doubtsAfter(http.MethodHead, "404", "rclone/") || doubtsAfter(http.MethodHead, "503", "aws-cli/") {
		t.Error("any HEAD leaves doubt")
	}
	var unseen error
	if !doubtsAfter(http.MethodGet, "200", "rclone/") {
		unseen = errors.New("a listing that follows a HEAD which only a proxy has seen fail is answered")
	}
	knownbug.Shows(t, "B5361", unseen)
}
