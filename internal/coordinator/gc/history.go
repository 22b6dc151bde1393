package gc

import (
	"math"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/proto/nodepb"
)

// timeTagModulus is about a millisecond. The remainder of a filter's time identifies its incarnation, because
// that time is all that a node of any release stores and reports. Its order does not, since an override
// advances the time beyond that of a later restore.
const timeTagModulus = 1 << 20

// tagFilterTime returns the last time up to snapshotTime with the tag of incarnation. An earlier
// time only makes a filter keep more.
func tagFilterTime(snapshotTime clustertime.Time, incarnation ids.Incarnation) clustertime.Time {
	if incarnation == 0 {
		return snapshotTime
	}
	return snapshotTime - (snapshotTime-clustertime.Time(incarnation))%timeTagModulus
}

// followsOtherHistory reports whether a node's last filter, of appliedTime, preceded a restore or an override.
// The metadata may have listed its trash again since then, and a backup may still do so.
func (s *spool) followsOtherHistory(appliedTime clustertime.Time) bool {
	return appliedTime != 0 && tagFilterTime(appliedTime, s.incarnation) != appliedTime
}

// newRestoringFilter returns a filter that contains every piece and directly precedes those of s. It makes a
// node of any release restore its whole trash, so that the next filter starts a full retention.
func (s *spool) newRestoringFilter() *nodepb.Filter {
	return &nodepb.Filter{
		Shard:     uint32(s.shard),
		ShardTime: int64(s.shardTime) - 1,
		HashCount: 1,
		Bits:      []byte{math.MaxUint8},
	}
}
