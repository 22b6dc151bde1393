package storagenode

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/base/processlimit"
)

const (
	tuningInterval = 10 * time.Second
	// idleGarbageLimit is the allocation volume after which an idle node returns its
	// unused memory. The runtime alone keeps at least 4 MiB of garbage.
	idleGarbageLimit = 1 << 20
	// maxIndexHeadroom bounds the garbage that the index permits. The index has no
	// pointers, so a large one does not make collections slower.
	maxIndexHeadroom   = 32 << 20
	indexBytesPerPiece = 50
	minGCPercent       = 10
	defaultGCPercent   = 100
)

// runTuning keeps the process near the size of its live data, and its processor count
// near its load, until ctx ends.
func (n *node) runTuning(ctx context.Context) {
	if err := processlimit.CollapseProgramPages(); err != nil {
		n.logger.Debug("running without huge pages for the program", "error", err)
	}
	allocated := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	var allocatedAtRelease uint64
	var processors processorTuner
	gcPercent := int64(defaultGCPercent)
	isGCPercentFixed := os.Getenv("GOGC") != ""
	for {
		indexBytes := max(n.store.GetUsage().PieceCount*indexBytesPerPiece, maxIndexHeadroom)
		percent := max(defaultGCPercent*maxIndexHeadroom/indexBytes, minGCPercent)
		if percent != gcPercent && !isGCPercentFixed {
			gcPercent = percent
			debug.SetGCPercent(int(percent))
		}
		processors.adjustCount()
		metrics.Read(allocated)
		total := allocated[0].Value.Uint64()
		if !n.handler.hasServed.Swap(false) && total-allocatedAtRelease >= idleGarbageLimit {
			allocatedAtRelease = total
			runtime.GC() // A sync.Pool is empty only after two collections.
			debug.FreeOSMemory()
		}
		if poll.SleepFor(ctx, tuningInterval) != nil {
			return
		}
	}
}
