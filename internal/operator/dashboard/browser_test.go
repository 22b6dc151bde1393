package dashboard

import (
	"bytes"
	"image/color"
	"image/png"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/nimbara/nimbara/internal/base/browsertest"
)

// attributeValue matches quoted values, in which a serialized DOM may leave "<" unescaped.
var attributeValue = regexp.MustCompile(`="[^"]*"`)

func TestBrowserRendersPagesAndKeepsMarkupAsText(t *testing.T) {
	if os.Getenv(browsertest.Variable) == "" {
		t.Skip(browsertest.Variable + " is not set")
	}
	server := httptest.NewServer(newStormDashboard(t, 20_000))
	defer server.Close()
	origin := (&url.URL{Scheme: "http", User: url.UserPassword("operator", testPassword), Host: server.Listener.Addr().String()}).String()

	const escapedMarkup = "&gt;&lt;script&gt;document.title"
	for path, expected := range map[string]string{"/?paused": "1 min 15 s", "/nodes?state=exiting": ">1 match", "/nodes/000000": "wrong share"} {
		document := attributeValue.ReplaceAllString(browsertest.LoadPage(t, origin+path, "--dump-dom"), "")
		checkContent(t, path, document, expected, escapedMarkup, " · Nimbara</title>")
	}

	// The bars have their colors only if the policy admits the style sheet.
	path := filepath.Join(t.TempDir(), "overview.png")
	browsertest.LoadPage(t, origin+"/?paused", "--screenshot="+path)
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	screenshot, err := png.Decode(bytes.NewReader(content))
	if err != nil {
		t.Fatal(err)
	}
	pixelCounts := map[color.Color]int{}
	for y := range screenshot.Bounds().Dy() {
		for x := range screenshot.Bounds().Dx() {
			pixelCounts[color.RGBAModel.Convert(screenshot.At(x, y))]++
		}
	}
	for name, barColor := range map[severity]color.RGBA{
		severityNone:    {0x3e, 0xcf, 0x8e, 0xff},
		severityWarning: {0xf2, 0xc9, 0x4c, 0xff},
		severityUrgent:  {0xff, 0x92, 0x47, 0xff},
	} {
		if pixelCounts[barColor] < 100 {
			t.Errorf("the screenshot has %d pixels of severity %s, expected at least 100", pixelCounts[barColor], name)
		}
	}
}

// phonePage shows the overview 390 px wide, and reports on it after an update has added an alert.
const phonePage = `<!doctype html><p id="result"></p><iframe width="390" height="700" src="/"></iframe>
<script>
const frame = document.querySelector("iframe");
frame.addEventListener("load", () => {
  const page = frame.contentDocument;
  const link = page.querySelector("tfoot a[href$=offline]");
  link.focus();
  const top = link.getBoundingClientRect().top;
  new MutationObserver(() => {
    const box = link.getBoundingClientRect();
    document.getElementById("result").textContent = JSON.stringify({
      keepsFocus: page.activeElement === link,
      keepsScroll: frame.contentWindow.scrollY > 0 && Math.abs(box.top - top) < 100,
      showsOffline: box.width > 0 && box.right <= 390 && link.closest("section").scrollLeft === 0,
      hasLegibleLabels: page.querySelector(".histogram text").getBoundingClientRect().height >= 11,
    });
  }).observe(page.querySelector(".alerts"), { childList: true });
});
</script>`

func TestBrowserUpdatesANarrowPageInPlace(t *testing.T) {
	if os.Getenv(browsertest.Variable) == "" {
		t.Skip(browsertest.Variable + " is not set")
	}
	dashboard := newStormDashboard(t, 16)
	changed := newStormOverview(t, 16, 500e6)
	changed.Alerts = append(changed.Alerts, changed.Alerts...)
	routes := http.NewServeMux()
	routes.HandleFunc("/phone", func(response http.ResponseWriter, _ *http.Request) {
		_, _ = response.Write([]byte(phonePage))
	})
	// This route omits the headers that forbid a frame.
	routes.HandleFunc("/{$}", func(response http.ResponseWriter, _ *http.Request) {
		_, _ = requestPage(dashboard, "/", testPassword).Body.WriteTo(response)
		dashboard.recordPoll(changed, nil, dashboard.latest.Load().receivedAt.Add(pollInterval))
	})
	server := httptest.NewServer(routes)
	defer server.Close()
	document := browsertest.LoadPage(t, server.URL+"/phone", "--dump-dom", "--virtual-time-budget=7000")
	const expected = `{"keepsFocus":true,"keepsScroll":true,"showsOffline":true,"hasLegibleLabels":true}`
	if !strings.Contains(document, expected) {
		t.Errorf("the document is %.200s, expected the result %s", document, expected)
	}
}
