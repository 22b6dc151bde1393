package inspect

import (
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
)

const progressInterval = 10 * time.Second

// scanProgress is the position of a command that scans the shards in order, once for each step. It is safe for concurrent use.
type scanProgress struct {
	shardCount int
	// receivedSize counts the bytes from the nodes.
	receivedSize atomic.Int64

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
	progress.shard = page[len(page)-1].GetID().Shard()
	progress.segmentCounts[step] += len(page)
}

func (progress *scanProgress) writeLine(output io.Writer) {
	progress.mutex.Lock()
	defer progress.mutex.Unlock()
	position := "processing the first segments"
	if progress.step != "" {
		position = fmt.Sprintf("%s: %d segments, now in shard %d of %d",
			progress.step, progress.segmentCounts[progress.step], progress.shard+1, progress.shardCount)
	}
	fmt.Fprintf(output, "Progress: %s. %s received from nodes.\n", position, humanize.Bytes(uint64(progress.receivedSize.Load())))
}
