//go:build unix

package e2e

import (
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
)

// nameLine is any line that a command prints about a name.
type nameLine struct {
	Path, CID, Label, Name, State string
	Size, Version, Files          int
}

// fileTree is files' paths and their bytes.
type fileTree map[string]string

func (files fileTree) write(t *testing.T) (dir string) {
	dir = t.TempDir()
	for path, data := range files {
		check(t, os.MkdirAll(filepath.Join(dir, filepath.Dir(path)), 0o755))
		check(t, os.WriteFile(filepath.Join(dir, path), []byte(data), 0o644))
	}
	return dir
}

func (files fileTree) wantIn(t *testing.T, dir string) {
	t.Helper()
	got := fileTree{}
	check(t, fs.WalkDir(os.DirFS(dir), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(filepath.Join(dir, path))
		got[path] = string(data)
		return err
	}))
	if !maps.Equal(got, files) {
		t.Errorf("the folder has %.20q, and not %.20q", got, files)
	}
}

func (o operator) named(status int, args ...string) []nameLine {
	o.t.Helper()
	return lines[nameLine](o.t, want(o.t, status, append(args, "--json", "--config", o.config)...))
}

func (o operator) wantRestored(name string, files fileTree) {
	o.t.Helper()
	dir := o.t.TempDir()
	for range 2 { // The second run finds them all there.
		o.named(done, "get", "--name", name, "--into", dir, "--timeout", waitLimit.String())
	}
	files.wantIn(o.t, dir)
}

func TestANameOutlivesItsFilesAndTheCatalog(t *testing.T) {
	t.Parallel()
	d := startDev(t, swarm.Options{Hosts: 4, Keepers: 1, K: 2, N: 4, Deadline: time.Minute})
	first := fileTree{"empty": "", "kept": "in version 1", "a/small": "one", "a/large": strings.Repeat("large", 100_000)}
	dir := first.write(t)
	d.named(notFound, "ls", "blocks")
	put := d.named(done, "put", "--name", "blocks", dir)
	name := put[len(put)-1].Name
	if again := d.named(done, "put", "--name", name, dir); len(put) != 5 || again[4].Version != 1 {
		t.Fatalf("put printed %v, and then %v", put, again)
	}
	more := fileTree{"small": "two", "new": "three"}.write(t)
	d.named(usage, "put", "--name", "blocks@1", "--remove", "--min-age", "0s", more)
	admin := filepath.Dir(d.Config)
	want(t, done, "operator", "add", "--dir", admin, "--quota", "1KiB", "poor") // whose files are read, and whose version is refused
	operator{t, filepath.Join(admin, "poor.toml")}.named(denied, "put", "--name", "blocks", "--remove", "--min-age", "0s", dir)
	first.wantIn(t, dir)
	d.named(done, "put", "--name", "blocks/a", "--remove", "--min-age", "0s", more)
	fileTree{}.wantIn(t, more)
	second := maps.Clone(first)
	second["a/small"], second["a/new"] = "two", "three"

	if got := d.named(done, "ls", name+"/a/n"); len(got) != 1 || got[0] != (nameLine{Path: "a/new", Size: 5, Version: 2}) {
		t.Errorf("ls printed %v", got)
	}
	if got := d.named(done, "stat", "--name", "blocks")[0]; got.Files != 5 || got.Version != 2 || got.State != "whole" && got.State != "repairing" {
		t.Errorf("stat printed %v", got)
	}
	if got := d.named(done, "verify", "--name", "blocks"); len(got) != 3 {
		t.Errorf("two versions and a large file should have been verified: %v", got)
	}
	d.wantRestored("blocks", second)
	d.named(notFound, "get", "--name", "blocks/mistyped", "--into", t.TempDir())

	keeper := d.Keepers()[0]
	d.kill(keeper)
	check(t, os.RemoveAll(keeper.DataDir()))
	check(t, keeper.Restart())
	before(t, time.Now().Add(waitLimit), func() error {
		if got := run(t, "ls", "--json", "--config", d.Config); !strings.Contains(got.stdout.String(), `"version":2,"needs_resume":true`) {
			return fmt.Errorf("the name has not been found: %v", got)
		}
		return nil
	})
	d.named(unavailable, "put", "--name", "blocks", "--remove", "--min-age", "0s", dir)
	first.wantIn(t, dir)
	awaitPage(t, d.Gateway+"/names/"+name+"/a/new", http.StatusServiceUnavailable, "highest version found is 2")
	d.wantRestored("blocks@1", first)
	want(t, done, "operator", "add", "--dir", admin, "--names-of", d.Config, "second")
	want(t, done, "operator", "add", "--dir", admin, "--names-of", "second", "third")
	operator{t, filepath.Join(admin, "third.toml")}.named(done, "name", "resume", "blocks", "--timeout", waitLimit.String())
	d.wantRestored("blocks", second)
}

func TestHostileKeysStayInTheFolderAndAreOnlyTextToABrowser(t *testing.T) {
	t.Parallel()
	d := startDev(t, swarm.Options{Hosts: 4, Keepers: 1, K: 2, N: 4})
	c, err := client.Open(d.Config)
	check(t, err)
	defer c.Close()
	name, err := c.OpenName("site")
	check(t, err)
	const markup = `"><img src=x onerror=alert(1)>`
	large := strings.Repeat("0123456789", 20_000)
	files := fileTree{"../outside": "1", "/absolute": "2", "a//b": "3", "a/b": "4", "marker/": "", markup: "5", "page.html": "<script></script>", "large": large, "joined": large + "|end"}
	var changes []client.Change
	for key, data := range files {
		var parts []client.Content
		for part := range strings.SplitSeq(data, "|") {
			content, err := c.Upload(t.Context(), strings.NewReader(part))
			check(t, err)
			parts = append(parts, content)
		}
		changes = append(changes, client.Change{Object: client.Object{Key: key, Content: client.Join(parts...), Attributes: client.Attributes{ContentType: "text/html"}}})
	}
	_, err = name.Apply(t.Context(), changes...)
	check(t, err)

	outer := t.TempDir()
	d.named(failed, "get", "--name", "site", "--into", filepath.Join(outer, "in"))
	fileTree{"in/a/b": "4", "in/" + markup: "5", "in/page.html": files["page.html"], "in/large": large, "in/joined": large + "end"}.wantIn(t, outer)
	d.wantRestored("site/joined", fileTree{"joined": large + "end"})

	get := func(path string, status int, header ...string) (string, http.Header) {
		t.Helper()
		req, err := http.NewRequestWithContext(t.Context(), "GET", d.Gateway+"/names/"+name.String()+path, nil)
		if check(t, err); header != nil {
			req.Header.Set(header[0], header[1])
		}
		reply, err := http.DefaultClient.Do(req)
		check(t, err)
		defer reply.Body.Close()
		body, err := io.ReadAll(reply.Body)
		if err != nil || reply.StatusCode != status {
			t.Errorf("%s: %s, %.200q, %v", path, reply.Status, body, err)
		}
		return string(body), reply.Header
	}
	if index, _ := get("", 200); strings.Contains(index, "<img") || strings.Contains(index, `href="./..`) || !strings.Contains(index, `href="./a/"`) || !strings.Contains(index, "&lt;img") {
		t.Errorf("the index is %s", index)
	}
	_, header := get("/page.html", 200)
	if header.Get("Content-Type") != "application/octet-stream" || header.Get("X-Content-Type-Options") != "nosniff" || header.Get("Cache-Control") != "no-cache" {
		t.Errorf("a stored page has the headers %v", header)
	}
	get("/page.html", 304, "If-None-Match", header.Get("ETag"))
	get("/page.html", 200, "If-Match", header.Get("ETag"))
	get("/large", 412, "If-Match", header.Get("ETag"))
	get("/large", 412, "If-Unmodified-Since", "Sat, 01 Jan 2000 00:00:00 GMT")
	for path, want := range map[string]string{"/a//b": "3", "@1/a/b": "4", "/large": "6789", "/joined": "9end"} {
		if got, _ := get(path, 206, "Range", "bytes=-4"); got != want {
			t.Errorf("%s ends in %q", path, got)
		}
	}
	for path, status := range map[string]int{"/missing": 404, "/missing/": 404, "@2/": 404, "@0/": 400, "/a": 200, "/./missing": 404, "/./a/": 200} {
		get(path, status)
	}
	get("/page.html", 200, "If-Modified-Since", header.Get("Last-Modified"))

	_, err = name.Apply(t.Context(), client.Change{Object: client.Object{Key: "slow", Attributes: client.Attributes{Modified: time.Unix(1e9, 0)}}}) // as by an S3 upload that began long before
	check(t, err)
	get("/slow", 412, "If-Unmodified-Since", "Wed, 01 Jan 2020 00:00:00 GMT")
	_, header = get("/slow", 200)
	time.Sleep(time.Second) // The date must be the write's, and not the request's.
	get("/slow", 200, "If-Unmodified-Since", header.Get("Last-Modified"))

	longest := strings.Repeat("é", client.MaxKey/2)
	for _, key := range []string{"12:00", "a/12:00", "c/12:00", "./a/b", "slash/", longest} {
		content, err := c.Upload(t.Context(), strings.NewReader(key))
		check(t, err)
		_, err = name.Apply(t.Context(), client.Change{Object: client.Object{Key: key, Content: content}})
		check(t, err)
	}
	// rclone follows only the links that begin with the path that it asked for.
	asked := &url.URL{Path: "/names/n/./c/"}
	index, _ := get("/./c/", 200)
	if link, err := asked.Parse(regexp.MustCompile(`href="(.*?)"`).FindStringSubmatch(index)[1]); err != nil || link.Path != asked.Path+"12:00" {
		t.Errorf("the first link of %v leads to %v (%v)", asked, link, err)
	}
	// rclone asks for the first two so.
	for path, key := range map[string]string{"/./12:00": "12:00", "/a/./12:00": "a/12:00", "/./a/b": "./a/b", "/slash%2F": "slash/", "/" + longest: longest} {
		if got, _ := get(path, 200); got != key {
			t.Errorf("%.20s gave %.20q", path, got)
		}
	}
}
