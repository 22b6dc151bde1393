package piecerpc

import (
	"encoding/binary"
	"fmt"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/model/ids"
)

// A message is the concatenation of its items.
const (
	getItemSize         = order.OrderSize + 4 + 4
	getResultHeaderSize = 1 + 4 + 4
	putItemHeaderSize   = order.OrderSize + len(ids.Hash{}) + 4 + 4 + 4
	maxPutResultSize    = 1 + order.ReceiptSize
)

func appendGetItem(destination []byte, item *GetItem) []byte {
	destination = item.Order.Append(destination)
	destination = binary.BigEndian.AppendUint32(destination, item.FirstStripe)
	return binary.BigEndian.AppendUint32(destination, item.StripeCount)
}

// parseGetItems appends the items of message to items.
func parseGetItems(items []GetItem, message []byte) ([]GetItem, error) {
	if len(message) == 0 || len(message)%getItemSize != 0 || len(message) > MaxItems*getItemSize {
		return nil, fmt.Errorf("get request has %d bytes, expected 1 to %d items of %d bytes: %w",
			len(message), MaxItems, getItemSize, ErrProtocol)
	}
	for ; len(message) > 0; message = message[getItemSize:] {
		parsed, err := order.ParseOrder(message[:order.OrderSize])
		if err != nil {
			return nil, fmt.Errorf("%w: %w", err, ErrProtocol)
		}
		items = append(items, GetItem{
			Order:       parsed,
			FirstStripe: binary.BigEndian.Uint32(message[order.OrderSize:]),
			StripeCount: binary.BigEndian.Uint32(message[order.OrderSize+4:]),
		})
	}
	return items, nil
}

func encodeGetResultHeader(header []byte, status Status, dataSize, proofSize int) {
	header[0] = byte(status)
	binary.BigEndian.PutUint32(header[1:], uint32(dataSize))
	binary.BigEndian.PutUint32(header[5:], uint32(proofSize))
}

func getResultSizes(header []byte) (dataSize, proofSize int64) {
	return int64(binary.BigEndian.Uint32(header[1:])), int64(binary.BigEndian.Uint32(header[5:]))
}

// parseGetResults appends one result per item to results. They alias response.
func parseGetResults(results []GetResult, response *buffer, items []GetItem) ([]GetResult, error) {
	var message []byte
	if response.split != nil {
		message = response.split.metadata
	} else {
		message = response.Bytes
	}
	takeBytes := func(maxSize int64) []byte {
		size := min(maxSize, int64(len(message)))
		taken := message[:size:size]
		message = message[size:]
		return taken
	}
	for index := range items {
		header := takeBytes(getResultHeaderSize)
		if len(header) < getResultHeaderSize {
			return nil, fmt.Errorf("get result %d is truncated to %d bytes: %w", index, len(header), ErrProtocol)
		}
		result := GetResult{Status: Status(header[0])}
		dataSize, proofSize := getResultSizes(header)
		if result.Status == StatusOK {
			if response.split != nil {
				result.Data = response.split.getData(index)
			} else {
				result.Data = takeBytes(dataSize)
			}
			result.Proof = takeBytes(proofSize)
		}
		if !result.Status.isValid() || int64(len(result.Data)) != dataSize || int64(len(result.Proof)) != proofSize ||
			dataSize > int64(items[index].Order.SizeLimit) || proofSize > MaxProofSize {
			return nil, fmt.Errorf("get result %d has status %q, %d of %d data bytes and %d of %d proof bytes: %w",
				index, result.Status, len(result.Data), dataSize, len(result.Proof), proofSize, ErrProtocol)
		}
		results = append(results, result)
	}
	return results, checkConsumed(message)
}

// appendPutItemHeader encodes all of item that precedes its path and its data.
func appendPutItemHeader(destination []byte, item *PutItem) []byte {
	destination = item.Order.Append(destination)
	destination = append(destination, item.Root[:]...)
	destination = binary.BigEndian.AppendUint32(destination, item.ShareSize)
	destination = binary.BigEndian.AppendUint32(destination, uint32(len(item.Path)))
	return binary.BigEndian.AppendUint32(destination, uint32(item.getDataSize()))
}

// countPutItems returns the number of items, at most MaxItems, of a well-formed message.
func countPutItems(message []byte) (count int) {
	for ; len(message) >= putItemHeaderSize && count < MaxItems; count++ {
		pathSize, dataSize := getPutItemSizes(message)
		message = message[min(int64(putItemHeaderSize)+pathSize+dataSize, int64(len(message))):]
	}
	return count
}

func getPutItemSizes(header []byte) (pathSize, dataSize int64) {
	return int64(binary.BigEndian.Uint32(header[putItemHeaderSize-8:])), int64(
		binary.BigEndian.Uint32(header[putItemHeaderSize-4:]),
	)
}

// parsePutItems appends the items of message to the empty slice items. They alias message.
func parsePutItems(items []PutItem, message []byte) ([]PutItem, error) {
	for len(message) > 0 || len(items) == 0 {
		if len(items) == MaxItems {
			return nil, fmt.Errorf("put request has more than %d items: %w", MaxItems, ErrProtocol)
		}
		if len(message) < putItemHeaderSize {
			return nil, fmt.Errorf("put item %d is truncated to %d bytes: %w", len(items), len(message), ErrProtocol)
		}
		parsed, err := order.ParseOrder(message[:order.OrderSize])
		if err != nil {
			return nil, fmt.Errorf("%w: %w", err, ErrProtocol)
		}
		fields := message[order.OrderSize:putItemHeaderSize]
		pathSize, dataSize := getPutItemSizes(message)
		end := pathSize + dataSize
		message = message[putItemHeaderSize:]
		if pathSize > MaxProofSize || end > int64(len(message)) {
			return nil, fmt.Errorf("put item %d has %d path bytes and %d data bytes with %d bytes remaining: %w",
				len(items), pathSize, dataSize, len(message), ErrProtocol)
		}
		items = append(items, PutItem{
			Order:     parsed,
			Root:      ids.Hash(fields[:32]),
			ShareSize: binary.BigEndian.Uint32(fields[32:]),
			Path:      message[:pathSize:pathSize],
			Data:      message[pathSize:end:end],
		})
		message = message[end:]
	}
	return items, nil
}

func appendPutResult(destination []byte, result *PutResult) []byte {
	switch {
	case !result.Status.isValid():
		return append(destination, byte(StatusInternal))
	case result.Status != StatusOK:
		return append(destination, byte(result.Status))
	default:
		return result.Receipt.Append(append(destination, byte(StatusOK)))
	}
}

// parsePutResults appends itemCount results to results.
func parsePutResults(results []PutResult, message []byte, itemCount int) ([]PutResult, error) {
	for index := range itemCount {
		if len(message) == 0 || !Status(message[0]).isValid() {
			return nil, fmt.Errorf("put result %d has no valid status: %w", index, ErrProtocol)
		}
		result := PutResult{Status: Status(message[0])}
		message = message[1:]
		if result.Status == StatusOK {
			var err error
			if result.Receipt, err = order.ParseReceipt(message[:min(len(message), order.ReceiptSize)]); err != nil {
				return nil, fmt.Errorf("put result %d: %w: %w", index, err, ErrProtocol)
			}
			message = message[order.ReceiptSize:]
		}
		results = append(results, result)
	}
	return results, checkConsumed(message)
}

func checkConsumed(remainder []byte) error {
	if len(remainder) != 0 {
		return fmt.Errorf("response has %d bytes after its last result: %w", len(remainder), ErrProtocol)
	}
	return nil
}
