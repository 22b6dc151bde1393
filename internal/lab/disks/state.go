package disks

import (
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Usage is the work of disks while they were enabled.
type Usage struct {
	SeekCount, FlushCount   int64
	ReadBytes, WrittenBytes int64
	// ReadSeekCount is the part of SeekCount that reads caused.
	ReadSeekCount int64
}

// GetBusyTime returns the time that one disk needs for usage.
func (usage Usage) GetBusyTime() time.Duration {
	transferSeconds := float64(usage.ReadBytes+usage.WrittenBytes) / bytesPerSecond
	return time.Duration(usage.SeekCount)*seekTime + time.Duration(usage.FlushCount)*flushTime +
		time.Duration(transferSeconds*float64(time.Second))
}

// Subtract returns the usage since the reading earlier.
func (usage Usage) Subtract(earlier Usage) Usage {
	return Usage{
		SeekCount:     usage.SeekCount - earlier.SeekCount,
		ReadSeekCount: usage.ReadSeekCount - earlier.ReadSeekCount,
		FlushCount:    usage.FlushCount - earlier.FlushCount,
		ReadBytes:     usage.ReadBytes - earlier.ReadBytes,
		WrittenBytes:  usage.WrittenBytes - earlier.WrittenBytes,
	}
}

// sharedVariables is the layout of the file of a State.
type sharedVariables struct {
	isEnabled                            atomic.Bool
	seekCount, readSeekCount, flushCount atomic.Int64
	readBytes, writtenBytes              atomic.Int64
}

// State controls and meters all disks of a cluster. It is a file that the benchmark and every
// node process map, so it is readable while some of them are frozen.
type State struct {
	mapping   []byte
	variables *sharedVariables
}

// OpenState maps the file at path. In a new one, the disks are disabled.
func OpenState(path string) (*State, error) {
	const size = int(unsafe.Sizeof(sharedVariables{}))
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	truncateError := file.Truncate(int64(size))
	mapping, err := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err := errors.Join(truncateError, err, file.Close()); err != nil {
		return nil, fmt.Errorf("map the disk state %s: %w", path, err)
	}
	return &State{mapping: mapping, variables: (*sharedVariables)(unsafe.Pointer(&mapping[0]))}, nil
}

// Close must follow the last use of the state and of its disks.
func (state *State) Close() error { return unix.Munmap(state.mapping) }

// SetEnabled starts or suspends the delays and the metering of all disks.
func (state *State) SetEnabled(isEnabled bool) { state.variables.isEnabled.Store(isEnabled) }

// GetUsage returns the sum of all disks.
func (state *State) GetUsage() Usage {
	variables := state.variables
	return Usage{
		SeekCount:     variables.seekCount.Load(),
		ReadSeekCount: variables.readSeekCount.Load(),
		FlushCount:    variables.flushCount.Load(),
		ReadBytes:     variables.readBytes.Load(),
		WrittenBytes:  variables.writtenBytes.Load(),
	}
}

func (state *State) addUsage(usage Usage) {
	variables := state.variables
	variables.seekCount.Add(usage.SeekCount)
	variables.readSeekCount.Add(usage.ReadSeekCount)
	variables.flushCount.Add(usage.FlushCount)
	variables.readBytes.Add(usage.ReadBytes)
	variables.writtenBytes.Add(usage.WrittenBytes)
}
