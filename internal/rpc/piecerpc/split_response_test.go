package piecerpc

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/base/testcheck"
)

const testRangeSize = 128 << 10

// parseSplitResponse receives message in frames of frameSize bytes.
func parseSplitResponse(message []byte, frameSize int, items []GetItem) ([]GetResult, *buffer, error) {
	response := &buffer{split: &splitResponse{remainingSize: int64(len(message))}}
	for frame := range slices.Chunk(message, frameSize) {
		if err := response.split.readBytes(bytes.NewReader(frame), len(frame)); err != nil {
			return nil, nil, err
		}
	}
	results, err := parseGetResults(nil, response, items)
	return results, response, err
}

func areResultsEqual(left, right GetResult) bool {
	return left.Status == right.Status && bytes.Equal(left.Data, right.Data) && bytes.Equal(left.Proof, right.Proof)
}

// encodeRandomResults returns a response with the given data sizes. A size of 0 is a missing piece.
func encodeRandomResults(dataSizes ...int) (message []byte, results []GetResult, items []GetItem) {
	random := rand.NewChaCha8([32]byte{})
	for _, dataSize := range dataSizes {
		result := GetResult{Status: StatusNotFound}
		if dataSize > 0 {
			result = GetResult{Status: StatusOK, Data: make([]byte, dataSize), Proof: make([]byte, 300)}
			_, _ = random.Read(result.Data)
			_, _ = random.Read(result.Proof)
		}
		header := make([]byte, getResultHeaderSize)
		encodeGetResultHeader(header, result.Status, len(result.Data), len(result.Proof))
		message = slices.Concat(message, header, result.Data, result.Proof)
		results = append(results, result)
		items = append(items, GetItem{Order: order.Order{SizeLimit: testRangeSize}})
	}
	return message, results, items
}

func TestSplitResponseGivesEachRangeABufferOfItsSize(t *testing.T) {
	message, expected, items := encodeRandomResults(testRangeSize, 0, testRangeSize, 5000, 0)
	for _, frameSize := range []int{1, 7, maxFramePayload, len(message)} {
		actual, response, err := parseSplitResponse(message, frameSize, items)
		testcheck.RequireNoError(t, err)
		if !slices.EqualFunc(actual, expected, areResultsEqual) {
			t.Fatalf("with frameSize %d, the results differ from the encoded ones", frameSize)
		}
		call := &Call{response: response}
		data := call.TakeDataBuffer(2)
		if &data.Bytes[0] != &actual[2].Data[0] || cap(data.Bytes) != testRangeSize {
			t.Errorf("the buffer of result 2 has capacity %d, expected its Data with capacity %d", cap(data.Bytes), testRangeSize)
		}
		for _, index := range []int{1, 2, 4} {
			if call.TakeDataBuffer(index) != nil {
				t.Errorf("TakeDataBuffer(%d) returned a buffer, expected nil", index)
			}
		}
		call.Release()
	}
}

func TestMalformedSplitResponseIsAProtocolError(t *testing.T) {
	message, _, items := encodeRandomResults(100, 0, 200)
	malformedMessages := [][]byte{append(slices.Clone(message), 0), slices.Concat(message, message)}
	for size := range message {
		malformedMessages = append(malformedMessages, message[:size])
	}
	for _, malformed := range malformedMessages {
		_, _, err := parseSplitResponse(malformed, 64, items)
		requireError(t, err, ErrProtocol)
	}
}

func TestSplitResponseBoundsItsBuffers(t *testing.T) {
	message, _, _ := encodeRandomResults(1)
	message = bytes.Repeat(message, 2*MaxItems)
	response := splitResponse{remainingSize: int64(len(message))}
	requireError(t, response.readBytes(bytes.NewReader(message), len(message)), ErrProtocol)
}
