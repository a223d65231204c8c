package main

import (
	"errors"
	"testing"

	"github.com/ferrowood/holdfast/internal/drill/knownbug"
)

// B5361. rclone sends these listings once the HEAD of its source has failed, and deletes every local file that they lack.
func testObjectIsNoEmptyFolder(t *testing.T, f server) {
	const rclone = "User-Agent: rclone/"
	f.want(t, 200, "PUT /b/d/file", "a file")
	for _, listing := range []string{"GET /b?delimiter=%2F&prefix=d%2F", "GET /b?list-type=2&prefix=d%2F"} {
		f.want(t, 400, listing+"file%2F", "", rclone)
		f.unsigned().want(t, 400, listing+"file%2F", "", rclone+"v1.60.1")
		f.want(t, 200, listing+"file%2F", "")
		f.want(t, 200, listing+"none%2F", "", rclone)
	}
	f.want(t, 200, "PUT /b/d/file/below", "another")
	f.want(t, 200, "GET /b?prefix=d%2Ffile%2F&marker=d%2Ffile%2Fbelow", "", rclone) // The last page of a folder may be empty.
	var broken error
	if f.do("GET /b?prefix=d%2Ffile%2F", "", rclone).status == 200 {
		broken = errors.New("a key that is both an object and a folder is listed as the folder, which rclone would sync in the object's place")
	}
	knownbug.Shows(t, "B5361", broken)
}
