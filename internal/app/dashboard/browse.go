package dashboard

import (
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// find leads from the search box to a file, a host, or the hosts whose ID begins with the text.
func find(w http.ResponseWriter, r *http.Request) {
	text := strings.TrimSpace(r.FormValue("q"))
	to := "hosts?" + url.Values{"q": {text}}.Encode()
	if id, err := identity.ParseID(text); err == nil {
		to = "hosts/" + id.String()
	} else if cid, err := slot.ParseContentID(text); err == nil {
		to = "files/" + cid.String()
	}
	http.Redirect(w, r, Prefix+to, http.StatusSeeOther)
}

type hostsPage struct {
	api.HostList
	Query       api.HostQuery
	First, Last int // counting from one
	Back, Next  string
	Filters     []filter
}

// filter is a link to the same hosts, of one standing.
type filter struct {
	Standing api.Standing
	Link     string
}

func (d *dashboard) hosts(r *http.Request) (hostsPage, error) {
	form := r.URL.Query()
	page, _ := strconv.Atoi(form.Get("page"))
	q := api.HostQuery{Standing: api.Standing(form.Get("standing")), Prefix: form.Get("q"), Page: max(0, page-1)}
	if form.Has("region") {
		q.Region = new(form.Get("region"))
	}
	list, err := d.swarm.Hosts(r.Context(), q)
	p := hostsPage{HostList: list, Query: q, First: q.Page*api.HostsAPage + 1, Last: q.Page*api.HostsAPage + len(list.Hosts)}

	link := func(standing api.Standing, page int) string {
		form.Set("standing", string(standing))
		form.Set("page", strconv.Itoa(page+1))
		return "?" + form.Encode()
	}
	if q.Page > 0 {
		p.Back = link(q.Standing, q.Page-1)
	}
	if p.Last < list.Total {
		p.Next = link(q.Standing, q.Page+1)
	}
	for _, standing := range append([]api.Standing{""}, api.Standings...) {
		p.Filters = append(p.Filters, filter{standing, link(standing, 0)})
	}
	return p, err
}

type hostPage struct {
	api.HostDetail
	Verdict verdict
}

func (d *dashboard) host(r *http.Request) (hostPage, error) {
	id, err := identity.ParseID(r.PathValue("id"))
	if err != nil {
		return hostPage{}, rpc.Errorf(rpc.Usage, "%v", err)
	}
	detail, err := d.swarm.Host(r.Context(), id)
	return hostPage{detail, hostVerdicts[detail.Host.Standing]}, err
}

type filePage struct {
	api.FileReport
	Verdict verdict
}

func (d *dashboard) file(r *http.Request) (filePage, error) {
	cid, err := slot.ParseContentID(r.PathValue("cid"))
	if err != nil {
		return filePage{}, rpc.Errorf(rpc.Usage, "%v", err)
	}
	report, err := d.swarm.File(r.Context(), cid)
	return filePage{report, judgeFile(report)}, err
}
