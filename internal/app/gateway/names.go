package gateway

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/app/conditional"
)

const (
	namesPrefix = "/names/"
	// revalidate is the caching of anything in a name, which the next version may change.
	revalidate = "no-cache"
)

// serveName answers GET and HEAD /names/{name}/{path}.
func (g *Gateway) serveName(w http.ResponseWriter, r *http.Request) {
	name, key, hasSlash := strings.Cut(strings.TrimPrefix(r.URL.Path, namesPrefix), "/")
	g.inTurn(w, r, func() error {
		version, err := g.snapshot(r.Context(), name)
		switch {
		case err != nil:
			return err
		case !hasSlash:
			return redirectToFolder(w, name)
		}
		err = g.serveKey(w, r, version, key)
		if plain := withoutDotSteps(key); client.CodeOf(err) == client.NotFound && !errors.Is(err, client.ErrExpired) && plain != key {
			return g.serveKey(w, r, version, plain)
		}
		return err
	})
}

// withoutDotSteps drops the steps of a path that lead nowhere. rclone puts one before a name that has a colon, and takes
// a 404 for a file that has been deleted. A key may have such a step too, so the path is first tried as it came.
func withoutDotSteps(path string) string {
	return strings.Join(slices.DeleteFunc(strings.SplitAfter(path, "/"), func(step string) bool { return step == "./" }), "")
}

// serveKey answers with a file or a folder, unless it returns an error. A last slash that is escaped is part of a file's key.
func (g *Gateway) serveKey(w http.ResponseWriter, r *http.Request, version *client.Snapshot, key string) error {
	if key == "" || strings.HasSuffix(cmp.Or(r.URL.RawPath, key), "/") {
		return g.serveIndex(w, r, version, key)
	}
	object, err := version.Stat(r.Context(), key)
	if err == nil {
		return g.serveObject(w, r, object)
	} else if client.CodeOf(err) != client.NotFound {
		return err
	}
	for _, err := range version.List(r.Context(), client.ListOptions{Prefix: key + "/"}) {
		if err != nil {
			return err
		}
		return redirectToFolder(w, path.Base(key))
	}
	return err
}

// redirectToFolder gives a relative address, which holds behind a proxy too.
func redirectToFolder(w http.ResponseWriter, folder string) error {
	w.Header().Set("Location", "./"+url.PathEscape(folder)+"/")
	w.WriteHeader(http.StatusFound)
	return nil
}

// serveObject disregards the object's content type: a page that a browser ran would have the dashboard's origin.
func (g *Gateway) serveObject(w http.ResponseWriter, r *http.Request, object client.Object) error {
	if mayHaveEnded(object.Content) {
		if err := g.config.Names.CheckRunning(client.WithoutRetries(r.Context()), object.Content); errors.Is(err, client.ErrExpired) {
			return err
		}
	}
	d := newDownload(w, r, plainType, revalidate, conditional.Validators{ETag: object.Content.Sum().String(), Modified: object.Written(), UnchangedSince: object.UnchangedSince})
	if d.answerByPreconditions() {
		return nil
	}
	file, err := g.findContent(r, object.Content)
	if err == nil {
		g.sendRange(d, r, file)
	}
	return err
}

// mayHaveEnded only chooses when to ask the keepers, since a name's version can be read without any.
func mayHaveEnded(content client.Content) bool {
	term, ends := content.Term()
	return term.IsTemporary() && time.Now().After(ends)
}

// findContent is [Gateway.find] for a file of a name. One that is stored whole goes through the gateway's cache.
func (g *Gateway) findContent(r *http.Request, content client.Content) (File, error) {
	if stored := content.Stored(); stored != (client.Stored{}) && !mayHaveEnded(content) { // The cache would go on serving it.
		file, err := g.find(r, stored.CID)
		if err = api.OfTerm(stored.Term, err); errors.Is(err, client.ErrExpired) {
			return nil, err
		} else if isMiss := client.CodeOf(err) == client.NotFound || client.CodeOf(err) == client.Usage; err != nil && !isMiss || err == nil && file.Size() == content.Size() {
			return file, err
		}
		// The listing and the swarm disagree. The read below says how, and never that the path does not exist.
	}
	file := contentFile{g.config.Names, content}
	if r.Method == http.MethodHead {
		return file, file.client.CheckEnd(r.Context(), content)
	}
	return file, file.CopyRange(r.Context(), io.Discard, max(file.Size()-1, 0), file.Size())
}

type contentFile struct {
	client *client.Client
	client.Content
}

func (f contentFile) CopyRange(ctx context.Context, w io.Writer, from, to int64) error {
	return f.client.CopyContent(ctx, f.Content, w, from, to)
}

func (g *Gateway) snapshot(ctx context.Context, text string) (*client.Snapshot, error) {
	name, err := g.config.Names.OpenName(text)
	if err != nil {
		return nil, err
	} else if version := g.pinned.get(text); version != nil {
		return version, nil
	}
	version, err := name.Snapshot(ctx)
	if err == nil && name.IsPinned() {
		g.pinned.add(text, version)
	}
	return version, err
}

// pinnedVersions keeps a few versions that were asked for by number. With no keeper, finding one means asking every host.
type pinnedVersions struct {
	mu     sync.Mutex
	byName map[string]*client.Snapshot
	since  time.Time
}

const (
	maxPinned  = 16
	pinnedLife = time.Minute // for one that was found with no keeper, and was never committed
)

func (p *pinnedVersions) get(name string) *client.Snapshot {
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Since(p.since) > pinnedLife {
		p.byName = nil
	}
	return p.byName[name]
}

func (p *pinnedVersions) add(name string, version *client.Snapshot) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.byName == nil || len(p.byName) == maxPinned {
		p.byName, p.since = map[string]*client.Snapshot{}, time.Now()
	}
	p.byName[name] = version
}
