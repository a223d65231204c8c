package main

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/ferrowood/holdfast/internal/drill/swarm"
)

func TestOnlyTheBucketsThatTheFrontIsToldOfHaveATerm(t *testing.T) {
	t.Parallel()
	s := startSwarmWith(t, swarm.Options{Hosts: 4, K: 2, N: 4})
	refused := program(t, "--config", s.Config, "--listen", "127.0.0.1:0", "--keep", "daily=1d")
	if out, _ := refused.CombinedOutput(); refused.ProcessState.ExitCode() != 2 {
		t.Errorf("with a term that is not allowed: %v: %s", refused.ProcessState, out)
	}
	f := startFront(t, s.Config, "--keep", "daily=7d", "--keep", "weekly=30d")
	unheld := startFront(t, s.Config, "--keep", "daily=7d", "--hold-mib", "0")
	for _, bucket := range []string{"daily", "weekly", "history"} {
		f.want(t, 200, "PUT /"+bucket, "")
	}
	wantTerm := func(path, term string) (expiration string) {
		t.Helper()
		expiration = f.want(t, 200, "HEAD "+path, "").header.Get("x-amz-expiration")
		if _, rule, _ := strings.Cut(expiration, "keep-"); strings.Trim(rule, `"`) != term {
			t.Errorf("%s has the expiration %q, want the term %q", path, expiration, term)
		}
		// The name records only what the front has said. This goes by each copy's own entry.
		if out, err := exec.Command(holdfast, "verify", "--config", s.Config, "--name", path[1:]).CombinedOutput(); err != nil {
			t.Errorf("verify %s: %v: %s", path, err, out)
		}
		return expiration
	}

	data := random(1000)
	f.want(t, 200, "PUT /daily/small", data)
	ends := wantTerm("/daily/small", "7d")
	f.want(t, 400, "PUT /history/copy", "", "X-Amz-Copy-Source: /daily/small")
	startFront(t, s.Config).want(t, 400, "PUT /daily/copy", "", "X-Amz-Copy-Source: /daily/small")
	f.want(t, 200, "PUT /weekly/copy", "", "X-Amz-Copy-Source: /daily/small")
	if copied := wantTerm("/weekly/copy", "7d"); copied != ends {
		t.Errorf("the copy has %s, and its source %s", copied, ends)
	}
	f.want(t, 200, "PUT /history/twin", data)
	f.want(t, 200, "PUT /daily/twin", "", "X-Amz-Copy-Source: /history/twin")
	wantTerm("/daily/twin", "")

	for path, front := range map[string]server{"/daily/held": f, "/daily/unheld": unheld} {
		upload, part := front.begin(t, path), storedAtOnce+random(1000)
		front.want(t, 200, "PUT "+upload+"&partNumber=1", part)
		front.want(t, 200, "POST "+upload, completion(partXML(1, part)))
		wantTerm(path, "7d")
	}
	upload := f.begin(t, "/history/parts")
	f.want(t, 200, "PUT "+upload+"&partNumber=1", "", "X-Amz-Copy-Source: /daily/small", fmt.Sprint("X-Amz-Copy-Source-Range: bytes=0-", len(data)-1))
	f.want(t, 200, "POST "+upload, completion(partXML(1, data)))
	wantTerm("/history/parts", "")
}
