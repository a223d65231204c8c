package clients

import (
	"bufio"
	"context"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	holdfast "github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
	"github.com/ferrowood/holdfast/internal/format/merkle"
)

// network is a swarm under the default code, with a front. The environment of the test points every client at it.
type network struct {
	swarm *swarm.Swarm
	front *exec.Cmd
	url   string // of the front
	data  string // see gatherHistory
}

func startNetwork(t *testing.T) *network {
	return startNetworkWith(t, swarm.Options{Hosts: 48, Keepers: 3})
}

func startNetworkWith(t *testing.T, o swarm.Options) *network {
	bin, err := filepath.Abs("../../bin")
	check(t, err)
	t.Setenv("PATH", strings.Join([]string{bin, filepath.Join(bin, "clients"), os.Getenv("PATH")}, string(os.PathListSeparator)))
	for _, program := range []string{"holdfast", "holdfast-s3", "geth", "stellar-archivist", "aws", "rclone", "restic", "wget", "curl"} {
		_, err := exec.LookPath(program)
		check(t, err)
	}
	n := &network{data: gatherHistory(t)}

	// Leave the clients no settings of this machine's user, and so no way to reach a real cloud.
	for _, variable := range os.Environ() {
		name, _, _ := strings.Cut(variable, "=")
		if family, _, _ := strings.Cut(name, "_"); family == "AWS" || family == "RCLONE" || family == "RESTIC" || family == "XDG" {
			t.Setenv(name, "")
			check(t, os.Unsetenv(name))
		}
	}
	setenv(t, "HOME="+t.TempDir(), "no_proxy=*", "HOLDFAST_UPNP=off", "AWS_EC2_METADATA_DISABLED=true", "AWS_REGION=us-east-1", "RESTIC_PASSWORD=public",
		"RCLONE_CONFIG_FRONT_TYPE=s3", "RCLONE_CONFIG_FRONT_PROVIDER=Other", "RCLONE_CONFIG_FRONT_ENV_AUTH=true", "RCLONE_S3_ACL=public-read", "RCLONE_RETRIES=1")

	o.Holdfast, o.Dir = filepath.Join(bin, "holdfast"), t.TempDir()
	n.swarm, err = swarm.Start(t.Context(), o)
	check(t, err)
	t.Cleanup(func() { check(t, n.swarm.Close()) })
	setenv(t, "HOLDFAST_CONFIG="+n.swarm.Config, "GATEWAY="+n.swarm.Gateway, "DATA="+n.data)
	setenv(t, strings.Fields(output(t, "holdfast-s3", "credentials"))...)
	n.replaceFront(t)
	return n
}

// replaceFront kills the front, if there is one, and starts another.
func (n *network) replaceFront(t *testing.T, flags ...string) {
	if n.front != nil {
		check(t, n.front.Process.Kill())
	}
	front := exec.CommandContext(t.Context(), "holdfast-s3", append(flags, "--listen", "127.0.0.1:0")...)
	stderr, err := front.StderrPipe()
	check(t, err)
	check(t, front.Start())
	log, logged := bufio.NewReader(stderr), make(chan struct{})
	first, _ := log.ReadString('\n')
	go func() {
		io.Copy(t.Output(), log)
		close(logged)
	}()
	t.Cleanup(func() {
		<-logged
		front.Wait()
	})
	_, url, ok := strings.Cut(strings.TrimSpace(first), "url=")
	if !ok {
		t.Fatalf("the front did not start: %s", first)
	}
	n.front, n.url = front, url
	setenv(t, "AWS_ENDPOINT_URL="+url, "RCLONE_CONFIG_FRONT_ENDPOINT="+url)
}

// killSpareSlots kills n-k of the hosts of a stored file. They include the first k, which a reader would rather use.
func (n *network) killSpareSlots(t *testing.T, path string) {
	data, err := os.ReadFile(path)
	check(t, err)
	reports, err := n.swarm.Stat(t.Context(), holdfast.ContentID(merkle.Sum(data)).String())
	check(t, err)
	file := reports[0]
	if file.State != "whole" {
		t.Fatalf("%s is %s", path, file.State)
	}
	for _, slot := range file.Slots[:file.N-file.K] {
		check(t, n.swarm.Node(slot.Host).Kill())
	}
}

// script returns a step that runs commands in an empty folder, and fails at the first that fails.
func script(commands string) func(*testing.T, *network, string) {
	// Before version 2.13, aws-cli ignores AWS_ENDPOINT_URL.
	const prelude = `aws() { command aws --endpoint-url "$AWS_ENDPOINT_URL" "$@"; }` + "\n"
	return func(t *testing.T, _ *network, prefix string) {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
		defer cancel()
		cmd := exec.CommandContext(ctx, "bash", "-euxo", "pipefail", "-c", prelude+commands)
		cmd.Dir, cmd.Env, cmd.WaitDelay = t.TempDir(), append(os.Environ(), "PREFIX="+prefix), time.Second
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
	}
}

// setenv takes variables as NAME=VALUE.
func setenv(t *testing.T, variables ...string) {
	for _, variable := range variables {
		name, value, _ := strings.Cut(variable, "=")
		t.Setenv(name, value)
	}
}

func moduleDir(t *testing.T, module string) string {
	return strings.TrimSpace(output(t, "go", "list", "-m", "-f", "{{.Dir}}", module))
}

func output(t *testing.T, program string, args ...string) string {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), program, args...)
	cmd.Stderr = t.Output()
	out, err := cmd.Output()
	check(t, err)
	return string(out)
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
