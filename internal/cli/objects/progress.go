package objects

import (
	"fmt"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/mattn/go-isatty"
)

const (
	progressInterval = 200 * time.Millisecond
	eraseLine        = "\r\x1b[K"
)

// progress counts transferred files and bytes, and shows them on a terminal.
type progress struct {
	fileCount    atomic.Int64
	failureCount atomic.Int64
	byteCount    atomic.Int64

	startedAt  time.Time
	isTerminal bool
	stopped    chan struct{}
	renderer   sync.WaitGroup

	// mutex serializes writes to output.
	mutex  sync.Mutex
	output io.Writer
}

func startProgress(output io.Writer) *progress {
	file, isFile := output.(*os.File)
	started := &progress{output: output, startedAt: time.Now(), isTerminal: isFile && isatty.IsTerminal(file.Fd()), stopped: make(chan struct{})}
	if started.isTerminal {
		started.renderer.Go(started.runRenderLoop)
	}
	return started
}

// Write counts data as transferred.
func (progress *progress) Write(data []byte) (int, error) {
	progress.byteCount.Add(int64(len(data)))
	return len(data), nil
}

func (progress *progress) reportFailure(err error) {
	progress.failureCount.Add(1)
	progress.printLine(err.Error())
}

func (progress *progress) printLine(line string) {
	progress.mutex.Lock()
	defer progress.mutex.Unlock()
	if progress.isTerminal {
		fmt.Fprint(progress.output, eraseLine)
	}
	fmt.Fprintln(progress.output, quoteIfUnprintable(line))
}

func (progress *progress) stop() {
	close(progress.stopped)
	progress.renderer.Wait()
	if progress.isTerminal && progress.fileCount.Load()+progress.byteCount.Load() > 0 {
		progress.printLine(progress.formatStatus())
	}
}

func (progress *progress) runRenderLoop() {
	ticker := time.NewTicker(progressInterval)
	defer ticker.Stop()
	for {
		select {
		case <-progress.stopped:
			return
		case <-ticker.C:
		}
		if progress.byteCount.Load() > 0 {
			progress.mutex.Lock()
			fmt.Fprint(progress.output, eraseLine, progress.formatStatus())
			progress.mutex.Unlock()
		}
	}
}

func (progress *progress) formatStatus() string {
	byteCount, elapsed := progress.byteCount.Load(), time.Since(progress.startedAt)
	return fmt.Sprintf("Files copied: %d, %s in %.1f s (%s/s)", progress.fileCount.Load(),
		humanize.IBytes(uint64(byteCount)), elapsed.Seconds(), humanize.IBytes(uint64(float64(byteCount)/elapsed.Seconds())))
}
