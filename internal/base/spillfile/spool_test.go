package spillfile

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

func TestSpoolKeepsEveryEntryAndReusesAllFreedSpace(t *testing.T) {
	const capacity = 20_000
	type storedEntry struct {
		entry *Entry
		data  []byte
	}
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	spool := NewSpool(t.TempDir(), capacity)
	var entries []storedEntry
	var expectedSize int
	checkAndRemoveEntry := func() {
		index := random.IntN(len(entries))
		actual := make([]byte, len(entries[index].data))
		testcheck.RequireNoError(t, spool.ReadEntry(entries[index].entry, slices.Collect(slices.Chunk(actual, 700))))
		if !bytes.Equal(actual, entries[index].data) {
			t.Fatalf("entry %+v differs from its data", entries[index].entry)
		}
		spool.RemoveEntry(entries[index].entry)
		expectedSize -= len(actual)
		entries = slices.Delete(entries, index, index+1)
	}
	for range 5000 {
		data := make([]byte, 1+random.IntN(1<<random.IntN(13)))
		_, _ = source.Read(data)
		entry, err := spool.AddEntry(slices.Collect(slices.Chunk(data, 1000)))
		if expectedSize+len(data) <= capacity {
			testcheck.RequireNoError(t, err)
			entries = append(entries, storedEntry{entry, data})
			expectedSize += len(data)
			continue
		}
		if !errors.Is(err, ErrSpoolFull) {
			t.Fatalf("AddEntry beyond the capacity returned %v, expected %v", err, ErrSpoolFull)
		}
		for range 1 + len(entries)/4 {
			checkAndRemoveEntry()
		}
	}
	for len(entries) > 0 {
		checkAndRemoveEntry()
	}
	if spool.GetSize() != 0 || spool.freeExtents.Len() != 1 || spool.file != nil {
		t.Errorf("the empty spool has %d bytes, %d free extents and the file %v, expected 0, 1 and nil",
			spool.GetSize(), spool.freeExtents.Len(), spool.file)
	}
}

func TestSpoolDetectsCorruptData(t *testing.T) {
	spool := NewSpool(t.TempDir(), 100)
	blocks := [][]byte{[]byte("piece")}
	entry, err := spool.AddEntry(blocks)
	testcheck.RequireNoError(t, err)
	defer spool.RemoveEntry(entry)
	file, err := entry.file.open()
	testcheck.RequireNoError(t, err)
	_, err = file.WriteAt([]byte("n"), 0)
	testcheck.RequireNoError(t, err)
	if err := spool.ReadEntry(entry, blocks); err == nil {
		t.Errorf("ReadEntry returned %q without an error", blocks)
	}
}
