package checker

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ranking"
)

// assessorCache builds one ranking.Assessor per view of a fleet.Source.
type assessorCache struct {
	source   fleet.Source
	assessor atomic.Pointer[ranking.Assessor]
	// getFeatureVersion is that of the control group, which the shards follow within a second.
	getFeatureVersion func() uint32

	// mutex guards returns, and serializes the writers of assessor.
	mutex   sync.Mutex
	returns ranking.ReturnMonitor
}

func (cache *assessorCache) getAssessor() *ranking.Assessor {
	view, _ := cache.source.GetView()
	// A change of settings also replaces the table, because it advances the epoch.
	if assessor := cache.assessor.Load(); hasView(assessor, view) {
		return assessor
	}
	return cache.refreshAssessor()
}

// refreshAssessor must also be called periodically, because Policy.AreNodesReturning and
// Policy.SkipsCappedRegions end without a change of the view.
func (cache *assessorCache) refreshAssessor() *ranking.Assessor {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	view, _ := cache.source.GetView()
	assessor := cache.assessor.Load()
	if !hasView(assessor, view) {
		assessor = ranking.NewAssessor(view)
	}
	refreshed := *assessor
	refreshed.AreNodesReturning = cache.returns.ObserveView(view, time.Now())
	refreshed.SkipsCappedRegions = cache.getFeatureVersion() < feature.Version4
	cache.assessor.Store(&refreshed)
	return &refreshed
}

func hasView(assessor *ranking.Assessor, view fleet.View) bool {
	return assessor != nil && assessor.GetView().Nodes == view.Nodes
}
