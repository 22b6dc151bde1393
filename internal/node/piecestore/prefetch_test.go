package piecestore

import (
	"math"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

// accessLog holds the bounds of the last prefetch, and of all reads since.
type accessLog struct{ prefetchStart, prefetchEnd, readStart, readEnd int64 }

type loggedFile struct {
	File
	log *accessLog
}

func (file loggedFile) Prefetch(offset, size int64) {
	*file.log = accessLog{prefetchStart: offset, prefetchEnd: offset + size, readStart: math.MaxInt64}
}

func (loggedFile) TryReadAt([]byte, int64) bool { return false }

func (file loggedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	file.log.readStart = min(file.log.readStart, offset)
	file.log.readEnd = max(file.log.readEnd, offset+int64(len(buffer)))
	return file.File.ReadAt(buffer, offset)
}

func TestPrefetchCoversTheReadsOfItsRangeAndLittleMore(t *testing.T) {
	const dataSize, maxExcess = 2 << 20, 64 << 10
	var log accessLog
	wrapFile := func(_ string, opened File) File { return loggedFile{File: opened, log: &log} }
	store := openTestStore(t, wrappedDirectory{directory: newMemoryDirectory(), wrapFile: wrapFile}, 1<<30)
	piece := newPiece(1, dataSize)
	putEachPiece(t, store, piece)
	for _, test := range []struct{ start, end int }{{0, dataSize}, {100_000, 400_000}, {1 << 20, 3 << 19}} {
		store.PrefetchPiece(piece.ID, int64(test.start), int64(test.end))
		reader, err := store.OpenPiece(piece.ID)
		testcheck.RequireNoError(t, err)
		if test.start > maxPrefetchGap {
			log.readStart = math.MaxInt64 // The header needs an operation of its own.
		}
		testcheck.RequireNoError(t, reader.ReadData(make([]byte, test.end-test.start), test.start))
		reader.Close()
		excess := (log.readStart - log.prefetchStart) + (log.prefetchEnd - log.readEnd)
		if log.readStart < log.prefetchStart || log.readEnd > log.prefetchEnd || excess > maxExcess {
			t.Errorf("the accesses for bytes %+v are %+v, expected the reads within the prefetch", test, log)
		}
	}
}
