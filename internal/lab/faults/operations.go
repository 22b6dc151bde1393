package faults

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/lab/faults/history"
	"github.com/nimbara/nimbara/internal/lab/faults/trace"
)

// Every object and every segment of a run has its own size, which is its value in the
// history. So a HEAD, a LIST, a range and a segment record all identify their write.
const (
	smallSize = 256
	// largeSize spans two stripes.
	largeSize = 120 << 10
	// firstPartSize is the minimum of S3.
	firstPartSize = 5 << 20
)

// operationTimeout exceeds the duration of a fault, so that many calls complete by a retry.
const operationTimeout = 12 * time.Second

// acknowledgement is a segment of a write that succeeded.
type acknowledgement struct {
	segmentSize int
	at          time.Duration
}

// allocateSize returns a size above minSize that no other call returns, provided that
// the values of minSize differ by more than the run's write count.
func (r *run) allocateSize(minSize int) int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.writeCount++
	return minSize + r.writeCount
}

// generateContent returns the bytes of the object that has size.
func generateContent(size int) []byte {
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], uint64(size))
	content := make([]byte, size)
	_, _ = rand.NewChaCha8(seed).Read(content) // It never fails.
	return content
}

// customer makes calls and records them.
type customer struct {
	run  *run
	name string
	// isOrdinary is set for the clients that count toward CheckAvailability. Stale writers
	// and direct readers are meant to be refused.
	isOrdinary bool
	// endpoint is set for an S3 client that is active during the faults.
	endpoint string
	store
}

// recordCall runs call, which returns the value of each key that it read or wrote.
func (c customer) recordCall(
	ctx context.Context, method string, kind history.Kind, call func(context.Context) (map[string]int, error),
) error {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	operation := history.Operation{Client: c.name, Method: method, Kind: kind, CalledAt: trace.GetTime()}
	values, err := call(ctx)
	operation.ReturnedAt = trace.GetTime()
	if err != nil {
		operation.Error = err.Error()
		isExplained := isTransient(err) || c.isClockRefusal(err)
		c.run.report.expect(CheckNoWrongRefusal, isExplained, "%s of %s failed with %v", method, c.name, err)
	}
	for operation.Key, operation.Value = range values {
		c.run.history.AddOperation(operation)
	}
	c.run.report.countOperation(method, err)
	if c.isOrdinary {
		c.run.recordOutcome(kind, operation.CalledAt, err)
	}
	return err
}

func (c customer) recordWrite(
	ctx context.Context, method, key string, size int, segmentSizes []int, write func(context.Context) error,
) error {
	return c.recordCall(ctx, method, history.KindWrite, func(ctx context.Context) (map[string]int, error) {
		err := write(ctx)
		if returnedAt := trace.GetTime(); err == nil {
			c.run.mutex.Lock()
			defer c.run.mutex.Unlock()
			for _, segmentSize := range segmentSizes {
				c.run.acknowledgements = append(
					c.run.acknowledgements, acknowledgement{segmentSize: segmentSize, at: returnedAt},
				)
			}
		}
		return map[string]int{key: size}, err
	})
}

// runPut stores the object of size, which comes from allocateSize.
func (c customer) runPut(ctx context.Context, key string, size int) error {
	return c.recordWrite(ctx, "put", key, size, []int{size}, func(ctx context.Context) error {
		return c.putObject(ctx, key, generateContent(size))
	})
}

// runMultipart stores one small part, after a part of 5 MiB if hasTwoParts is set.
func (c customer) runMultipart(ctx context.Context, key string, hasTwoParts bool) error {
	partSizes := []int{c.run.allocateSize(smallSize)}
	size := partSizes[0]
	if hasTwoParts {
		partSizes = []int{firstPartSize + size, size}
		size += partSizes[0]
	}
	var parts [][]byte
	content := generateContent(size)
	for _, partSize := range partSizes {
		parts = append(parts, content[:partSize])
		content = content[partSize:]
	}
	return c.recordWrite(ctx, "multipart", key, size, partSizes, func(ctx context.Context) error {
		return c.putParts(ctx, key, parts)
	})
}

// runGet reads the whole object if selected is nil.
func (c customer) runGet(ctx context.Context, key string, selected *client.Range) error {
	method := "get"
	if selected != nil {
		method = "range"
	}
	return c.recordCall(ctx, method, history.KindRead, func(ctx context.Context) (map[string]int, error) {
		size, actual, err := c.getObject(ctx, key, selected)
		if errors.Is(err, client.ErrCorruptObject) {
			c.run.report.expect(CheckExactBytes, false, "%s decoded %s from an invalid share: %v", c.name, key, err)
		} else if size != history.Absent {
			expected := selectRange(generateContent(size), selected)
			c.run.report.expect(
				CheckExactBytes,
				bytes.HasPrefix(expected, actual) && (err != nil || len(actual) == len(expected)),
				"%s received %d bytes of %s (size %d, range %v) that differ from the %d expected",
				c.name,
				len(actual),
				key,
				size,
				selected,
				len(expected),
			)
		}
		return map[string]int{key: size}, err
	})
}

func selectRange(content []byte, selected *client.Range) []byte {
	switch size := int64(len(content)); {
	case selected == nil:
		return content
	case selected.Offset < 0:
		return content[max(0, size+selected.Offset):]
	default:
		return content[min(size, selected.Offset):min(size, selected.Offset+selected.Length)]
	}
}

func (c customer) runHead(ctx context.Context, key string) error {
	return c.recordCall(ctx, "head", history.KindRead, func(ctx context.Context) (map[string]int, error) {
		size, err := c.headObject(ctx, key)
		return map[string]int{key: size}, err
	})
}

func (c customer) runList(ctx context.Context, group keyGroup) error {
	return c.recordCall(ctx, "list", history.KindRead, func(ctx context.Context) (map[string]int, error) {
		sizes, err := c.listObjects(ctx, group.prefix)
		if err != nil {
			return nil, err
		}
		for index := range group.keyCount {
			sizes[group.getKey(index)] += history.Absent // A key that is not listed was read as absent.
		}
		return sizes, nil
	})
}

func (c customer) runDelete(ctx context.Context, key string) error {
	return c.recordCall(ctx, "delete", history.KindDelete, func(ctx context.Context) (map[string]int, error) {
		return map[string]int{key: history.Absent}, c.deleteObject(ctx, key)
	})
}
