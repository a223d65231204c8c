package main

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
)

// asProgram, in its environment, makes the test binary act as holdfast-s3.
const asProgram = "HOLDFAST_S3_TEST_AS_PROGRAM"

// The code of the test swarms.
const k, n = 4, 12

var holdfast string

func TestMain(m *testing.M) {
	if os.Getenv(asProgram) != "" {
		main()
		return
	}
	enterNetworkForBenchmarks()
	dir, err := os.MkdirTemp("", "holdfast-s3-")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(dir)
	os.Setenv("CGO_ENABLED", "0") // The race detector turns it on.
	if out, err := exec.Command("go", "build", "-C", "../../..", "-trimpath", "-o", dir, "./cmd/holdfast").CombinedOutput(); err != nil {
		panic(fmt.Sprintf("build holdfast: %v\n%s", err, out))
	}
	holdfast = filepath.Join(dir, "holdfast")
	os.Setenv("XDG_STATE_HOME", dir)
	os.Setenv("HOLDFAST_UPNP", "off")
	m.Run()
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func random(size int) string {
	b := make([]byte, size)
	rand.Read(b)
	return string(b)
}

func program(t testing.TB, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(t.Context(), os.Args[0], args...)
	cmd.Env = append(os.Environ(), asProgram+"=1", "HOLDFAST_CONFIG=", "GORACE=halt_on_error=1")
	return cmd
}

func startSwarm(t testing.TB, keepers int) *swarm.Swarm {
	return startSwarmWith(t, swarm.Options{Hosts: 2 * n, Keepers: keepers, K: k, N: n})
}

func startSwarmWith(t testing.TB, o swarm.Options) *swarm.Swarm {
	o.Holdfast, o.Dir = holdfast, t.TempDir()
	s, err := swarm.Start(t.Context(), o)
	check(t, err)
	t.Cleanup(func() { check(t, s.Close()) })
	return s
}

// server is a running holdfast-s3, and the keys to sign with. With no keys, requests are unsigned.
type server struct {
	url     string
	keys    aws.Credentials
	process *os.Process

	clockLag time.Duration // of its caller
	host     string        // by which its caller reaches it, if not by its address
}

func startFront(t testing.TB, config string, flags ...string) server {
	t.Helper()
	out, err := program(t, "credentials", "--config", config, "--json").Output()
	check(t, err)
	var keys map[string]string
	check(t, json.Unmarshal(out, &keys))

	cmd := program(t, append(flags, "--config", config, "--listen", "127.0.0.1:0")...)
	stderr, err := cmd.StderrPipe()
	check(t, err)
	check(t, cmd.Start())
	log, rest := bufio.NewReader(stderr), make(chan []byte)
	first, _ := log.ReadString('\n')
	go func() { text, _ := io.ReadAll(log); rest <- text }()
	t.Cleanup(func() {
		if text := <-rest; len(text) > 0 {
			t.Logf("%s%s", first, text)
		}
		cmd.Wait()
	})
	_, url, ok := strings.Cut(strings.TrimSpace(first), "url=")
	if !ok {
		t.Fatal("the front did not start")
	}
	return server{url, aws.Credentials{AccessKeyID: keys["access_key"], SecretAccessKey: keys["secret_key"]}, cmd.Process, 0, ""}
}

func (f server) unsigned() server { return server{url: f.url, host: f.host} }

// sdk returns Amazon's client. It does not retry, so that no failure is hidden.
func (f server) sdk() *s3.Client {
	return s3.New(s3.Options{
		BaseEndpoint: &f.url, UsePathStyle: true, Region: "us-east-1", Retryer: aws.NopRetryer{},
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) { return f.keys, nil }),
	})
}

// answer has status 0, and an error for its body, if no whole answer came.
type answer struct {
	status int
	header http.Header
	body   string
}

// do sends a request such as "GET /bucket/key", with headers such as "Range: bytes=0-1".
func (f server) do(request, body string, headers ...string) answer {
	a, err := f.send(request, body, headers)
	if err != nil {
		return answer{body: err.Error()}
	}
	return a
}

func (f server) signed(request, body string, headers []string) (*http.Request, error) {
	method, path, _ := strings.Cut(request, " ")
	req, err := http.NewRequest(method, f.url+path, strings.NewReader(body))
	if err != nil {
		return nil, err
	}
	req.Host = cmp.Or(f.host, req.Host)
	const payloadHash = "X-Amz-Content-Sha256"
	if f.keys.HasKeys() {
		req.Header.Set(payloadHash, fmt.Sprintf("%x", sha256.Sum256([]byte(body))))
	}
	for _, header := range headers {
		key, value, _ := strings.Cut(header, ": ")
		req.Header.Set(key, value)
	}
	if f.keys.HasKeys() {
		signer := v4.NewSigner(func(o *v4.SignerOptions) { o.DisableURIPathEscaping = true })
		err = signer.SignHTTP(req.Context(), f.keys, req, req.Header.Get(payloadHash), "s3", "us-east-1", time.Now().Add(-f.clockLag))
	}
	return req, err
}

// wire returns the bytes that [server.do] would send.
func (f server) wire(t testing.TB, request, body string, headers ...string) string {
	req, err := f.signed(request, body, headers)
	check(t, err)
	var text strings.Builder
	check(t, req.Write(&text))
	return text.String()
}

// connection lets a test choose when each byte of a request is sent.
type connection struct{ *net.TCPConn }

func (f server) dial(t testing.TB) connection {
	conn, err := net.Dial("tcp", strings.TrimPrefix(f.url, "http://"))
	check(t, err)
	t.Cleanup(func() { conn.Close() })
	check(t, conn.SetDeadline(time.Now().Add(2*time.Minute)))
	return connection{conn.(*net.TCPConn)}
}

func (c connection) send(t testing.TB, text string) {
	_, err := io.WriteString(c, text)
	check(t, err)
}

func (c connection) status(t testing.TB) int {
	t.Helper()
	resp, err := http.ReadResponse(bufio.NewReader(c), nil)
	check(t, err)
	return resp.StatusCode
}

func (f server) send(request, body string, headers []string) (answer, error) {
	req, err := f.signed(request, body, headers)
	if err != nil {
		return answer{}, err
	}
	resp, err := (&http.Client{Timeout: 2 * time.Minute}).Do(req)
	if err != nil {
		return answer{}, err
	}
	defer resp.Body.Close()
	text, err := io.ReadAll(resp.Body)
	return answer{resp.StatusCode, resp.Header, string(text)}, err
}

func (f server) want(t testing.TB, status int, request, body string, headers ...string) answer {
	t.Helper()
	a := f.do(request, body, headers...)
	if a.status != status {
		t.Errorf("%s %q: got %d, want %d: %.400q", request, headers, a.status, status, a.body)
	}
	return a
}

// wantObject reads without signing.
func (f server) wantObject(t testing.TB, path, data string) {
	t.Helper()
	if a := f.unsigned().want(t, 200, "GET "+path, ""); a.body != data {
		t.Errorf("%s has %d bytes that are not the %d written", path, len(a.body), len(data))
	}
}

func TestBadCommandsAreRefused(t *testing.T) {
	for args, want := range map[string]string{
		"":                         "--config",
		"serve":                    `unknown command "serve"`,
		"--port 1":                 "not defined",
		"--config a --listen 9000": "--listen needs",
		"--domain localhost:9000":  "no scheme or port",
		"--domain 127.0.0.1":       "a host name",
		"--keep 7d":                "one bucket and a term",
		"--keep a=7":               "not a term",
		"--keep a=7d --keep a=30d": "7d already",
		"credentials --config no":  "no",
	} {
		cmd := program(t, strings.Fields(args)...)
		if out, _ := cmd.CombinedOutput(); cmd.ProcessState.ExitCode() != 2 || !bytes.Contains(out, []byte(want)) {
			t.Errorf("%q: %v: %s", args, cmd.ProcessState, out)
		}
	}
}

func TestTheVersionNeedsNoConfig(t *testing.T) {
	for _, arg := range []string{"version", "--version"} {
		if out, err := program(t, arg).CombinedOutput(); err != nil || string(out) != "holdfast-s3 "+client.Release+"\n" {
			t.Errorf("%s: %v: %s", arg, err, out)
		}
	}
}

func TestTheProgramUsesOnlyThePublicPackage(t *testing.T) {
	const sharedRules, sharedLog = "github.com/ferrowood/holdfast/internal/app/conditional", "github.com/ferrowood/holdfast/internal/system/logpipe"
	imports, err := exec.Command("go", "list", "-f", "{{.Imports}}", "../../...", sharedRules, sharedLog).Output()
	check(t, err)
	// The rules of HTTP and the log writer, which it shares with the gateway, are held to the same.
	imports = bytes.ReplaceAll(imports, []byte(sharedRules), nil)
	imports = bytes.ReplaceAll(imports, []byte(sharedLog), nil)
	if !bytes.Contains(imports, []byte("holdfast/client")) || bytes.Contains(imports, []byte("holdfast/internal")) {
		t.Errorf("it imports %s", imports)
	}
}

// sumOf returns the SHA-256 of an object that may be too large to hold.
func (f server) sumOf(t testing.TB, bucket, key string) []byte {
	t.Helper()
	object, err := f.sdk().GetObject(t.Context(), &s3.GetObjectInput{Bucket: &bucket, Key: &key})
	check(t, err)
	defer object.Body.Close()
	sum := sha256.New()
	_, err = io.Copy(sum, object.Body)
	check(t, err)
	return sum.Sum(nil)
}
