package inspect

import (
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
)

const progressInterval = 10 * time.Second

// scanProgress is the position of a command that scans the shards in order, once for each step. It is safe for concurrent use.
type scanProgress struct {
	mutex sync.Mutex
	// step is empty before the first segment.
	step  string
	shard ids.ShardID
	// segmentCounts is keyed by step.
	segmentCounts map[string]int
}

func (progress *scanProgress) observePage(step string, page []record.View) {
	if len(page) == 0 {
		return
	}
	progress.mutex.Lock()
	defer progress.mutex.Unlock()
	progress.step = step
	progress.shard = page[0].GetID().Shard()
	progress.segmentCounts[step] += len(page)
}

func (progress *scanProgress) writeLine(output io.Writer) {
	progress.mutex.Lock()
	defer progress.mutex.Unlock()
	if progress.step == "" {
		fmt.Fprintln(output, "Progress: waiting for the nodes of the first segments.")
		return
	}
	fmt.Fprintf(output, "Progress: %s: %d segments, now in shard %d.\n", progress.step, progress.segmentCounts[progress.step], progress.shard)
}
