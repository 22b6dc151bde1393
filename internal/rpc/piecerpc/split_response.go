package piecerpc

import (
	"fmt"
	"io"
	"slices"

	"github.com/nimbara/nimbara/internal/base/bufferpool"
)

// splitResponse receives the data of each result of a large get into a buffer of its own. Whole responses have many
// sizes, and the idle buffers of their size classes would fill the heap (journal/worker-throughput.md).
//
// It validates only what bounds its memory, and leaves the rest to parseGetResults.
type splitResponse struct {
	// metadata is the message without the data: the header and the proof of each result.
	metadata []byte
	// dataBuffers is indexed by result. An entry is nil or absent for a result without data, and after TakeDataBuffer.
	dataBuffers []*bufferpool.Buffer

	// field is the unread part of one result's data, or of the metadata up to the next data.
	field []byte
	// isInMetadata is false before the first field.
	isInMetadata bool
	// proofSize is from the last header.
	proofSize int64
	// remainingSize is the bytes of the message that follow field.
	remainingSize int64
}

// readBytes reads the next size bytes of the message, which has at least as many left.
func (response *splitResponse) readBytes(stream io.Reader, size int) error {
	for size > 0 {
		if len(response.field) == 0 {
			if err := response.startNextField(); err != nil {
				return err
			}
			continue
		}
		readSize, err := io.ReadFull(stream, response.field[:min(size, len(response.field))])
		if err != nil {
			return err
		}
		response.field = response.field[readSize:]
		size -= readSize
	}
	return nil
}

func (response *splitResponse) startNextField() error {
	if len(response.dataBuffers) > MaxItems {
		return fmt.Errorf("get response has more than %d results: %w", MaxItems, ErrProtocol)
	}
	if response.isInMetadata {
		response.startData()
	} else {
		response.startMetadata()
	}
	response.isInMetadata = !response.isInMetadata
	response.remainingSize -= int64(len(response.field))
	return nil
}

func (response *splitResponse) startMetadata() {
	size := int(min(response.proofSize+getResultHeaderSize, response.remainingSize))
	start := len(response.metadata)
	response.metadata = slices.Grow(response.metadata, size)[:start+size]
	response.field = response.metadata[start:]
}

func (response *splitResponse) startData() {
	dataSize, proofSize := getResultSizes(response.metadata[len(response.metadata)-getResultHeaderSize:])
	response.proofSize = proofSize
	var data *bufferpool.Buffer
	if dataSize > 0 {
		data = bufferpool.Get(int(min(dataSize, response.remainingSize)))
		response.field = data.Bytes
	}
	response.dataBuffers = append(response.dataBuffers, data)
}

func (response *splitResponse) getData(resultIndex int) []byte {
	if resultIndex >= len(response.dataBuffers) || response.dataBuffers[resultIndex] == nil {
		return nil
	}
	return slices.Clip(response.dataBuffers[resultIndex].Bytes)
}

// release ignores a nil response.
func (response *splitResponse) release() {
	if response == nil {
		return
	}
	for _, data := range response.dataBuffers {
		data.Release()
	}
	response.dataBuffers = nil
}

// TakeDataBuffer passes the memory of the Data of GetResults[index] to the caller, who releases it. It returns nil if
// the results share their memory, which then lasts until Release. It must not run concurrently with Release.
func (call *Call) TakeDataBuffer(index int) *bufferpool.Buffer {
	split := call.response.split
	if split == nil || index >= len(split.dataBuffers) {
		return nil
	}
	data := split.dataBuffers[index]
	split.dataBuffers[index] = nil
	return data
}
