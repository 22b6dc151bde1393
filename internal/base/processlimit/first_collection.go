package processlimit

import (
	"os"
	"runtime"
	"runtime/debug"
)

const (
	defaultGCPercent = 100
	// startupGCPercent raises the runtime's minimum heap goal from 4 MiB to 128 MiB.
	startupGCPercent = 32 * defaultGCPercent
)

// DelayNextCollection lets the heap of a short-lived process grow without a collection at each doubling,
// unless the user has set GOGC. After one collection the default pacing applies again. Those that it
// omits free little, and pause the process (journal/transfer-tails.md).
func DelayNextCollection() {
	if os.Getenv("GOGC") != "" {
		return
	}
	debug.SetGCPercent(startupGCPercent)
	// An object with a pointer shares its allocation with no other, so the next collection frees it.
	runtime.AddCleanup(new(*byte), func(percent int) { debug.SetGCPercent(percent) }, defaultGCPercent)
}
