package disks

import (
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/node/piecestore"
)

// zeroFile reads as zeros and discards writes.
type zeroFile struct{ piecestore.File }

func (zeroFile) ReadAt(buffer []byte, _ int64) (int, error)  { return len(buffer), nil }
func (zeroFile) WriteAt(buffer []byte, _ int64) (int, error) { return len(buffer), nil }
func (zeroFile) TryReadAt([]byte, int64) bool                { return true }
func (zeroFile) SyncData() error                             { return nil }

// fixture meters its disk through a second mapping of the state, as the benchmark does.
type fixture struct {
	t     *testing.T
	state *State
	file  piecestore.File
}

func newFixture(t *testing.T, cacheBytes int64) fixture {
	path := filepath.Join(t.TempDir(), "state")
	openState := func() *State {
		state, err := OpenState(path)
		testcheck.RequireNoError(t, err)
		t.Cleanup(func() { testcheck.RequireNoError(t, state.Close()) })
		return state
	}
	state := openState()
	state.SetEnabled(true)
	return fixture{t: t, state: state, file: NewDisk(openState(), cacheBytes).WrapFile("log", zeroFile{})}
}

func (fixture fixture) readBytes(offset int64, size int) {
	_, err := fixture.file.ReadAt(make([]byte, size), offset)
	testcheck.RequireNoError(fixture.t, err)
}

func (fixture fixture) writeDurably(offset int64, size int) {
	_, err := fixture.file.WriteAt(make([]byte, size), offset)
	testcheck.RequireNoError(fixture.t, err)
	testcheck.RequireNoError(fixture.t, fixture.file.SyncData())
}

func (fixture fixture) expectCost(expected Usage, expectedMilliseconds int64, operation func()) {
	fixture.t.Helper()
	before, start := fixture.state.GetUsage(), time.Now()
	operation()
	usage, duration := fixture.state.GetUsage().Subtract(before), time.Since(start)
	if usage != expected || duration.Milliseconds() != expectedMilliseconds {
		fixture.t.Errorf("usage is %+v in %s, expected %+v in %d ms", usage, duration, expected, expectedMilliseconds)
	}
}

func TestReadsSeekUnlessSequentialOrCached(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 256 << 10
		disk := newFixture(t, 4*size)
		coldRead := Usage{SeekCount: 1, ReadSeekCount: 1, ReadBytes: size}
		if disk.file.TryReadAt(make([]byte, 1), 0) {
			t.Error("TryReadAt succeeded on a cold cache")
		}
		disk.expectCost(coldRead, 11, func() { disk.readBytes(0, size) })
		disk.expectCost(Usage{ReadBytes: size + 128<<10}, 2, func() { disk.readBytes(size, size) })
		disk.expectCost(Usage{}, 0, func() { disk.readBytes(0, 2*size+128<<10) })
		if !disk.file.TryReadAt(make([]byte, 1), 0) {
			t.Error("TryReadAt failed on a cached page")
		}
		disk.readBytes(100*size, 4*size)
		disk.expectCost(coldRead, 11, func() { disk.readBytes(0, size) })
	})
}

func TestConcurrentReadsShareOneQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := newFixture(t, 1<<20)
		disk.expectCost(Usage{SeekCount: 5, ReadSeekCount: 5, ReadBytes: 5 * pageSize}, 50, func() {
			var reads sync.WaitGroup
			for index := range int64(10) {
				reads.Go(func() { disk.readBytes(index/2<<20, 1000) })
			}
			reads.Wait()
		})
	})
}

func TestSyncCommitsTheJournalOnlyAfterGrowth(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := newFixture(t, 1<<20)
		disk.state.SetEnabled(false)
		disk.expectCost(Usage{}, 0, func() { disk.writeDurably(0, 2*pageSize) })
		disk.state.SetEnabled(true)
		disk.expectCost(Usage{SeekCount: 1, FlushCount: 1, WrittenBytes: pageSize}, 20,
			func() { disk.writeDurably(0, 1000) })
		disk.expectCost(Usage{FlushCount: 1, WrittenBytes: pageSize}, 10, func() { disk.writeDurably(1000, 1000) })
		disk.expectCost(Usage{SeekCount: 1, FlushCount: 2, WrittenBytes: 5 * pageSize}, 30,
			func() { disk.writeDurably(2*pageSize, 1000) })
	})
}
