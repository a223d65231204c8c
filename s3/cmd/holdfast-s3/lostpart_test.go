package main

import (
	"crypto/md5"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/swarm"
)

// B5125. The keepers know nothing of which file a part belongs to, and its list of parts is whole.
func TestAnObjectThatHasLostAPartIsListedWithoutItsMD5(t *testing.T) {
	t.Parallel()
	const partSize = 1 << 20
	s := startSwarmWith(t, swarm.Options{Hosts: 6, Keepers: 1, K: 2, N: 4, PartSize: partSize, Deadline: 20 * time.Second})
	f, data := startFront(t, s.Config), random(3*partSize)
	f.want(t, 200, "PUT /b", "")
	f.want(t, 200, "PUT /b/a", data)
	hasMD5 := func() bool {
		return strings.Contains(f.untilSure("GET /b", "").body, fmt.Sprintf("%x&", md5.Sum([]byte(data))))
	}
	if !hasMD5() {
		t.Error("a sound object is listed without its MD5")
	}
	type inParts struct{ Parts []struct{ CID string } }
	whole, err := swarm.StatAs[inParts](t.Context(), s, []string{f.want(t, 200, "HEAD /b/a", "").header.Get("X-Holdfast-Cid")})
	check(t, err)
	part := whole[0].Parts[1].CID
	check(t, s.Spoil(t.Context(), part))
	for began := time.Now(); ; time.Sleep(time.Second) {
		if reports, _ := s.Stat(t.Context(), part); len(reports) > 0 && reports[0].State == "lost" {
			break
		} else if time.Since(began) > 3*time.Minute {
			t.Fatalf("the part is not lost: %v", reports)
		}
	}
	if hasMD5() {
		t.Error("the object is listed with its MD5")
	}
	wantMadeUpMD5(t, f, "/b/a")
	// B5360
	const inPlace = "User-Agent: rclone/v1.60.1"
	for _, request := range []string{"GET /b", "GET /b?list-type=2", "HEAD /b/a"} {
		f.want(t, 409, request, "", inPlace)
		f.want(t, 409, request, "", "User-Agent: rclone/")
		f.want(t, 200, request, "", "User-Agent: rclone/", "Amz-Sdk-Invocation-Id: 1")
		f.want(t, 200, request, "", "User-Agent: rclone/v1.63.0")
		f.unsigned().want(t, 200, request, "", inPlace)
	}
	f.untilSure("PUT /b/a", data)
	f.want(t, 200, "GET /b", "", inPlace)
	if !hasMD5() {
		t.Error("once it is stored again, the object is listed without its MD5")
	}
	f.wantObject(t, "/b/a", data)
}
