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
	escalatedAliases, isDue := shard.startSampling(scan)
	if !isDue {
		return nil
	}
	capacity := sample.GetCapacity(server.groups.GetShardCount())
	samples := sample.NewSet(sample.NewSecureRandom(), scan.Fleet.Nodes.GetAliasLimit(), capacity, escalatedAliases)
	if hasCopied := shard.copyThresholdsTo(samples); !hasCopied {
		server.copyAnyThresholdsTo(samples)
	}
	return &samplingPass{shard: shard, samples: samples, time: scan.Time}
}

// copyAnyThresholdsTo spares the first scan after a failover most of its insertions. Objects are
// spread evenly over the shards, so their thresholds are alike.
func (server *Server) copyAnyThresholdsTo(samples *sample.Set) {
	server.mutex.Lock()
	shards := slices.Collect(maps.Values(server.samplers))
	server.mutex.Unlock()
	for _, shard := range shards {
		if hasCopied := shard.copyThresholdsTo(samples); hasCopied {
			return
		}
	}
}

// startSampling reports whether scan must replace the samples. If so, it clears escalated.
func (shard *sampler) startSampling(scan checker.Scan) (escalatedAliases []ids.NodeAlias, isDue bool) {
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	maxAge := min(maxSampleAge, reputation.NewPolicy(scan.Fleet.Settings).CoverageInterval/2)
	if shard.samples != nil && scan.Time.Sub(shard.sampledAt) < maxAge {
		return nil, false
	}
	escalatedAliases = slices.Collect(maps.Keys(shard.escalated))
	clear(shard.escalated)
	return escalatedAliases, true
}

// copyThresholdsTo returns false if the shard has no samples.
func (shard *sampler) copyThresholdsTo(samples *sample.Set) bool {
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if shard.samples == nil {
		return false
	}
	samples.InheritThresholds(shard.samples)
	return true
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
