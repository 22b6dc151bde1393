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
	frameIDSize     = 8
	// maxFrameSize bounds the allocation that a damaged length can cause. A frame is at most one gRPC response and two IDs.
	maxFrameSize   = replication.MaxMessageSize + 2*frameIDSize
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

// frameReference names one frame of the change stream. The offset alone does not, because a copy of the archive can
// keep files that OpenWriter has since removed or truncated. id is random.
type frameReference struct {
	offset int64
	id     uint64
}

// changeFrame is the payload of a frame of the change stream. It links to its predecessor, so its id identifies the
// whole stream up to it.
type changeFrame struct {
	id, previousID uint64
	group          ids.GroupID
	rows           []byte
}

func (frame changeFrame) encodePayload() []byte {
	payload := make([]byte, 0, 2*frameIDSize+binary.MaxVarintLen32+len(frame.rows))
	payload = binary.BigEndian.AppendUint64(payload, frame.id)
	payload = binary.BigEndian.AppendUint64(payload, frame.previousID)
	payload = binary.AppendUvarint(payload, uint64(frame.group))
	return append(payload, frame.rows...)
}

func parseChangeFrame(payload []byte, groupCount int) (frame changeFrame, err error) {
	if len(payload) < 2*frameIDSize {
		return changeFrame{}, errDamagedFrame
	}
	group, size := binary.Uvarint(payload[2*frameIDSize:])
	if size <= 0 || group >= uint64(groupCount) {
		return changeFrame{}, errDamagedFrame
	}
	frame = changeFrame{
		id: binary.BigEndian.Uint64(payload), previousID: binary.BigEndian.Uint64(payload[frameIDSize:]),
		group: ids.GroupID(group), rows: payload[2*frameIDSize+size:],
	}
	for remainder := frame.rows; len(remainder) > 0; {
		if _, remainder, err = kv.ParseChange(remainder); err != nil {
			return changeFrame{}, fmt.Errorf("%w: %w", errDamagedFrame, err)
		}
	}
	return frame, nil
}

func getLastFrame(checkpoint *backuppb.Checkpoint) frameReference {
	return frameReference{offset: checkpoint.GetLastFrameOffset(), id: checkpoint.GetLastFrameId()}
}

func parseCheckpoint(payload []byte) (*backuppb.Checkpoint, error) {
	checkpoint := &backuppb.Checkpoint{}
	if err := proto.Unmarshal(payload, checkpoint); err != nil {
		return nil, fmt.Errorf("%w: %w", errDamagedFrame, err)
	}
	groupCount := len(checkpoint.ChainStarts)
	isValid := groupCount >= 2 && groupCount <= replication.MaxShardCount+1 &&
		len(checkpoint.RecoveryEpochs) == groupCount && len(checkpoint.Indexes) == groupCount &&
		(!checkpoint.IsRestorable() || len(checkpoint.TimeOffsets) == groupCount)
	if !isValid {
		return nil, errDamagedFrame
	}
	return checkpoint, nil
}
