package objects

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"io/fs"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/mattn/go-isatty"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/base/poll"
)

const (
	progressInterval = 200 * time.Millisecond
	eraseLine        = "\r\x1b[K"
)

type sourceSize struct{ fileCount, byteCount int64 }

// progress counts transferred files and bytes, and shows them on a terminal.
type progress struct {
	fileCount    atomic.Int64
	failureCount atomic.Int64
	byteCount    atomic.Int64
	// total is nil while the size of the source is unknown.
	total atomic.Pointer[sourceSize]

	startedAt  time.Time
	isTerminal bool
	// ctx ends with stop, which then waits for tasks.
	ctx    context.Context
	cancel context.CancelFunc
	tasks  sync.WaitGroup

	// mutex serializes writes to output.
	mutex  sync.Mutex
	output io.Writer
}

func startProgress(ctx context.Context, output io.Writer) *progress {
	file, isFile := output.(*os.File)
	started := &progress{output: output, startedAt: time.Now(), isTerminal: isFile && isatty.IsTerminal(file.Fd())}
	started.ctx, started.cancel = context.WithCancel(ctx)
	if started.isTerminal {
		started.tasks.Go(started.runRenderLoop)
	}
	return started
}

// measureTotal runs measure beside the transfers, and only for a terminal. After an
// error, which the transfers report themselves, the total stays unknown.
func (progress *progress) measureTotal(measure func(context.Context) (sourceSize, error)) {
	if !progress.isTerminal {
		return
	}
	progress.tasks.Go(func() {
		if total, err := measure(progress.ctx); err == nil {
			progress.total.Store(&total)
		}
	})
}

// setSingleFileSize sets the total of a copy that is not recursive. size may be client.UnknownSize.
func (copier *copier) setSingleFileSize(size int64) {
	if !copier.isRecursive && size >= 0 {
		copier.progress.total.Store(&sourceSize{fileCount: 1, byteCount: size})
	}
}

func measureDirectory(ctx context.Context, directory string) (total sourceSize, err error) {
	err = fs.WalkDir(os.DirFS(directory), ".", func(_ string, file fs.DirEntry, err error) error {
		if err != nil || !file.Type().IsRegular() {
			return cmp.Or(err, ctx.Err())
		}
		info, err := file.Info()
		if err == nil {
			total = sourceSize{total.fileCount + 1, total.byteCount + info.Size()}
		}
		return cmp.Or(err, ctx.Err())
	})
	return total, err
}

func measurePrefix(ctx context.Context, cluster *client.Client, prefix remotePath) (total sourceSize, _ error) {
	for page, err := range cluster.ListPages(ctx, prefix.bucket, client.ListOptions{Prefix: prefix.key}) {
		if err != nil {
			return total, err
		}
		for _, object := range page.Objects {
			total = sourceSize{total.fileCount + 1, total.byteCount + object.Size}
		}
	}
	return total, nil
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
	progress.cancel()
	progress.tasks.Wait()
	if progress.isTerminal && progress.fileCount.Load()+progress.byteCount.Load() > 0 {
		progress.printLine(progress.formatStatus())
	}
}

func (progress *progress) runRenderLoop() {
	poll.RunAtEachTick(progress.ctx, progressInterval, func() {
		if progress.byteCount.Load() > 0 {
			progress.mutex.Lock()
			fmt.Fprint(progress.output, eraseLine, progress.formatStatus())
			progress.mutex.Unlock()
		}
	})
}

func (progress *progress) formatStatus() string {
	byteCount := progress.byteCount.Load()
	elapsed := time.Since(progress.startedAt)
	files := fmt.Sprint(progress.fileCount.Load())
	size := humanize.Bytes(uint64(byteCount))
	if total := progress.total.Load(); total != nil && total.byteCount > 0 {
		files += fmt.Sprintf(" of %d", total.fileCount)
		size += fmt.Sprintf(" of %s (%d%%)", humanize.Bytes(uint64(total.byteCount)), 100*byteCount/total.byteCount)
	}
	return fmt.Sprintf("Files copied: %s, %s in %.1f s, %s/s",
		files, size, elapsed.Seconds(), humanize.Bytes(uint64(float64(byteCount)/elapsed.Seconds())))
}
