package auditshard

import (
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/coordinator/audit/sample"
	"github.com/nimbara/nimbara/internal/coordinator/checker"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/model/reputation"
)

// maxSampleAge is the age from which a scan replaces the samples, unless half the
// coverage interval is shorter.
const maxSampleAge = time.Minute

// sampler holds the samples of one shard.
type sampler struct {
	mutex  sync.Mutex
	random *rand.Rand
	// samples is nil before the first scan. A former leader may have old ones, which
	// is harmless because every draw reads the record.
	samples   *sample.Set
	sampledAt clustertime.Time
	// escalated has the nodes whose sample the next scan enlarges.
	escalated map[ids.NodeAlias]bool
}

// BeginScan implements checker.Observer.
func (server *Server) BeginScan(scan checker.Scan) checker.Pass {
	shard := server.getSampler(scan.Shard)
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	maxAge := min(maxSampleAge, reputation.NewPolicy(scan.Fleet.Settings).CoverageInterval/2)
	if shard.samples != nil && scan.Time.Sub(shard.sampledAt) < maxAge {
		return nil
	}
	samples := sample.NewSet(sample.NewSecureRandom(), scan.Fleet.Nodes.GetAliasLimit(),
		sample.GetCapacity(server.groups.GetShardCount()), slices.Collect(maps.Keys(shard.escalated)))
	if shard.samples != nil {
		samples.InheritThresholds(shard.samples)
	}
	clear(shard.escalated)
	return &samplingPass{shard: shard, samples: samples, time: scan.Time}
}

type samplingPass struct {
	shard   *sampler
	samples *sample.Set
	time    clustertime.Time
}

func (pass *samplingPass) ObserveSegment(segment record.View, holders []ids.NodeAlias) {
	pass.samples.AddSegment(segment.GetID(), segment.GetPieceSize(), holders)
}

func (pass *samplingPass) Complete() {
	pass.shard.mutex.Lock()
	defer pass.shard.mutex.Unlock()
	pass.shard.samples = pass.samples
	pass.shard.sampledAt = pass.time
}

// Fail keeps the previous samples: those of a partial scan lack the newest segments.
func (pass *samplingPass) Fail(error) {}
