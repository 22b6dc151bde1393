package dashboard

import (
	"bytes"
	"context"
	"image/color"
	"image/png"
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
func runBrowser(t *testing.T, address, action string) string {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	arguments := []string{
		"--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking", "--disable-component-update",
		"--disable-sync", "--enable-logging=stderr", "--window-size=1440,1000", "--user-data-dir=" + t.TempDir(), action, address,
	}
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
		severityNone: {0x3e, 0xcf, 0x8e, 0xff}, severityWarning: {0xf2, 0xc9, 0x4c, 0xff}, severityUrgent: {0xff, 0x92, 0x47, 0xff},
	} {
		if pixelCounts[barColor] < 100 {
			t.Errorf("the screenshot has %d pixels of severity %s, expected at least 100", pixelCounts[barColor], name)
		}
	}
}
