package front

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/gofiber/fiber/v3"

	"github.com/ferrowood/holdfast/client"
)

// headDoubt is how long after a failed HEAD rclone's listing may come. It retries that too, with pauses of up to five minutes.
const headDoubt = 15 * time.Minute

// noteFailedHeads is a middleware.
func (f *front) noteFailedHeads(c fiber.Ctx) error {
	err := c.Next()
	if c.Method() == http.MethodHead && c.Response().StatusCode() >= http.StatusInternalServerError && isRclone(&c.Request().Header) {
		f.headFailed.Store(new(time.Now()))
	}
	return err
}

func (f *front) headMayHaveFailed() bool { return time.Since(*f.headFailed.Load()) < headDoubt }

// checkFolder refuses rclone a listing of KEY/ if KEY is an object. Before 1.72 it takes a path whose HEAD has failed for a folder, and would
// sync that over the local one. If the folder has keys, rclone may mean it, so it is refused only while a HEAD may have failed of late.
// Other clients may list it to learn that the key is no folder.
func (f *front) checkFolder(request context.Context, snapshot *client.Snapshot, options client.ListOptions, isEmpty bool) error {
	key, isFolder := strings.CutSuffix(options.Prefix, "/")
	isFirstPage := options.After == "" && options.From == ""
	if !isFolder || key == "" || !isFirstPage || !isRclone(&httpOf(request).Request.Header) || !isEmpty && !f.headMayHaveFailed() {
		return nil
	}
	o, err := snapshot.Stat(f.life, key)
	if err == nil {
		err = f.client.CheckRunning(f.life, o.Content)
	}
	if err == nil {
		return invalidRequest(fmt.Sprintf("%.200q is an object: run rclone again, with no slash after it. For any keys below it, delete the object, or wait %v", key, headDoubt))
	} else if client.CodeOf(err) == client.NotFound || errors.Is(err, client.ErrExpired) {
		return nil
	}
	return f.s3Error(err)
}
