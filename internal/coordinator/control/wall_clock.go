package control

import (
	"cmp"
	"sort"
	"sync/atomic"
	"time"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/controlpb"
)

// minOffsetChange exceeds the usual delay between reading the wall clock and appending the entry.
const minOffsetChange = 100 * time.Millisecond

// wallClock maps control time, which stops without a leader, to dates.
type wallClock struct {
	table recordTable[int64, *controlpb.ClockOffset]
	// offsets has the records of table in order of time.
	offsets atomic.Pointer[[]*controlpb.ClockOffset]
}

func (clock *wallClock) load(store kv.Reader) error {
	clock.table.keyType = 'w'
	clock.table.getKey = (*controlpb.ClockOffset).GetSince
	err := clock.table.load(store)
	clock.offsets.Store(new(clock.table.listAll()))
	return err
}

// ToWallTime converts controlTime to the Unix nanoseconds that the wall clock showed then, or
// will show if no outage intervenes. It maps 0, which means never, to 0.
func (state *State) ToWallTime(controlTime int64) int64 {
	offsets := state.wallClock.offsets.Load()
	if offsets == nil || controlTime == 0 {
		return controlTime
	}
	// A term starts at the time of the previous entry, which keeps the earlier offset.
	earlierCount := sort.Search(len(*offsets), func(index int) bool { return (*offsets)[index].Since >= controlTime })
	if earlierCount == 0 {
		return controlTime
	}
	return controlTime + (*offsets)[earlierCount-1].Offset
}

// GetTrustedClockOffset returns how far the true time is ahead of the control time now, for dates that permit a
// destruction. It is the recorded offset without the steps forward that may be errors of the wall clocks. A step counts
// once the clocks have kept it for as long as its size.
func (state *State) GetTrustedClockOffset(now clustertime.Time) time.Duration {
	var offset, untrustedSize time.Duration
	var steppedAt clustertime.Time
	trustStepsAt := func(controlTime clustertime.Time) {
		if controlTime.Sub(steppedAt) >= untrustedSize.Abs() {
			untrustedSize = 0
		}
	}
	for _, record := range *cmp.Or(state.wallClock.offsets.Load(), &[]*controlpb.ClockOffset{}) {
		trustStepsAt(clustertime.Time(record.Since))
		difference := time.Duration(record.Offset) - offset
		offset = time.Duration(record.Offset)
		if record.IsStep {
			untrustedSize += difference
			steppedAt = clustertime.Time(record.Since)
		} else { // An outage adds nothing, but the clocks may have been corrected during it.
			untrustedSize = min(max(untrustedSize+difference, min(untrustedSize, 0)), max(untrustedSize, 0))
		}
	}
	trustStepsAt(now)
	return offset - max(untrustedSize, 0)
}

func (change *Change) recordWallTime(command *controlpb.RecordWallTime) {
	now := int64(change.Time)
	if time.Duration(command.WallUnixNanos-change.state.ToWallTime(now)).Abs() < minOffsetChange {
		return
	}
	clock := &change.state.wallClock
	clock.table.put(change.Store, &controlpb.ClockOffset{
		Since: command.Since, Offset: command.WallUnixNanos - now, IsStep: command.IsStep,
	})
	clock.offsets.Store(new(clock.table.listAll()))
}
