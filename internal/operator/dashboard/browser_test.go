package dashboard

import (
	"bytes"
	"context"
	"image/color"
	"image/png"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"
)

// browserVariable names a Chromium executable.
const browserVariable = "NIMBARA_TEST_BROWSER"

// attributeValue matches quoted values, in which a serialized DOM may leave "<" unescaped.
var attributeValue = regexp.MustCompile(`="[^"]*"`)

// runBrowser loads address in headless Chromium and returns its standard output.
func runBrowser(t *testing.T, address string, actions ...string) string {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	arguments := []string{
		"--headless",
		"--disable-gpu",
		"--disable-quic",
		"--no-first-run",
		"--disable-background-networking",
		"--disable-component-update",
		"--disable-sync",
		"--enable-logging=stderr",
		"--window-size=1440,1000",
		"--user-data-dir=" + t.TempDir(),
		address,
	}
	arguments = append(arguments, actions...)
	if os.Geteuid() == 0 {
		arguments = append(arguments, "--no-sandbox")
	}
	var log bytes.Buffer
	command := exec.CommandContext(ctx, os.Getenv(browserVariable), arguments...)
	command.Stderr = &log
	output, err := command.Output()
	if err != nil || strings.Contains(log.String(), "Content Security Policy") {
		t.Fatalf("the browser returned %v, expected success without a policy violation:\n%s", err, &log)
	}
	return string(output)
}

func TestBrowserRendersPagesAndKeepsMarkupAsText(t *testing.T) {
	if os.Getenv(browserVariable) == "" {
		t.Skip(browserVariable + " is not set")
	}
	server := httptest.NewServer(newStormDashboard(t, 20_000))
	defer server.Close()
	origin := (&url.URL{Scheme: "http", User: url.UserPassword("operator", testPassword), Host: server.Listener.Addr().String()}).String()

	const escapedMarkup = "&gt;&lt;script&gt;document.title"
	for path, expected := range map[string]string{"/?paused": "1 min 15 s", "/nodes?state=exiting": ">1 match", "/nodes/000000": "wrong share"} {
		document := attributeValue.ReplaceAllString(runBrowser(t, origin+path, "--dump-dom"), "")
		checkContent(t, path, document, expected, escapedMarkup, " · Nimbara</title>")
	}

	// The bars have their colors only if the policy admits the style sheet.
	path := filepath.Join(t.TempDir(), "overview.png")
	runBrowser(t, origin+"/?paused", "--screenshot="+path)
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
	if os.Getenv(browserVariable) == "" {
		t.Skip(browserVariable + " is not set")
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
	document := runBrowser(t, server.URL+"/phone", "--dump-dom", "--virtual-time-budget=7000")
	const expected = `{"keepsFocus":true,"keepsScroll":true,"showsOffline":true,"hasLegibleLabels":true}`
	if !strings.Contains(document, expected) {
		t.Errorf("the document is %.200s, expected the result %s", document, expected)
	}
}
