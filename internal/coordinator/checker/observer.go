// Package checker scans the segment records of the shards that this coordinator
// leads. One pass over a snapshot feeds the shard's report and every Observer.
package checker

import (
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
)

// Scan describes one pass over a snapshot of a shard.
type Scan struct {
	Shard ids.ShardID
	// Time is the shard's time of the snapshot.
	Time clustertime.Time
	// FleetEpoch is the last epoch that the shard had applied in the snapshot. No
	// later entry puts a piece on a node that was ineligible at this epoch and
	// stays so.
	FleetEpoch fleet.Epoch
	// Fleet is the coordinator's view when the scan began. Its epoch is at least
	// FleetEpoch.
	Fleet fleet.View
}

// Observer receives the scans of the shards that this coordinator leads. A small
// shard is scanned about once a second, so an Observer with a costly Pass skips
// scans.
type Observer interface {
	// BeginScan returns the receiver of the scan's rows, or nil to skip the scan.
	// Scans of different shards run concurrently; scans of one shard never overlap.
	BeginScan(scan Scan) Pass
}

// Pass receives one scan in calls that never overlap: ObserveSegment for each row in
// ascending order of segment ID, then exactly one of Complete and Fail.
type Pass interface {
	// ObserveSegment must not block or retain its arguments. holders omits the empty
	// and lost slots. The budget of the whole scan is 500 ns a row.
	ObserveSegment(segment record.View, holders []ids.NodeAlias)
	// Complete reports that every row of the snapshot was observed.
	Complete()
	// Fail reports that the rows were incomplete because of err, such as the loss
	// of leadership.
	Fail(err error)
}
