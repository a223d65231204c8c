package main

import (
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
)

// B5593. rclone deletes a file once it has found the object's date equal, or has set it by a copy.
func TestAFileThatIsMovedAgainBeginsANewTerm(t *testing.T) {
	t.Parallel()
	s := startSwarmWith(t, swarm.Options{Hosts: 4, Keepers: 1, K: 2, N: 4, Deadline: 20 * time.Second, Terms: "30s,7d"})
	brief, f := startFront(t, s.Config, "--keep", "b=30s", holdingNothing), startFront(t, s.Config, "--keep", "b=7d")
	f.want(t, 200, "PUT /b", "")
	endOf := func(a answer) time.Time {
		end, err := http.ParseTime(regexp.MustCompile(`"(.*?)"`).FindStringSubmatch(a.header.Get("X-Amz-Expiration") + `""`)[1])
		check(t, err)
		return end
	}
	parts := []string{random(1000), random(1000)}
	if failed := brief.sendParts(brief.begin(t, "/b/joined"), parts, []int{0, 1}, 1, false); len(failed) > 0 {
		t.Fatal(failed)
	}
	brief.want(t, 200, "PUT /b/empty", "")
	brief.want(t, 200, "PUT /b/whole", parts[0])
	for key, data := range map[string]string{"/b/joined": parts[0] + parts[1], "/b/empty": "", "/b/whole": parts[0]} {
		copied := f.want(t, 200, "PUT "+key, "", "X-Amz-Copy-Source: "+key, "X-Amz-Metadata-Directive: REPLACE", "X-Amz-Meta-Mtime: 100")
		head := f.want(t, 200, "HEAD "+key, "", "User-Agent: rclone/")
		if etag := regexp.MustCompile(`[0-9a-f]{32}(-\d+)?`).FindString(copied.body); time.Until(endOf(head)) < 6*24*time.Hour ||
			head.header.Get("ETag") != fmt.Sprintf("%q", etag) || head.header.Get("X-Amz-Meta-Mtime") != "100" {
			t.Errorf("after the answer %s, %s has %v", copied.body, key, head.header)
		}
		f.wantObject(t, key, data)
	}

	stored := brief.want(t, 200, "PUT /b/aged", "aged", "X-Amz-Meta-Mtime: 100")
	time.Sleep(time.Until(endOf(stored)) - 14*time.Second)
	var kept error
	if shown := wantNoFalseDate(t, brief, "/b/aged", "100"); shown.Get("X-Amz-Expiration") == stored.header.Get("X-Amz-Expiration") {
		kept = errors.New("with under half of its term left it matches its file, so rclone would delete that file in a move and store nothing")
	}
	knownbug.Shows(t, "B5593", kept)
}
