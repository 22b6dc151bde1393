package workload

import (
	"bytes"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// Errors of Objects.
var (
	// ErrWrongAnswer reports bytes, or an absence, that no allowed version has.
	ErrWrongAnswer = errors.New("wrong answer")
	// ErrWriteInProgress reports that the key already has a write in progress.
	ErrWriteInProgress = errors.New("the key has a write in progress")
)

// Objects is a model of the numbered objects of one bucket. Each
// write creates a version whose content follows from the key index and the version,
// so every read is checked without storing any content.
type Objects struct {
	bucket        string
	size          ObjectSize
	contentCipher cipher.Block
	buffers       sync.Pool
	// log, if not nil, receives every write before it is sent and once it is acknowledged.
	log io.Writer

	mutex sync.Mutex
	keys  []keyState
}

// keyState relies on each key having one write in progress at most. Version 0 is
// the absence before the first write.
type keyState struct {
	startedVersion      int
	acknowledgedVersion int
	isWriting           bool
	deleteVersions      []int
	// failedVersions may take effect at any later time, or never.
	failedVersions []int
}

// NewObjects returns the model of an empty bucket. Its content differs on every call.
// size is a byte count or MixedSizes.
func NewObjects(bucket string, size int) (*Objects, error) {
	return newObjectsWithKey(bucket, size, newContentKey())
}

func newContentKey() []byte {
	key := make([]byte, aes.BlockSize)
	_, _ = rand.Read(key) // crypto/rand.Read never returns an error.
	return key
}

func newObjectsWithKey(bucket string, size int, contentKey []byte) (*Objects, error) {
	contentCipher, err := aes.NewCipher(contentKey)
	objects := &Objects{bucket: bucket, size: ObjectSize(size), contentCipher: contentCipher}
	objects.buffers.New = func() any { return new(bytes.Buffer) }
	return objects, err
}

// AddKey returns the index of a new key.
func (objects *Objects) AddKey() int {
	objects.mutex.Lock()
	defer objects.mutex.Unlock()
	objects.keys = append(objects.keys, keyState{})
	return len(objects.keys) - 1
}

// CountKeys returns the number of keys, deleted ones included.
func (objects *Objects) CountKeys() int {
	objects.mutex.Lock()
	defer objects.mutex.Unlock()
	return len(objects.keys)
}

func formatKey(index int) string { return fmt.Sprintf("object-%08d", index) }

// getBuffer returns an empty buffer of objects.buffers with room for the key index.
func (objects *Objects) getBuffer(index int) *bytes.Buffer {
	buffer := objects.buffers.Get().(*bytes.Buffer)
	buffer.Reset()
	buffer.Grow(objects.size.GetBytes(index) + bytes.MinRead)
	return buffer
}

// useContent calls use with the content of a version, which is valid during the call.
func (objects *Objects) useContent(index, version int, use func(content []byte)) {
	buffer := objects.getBuffer(index)
	defer objects.buffers.Put(buffer)
	content := buffer.AvailableBuffer()[:objects.size.GetBytes(index)]
	clear(content)
	var counter [aes.BlockSize]byte
	binary.BigEndian.PutUint32(counter[0:], uint32(index))
	binary.BigEndian.PutUint32(counter[4:], uint32(version))
	cipher.NewCTR(objects.contentCipher, counter[:]).XORKeyStream(content, content)
	use(content)
}

// Put stores the next version of the key index.
func (objects *Objects) Put(ctx context.Context, store Store, index int) error {
	return objects.writeVersion(index, false, func(version int) (err error) {
		objects.useContent(index, version, func(content []byte) {
			err = store.Put(ctx, objects.bucket, formatKey(index), content)
		})
		return err
	})
}

// Delete removes the key index.
func (objects *Objects) Delete(ctx context.Context, store Store, index int) error {
	return objects.writeVersion(index, true, func(int) error {
		return store.Delete(ctx, objects.bucket, formatKey(index))
	})
}

func (objects *Objects) writeVersion(index int, isDelete bool, write func(version int) error) error {
	objects.mutex.Lock()
	state := &objects.keys[index]
	if state.isWriting {
		objects.mutex.Unlock()
		return ErrWriteInProgress
	}
	state.isWriting = true
	state.startedVersion++
	version := state.startedVersion
	event := putEvent
	if isDelete {
		event = deleteEvent
		state.deleteVersions = append(state.deleteVersions, version)
	}
	objects.mutex.Unlock()

	err := objects.logEvent(event, index, version)
	if err == nil {
		err = write(version)
	}
	if err == nil {
		err = objects.logEvent(acknowledgementEvent, index, version)
	}

	objects.mutex.Lock()
	defer objects.mutex.Unlock()
	state = &objects.keys[index]
	state.isWriting = false
	if err == nil {
		state.acknowledgedVersion = version
	} else {
		state.failedVersions = append(state.failedVersions, version)
	}
	return err
}

func (objects *Objects) getState(index int) keyState {
	objects.mutex.Lock()
	defer objects.mutex.Unlock()
	return objects.keys[index]
}

// Get reads the key index. The answer must be the version that was acknowledged
// when the read began, a later one, or a failed one; any other gives ErrWrongAnswer.
func (objects *Objects) Get(ctx context.Context, store Store, index int) error {
	buffer := objects.getBuffer(index)
	defer objects.buffers.Put(buffer)

	oldestVersion := objects.getState(index).acknowledgedVersion
	err := store.Get(ctx, objects.bucket, formatKey(index), buffer)
	if err != nil && !isNotFound(err) {
		return err
	}
	state, isFound := objects.getState(index), err == nil
	matchesVersion := func(version int) (matches bool) {
		if isAbsent := version == 0 || slices.Contains(state.deleteVersions, version); isAbsent || !isFound {
			return isAbsent && !isFound
		}
		objects.useContent(index, version, func(content []byte) { matches = bytes.Equal(content, buffer.Bytes()) })
		return matches
	}
	for version := oldestVersion; version <= state.startedVersion; version++ {
		if matchesVersion(version) {
			return nil
		}
	}
	if slices.ContainsFunc(state.failedVersions, matchesVersion) {
		return nil
	}
	return fmt.Errorf("get %s (found: %t, %d bytes), expected version %d to %d: %w",
		formatKey(index), isFound, buffer.Len(), oldestVersion, state.startedVersion, ErrWrongAnswer)
}

// CheckResult counts the keys that CheckAll could not confirm.
type CheckResult struct {
	LostCount, WrongCount int
	// FirstError is nil if both counts are 0.
	FirstError error
}

// CheckAll reads every key once.
func (objects *Objects) CheckAll(ctx context.Context, store Store, concurrency int) CheckResult {
	var mutex sync.Mutex
	var result CheckResult
	_ = ForEachIndex(objects.CountKeys(), concurrency, func(index int) error { // The callback returns no error.
		if err := objects.Get(ctx, store, index); err != nil {
			mutex.Lock()
			defer mutex.Unlock()
			if errors.Is(err, ErrWrongAnswer) {
				result.WrongCount++
			} else {
				result.LostCount++
			}
			if result.FirstError == nil {
				result.FirstError = err
			}
		}
		return nil
	})
	return result
}

// ForEachIndex calls visit for 0 to count-1 from concurrency goroutines, and stops
// at the first error.
func ForEachIndex(count, concurrency int, visit func(index int) error) error {
	var nextIndex atomic.Int64
	var group errgroup.Group
	for range concurrency {
		group.Go(func() error {
			for index := int(nextIndex.Add(1)) - 1; index < count; index = int(nextIndex.Add(1)) - 1 {
				if err := visit(index); err != nil {
					nextIndex.Store(int64(count))
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}
