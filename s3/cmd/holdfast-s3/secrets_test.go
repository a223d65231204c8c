package main

import (
	"archive/tar"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/drill/skip"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
	"github.com/ferrowood/holdfast/internal/format/merkle"
)

const keyMark = "MADE-UP-"

// madeUpKey shows what it is only at its end.
var madeUpKey = `{"address":"` + strings.Repeat(keyMark, 500) + `","priv_key":{}}`

// tarAcross returns a tar with a member whose first 2,048 bytes lie before an offset.
func tarAcross(t *testing.T, offset int, member string) string {
	var archive strings.Builder
	w := tar.NewWriter(&archive)
	for i, data := range []string{random(offset - 3072), member, random(offset / 2)} {
		check(t, w.WriteHeader(&tar.Header{Name: fmt.Sprint("data/", i), Size: int64(len(data))}))
		io.WriteString(w, data)
	}
	check(t, w.Close())
	return archive.String()
}

func cutInto(size int, data string) (parts []string) {
	for part := range slices.Chunk([]byte(data), size) {
		parts = append(parts, string(part))
	}
	return parts
}

// sendParts sends parts in some order, numbered step, 2*step and so on, and then completes the upload. It returns the answers that were not 200.
func (f server) sendParts(u string, parts []string, order []int, step int, together bool) (failed []answer) {
	var sending sync.WaitGroup
	answers, chosen := make([]answer, len(order)), make([]string, len(parts))
	for at, i := range order {
		chosen[i] = partXML((i+1)*step, parts[i])
		if sending.Go(func() { answers[at] = f.do(fmt.Sprint("PUT ", u, "&partNumber=", (i+1)*step), parts[i]) }); !together {
			sending.Wait()
		}
	}
	sending.Wait()
	return slices.DeleteFunc(append(answers, f.do("POST "+u, completion(chosen...))), func(a answer) bool { return a.status == 200 })
}

func wantRefusals(t *testing.T, failed ...answer) {
	t.Helper()
	if len(failed) == 0 || slices.ContainsFunc(failed, func(a answer) bool { return a.status != 400 || !strings.Contains(a.body, "--allow-secrets") }) {
		t.Errorf("the failures are %.400v", failed)
	}
}

func TestNoByteOfAKeyReachesAHost(t *testing.T) {
	t.Run("with parts held", func(t *testing.T) { testNoByteOfAKeyReachesAHost(t) })
	t.Run("with parts stored as they come", func(t *testing.T) { testNoByteOfAKeyReachesAHost(t, holdingNothing) })
}

func testNoByteOfAKeyReachesAHost(t *testing.T, flags ...string) {
	const size = 200 << 10
	s := startSwarmWith(t, swarm.Options{Hosts: 5, Keepers: 1, K: 2, N: 4})
	f := startFront(t, s.Config, flags...)
	f.want(t, 200, "PUT /b", "")
	harmless := strings.Repeat("a note\n", 600)

	t.Run("in one request", func(t *testing.T) {
		wantRefusals(t, f.do("PUT /b/a", madeUpKey), f.do("PUT /b/a", tarAcross(t, 8<<20, madeUpKey)), f.do("PUT /b/wallet.dat", keyMark))
	})
	t.Run("in any order", func(t *testing.T) {
		for _, c := range []struct {
			order    []int
			step     int
			together bool
		}{{[]int{0, 1, 2, 3, 4}, 1, false}, {[]int{4, 3, 2, 1, 0}, 1, false}, {[]int{0, 2, 2, 0, 1, 4, 3}, 1, false}, {rand.Perm(5), 1, true}, {rand.Perm(5), 7, true}} {
			u := f.begin(t, "/b/a")
			wantRefusals(t, f.sendParts(u, cutInto(size, tarAcross(t, 3*size, madeUpKey)), c.order, c.step, c.together)...)
			f.want(t, 204, "DELETE "+u, "")
			archive := tarAcross(t, 3*size, harmless)
			if failed := f.sendParts(f.begin(t, "/b/clean"), cutInto(size, archive), c.order, c.step, c.together); len(failed) > 0 {
				t.Errorf("%v: %v", c, failed)
			}
			f.wantObject(t, "/b/clean", archive)
		}
	})
	t.Run("a key that is the whole upload", func(t *testing.T) {
		wantRefusals(t, f.sendParts(f.begin(t, "/b/a"), cutInto(3000, madeUpKey), []int{1, 0}, 1, false)...)
	})
	t.Run("a part that is replaced or left out", func(t *testing.T) {
		// With a step of 2 the Complete leaves out part 1, by which the others were searched. It can only keep the key from being named.
		for step, key := range map[int]string{1: madeUpKey, 2: strings.ToLower(madeUpKey)} {
			bad := cutInto(size, tarAcross(t, 3*size, key))
			u := f.begin(t, "/b/a")
			for i, part := range cutInto(size, tarAcross(t, 2*size, harmless)) {
				f.want(t, 200, fmt.Sprint("PUT ", u, "&partNumber=", i+1), part)
			}
			wantRefusals(t, f.sendParts(u, bad, []int{0, 1, 2, 3, 4}, step, false)...)
		}
	})
	t.Run("a part is not judged by itself, nor kept longer than needed", func(t *testing.T) {
		c, err := client.Open(s.Config)
		check(t, err)
		defer c.Close()
		f := startFront(t, s.Config, holdingNothing)
		for _, first := range []string{random(size), tarAcross(t, 3*size, harmless)[:size]} {
			u, second := f.begin(t, "/b/block"), fmt.Sprintf("%-600s%s", "-----BEGIN PRIVATE KEY-----", random(size))
			f.want(t, 200, "PUT "+u+"&partNumber=2", second)
			f.want(t, 200, "PUT "+u+"&partNumber=1", first)
			parts := []string{first, second, random(size), random(size)}
			for i := 2; i < len(parts); i++ {
				f.want(t, 200, fmt.Sprint("PUT ", u, "&partNumber=", i+1), parts[i])
			}
			_, err := c.Find(t.Context(), merkle.Sum([]byte(parts[2])))
			check(t, err)
			if _, err := c.Find(t.Context(), merkle.Sum([]byte(second))); client.CodeOf(err) != client.NotFound {
				t.Errorf("the part would be a key file if the first were left out, and a search for it gave %v", err)
			}
			f.want(t, 200, "POST "+u, completion(partXML(1, first), partXML(2, second), partXML(3, parts[2])))
			f.wantObject(t, "/b/block", strings.Join(parts[:3], ""))
		}
	})
	t.Run("aws-cli", func(t *testing.T) {
		if _, err := exec.LookPath("aws"); err != nil {
			skip.Because(t, "aws is not installed")
		}
		copyIn := func(path, data string) (string, error) {
			cmd := exec.CommandContext(t.Context(), "aws", "--endpoint-url", f.url, "s3", "cp", "-", "s3:/"+path)
			cmd.Stdin, cmd.Env = strings.NewReader(data), append(os.Environ(), "AWS_ACCESS_KEY_ID="+f.keys.AccessKeyID, "AWS_SECRET_ACCESS_KEY="+f.keys.SecretAccessKey,
				"AWS_REGION=us-east-1", "AWS_EC2_METADATA_DISABLED=true", "AWS_CONFIG_FILE="+os.DevNull, "AWS_SHARED_CREDENTIALS_FILE="+os.DevNull, "no_proxy=*")
			out, err := cmd.CombinedOutput()
			return string(out), err
		}
		const twoParts = 16 << 20
		if out, err := copyIn("/b/a", tarAcross(t, twoParts, madeUpKey)); err == nil || !strings.Contains(out, `"data/1" looks like`) {
			t.Errorf("%v: %s", err, out)
		}
		archive := tarAcross(t, twoParts, harmless)
		if out, err := copyIn("/b/clean", archive); err != nil {
			t.Errorf("%v: %s", err, out)
		}
		f.wantObject(t, "/b/clean", archive)
	})

	f.want(t, 404, "GET /b/a", "")
	if has, err := s.HostsHave(keyMark); has || err != nil {
		t.Errorf("the hosts have some of the key: %v, %v", has, err)
	}
	allowing := startFront(t, s.Config, "--allow-secrets")
	if failed := allowing.sendParts(allowing.begin(t, "/b/a"), cutInto(3000, madeUpKey), []int{1, 0}, 1, false); len(failed) > 0 {
		t.Errorf("with --allow-secrets: %v", failed)
	}
	if has, err := s.HostsHave(keyMark); !has || err != nil {
		t.Errorf("a key that was stored is not seen on the hosts: %v", err)
	}
}

func TestTheFrontsOwnSecretsAreRefusedAnywhereInAnUpload(t *testing.T) {
	const size, mark = 100 << 10, "BESIDE-THE-SECRET"
	s := startSwarmWith(t, swarm.Options{Hosts: 5, Keepers: 1, K: 2, N: 4})
	f := startFront(t, s.Config, holdingNothing)
	f.want(t, 200, "PUT /b", "")
	config, err := os.ReadFile(s.Config)
	check(t, err)
	_, key, _ := strings.Cut(string(config), "-----BEGIN PRIVATE KEY-----\n")
	const wrapper = 22 // characters of PKCS #8
	for _, secret := range []string{f.keys.SecretAccessKey, key[wrapper:64]} {
		// across returns three parts, with some bytes of the secret in the second.
		across := func(before int) []string {
			return cutInto(size, random(2*size-before-len(mark))+mark+secret+random(size/2))
		}
		wantRefusals(t, f.do("PUT /b/a", strings.Join(across(1), "")))
		for _, before := range []int{1, 20, len(secret) - 1, len(secret)} {
			for _, order := range [][]int{{0, 1, 2}, {2, 1, 0}} {
				wantRefusals(t, f.sendParts(f.begin(t, "/b/a"), across(before), order, 1, false)...)
			}
		}
		// Parts that are harmless as they were sent, and stored, become the secret when the Complete leaves one out.
		u, parts := f.begin(t, "/b/a"), []string{random(size), random(size) + secret[:20], random(size), secret[20:] + random(size), random(size)}
		for i, part := range parts {
			f.want(t, 200, fmt.Sprint("PUT ", u, "&partNumber=", i+1), part)
		}
		wantRefusals(t, f.do("POST "+u, completion(partXML(1, parts[0]), partXML(2, parts[1]), partXML(4, parts[3]))))
	}
	f.want(t, 404, "GET /b/a", "")
	if has, err := s.HostsHave(mark); has || err != nil {
		t.Errorf("the hosts have a part with some of a secret: %v, %v", has, err)
	}
}
