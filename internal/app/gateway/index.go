package gateway

import (
	"fmt"
	"html"
	"net/http"
	"net/url"
	"strings"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// serveIndex lists a folder of a name on one page, as `wget -r` and rclone expect. If the listing
// fails midway it breaks the connection, so that the part cannot pass for the whole.
func (g *Gateway) serveIndex(w http.ResponseWriter, r *http.Request, version *client.Snapshot, folder string) error {
	page := indexPage{w: w, title: fmt.Sprintf("/%s, version %d", folder, version.Version())}
	for object, err := range version.List(r.Context(), client.ListOptions{Prefix: folder, Delimiter: "/"}) {
		if err != nil && !page.begun {
			return err
		} else if err != nil {
			g.breakOff(r, err)
		}
		if page.begin(); r.Method == http.MethodHead || page.add(object.Key[len(folder):], object) != nil {
			return nil // The caller wants no more, or has gone.
		}
	}
	if !page.begun && folder != "" {
		return rpc.Errorf(client.NotFound, "version %d has nothing under %.200q", version.Version(), folder)
	}
	page.begin()
	fmt.Fprintln(w, "</table>")
	return nil
}

type indexPage struct {
	w     http.ResponseWriter
	title string
	begun bool
}

func (p *indexPage) begin() {
	if p.begun {
		return
	}
	p.begun = true
	h := p.w.Header()
	h.Set("Content-Type", "text/html; charset=utf-8")
	h.Set("Content-Security-Policy", "default-src 'none'; sandbox")
	h.Set("X-Content-Type-Options", "nosniff")
	h.Set("Cache-Control", revalidate)
	fmt.Fprintf(p.w, "<!DOCTYPE html>\n<title>%s</title>\n<h1>%[1]s</h1>\n<table>\n", asText(p.title))
}

// add writes the row of a file or folder. One that a browser would take for another path has no link.
func (p *indexPage) add(entry string, object client.Object) error {
	step, cell, size := strings.TrimSuffix(entry, "/"), asText(entry), ""
	if step != "" && step != "." && step != ".." {
		cell = fmt.Sprintf(`<a href="./%s">%s</a>`, html.EscapeString(url.PathEscape(step)+entry[len(step):]), cell)
	}
	if !object.IsPrefix {
		size = fmt.Sprint(object.Content.Size())
	}
	_, err := fmt.Fprintf(p.w, "<tr><td>%s</td><td align=\"right\">%s</td></tr>\n", cell, size)
	return err
}

func asText(s string) string { return html.EscapeString(strings.ToValidUTF8(s, "\uFFFD")) }
