package processlimit

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
)

// A host that backs its guests' memory on demand takes up to 10 ms for each MiB. These two values bound that to half of
// a core, and take 11 s for 2 GiB on other machines.
const (
	residentChunkSize     = 4 << 20
	residentChunkInterval = 20 * time.Millisecond
)

// MakeHeapResident writes to every page that the heap uses under the soft memory limit, which must be set and is
// about limit bytes. From then on only that limit starts a collection, so the runtime keeps those pages. It has no
// effect if the operator has set GOGC or GOMEMLIMIT. journal/worker-cost.md has the gain.
func MakeHeapResident(ctx context.Context, limit int64) {
	if os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	debug.SetGCPercent(-1)
	for range limit / residentChunkSize {
		if poll.SleepFor(ctx, residentChunkInterval) != nil {
			return
		}
		chunk := make([]byte, residentChunkSize)
		for offset := 0; offset < len(chunk); offset += os.Getpagesize() {
			chunk[offset] = 1
		}
		runtime.KeepAlive(chunk)
	}
}
