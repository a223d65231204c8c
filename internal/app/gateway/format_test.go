package gateway

import "testing"

func TestAFileIsServedInTheFormatAskedForOrNotAtAll(t *testing.T) {
	const car, raw, plain, refusal = "application/vnd.ipld.car", "application/vnd.ipld.raw", "application/octet-stream", "application/json"
	s := &shelf{}
	cid := s.add([]byte("bytes")).String()
	url := serve(t, s, Config{}) + "/ipfs/" + cid
	for _, c := range []struct {
		query, accept string
		status        int
		served        string
	}{
		{"", "text/html,*/*;q=0.8", 200, plain},
		{"", "application/json", 200, plain},
		{"?format=raw", "", 200, raw},
		{"?format=raw", car, 200, raw},
		{"", car + ", " + raw + ";q=0.5", 200, raw},
		{"", car + ", */*;q=0.1", 200, plain},
		{"", car + "; version=1; order=dfs", 406, refusal},
		{"", car + ", " + raw + ";q=0, */*;q=0", 406, refusal},
		{"", "Application/vnd.ipld.DAG-JSON", 406, refusal},
		{"?format=car", raw, 400, refusal},
	} {
		for _, method := range []string{"GET", "HEAD"} {
			res, _ := do(t, method, url+c.query, "", "Accept: "+c.accept)
			etag := map[string]string{plain: `"` + cid + `"`, raw: `"` + cid + `.raw"`}[c.served]
			if h := res.Header; res.StatusCode != c.status || h.Get("Content-Type") != c.served || h.Get("ETag") != etag || h.Get("Vary") != "Accept" {
				t.Errorf("%s %+v: %s %v", method, c, res.Status, h)
			}
		}
	}
}
