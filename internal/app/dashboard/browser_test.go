package dashboard

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/skip"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// browser is a tab in headless Chromium.
type browser struct {
	*testing.T
	ctx context.Context
}

func findChromium(t *testing.T) string {
	for _, name := range []string{"chromium", "chromium-browser", "google-chrome"} {
		if path, err := exec.LookPath(name); err == nil {
			return path
		}
	}
	skip.Because(t, "this test needs Chromium on PATH: install it, or run .ci/run")
	return ""
}

func newBrowser(t *testing.T) browser {
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(findChromium(t)), chromedp.DisableGPU,
		chromedp.Flag("disable-component-update", true), chromedp.Flag("no-sandbox", os.Geteuid() == 0), chromedp.WSURLReadTimeout(2*time.Minute))
	ctx, cancel := context.WithTimeout(context.Background(), 4*time.Minute)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewExecAllocator(ctx, options...)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewContext(ctx)
	t.Cleanup(cancel)
	b := browser{t, ctx}
	b.do(chromedp.EmulateViewport(1280, 800))
	return b
}

func (b browser) do(steps ...chromedp.Action[chromedp.Void]) {
	b.Helper()
	if err := chromedp.Do(b.ctx, steps...); err != nil {
		b.Fatal(err)
	}
}

// await waits, through any change of page, until an expression is true.
func (b browser) await(expression string) {
	b.Helper()
	for end := time.Now().Add(time.Minute); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		if ok, _ := chromedp.Run(b.ctx, chromedp.Evaluate[bool](expression)); ok {
			return
		}
	}
	text, err := chromedp.Run(b.ctx, chromedp.Evaluate[string](`location + "\n" + document.body.innerText`))
	b.Fatalf("never true: %s (%v)\n%s", expression, err, text)
}

func (b browser) awaitHeadline(text string) {
	b.Helper()
	b.await(fmt.Sprintf(`document.readyState == "complete" && document.querySelector("h1").textContent == %q`, text))
}

func TestInChromium(t *testing.T) {
	b := newBrowser(t)
	for name, test := range map[string]func(browser){"live": isLive, "links": linksLeadOn, "screens": fitsAnyScreen} {
		t.Run(name, func(t *testing.T) { test(browser{t, b.ctx}) })
	}
}

func isLive(b browser) {
	swarm, server := start(b.T, calm())
	b.do(chromedp.Navigate(server.URL))
	b.awaitHeadline("The history is safe")
	b.do(chromedp.Focus(chromedp.CSS(".regions a")))

	swarm.set(storm(), nil)
	b.awaitHeadline("The history is safe, and healing")
	b.await(`document.querySelectorAll(".bars rect").length == 8 && document.querySelector("#backlog .lost .area").getBBox().height > 0`)
	b.await(`document.activeElement.matches(".regions a")`)

	swarm.set(api.SwarmOverview{}, rpc.Errorf(rpc.Unavailable, "no quorum"))
	b.awaitHeadline("No keeper can say")
	swarm.set(calm(), nil)
	b.awaitHeadline("The history is safe")

	server.Close()
	b.await(`document.body.matches(".stale") && document.getElementById("pulse").textContent.startsWith("No contact")`)
}

func linksLeadOn(b browser) {
	swarm, server := start(b.T, storm())
	b.do(chromedp.Navigate(server.URL), chromedp.SendKeys(chromedp.CSS("input"), someFile.String()+"\r"))
	b.awaitHeadline("This copy is safe, and healing")
	b.await(`document.querySelectorAll(".slots li").length == 24`)
	b.do(chromedp.Click(chromedp.CSS(".slots a")))
	b.awaitHeadline("This host is silent")
	b.do(chromedp.Click(chromedp.CSS(".facts a")))
	b.awaitHeadline("40,000 hosts in " + hostile)
	b.do(chromedp.Click(chromedp.CSS("[rel=next]")))
	b.await(`document.querySelector(".pager").textContent.startsWith("51 to 100")`)
	if q := swarm.lastQuery(); q.Page != 1 || q.Region == nil || *q.Region != hostile {
		b.Errorf("the keeper was asked %+v", q)
	}
}

// fitsAnyScreen leaves its pictures in the folder that SCREENSHOTS names, if any.
func fitsAnyScreen(b browser) {
	_, server := start(b.T, storm())
	for _, width := range []int64{360, 1280} {
		for i, path := range allPages {
			b.do(chromedp.EmulateViewport(width, 800), chromedp.Navigate(server.URL+path))
			b.await(`document.documentElement.scrollWidth <= innerWidth`)
			b.await(`document.querySelector(".brand img").naturalWidth > 0 && !document.querySelector("main img, main script")`)
			b.await(`performance.getEntriesByType("resource").every(r => r.name.startsWith(origin))`)
			if dir := os.Getenv("SCREENSHOTS"); dir != "" {
				b.photograph(filepath.Join(dir, fmt.Sprintf("page%d-%d.png", i, width)))
			}
		}
	}
}

func (b browser) photograph(path string) {
	png, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
	if err == nil {
		err = os.WriteFile(path, png, 0o644)
	}
	if err != nil {
		b.Fatal(err)
	}
}
