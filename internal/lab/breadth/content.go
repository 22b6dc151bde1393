package breadth

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
)

// contentReader generates the endless pseudorandom content of a key.
type contentReader struct{ stream cipher.Stream }

// newContentReader returns length bytes of the content of key, from offset on.
func newContentReader(key string, offset, length int64) io.Reader {
	digest := sha256.Sum256([]byte(key))
	block, _ := aes.NewCipher(digest[:aes.BlockSize]) // The key size is valid.
	var counter, skipped [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[8:], uint64(offset/aes.BlockSize))
	stream := cipher.NewCTR(block, counter[:])
	stream.XORKeyStream(skipped[:], skipped[:offset%aes.BlockSize])
	return io.LimitReader(contentReader{stream}, length)
}

func (reader contentReader) Read(destination []byte) (int, error) {
	clear(destination)
	reader.stream.XORKeyStream(destination, destination)
	return len(destination), nil
}

// contentChecker compares the bytes written to it with expected.
type contentChecker struct {
	expected  io.Reader
	buffer    []byte
	byteCount int64
}

func (checker *contentChecker) Write(actual []byte) (int, error) {
	if len(checker.buffer) < len(actual) {
		checker.buffer = make([]byte, len(actual))
	}
	count, _ := io.ReadFull(checker.expected, checker.buffer[:len(actual)]) // A short read fails the comparison.
	if !bytes.Equal(actual, checker.buffer[:count]) {
		return 0, fmt.Errorf("%d bytes after the first %d differ from the upload", len(actual), checker.byteCount)
	}
	checker.byteCount += int64(count)
	return count, nil
}

// checkContent requires download to write exactly that range of the content of key.
func checkContent(key string, offset, length int64, download func(output io.Writer) error) error {
	checker := contentChecker{expected: newContentReader(key, offset, length)}
	if err := download(&checker); err != nil {
		return fmt.Errorf("read %d bytes at offset %d of %s: %w", length, offset, key, err)
	}
	if checker.byteCount != length {
		return fmt.Errorf("read %d bytes at offset %d of %s, expected %d", checker.byteCount, offset, key, length)
	}
	return nil
}
