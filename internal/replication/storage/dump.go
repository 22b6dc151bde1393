package storage

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/replication/kv"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

// A dump is the serialized store of one group, used for snapshots and backups:
// dumpMagic, a header record whose value is a pb.SnapshotHeader, one row record per
// key in ascending order, and an end record whose value is the CRC-32C of every byte
// before that record. A record is its tag (1 byte), key length (4), value length
// (4), key and value. Integers are big-endian.
const (
	dumpMagic = "nimbara dump 1\n"

	tagHeader = 'H'
	tagRow    = 'R'
	tagEnd    = 'E'

	recordHeaderSize = 9
	// maxRecordSize bounds the allocation that a damaged length can cause. It is
	// well above the largest command, and so above any row.
	maxRecordSize  = 64 << 20
	dumpBufferSize = 256 << 10
)

// ErrCorruptDump reports a dump that is truncated or damaged.
var ErrCorruptDump = errors.New("dump is corrupt")

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// WriteDump writes header and every row of store to destination.
func WriteDump(destination io.Writer, header *pb.SnapshotHeader, store kv.Reader) error {
	return writeRows(destination, header, func(visit rowVisitor) error { return kv.ScanPrefix(store, nil, visit) })
}

type rowVisitor func(key, value []byte) error

func writeRows(destination io.Writer, header *pb.SnapshotHeader, scanRows func(rowVisitor) error) error {
	encodedHeader, err := proto.Marshal(header)
	if err != nil {
		return fmt.Errorf("encode dump header: %w", err)
	}
	var checksum uint32
	buffer := appendRecord([]byte(dumpMagic), tagHeader, nil, encodedHeader)
	err = scanRows(func(key, value []byte) error {
		buffer = appendRecord(buffer, tagRow, key, value)
		if len(buffer) < dumpBufferSize {
			return nil
		}
		checksum = crc32.Update(checksum, castagnoliTable, buffer)
		_, err := destination.Write(buffer)
		buffer = buffer[:0]
		return err
	})
	if err == nil {
		checksum = crc32.Update(checksum, castagnoliTable, buffer)
		_, err = destination.Write(appendRecord(buffer, tagEnd, nil, binary.BigEndian.AppendUint32(nil, checksum)))
	}
	if err != nil {
		return fmt.Errorf("write dump: %w", err)
	}
	return nil
}

func appendRecord(buffer []byte, tag byte, key, value []byte) []byte {
	buffer = binary.BigEndian.AppendUint32(append(buffer, tag), uint32(len(key)))
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(len(value)))
	return append(append(buffer, key...), value...)
}

// CheckDumpEnd returns ErrCorruptDump unless the dump of size bytes in source ends with an end record. It detects a
// truncation without reading the rows.
func CheckDumpEnd(source io.ReaderAt, size int64) error {
	expected := appendRecord(nil, tagEnd, nil, make([]byte, crc32.Size))
	actual := make([]byte, recordHeaderSize)
	if position := size - int64(len(expected)); position >= 0 {
		if _, err := source.ReadAt(actual, position); err != nil {
			return fmt.Errorf("read dump: %w", err)
		}
	}
	if !bytes.HasPrefix(expected, actual) {
		return fmt.Errorf("%w: its %d bytes end without an end record", ErrCorruptDump, size)
	}
	return nil
}

// DumpReader iterates over the rows of a dump. The header and the rows are verified
// only once Next has returned false and GetError returns nil.
type DumpReader struct {
	Header *pb.SnapshotHeader

	source      *bufio.Reader
	checksum    uint32
	record      []byte
	key, value  []byte
	previousKey []byte
	rowCount    int64
	isFinished  bool
	err         error
}

// NewDumpReader reads the header of the dump in source.
func NewDumpReader(source io.Reader) (*DumpReader, error) {
	return newDumpReader(bufio.NewReaderSize(source, dumpBufferSize))
}

func newDumpReader(source *bufio.Reader) (*DumpReader, error) {
	reader := &DumpReader{Header: &pb.SnapshotHeader{}, source: source}
	if err := reader.readBytes(len(dumpMagic)); err != nil {
		return nil, err
	}
	if string(reader.record) != dumpMagic {
		return nil, fmt.Errorf("%w: it starts with %q, expected %q", ErrCorruptDump, reader.record, dumpMagic)
	}
	tag, err := reader.readRecord()
	if err != nil {
		return nil, err
	}
	if tag != tagHeader || proto.Unmarshal(reader.value, reader.Header) != nil || reader.Header.State == nil {
		return nil, fmt.Errorf("%w: it has no valid header", ErrCorruptDump)
	}
	return reader, nil
}

func (r *DumpReader) readBytes(size int) error {
	r.record = slices.Grow(r.record[:0], size)[:size]
	_, err := io.ReadFull(r.source, r.record)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("%w: it ends after %d rows", ErrCorruptDump, r.rowCount)
	}
	if err != nil {
		return fmt.Errorf("read dump: %w", err)
	}
	r.checksum = crc32.Update(r.checksum, castagnoliTable, r.record)
	return nil
}

func (r *DumpReader) readRecord() (tag byte, err error) {
	if err := r.readBytes(recordHeaderSize); err != nil {
		return 0, err
	}
	tag = r.record[0]
	keySize := int64(binary.BigEndian.Uint32(r.record[1:]))
	valueSize := int64(binary.BigEndian.Uint32(r.record[5:]))
	if keySize+valueSize > maxRecordSize {
		return 0, fmt.Errorf("%w: a record has %d bytes, the limit is %d",
			ErrCorruptDump, keySize+valueSize, maxRecordSize)
	}
	if err := r.readBytes(int(keySize + valueSize)); err != nil {
		return 0, err
	}
	r.key = r.record[:keySize]
	r.value = r.record[keySize:]
	return tag, nil
}

// Next advances to the next row and reports whether there is one.
func (r *DumpReader) Next() bool {
	if r.isFinished {
		return false
	}
	r.previousKey = append(r.previousKey[:0], r.key...)
	expectedChecksum := r.checksum
	tag, err := r.readRecord()
	switch {
	case err != nil:
		r.err = err
	case tag == tagRow && (r.rowCount == 0 || bytes.Compare(r.previousKey, r.key) < 0):
		r.rowCount++
		return true
	case tag != tagEnd || len(r.key) != 0:
		r.err = fmt.Errorf("%w: the record after row %d has tag %q or is out of order", ErrCorruptDump, r.rowCount, tag)
	case !bytes.Equal(r.value, binary.BigEndian.AppendUint32(nil, expectedChecksum)):
		r.err = fmt.Errorf("%w: its checksum is %x, expected %08x", ErrCorruptDump, r.value, expectedChecksum)
	}
	r.isFinished = true
	return false
}

// Key returns the current key, which is valid until the next call of Next.
func (r *DumpReader) Key() []byte { return r.key }

// Value returns the current value, which is valid until the next call of Next.
func (r *DumpReader) Value() []byte { return r.value }

// GetError returns the error that ended the iteration, if any.
func (r *DumpReader) GetError() error { return r.err }
