package checker

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ranking"
	"github.com/nimbara/nimbara/internal/replication"
)

// assessorCache builds one ranking.Assessor per view of a fleet.Source.
type assessorCache struct {
	source fleet.Source
	// controlGroup has the feature version, which the workers follow too.
	controlGroup replication.Group
	assessor     atomic.Pointer[ranking.Assessor]

	// mutex guards returns, and serializes the writers of assessor.
	mutex   sync.Mutex
	returns ranking.ReturnMonitor
}

func (cache *assessorCache) getAssessor() *ranking.Assessor {
	view := cache.getView()
	// A change of settings also replaces the table, because it advances the epoch.
	if assessor := cache.assessor.Load(); hasView(assessor, view) {
		return assessor
	}
	return cache.refreshAssessor()
}

// refreshAssessor must also be called periodically, because Policy.AreNodesReturning ends
// without a change of the view.
func (cache *assessorCache) refreshAssessor() *ranking.Assessor {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	view := cache.getView()
	assessor := cache.assessor.Load()
	if !hasView(assessor, view) {
		assessor = ranking.NewAssessor(view)
	}
	refreshed := *assessor
	refreshed.AreNodesReturning = cache.returns.ObserveView(view, time.Now())
	cache.assessor.Store(&refreshed)
	return &refreshed
}

func (cache *assessorCache) getView() fleet.View {
	view, _ := cache.source.GetView()
	view.HasVersion2Rules = cache.controlGroup.GetFeatureVersion() < feature.Version3
	return view
}

func hasView(assessor *ranking.Assessor, view fleet.View) bool {
	return assessor != nil && assessor.GetView().Nodes == view.Nodes &&
		assessor.GetView().HasVersion2Rules == view.HasVersion2Rules
}
