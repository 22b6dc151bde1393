package piecestore

import (
	"bytes"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

const (
	testRangeSize = 128 << 10
	testDataSize  = 9 * testRangeSize
)

// uncachedDisk has no page cache, and takes readTime for each read.
type uncachedDisk struct {
	root                 *memoryDirectory
	store                *Store
	readTime             time.Duration
	readCount, readBytes atomic.Int64
}

type uncachedFile struct {
	File
	disk *uncachedDisk
}

func (uncachedFile) TryReadAt([]byte, int64) bool { return false }

func (file uncachedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	file.disk.readCount.Add(1)
	file.disk.readBytes.Add(int64(len(buffer)))
	time.Sleep(file.disk.readTime)
	return file.File.ReadAt(buffer, offset)
}

func runWithUncachedDisk(t *testing.T, pieceCount int, run func(*testing.T, *uncachedDisk, []Piece)) {
	synctest.Test(t, func(t *testing.T) {
		disk := &uncachedDisk{root: newMemoryDirectory(), readTime: 2 * minSeekTime}
		wrapFile := func(_ string, opened File) File { return uncachedFile{File: opened, disk: disk} }
		disk.store = openTestStore(t, wrappedDirectory{directory: disk.root, wrapFile: wrapFile}, 1<<40)
		pieces := newPieces(pieceCount, testDataSize)
		putEachPiece(t, disk.store, pieces...)
		run(t, disk, pieces)
		time.Sleep(extentTimeout + time.Second)
		disk.checkCacheIsEmpty(t)
	})
}

// readRange reads one range of piece, whose reader plans to continue until range plannedEnd.
func (disk *uncachedDisk) readRange(t *testing.T, piece Piece, index, plannedEnd int64) error {
	start := index * testRangeSize
	reader, err := disk.store.OpenRange(piece.ID, start, start+testRangeSize, plannedEnd*testRangeSize)
	if err != nil {
		return err
	}
	defer reader.Close()
	data := make([]byte, testRangeSize)
	if err := reader.ReadData(data, int(start)); err != nil {
		return err
	}
	_, leafHashes, err := reader.ReadHashes()
	if !bytes.Equal(data, piece.Data[start:start+testRangeSize]) || !bytes.Equal(leafHashes, piece.LeafHashes) {
		t.Errorf("range %d of piece %s differs from the stored bytes", index, piece.ID)
	}
	return err
}

func (disk *uncachedDisk) checkReads(t *testing.T, expectedCount, maxRangeCount int64) {
	t.Helper()
	readCount, readBytes := disk.readCount.Swap(0), disk.readBytes.Swap(0)
	if maxBytes := maxRangeCount*testRangeSize + readCount*(16<<10); readCount != expectedCount || readBytes > maxBytes {
		t.Errorf("the disk had %d reads of %d bytes, expected %d of at most %d", readCount, readBytes, expectedCount, maxBytes)
	}
}

func (disk *uncachedDisk) checkCacheIsEmpty(t *testing.T) {
	t.Helper()
	cache := &disk.store.readAhead
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if len(cache.extents) != 0 || cache.size != 0 {
		t.Errorf("the cache has %d extents of %d bytes, expected none", len(cache.extents), cache.size)
	}
}

func TestInterleavedDownloadsTakeOneReadForEachPiece(t *testing.T) {
	runWithUncachedDisk(t, 16, func(t *testing.T, disk *uncachedDisk, pieces []Piece) {
		for index := range int64(9) {
			for _, piece := range pieces {
				testcheck.RequireNoError(t, disk.readRange(t, piece, index, 9))
			}
		}
		disk.checkReads(t, 16, 16*9)
		disk.checkCacheIsEmpty(t)
	})
}

func TestRangesThatWaitForTheDiskShareOneReadInAnyOrder(t *testing.T) {
	runWithUncachedDisk(t, 1+maxLoadCount, func(t *testing.T, disk *uncachedDisk, pieces []Piece) {
		var readers sync.WaitGroup
		startRead := func(piece Piece, index, plannedEnd int64) {
			readers.Go(func() {
				if err := disk.readRange(t, piece, index, plannedEnd); err != nil {
					t.Error(err)
				}
			})
			synctest.Wait()
		}
		for _, piece := range pieces[1:] {
			startRead(piece, 0, 1)
		}
		for index := range int64(9) {
			startRead(pieces[0], 8-index, 9)
		}
		readers.Wait()
		disk.checkReads(t, maxLoadCount+1, maxLoadCount+9)
		disk.checkCacheIsEmpty(t)
	})
}

func TestRangeThatArrivesAfterALaterOneUsesItsRead(t *testing.T) {
	runWithUncachedDisk(t, 1, func(t *testing.T, disk *uncachedDisk, pieces []Piece) {
		for _, index := range []int64{2, 0, 1, 3, 4, 5, 6, 7, 8} {
			testcheck.RequireNoError(t, disk.readRange(t, pieces[0], index, 9))
		}
		disk.checkReads(t, 1, 9)
		disk.checkCacheIsEmpty(t)
	})
}

func TestShortRangeReadsLittleMoreThanItself(t *testing.T) {
	runWithUncachedDisk(t, 1, func(t *testing.T, disk *uncachedDisk, pieces []Piece) {
		testcheck.RequireNoError(t, disk.readRange(t, pieces[0], 0, 1))
		disk.checkReads(t, 1, 1)
		testcheck.RequireNoError(t, disk.readRange(t, pieces[0], 7, 8))
		disk.checkReads(t, 2, 1)
		testcheck.RequireNoError(t, disk.readRange(t, pieces[0], 1, 3))
		disk.checkReads(t, 1, 3)
	})
}

func TestDiskWithoutSeeksReadsNothingAhead(t *testing.T) {
	runWithUncachedDisk(t, 1, func(t *testing.T, disk *uncachedDisk, pieces []Piece) {
		disk.readTime = 0
		testcheck.RequireNoError(t, disk.readRange(t, pieces[0], 0, 1))
		disk.checkReads(t, 1, 1)
		testcheck.RequireNoError(t, disk.readRange(t, pieces[0], 0, 9))
		disk.checkReads(t, 2, 1)
	})
}

func TestAbandonedExtentsStayWithinTheMemoryLimit(t *testing.T) {
	runWithUncachedDisk(t, maxReadAheadBytes/testDataSize+2, func(t *testing.T, disk *uncachedDisk, pieces []Piece) {
		for _, piece := range pieces {
			testcheck.RequireNoError(t, disk.readRange(t, piece, 0, 9))
		}
		if size := disk.store.readAhead.size; size > maxReadAheadBytes || size < maxReadAheadBytes*9/10 {
			t.Errorf("the cache has %d bytes, expected just under %d", size, maxReadAheadBytes)
		}
		testcheck.RequireNoError(t, disk.readRange(t, pieces[0], 1, 9))
	})
}

// A handler keeps its reader while it waits for the memory of its response.
func TestExtentsOfOpenReadersStayWithinTheMemoryLimit(t *testing.T) {
	runWithUncachedDisk(t, maxReadAheadBytes/testDataSize+8, func(t *testing.T, disk *uncachedDisk, pieces []Piece) {
		var heldSize int64
		for _, piece := range pieces {
			reader, err := disk.store.OpenRange(piece.ID, 0, testRangeSize, testDataSize)
			testcheck.RequireNoError(t, err)
			defer reader.Close()
			heldSize += reader.extent.getSize()
		}
		if limit := int64(maxReadAheadBytes + 2*testDataSize); heldSize > limit {
			t.Errorf("the readers hold %d bytes, expected at most %d", heldSize, limit)
		}
		testcheck.RequireNoError(t, disk.readRange(t, pieces[len(pieces)-1], 1, 9))
	})
}

func TestBadSectorFailsOnlyItsOwnRange(t *testing.T) {
	runWithUncachedDisk(t, 1, func(t *testing.T, disk *uncachedDisk, pieces []Piece) {
		disk.root.files[disk.store.activeLog.getFileName(logSuffix)].unreadableByte = 4*testRangeSize + testRangeSize/2
		for index := range int64(9) {
			if err := disk.readRange(t, pieces[0], index, 9); (err != nil) != (index == 4) {
				t.Errorf("range %d returned error %v, expected one only for range 4", index, err)
			}
		}
	})
}

func TestExtentOfAReplacedRecordIsNotServed(t *testing.T) {
	runWithUncachedDisk(t, 1, func(t *testing.T, disk *uncachedDisk, pieces []Piece) {
		testcheck.RequireNoError(t, disk.readRange(t, pieces[0], 0, 9))
		pieces[0].Data = bytes.Repeat([]byte{7}, testDataSize)
		putEachPiece(t, disk.store, pieces[0])
		testcheck.RequireNoError(t, disk.readRange(t, pieces[0], 1, 9))
	})
}
