package testcheck

import (
	"runtime"
	"runtime/debug"
	"slices"
	"testing"
)

// SerializeVirtualTimers limits the process to one processor until the test ends, if it has the race detector.
// It must precede synctest.Test, and panics in a parallel test.
//
// Go 1.26 runs an expired timer of a synctest bubble in the goroutine that sets or reads it, with one race detector
// context for the whole bubble. Two such timers at once can end the process with "ThreadSanitizer: CHECK failed".
func SerializeVirtualTimers(t testing.TB) {
	build, hasBuildInfo := debug.ReadBuildInfo()
	if hasBuildInfo && !slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		return
	}
	t.Setenv("GOMAXPROCS", "1") // This call rejects a parallel test.
	previousCount := runtime.GOMAXPROCS(1)
	t.Cleanup(func() { runtime.GOMAXPROCS(previousCount) })
}
