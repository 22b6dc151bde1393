package archive

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/backuppb"
)

const (
	frameHeaderSize = 8
	// maxFrameSize bounds the allocation that a damaged length can cause. A frame is at most one gRPC response.
	maxFrameSize   = replication.MaxMessageSize
	readBufferSize = 1 << 20
)

// errDamagedFrame reports a frame that is incomplete, or that the writer cannot have produced.
var errDamagedFrame = errors.New("a record is incomplete or damaged")

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// computeChecksum includes offset, so that a frame is valid only where it was written.
func computeChecksum(offset int64, payload []byte) uint32 {
	prefix := binary.BigEndian.AppendUint64(nil, uint64(offset))
	prefix = binary.BigEndian.AppendUint32(prefix, uint32(len(payload)))
	return crc32.Update(crc32.Checksum(prefix, castagnoliTable), castagnoliTable, payload)
}

func appendFrame(buffer []byte, offset int64, payload []byte) []byte {
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(len(payload)))
	buffer = binary.BigEndian.AppendUint32(buffer, computeChecksum(offset, payload))
	return append(buffer, payload...)
}

type frameReader struct {
	source *bufio.Reader
	// offset is that of the next frame.
	offset  int64
	payload []byte
}

// readFrame returns io.EOF at the end of the source. The payload is valid until the next call.
func (reader *frameReader) readFrame() ([]byte, error) {
	var header [frameHeaderSize]byte
	if _, err := io.ReadFull(reader.source, header[:]); err != nil {
		return nil, convertShortRead(err, io.ErrUnexpectedEOF)
	}
	size := int(binary.BigEndian.Uint32(header[:]))
	if size > maxFrameSize {
		return nil, errDamagedFrame
	}
	reader.payload = slices.Grow(reader.payload[:0], size)[:size]
	if _, err := io.ReadFull(reader.source, reader.payload); err != nil {
		return nil, convertShortRead(err, io.ErrUnexpectedEOF, io.EOF)
	}
	if computeChecksum(reader.offset, reader.payload) != binary.BigEndian.Uint32(header[4:]) {
		return nil, errDamagedFrame
	}
	reader.offset += int64(frameHeaderSize + size)
	return reader.payload, nil
}

func convertShortRead(err error, shortReadErrors ...error) error {
	if slices.Contains(shortReadErrors, err) {
		return errDamagedFrame
	}
	return err
}

func encodeChanges(group ids.GroupID, rows []byte) []byte {
	return append(binary.AppendUvarint(make([]byte, 0, binary.MaxVarintLen32+len(rows)), uint64(group)), rows...)
}

func parseChanges(payload []byte, groupCount int) (group ids.GroupID, rows []byte, err error) {
	number, size := binary.Uvarint(payload)
	if size <= 0 || number >= uint64(groupCount) {
		return 0, nil, errDamagedFrame
	}
	for remainder := payload[size:]; len(remainder) > 0; {
		if _, remainder, err = kv.ParseChange(remainder); err != nil {
			return 0, nil, fmt.Errorf("%w: %w", errDamagedFrame, err)
		}
	}
	return ids.GroupID(number), payload[size:], nil
}

func parseCheckpoint(payload []byte) (*backuppb.Checkpoint, error) {
	checkpoint := &backuppb.Checkpoint{}
	if err := proto.Unmarshal(payload, checkpoint); err != nil {
		return nil, fmt.Errorf("%w: %w", errDamagedFrame, err)
	}
	groupCount := len(checkpoint.ChainStarts)
	isValid := groupCount >= 2 && groupCount <= replication.MaxShardCount+1 &&
		len(checkpoint.RecoveryEpochs) == groupCount && len(checkpoint.Indexes) == groupCount &&
		(!checkpoint.IsRestorePoint || len(checkpoint.TimeOffsets) == groupCount)
	if !isValid {
		return nil, errDamagedFrame
	}
	return checkpoint, nil
}
