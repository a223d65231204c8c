//go:build linux

package main

import (
	"crypto/md5"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptrace"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
	"github.com/ferrowood/holdfast/internal/format/merkle"
)

// TestInterruptedWrites pauses and kills a front, the keeper and hosts under writes.
func TestInterruptedWrites(t *testing.T) {
	s := startSwarmWith(t, swarm.Options{Hosts: 10, Keepers: 1, K: 2, N: 4})
	a, b := startFront(t, s.Config), startFront(t, s.Config)
	a.want(t, 200, "PUT /b", "")
	t.Run("callers that have gone", func(t *testing.T) { testGoneCallers(t, a, b) })
	t.Run("abort beside complete", func(t *testing.T) { testAbortBesideComplete(t, a, s.Keepers()[0]) })
	t.Run("date of a slow copy", func(t *testing.T) { testDateOfSlowCopy(t, a, s.Keepers()[0]) })
	t.Run("upload across a restart", func(t *testing.T) { testUploadAcrossARestart(t, s) })
	t.Run("date across a restart", func(t *testing.T) { testDateAcrossARestart(t, s) })
	t.Run("copy of a lost object", testCopyOfLostObject)
}

// pause returns once the front has stopped.
func (f server) pause(t *testing.T) {
	check(t, f.process.Signal(syscall.SIGSTOP))
	_, err := syscall.Wait4(f.process.Pid, nil, syscall.WUNTRACED, nil)
	check(t, err)
}

// testGoneCallers closes only the sending half of each connection, so that it learns when the front is done with the request.
func testGoneCallers(t *testing.T, a, b server) {
	a.want(t, 200, "PUT /b/source", "old")
	u := a.begin(t, "/b/completed")
	a.want(t, 200, "PUT "+u+"&partNumber=1", "old")
	resent := a.begin(t, "/b/resent")
	a.want(t, 200, "PUT "+resent+"&partNumber=1", "new")
	const deletion = "<Delete><Object><Key>listed</Key></Object></Delete>"

	a.pause(t)
	var abandoned []connection
	for _, text := range []string{
		a.wire(t, "PUT /b/put", "old"),
		a.wire(t, "PUT /b/copied", "", "X-Amz-Copy-Source: b/source"),
		a.wire(t, "DELETE /b/deleted", ""),
		a.wire(t, "POST /b?delete", deletion, "Content-MD5: "+sum("MD5", deletion)),
		a.wire(t, "POST "+u, completion(partXML(1, "old"))),
		a.wire(t, "PUT "+resent+"&partNumber=1", "old"),
	} {
		conn := a.dial(t)
		conn.send(t, text)
		check(t, conn.CloseWrite())
		abandoned = append(abandoned, conn)
	}
	keys := strings.Fields("put copied deleted listed completed")
	for _, key := range keys {
		b.want(t, 200, "PUT /b/"+key, "new")
	}
	check(t, a.process.Signal(syscall.SIGCONT))
	for i, conn := range abandoned {
		if got := conn.status(t); got != 400 {
			t.Errorf("abandoned request %d got %d", i, got)
		}
	}
	a.want(t, 200, "POST "+resent, completion(partXML(1, "new")))
	for _, key := range append(keys, "resent") {
		b.wantObject(t, "/b/"+key, "new")
	}
}

func testAbortBesideComplete(t *testing.T, f server, keeper *swarm.Node) {
	f.want(t, 200, "PUT /b/raced", "old")
	u := f.begin(t, "/b/raced")
	f.want(t, 200, "PUT "+u+"&partNumber=1", storedAtOnce)
	check(t, keeper.Pause())
	complete, abort := f.dial(t), f.dial(t)
	complete.send(t, f.wire(t, "POST "+u, completion(partXML(1, storedAtOnce))))
	time.Sleep(300 * time.Millisecond) // Either may win. This makes the order in which both once did likely.
	abort.send(t, f.wire(t, "DELETE "+u, ""))
	time.Sleep(300 * time.Millisecond)
	check(t, keeper.Resume())
	got := [2]int{complete.status(t), abort.status(t)}
	want, oneWon := map[[2]int]string{{200, 404}: storedAtOnce, {404, 204}: "old"}[got]
	if !oneWon {
		t.Fatalf("the Complete and the Abort got %v", got)
	}
	f.wantObject(t, "/b/raced", want)
}

func TestAnAbortAfterAFailedCompleteWaitsUntilThatIsSettled(t *testing.T) {
	s := startSwarmWith(t, swarm.Options{Hosts: 5, Keepers: 1, K: 2, N: 4, Deadline: time.Minute})
	f, keeper := startFront(t, s.Config, holdingNothing), s.Keepers()[0]
	f.want(t, 200, "PUT /b", "")
	f.want(t, 200, "PUT /b/first", "")
	u := f.begin(t, "/b/doubted")
	f.wantPartStored(t, u, storedAtOnce)
	overtaken := f.begin(t, "/b/overtaken")
	f.wantPartStored(t, overtaken, storedAtOnce)
	away := s.Hosts()[:2] // The parts can still be proved, so a Complete fails only at its version.
	for _, host := range away {
		check(t, host.Kill())
	}
	f.want(t, 503, "POST "+overtaken, completion(partXML(1, storedAtOnce)))
	f.want(t, 503, "POST "+u, completion(partXML(1, storedAtOnce)))
	check(t, keeper.Kill())
	f.want(t, 503, "DELETE "+u, "") // The front cannot know what became of the Complete.
	for _, host := range away {
		check(t, host.Restart())
	}
	check(t, keeper.Restart())
	if got := f.untilSure("DELETE "+u, ""); got.status != 204 {
		t.Errorf("the Abort got %d: %s", got.status, got.body)
	}
	f.want(t, 404, "GET /b/doubted", "")
	f.untilSure("PUT /b/overtaken", "later")
	f.want(t, 200, "POST "+overtaken, completion(partXML(1, storedAtOnce))) // Its first try took no effect.
	f.wantObject(t, "/b/overtaken", storedAtOnce)
}

// Held parts are stored by the Complete, so that can fail before it has tried a version, or at its version.
func TestAnAbortAfterAFailedCompleteOfHeldPartsWaitsOnlyIfThatIsInDoubt(t *testing.T) {
	t.Parallel()
	s := startSwarmWith(t, swarm.Options{Hosts: 5, Keepers: 1, K: 2, N: 4, Deadline: time.Minute})
	f, keeper, data := startFront(t, s.Config), s.Keepers()[0], random(200_000)
	f.want(t, 200, "PUT /b", "")
	f.want(t, 200, "PUT /b/first", "")
	early, doubted := f.begin(t, "/b/early"), f.begin(t, "/b/doubted")
	f.want(t, 200, "PUT "+early+"&partNumber=1", data)
	f.want(t, 200, "PUT "+doubted+"&partNumber=1", "") // This needs no store, so its Complete fails only at its version.
	away := s.Hosts()[:2]
	for _, host := range away {
		check(t, host.Kill())
	}
	f.want(t, 503, "POST "+early, completion(partXML(1, data)))
	f.want(t, 503, "POST "+doubted, completion(partXML(1, "")))
	check(t, keeper.Kill())
	f.want(t, 204, "DELETE "+early, "")
	f.want(t, 503, "DELETE "+doubted, "")
	for _, host := range away {
		check(t, host.Restart())
	}
	check(t, keeper.Restart())
	if got := f.untilSure("DELETE "+doubted, ""); got.status != 204 {
		t.Errorf("the Abort got %d: %s", got.status, got.body)
	}
	f.want(t, 404, "POST "+early, completion(partXML(1, data)))
	f.want(t, 404, "POST "+doubted, completion(partXML(1, "")))
	f.want(t, 404, "GET /b/early", "")
	f.want(t, 404, "GET /b/doubted", "")
}

// untilSure repeats a request while it gets 503, for two minutes at most.
func (f server) untilSure(request, body string) answer {
	for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		if got := f.do(request, body); got.status != 503 || time.Since(began) > 2*time.Minute {
			return got
		}
	}
}

func testUploadAcrossARestart(t *testing.T, s *swarm.Swarm) {
	f := startFront(t, s.Config)
	u, data := f.begin(t, "/b/restarted"), random(200_000)
	f.want(t, 200, "PUT "+u+"&partNumber=1", data)
	check(t, f.process.Kill())
	var forgotten error
	if got := startFront(t, s.Config).do("POST "+u, completion(partXML(1, data))); strings.Contains(got.body, "NoSuchUpload") {
		forgotten = fmt.Errorf("after a restart, the Complete got %d NoSuchUpload", got.status)
	} else if got.status != 200 {
		t.Fatalf("the Complete got %d: %s", got.status, got.body)
	}
	knownbug.Shows(t, "B935", forgotten)
}

// testDateAcrossARestart restarts a front between a sync's listing and an upload that a proxy holds back.
func testDateAcrossARestart(t *testing.T, s *swarm.Swarm) {
	f := startFront(t, s.Config)
	f.untilSure("GET /b", "")
	check(t, f.process.Kill())
	f = startFront(t, s.Config)
	held := f.wire(t, "PUT /b/held", "by a proxy")
	time.Sleep(2 * time.Second)
	rewritten := time.Now().Truncate(time.Second)
	time.Sleep(time.Second)
	proxy := f.dial(t)
	proxy.send(t, held)
	if got := proxy.status(t); got != 200 {
		t.Fatalf("the upload got %d", got)
	}
	date, err := http.ParseTime(f.untilSure("HEAD /b/held", "").header.Get("Last-Modified"))
	if check(t, err); !date.Before(rewritten) {
		t.Errorf("it is dated %v, so a file that was rewritten at %v seems no newer", date, rewritten)
	}
}

func testDateOfSlowCopy(t *testing.T, f server, keeper *swarm.Node) {
	f.untilSure("PUT /backup", "")
	f.untilSure("PUT /b/live", "old")
	check(t, keeper.Pause())
	copying := f.dial(t)
	copying.send(t, f.wire(t, "PUT /backup/live", "", "X-Amz-Copy-Source: b/live"))
	asked := time.Now()
	time.Sleep(time.Second)
	check(t, keeper.Resume())
	if got := copying.status(t); got != 200 {
		t.Fatalf("the copy got %d", got)
	} else if date, err := http.ParseTime(f.untilSure("HEAD /backup/live", "").header.Get("Last-Modified")); err != nil || date.After(asked) {
		t.Errorf("a copy that was asked for at %v is dated %v (%v)", asked, date, err)
	}
}

func testCopyOfLostObject(t *testing.T) {
	s := startSwarmWith(t, swarm.Options{Hosts: 10, Keepers: 1, K: 2, N: 4, Deadline: 5 * time.Minute})
	f := startFront(t, s.Config, holdingNothing)
	f.want(t, 200, "PUT /b", "")
	lost := random(200_000)
	f.want(t, 200, "PUT /b/lost", lost, "X-Amz-Meta-Mtime: 1")
	u := f.begin(t, "/b/joined")
	f.wantPartStored(t, u, lost)
	reports, err := s.Stat(t.Context(), client.ContentID(merkle.Sum([]byte(lost))).String())
	check(t, err)
	slots := reports[0].Slots
	check(t, s.Node(slots[0].Host).Kill())
	check(t, s.Node(slots[1].Host).Kill())
	f.untilSure("PUT /other", "")
	f.want(t, 200, "PUT /other/readable", "", "X-Amz-Copy-Source: b/lost")

	check(t, s.Node(slots[2].Host).Kill())
	f.untilSure("PUT /other/sound", "sound")
	f.want(t, 503, "PUT /other/sound", "", "X-Amz-Copy-Source: b/lost")
	f.wantObject(t, "/other/sound", "sound")

	awaitState := func(states ...string) {
		for began := time.Now(); !slices.Contains(states, reports[0].State) && time.Since(began) < 2*time.Minute; time.Sleep(100 * time.Millisecond) {
			if again, _ := s.Stat(t.Context(), fmt.Sprint(reports[0].CID)); len(again) > 0 {
				reports = again
			}
		}
	}
	awaitState("unavailable", "lost")
	var passed error
	if wantNoFalseDate(t, f, "/b/lost", "1").Get("ETag") == fmt.Sprintf(`"%x"`, md5.Sum([]byte(lost))) {
		passed = errors.New("it matches its file while the keepers call it unavailable, as they call a lost object after a restart")
	}
	knownbug.Shows(t, "B5594", passed)
	f.want(t, 503, "POST "+u, completion(partXML(1, lost))) // B2196: its hosts may be back within the grace.
	awaitState("lost")
	f.want(t, 400, "POST "+u, completion(partXML(1, lost)))

	// B5125: rclone must not take it for the file that it is to move.
	if shown := f.want(t, 200, "HEAD /b/lost", "").header; !strings.HasSuffix(shown.Get("ETag"), `-1"`) || shown.Get("X-Amz-Meta-Mtime") != "" {
		t.Errorf("a lost object is shown with %v", shown)
	}
	wantNoFalseDate(t, f, "/b/lost", "")
	var broken error
	if strings.Contains(f.want(t, 200, "GET /b", "").body, fmt.Sprintf("%x&", md5.Sum([]byte(lost)))) {
		broken = errors.New("it is listed with its size and MD5, which is all that rclone compares under --checksum")
	}
	knownbug.Shows(t, "B5125", broken)

	var overwritten error
	const inPlace = "User-Agent: rclone/v1.60.1"
	if head := f.do("HEAD /b/lost", "", inPlace); head.status == 200 && head.header.Get("X-Amz-Meta-Mtime") == "" && f.do("GET /b", "", inPlace).status == 200 {
		overwritten = errors.New("it is shown as unlike its file to an rclone that would download it over that file")
	}
	knownbug.Shows(t, "B5360", overwritten)
}

// TestACompleteOutlastsItsCallersTimeout has the hosts keep the proofs waiting (B1504).
func TestACompleteOutlastsItsCallersTimeout(t *testing.T) {
	s := startSwarmWith(t, swarm.Options{Hosts: 4, Keepers: 1, K: 2, N: 4, Deadline: 30 * time.Minute})
	f := startFront(t, s.Config, holdingNothing)
	f.want(t, 200, "PUT /b", "")
	complete := func(data string, afterStatus func(*swarm.Node) error) error {
		u := f.begin(t, "/b/large")
		_, id, _ := strings.Cut(u, "uploadId=")
		parts := make([]types.CompletedPart, 130)
		for i := range parts {
			etag := f.want(t, 200, fmt.Sprint("PUT ", u, "&partNumber=", i+1), data).header.Get("ETag")
			parts[i] = types.CompletedPart{PartNumber: new(int32(i + 1)), ETag: &etag}
		}
		f.want(t, 200, fmt.Sprint("PUT ", u, "&partNumber=", len(parts)+1), data) // It is left out, and clears the last.
		for _, host := range s.Hosts() {
			check(t, host.Pause())
		}
		ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{GotFirstResponseByte: sync.OnceFunc(func() {
			for _, host := range s.Hosts() {
				if err := afterStatus(host); err != nil {
					t.Error(err)
				}
			}
		})})
		_, err := f.sdk().CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
			Bucket: new("b"), Key: new("large"), UploadId: &id, MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
		})
		return err
	}
	check(t, complete(storedAtOnce+"a", (*swarm.Node).Resume))
	f.wantObject(t, "/b/large", strings.Repeat(storedAtOnce+"a", 130))
	if err := complete(storedAtOnce+"b", (*swarm.Node).Kill); err == nil || !strings.Contains(err.Error(), "ServiceUnavailable") {
		t.Errorf("with its parts lost, the Complete gave %v", err)
	}
}
