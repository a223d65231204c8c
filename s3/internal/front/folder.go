package front

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/ferrowood/holdfast/client"
)

// checkEmptyFolder refuses rclone an empty listing of KEY/ if KEY is an object. rclone takes a path whose HEAD has failed for a
// folder, and would sync that empty folder over the local one. Other clients may list it to learn that the key is no folder.
func (f *front) checkEmptyFolder(request context.Context, snapshot *client.Snapshot, options client.ListOptions) error {
	key, isFolder := strings.CutSuffix(options.Prefix, "/")
	isFirstPage := options.After == "" && options.From == ""
	if !isFolder || key == "" || !isFirstPage || !bytes.HasPrefix(httpOf(request).Request.Header.UserAgent(), []byte("rclone/")) {
		return nil
	}
	o, err := snapshot.Stat(f.life, key)
	if err == nil {
		err = f.client.CheckRunning(f.life, o.Content)
	}
	if err == nil {
		return invalidRequest(fmt.Sprintf("%.200q is an object, and no folder: run rclone again, with no slash after it", key))
	} else if client.CodeOf(err) == client.NotFound || errors.Is(err, client.ErrExpired) {
		return nil
	}
	return f.s3Error(err)
}
