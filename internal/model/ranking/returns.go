package ranking

import (
	"time"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
)

const (
	// Nodes are returning while the number of offline ones is below its peak of the last
	// node.offline_timeout by minReturnedCount and by 1/returnedDivisor.
	minReturnedCount = 3
	returnedDivisor  = 20
	// maxReturnTimeouts bounds one postponement, in multiples of node.offline_timeout.
	maxReturnTimeouts = 10
	// After a postponement, none starts for returnCooldownFactor times its duration. Nodes that
	// keep leaving and returning therefore delay repair by at most a fifth.
	returnCooldownFactor = 4
)

// ReturnMonitor decides Policy.AreNodesReturning. The zero value is ready for use. It is not
// safe for concurrent use.
type ReturnMonitor struct {
	nodes        *fleet.Table
	offlineCount int
	// history has the earlier values of offlineCount, oldest first.
	history []offlinePeriod
	// returningSince is zero unless nodes are returning.
	returningSince time.Time
	cooldownEnd    time.Time
}

type offlinePeriod struct {
	offlineCount int
	endedAt      time.Time
}

// ObserveView reports whether nodes are returning at now, when view is current. The caller must
// call it several times per node.offline_timeout.
func (monitor *ReturnMonitor) ObserveView(view fleet.View, now time.Time) (areNodesReturning bool) {
	timeout := settings.NodeOfflineTimeout.Get(view.Settings)
	monitor.recordOfflineCount(view.Nodes, now)
	for len(monitor.history) > 0 && now.Sub(monitor.history[0].endedAt) > timeout {
		monitor.history = monitor.history[1:]
	}
	peakCount := 0
	for _, period := range monitor.history {
		peakCount = max(peakCount, period.offlineCount)
	}
	returnedCount := peakCount - monitor.offlineCount
	isFalling := monitor.offlineCount > 0 && returnedCount >= max(minReturnedCount, peakCount/returnedDivisor)

	wasReturning := !monitor.returningSince.IsZero()
	duration := now.Sub(monitor.returningSince)
	switch {
	case wasReturning && (!isFalling || duration > maxReturnTimeouts*timeout):
		monitor.returningSince = time.Time{}
		// After a pause of the process, duration can exceed its bound.
		monitor.cooldownEnd = now.Add(returnCooldownFactor * min(duration, maxReturnTimeouts*timeout))
	case !wasReturning && isFalling && !now.Before(monitor.cooldownEnd):
		monitor.returningSince = now
	}
	return !monitor.returningSince.IsZero()
}

func (monitor *ReturnMonitor) recordOfflineCount(nodes *fleet.Table, now time.Time) {
	if nodes == monitor.nodes {
		return
	}
	offlineCount := 0
	// withdrawnCount nodes have left the count without becoming healthy, such as retired ones.
	withdrawnCount := 0
	for node := range nodes.AllNodes() {
		switch {
		case node.Facts.IsOnlyOffline():
			offlineCount++
		case !node.Facts.IsHealthy() && monitor.wasOffline(node.Alias):
			withdrawnCount++
		}
	}
	monitor.nodes = nodes
	// They have not returned, so they leave the earlier counts too.
	monitor.offlineCount -= withdrawnCount
	for index := range monitor.history {
		monitor.history[index].offlineCount -= withdrawnCount
	}
	if offlineCount != monitor.offlineCount {
		monitor.history = append(monitor.history, offlinePeriod{monitor.offlineCount, now})
		monitor.offlineCount = offlineCount
	}
}

// wasOffline reports whether offlineCount includes alias.
func (monitor *ReturnMonitor) wasOffline(alias ids.NodeAlias) bool {
	if monitor.nodes == nil {
		return false
	}
	node := monitor.nodes.GetNode(alias)
	return node != nil && node.Facts.IsOnlyOffline()
}
