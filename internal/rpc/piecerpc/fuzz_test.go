package piecerpc

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/bufferpool"
)

// readAllMessages returns the messages that precede the end or an error of wire.
func readAllMessages(wire []byte) (messages []incomingMessage) {
	receiver := receiver{
		acknowledger: acknowledger{sender: newPacedSender()},
		prefix:       make([]byte, getItemSize),
		stream:       bytes.NewReader(wire), deadline: new(time.Duration), onFrame: func(time.Duration) {},
		admit: func(header frameHeader) (*buffer, error) { return newBuffer(header.size), nil },
	}
	defer receiver.close()
	for {
		message, err := receiver.readMessage()
		if err != nil {
			return messages
		}
		messages = append(messages, message)
	}
}

func FuzzReadMessage(f *testing.F) {
	f.Add(appendGetFrame(frameHeader{kind: frameCancel, callID: 1}.append(nil), 2, GetItem{}))
	f.Add(
		frameHeader{
			kind: frameAbort,
		}.append(append(frameHeader{kind: framePut, size: 1 << 20}.append(nil), make([]byte, maxFramePayload)...)),
	)
	sliced := newPacedSender()
	sliced.enqueue(newPieceMessage(Background, 1, 20_000))
	f.Add(frameHeader{kind: frameAck, callID: 1}.append(sliced.appendFrames(nil)))
	f.Fuzz(func(t *testing.T, wire []byte) {
		consumedCount := 0
		for _, message := range readAllMessages(wire) {
			if consumedCount += frameHeaderSize; !message.isAborted {
				consumedCount += len(message.payload.Bytes)
			}
		}
		if consumedCount > len(wire) {
			t.Errorf("decoded %d bytes from %d", consumedCount, len(wire))
		}
	})
}

func FuzzParseMessage(f *testing.F) {
	item := newPutItem(1, 10)
	f.Add(appendGetItem(nil, &GetItem{Order: item.Order, StripeCount: 1}))
	f.Add(slices.Concat(appendPutItemHeader(nil, &item), item.Path, item.Data))
	f.Add(appendPutResult([]byte{byte(StatusFull)}, &PutResult{Status: StatusOK}))
	f.Add(append([]byte{1, 0, 0, 0, 1, 0, 0, 0, 1, 8, 9}, failedGetResults[StatusNotFound][:]...))
	f.Fuzz(func(t *testing.T, message []byte) {
		getItems, err := parseGetItems(nil, message)
		checkReencoding(t, message, getItems, err, appendGetItem)
		putItems, err := parsePutItems(nil, message)
		if count := countPutItems(message); err == nil && count != len(putItems) {
			t.Fatalf("countPutItems returned %d, expected %d", count, len(putItems))
		}
		checkReencoding(t, message, putItems, err, func(encoded []byte, item *PutItem) []byte {
			return slices.Concat(appendPutItemHeader(encoded, item), item.Path, item.Data)
		})
		putResults, err := parsePutResults(nil, message, 2)
		checkReencoding(t, message, putResults, err, appendPutResult)
		items := []GetItem{{Order: item.Order}, {}}
		getResults, err := parseGetResults(nil, &buffer{Buffer: &bufferpool.Buffer{Bytes: message}}, items)
		splitResults, _, splitError := parseSplitResponse(message, 3, items)
		if (err == nil) != (splitError == nil) || !slices.EqualFunc(getResults, splitResults, areResultsEqual) {
			t.Errorf("message %x has results %v and error %v, but %v and %v when split", message, getResults, err, splitResults, splitError)
		}
		checkReencoding(t, message, getResults, err, func(encoded []byte, result *GetResult) []byte {
			header := make([]byte, getResultHeaderSize)
			encodeGetResultHeader(header, result.Status, len(result.Data), len(result.Proof))
			return slices.Concat(encoded, header, result.Data, result.Proof)
		})
	})
}

func checkReencoding[T any](t *testing.T, message []byte, parsed []T, err error, appendValue func([]byte, *T) []byte) {
	if err != nil {
		requireError(t, err, ErrProtocol)
		return
	}
	var encoded []byte
	for index := range parsed {
		encoded = appendValue(encoded, &parsed[index])
	}
	if !bytes.Equal(encoded, message) {
		t.Errorf("%T: message %x was re-encoded as %x", parsed, message, encoded)
	}
}
