package piecestore

import (
	"sync/atomic"
	"time"
)

const (
	// A read is slow if it takes half as long as on a hard disk: minSeekTime, and its bytes at maxDiskBytesPerSecond.
	minSeekTime           = 5 * time.Millisecond
	maxDiskBytesPerSecond = 300e6
	// slowReadWeight makes a fifth of slow reads enough, because a hard disk also has cached and sequential ones.
	slowReadWeight = 4
	maxSeekScore   = 8
)

// seekDetector tells whether the reads that may miss the page cache take as long as on a hard disk. Its zero value
// assumes that they do, until the first sample. A concurrent update may lose a sample.
type seekDetector struct {
	// Invariant: -maxSeekScore <= score <= maxSeekScore.
	score atomic.Int32
}

func (detector *seekDetector) recordRead(size int, duration time.Duration) {
	step := int32(-1)
	if (duration - minSeekTime).Seconds() >= float64(size)/maxDiskBytesPerSecond {
		step = slowReadWeight
	}
	detector.score.Store(min(max(detector.score.Load()+step, -maxSeekScore), maxSeekScore))
}

func (detector *seekDetector) hasSeeks() bool { return detector.score.Load() >= 0 }
