package storage

import (
	"bytes"
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	pb "github.com/nimbara/nimbara/proto/replicationpb"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

// FuzzLogLoad stores any header and one entry row. Pebble's checksums cover the bytes
// below that level.
func FuzzLogLoad(f *testing.F) {
	log, err := OpenLog(vfs.NewMem(), "log", discardLogger)
	testcheck.RequireNoError(f, err)
	f.Cleanup(func() { testcheck.RequireNoError(f, log.Close()) })
	f.Add(uint64(4), uint64(5), uint64(5), []byte("an entry with its header"))
	f.Add(uint64(9), uint64(5), uint64(5), []byte("short"))
	f.Add(uint64(math.MaxUint64), uint64(0), uint64(0), make([]byte, entryValueHeaderSize))
	f.Fuzz(func(t *testing.T, baseIndex, lastIndex, entryIndex uint64, value []byte) {
		batch, key := log.database.NewBatch(), appendEntryKey(nil, 1, entryIndex)
		defer batch.Close()
		testcheck.RequireNoError(
			t, setMessage(batch, encodeHeaderKey(1), &pb.LogHeader{BaseIndex: baseIndex, LastIndex: lastIndex}),
		)
		testcheck.RequireNoError(t, batch.Set(key, value, nil))
		testcheck.RequireNoError(t, batch.Commit(pebble.NoSync))
		defer func() { testcheck.RequireNoError(t, log.database.Delete(key, pebble.NoSync)) }()
		_, entries, err := log.Load(1)
		if err != nil {
			return
		}
		if lastIndex < baseIndex || uint64(len(entries)) != lastIndex-baseIndex ||
			len(entries) > 0 &&
				(entries[0].GetIndex() != lastIndex || !bytes.Equal(entries[0].Data, value[entryValueHeaderSize:])) {
			t.Fatalf("a log from %d to %d loaded as %v, expected an error or exactly those entries",
				baseIndex, lastIndex, entries)
		}
	})
}
