package piecestore

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"syscall"
	"testing"
)

func TestSyncThreadWritesConcurrentRequestsDuringCollections(t *testing.T) {
	const writerCount, blockCount, blockSize = 4, 25, 1000
	path := filepath.Join(t.TempDir(), "log")
	file, err := os.Create(path)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	var thread syncThread
	var expected []byte
	for index := range writerCount * blockCount {
		expected = append(expected, bytes.Repeat([]byte{byte(index + 1)}, blockSize)...)
	}
	var writers sync.WaitGroup
	for writer := range writerCount {
		writers.Go(func() {
			for offset := writer * blockSize; offset < len(expected); offset += writerCount * blockSize {
				if err := thread.writeAndSync(file, bytes.Clone(expected[offset:][:blockSize]), int64(offset)); err != nil {
					t.Errorf("writeAndSync at offset %d returned %v", offset, err)
				}
				runtime.GC()
			}
		})
	}
	writers.Wait()
	actual, err := os.ReadFile(path)
	if err = errors.Join(err, thread.stop()); err != nil || !bytes.Equal(actual, expected) {
		t.Fatalf("file has %d bytes and error %v, expected the %d written bytes", len(actual), err, len(expected))
	}
}

func TestSyncThreadReportsErrors(t *testing.T) {
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	defer writer.Close()
	var thread syncThread
	if err := thread.writeAndSync(writer, []byte("data"), 0); !errors.Is(err, syscall.ESPIPE) {
		t.Errorf("positioned write to a pipe returned %v, expected %v", err, syscall.ESPIPE)
	}
	// A pipe cannot be synced, so this error also shows that the sync is attempted.
	if err := thread.writeAndSync(writer, nil, 0); err == nil {
		t.Error("sync of a pipe returned nil, expected an error")
	}
	if err := thread.stop(); err != nil {
		t.Fatal(err)
	}
}
