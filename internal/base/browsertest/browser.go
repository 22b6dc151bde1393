// Package browsertest runs a browser in tests.
package browsertest

import (
	"bytes"
	"context"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"
)

// Variable names a Chromium executable.
const Variable = "NIMBARA_TEST_BROWSER"

// LoadPage loads address in headless Chromium and returns its standard output.
func LoadPage(t *testing.T, address string, actions ...string) string {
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
	command := exec.CommandContext(ctx, os.Getenv(Variable), arguments...)
	command.Stderr = &log
	output, err := command.Output()
	if err != nil || strings.Contains(log.String(), "Content Security Policy") {
		t.Fatalf("the browser returned %v, expected success without a policy violation:\n%s", err, &log)
	}
	return string(output)
}
