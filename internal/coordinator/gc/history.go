package gc

import (
	"math"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/proto/gcpb"
	"github.com/nimbara/nimbara/proto/nodepb"
)

// getHistory returns the history of shard in the last cycle, or nil.
func (state *State) getHistory(shard ids.ShardID) *gcpb.History {
	passes := state.lastCycle.Load().GetPasses()
	if int(shard) >= len(passes) {
		return nil
	}
	return passes[shard].History
}

// findHistory returns the history to which built belongs. If the cycle of its first pass was not
// recorded, a later pass starts it again, which only keeps the trash for longer.
func (service *Service) findHistory(built *spool) *gcpb.History {
	if built.incarnation == 0 || service.getControlGroup().GetFeatureVersion() < feature.Version3 {
		return nil
	}
	if recorded := service.config.State.getHistory(built.shard); recorded.GetIncarnation() == uint64(built.incarnation) {
		return recorded
	}
	return &gcpb.History{Incarnation: uint64(built.incarnation), StartedAt: int64(built.shardTime)}
}

// followsOtherHistory reports whether a node's last filter, of appliedTime, preceded a restore or an override.
// The metadata may have listed its trash again since then, and a backup may still do so.
func (s *spool) followsOtherHistory(appliedTime clustertime.Time) bool {
	return appliedTime != 0 && int64(appliedTime) < s.history.GetStartedAt()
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
