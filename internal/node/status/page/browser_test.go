package page_test

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/shared/must"
)

var screenshots = flag.String("screenshots", "", "a folder to save pictures of the page in")

// tab is the page in a real browser.
type tab struct {
	t   *testing.T
	ctx context.Context
}

// openTab fails the test if the page throws, or if the browser has to stop it
// from making a request that its policy forbids.
func openTab(t *testing.T) tab {
	t.Helper()
	var path string
	for _, name := range []string{"chromium", "chromium-browser", "google-chrome"} {
		if path == "" {
			path, _ = exec.LookPath(name)
		}
	}
	if path == "" {
		t.Skip("there is no Chromium to test the page in; install the package chromium")
	}
	// A killed browser leaves its socket behind, whose path must be shorter than t.TempDir's.
	scratch := must.Get(os.MkdirTemp("", "tab"))
	t.Cleanup(func() { os.RemoveAll(scratch) })
	options := append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(path), chromedp.Env("TMPDIR="+scratch), chromedp.WSURLReadTimeout(clustertest.Patience))
	ctx, stopBrowser := chromedp.NewExecAllocator(context.Background(), options...)
	ctx, closeTab := chromedp.NewContext(ctx)
	var reading sync.WaitGroup
	t.Cleanup(func() { closeTab(); stopBrowser(); reading.Wait() })
	console := chromedp.Console(ctx)
	reading.Go(func() {
		for message, err := range console {
			if err != nil {
				return
			}
			if message.Type == chromedp.ConsoleException || strings.Contains(message.Text, "Content Security Policy") {
				t.Errorf("the browser says: %s", message.Text)
			}
		}
	})
	b := tab{t, ctx}
	b.do(chromedp.EmulateViewport(1360, 800))
	return b
}

func (b tab) do(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	ctx, cancel := context.WithTimeout(b.ctx, clustertest.Patience)
	defer cancel()
	if err := chromedp.Do(ctx, steps...); err != nil {
		b.t.Fatal(err)
	}
}

// await waits until a JavaScript expression is true.
func (b tab) await(format string, args ...any) {
	b.t.Helper()
	expression := fmt.Sprintf(format, args...)
	_, err := chromedp.Run(b.ctx, chromedp.Poll[bool](expression,
		chromedp.WithPollingInterval(100*time.Millisecond), chromedp.WithPollingTimeout(clustertest.Patience)))
	if err != nil {
		text, _ := chromedp.Run(b.ctx, chromedp.Evaluate[string]("document.body.innerText"))
		b.t.Fatalf("%s: %v; the page says:\n%.3000s", expression, err, text)
	}
}

// shows waits until an element is visible and has some text.
func (b tab) shows(selector, text string) {
	b.t.Helper()
	b.await("[...document.querySelectorAll(%q)].some((e) => e.checkVisibility() && e.innerText.includes(%q))",
		selector, text)
}

func (b tab) has(count int, selector string) {
	b.t.Helper()
	b.await("document.querySelectorAll(%q).length === %d", selector, count)
}

func (b tab) photograph(name string) {
	b.t.Helper()
	if *screenshots == "" {
		return
	}
	png, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
	if err == nil {
		err = os.WriteFile(filepath.Join(*screenshots, name+".png"), png, 0o644)
	}
	if err != nil {
		b.t.Fatal(err)
	}
}
