package gateway

import (
	"context"
	"fmt"
	"html"
	"io"
	"iter"
	"net/http"
	"net/url"
	"strings"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// listing is what an index needs of a [client.Snapshot].
type listing interface {
	Version() uint64
	List(context.Context, client.ListOptions) iter.Seq2[client.Object, error]
}

// noIndexForRclone is the answer to rclone's HTTP backend. That drops any listed file whose HEAD fails, even because the gateway has died, and exits 0.
// So no answer to a HEAD is safe, but a failed index page stops it from deleting anything.
const noIndexForRclone = "rclone's HTTP backend takes a file that it cannot read for a deleted one, so it gets no index page. " +
	"Keep a copy with `holdfast get --name NAME --replace --into DIR`, or with rclone's S3 backend and the owner's holdfast-s3"

// serveIndex lists a folder of a name on one page, as `wget -r` expects. If the listing
// fails midway it breaks the connection, so that the part cannot pass for the whole.
func (g *Gateway) serveIndex(w http.ResponseWriter, r *http.Request, version listing, folder string) error {
	if strings.HasPrefix(r.UserAgent(), "rclone/") {
		refuse(w, http.StatusForbidden, client.Denied, noIndexForRclone)
		return nil
	}
	links := linkPrefix(r, folder)
	page := &indexPage{w: w, headOnly: r.Method == http.MethodHead}
	if !r.ProtoAtLeast(1, 1) && !page.headOnly { // HTTP/1.0, which proxies speak, has no chunks: only a length shows a break.
		if err := writeIndex(r.Context(), &page.length, version, folder, links); err != nil {
			return err
		}
	}
	err := writeIndex(r.Context(), page, version, folder, links)
	if !page.begun {
		return err
	} else if err != nil && !page.headOnly {
		g.breakOff(r, err)
	}
	return nil
}

// linkPrefix returns the start of a folder's links. rclone drops any that lacks a step of the path that it asked for, even one that leads
// nowhere: see [withoutDotSteps]. So such a path is spelled out, with those steps escaped, or they would be tidied away.
func linkPrefix(r *http.Request, folder string) string {
	_, asked, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, namesPrefix), "/")
	if asked == folder {
		return "./"
	}
	steps := strings.Split(asked, "/")
	for i, step := range steps {
		if steps[i] = url.PathEscape(step); step == "." {
			steps[i] = "%2E"
		}
	}
	return "./" + strings.Repeat("../", strings.Count(folder, "/")) + strings.Join(steps, "/")
}

// writeIndex writes nothing until it knows that the folder exists.
func writeIndex(ctx context.Context, w io.Writer, version listing, folder, links string) error {
	start := fmt.Sprintf("<!DOCTYPE html>\n<title>/%s, version %d</title>\n<h1>/%[1]s, version %[2]d</h1>\n<table>\n", asText(folder), version.Version())
	for object, err := range version.List(ctx, client.ListOptions{Prefix: folder, Delimiter: "/"}) {
		if err == nil {
			_, err = io.WriteString(w, start+indexRow(links, object.Key[len(folder):], object))
		}
		if start = ""; err != nil {
			return err
		}
	}
	if start != "" && folder != "" {
		return rpc.Errorf(client.NotFound, "version %d has nothing under %.200q", version.Version(), folder)
	}
	_, err := io.WriteString(w, start+"</table>\n")
	return err
}

// byteCount is a writer that only counts.
type byteCount int64

func (c *byteCount) Write(p []byte) (int, error) {
	*c += byteCount(len(p))
	return len(p), nil
}

// indexPage is a response that commits to success only with its first byte.
type indexPage struct {
	w        http.ResponseWriter
	headOnly bool
	length   byteCount // zero if it is not known
	begun    bool
}

func (p *indexPage) Write(b []byte) (int, error) {
	if h := p.w.Header(); !p.begun {
		h.Set("Content-Type", "text/html; charset=utf-8")
		h.Set("Content-Security-Policy", "default-src 'none'; sandbox")
		h.Set("X-Content-Type-Options", "nosniff")
		h.Set("Cache-Control", revalidate)
		h.Set("Vary", "User-Agent")
		if p.length > 0 {
			h.Set("Content-Length", fmt.Sprint(p.length))
		}
	}
	if p.begun = true; p.headOnly {
		return 0, http.ErrBodyNotAllowed
	}
	return p.w.Write(b)
}

// indexRow returns the row of a file or folder. One that a browser would take for another path has no link.
func indexRow(links, entry string, object client.Object) string {
	step, cell, size := strings.TrimSuffix(entry, "/"), asText(entry), ""
	if step != "" && step != "." && step != ".." {
		cell = fmt.Sprintf(`<a href="%s">%s</a>`, html.EscapeString(links+url.PathEscape(step)+entry[len(step):]), cell)
	}
	if !object.IsPrefix {
		size = fmt.Sprint(object.Content.Size())
	}
	return fmt.Sprintf("<tr><td>%s</td><td align=\"right\">%s</td></tr>\n", cell, size)
}

func asText(s string) string { return html.EscapeString(strings.ToValidUTF8(s, "\uFFFD")) }
