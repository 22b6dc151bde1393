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

// EarliestPossibleDate precedes the first release by a year. An earlier date is that of a clock that has been reset.
var EarliestPossibleDate = time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC)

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
// destruction. It is the recorded offset without the increases that may be errors of the wall clocks. An increase counts
// once the clocks have kept it for as long as its size. That includes an outage, whose record equals that of clocks
// that return wrong from a restart.
func (state *State) GetTrustedClockOffset(now clustertime.Time) time.Duration {
	// untrustedSize is the sum of the increases that count from trustedAt. A decrease cancels them, but no later one.
	var offset, latestOffset, untrustedSize time.Duration
	var trustedAt clustertime.Time
	for _, record := range *cmp.Or(state.wallClock.offsets.Load(), &[]*controlpb.ClockOffset{}) {
		latestOffset = time.Duration(record.Offset)
		if record.Since+record.Offset < EarliestPossibleDate.UnixNano() {
			continue // The correction of such clocks would be distrusted for decades.
		}
		since := clustertime.Time(record.Since)
		if since >= trustedAt {
			untrustedSize = 0
		}
		difference := latestOffset - offset
		offset = latestOffset
		untrustedSize = max(untrustedSize+difference, 0)
		// Each change extends the period by its own size, so the small change of a failover does not restart a long period.
		trustedAt = min(max(trustedAt, since).Add(difference.Abs()), since.Add(untrustedSize))
	}
	if now < trustedAt {
		offset -= untrustedSize
	}
	return min(offset, latestOffset)
}

func (change *Change) recordWallTime(command *controlpb.RecordWallTime) {
	now := int64(change.Time)
	if time.Duration(command.WallUnixNanos-change.state.ToWallTime(now)).Abs() < minOffsetChange {
		return
	}
	change.storeMissingExpiryDates()
	clock := &change.state.wallClock
	clock.table.put(change.Store, &controlpb.ClockOffset{Since: command.Since, Offset: command.WallUnixNanos - now})
	clock.offsets.Store(new(clock.table.listAll()))
}
