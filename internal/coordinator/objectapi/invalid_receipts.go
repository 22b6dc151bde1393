package objectapi

import (
	"context"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nimbara/nimbara/internal/auth/peerauth"
	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/placement"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

const (
	// invalidReceiptLogInterval bounds the log lines that uploaders can cause.
	invalidReceiptLogInterval = time.Minute
	exclusionDuration         = 10 * time.Minute
	// At most one in maxExcludedShareDivisor selectable nodes is excluded, which bounds the effect of a faulty gateway.
	maxExcludedShareDivisor = 3
)

// handleInvalidReceipts acts on the known nodes whose receipts have filled no slot of segment. A customer
// can invent such a receipt for any node, so only those that a gateway passes on are evidence.
func (server *Server) handleInvalidReceipts(
	ctx context.Context, segment *record.Segment, receipts *metadatapb.Receipts,
) {
	nodes := server.holders.getTable().nodes
	var nodeIDs []ids.NodeID
	var faultyAliases []ids.NodeAlias
	for index, number := range receipts.GetPieceNumbers() {
		node := nodes.GetNode(ids.NodeAlias(receipts.GetAliases()[index]))
		if node == nil || !segment.Slots[number].IsEmpty() {
			continue
		}
		nodeIDs = append(nodeIDs, node.ID)
		// A change of its key can invalidate an honest node's receipt.
		if uint16(receipts.GetKeyVersions()[index]) == node.KeyVersion {
			faultyAliases = append(faultyAliases, node.Alias)
		}
	}
	if peerauth.GetPeer(ctx).Role == pki.RoleGateway {
		maxCount := server.selectors.getWholeFleet().GetNodeCount() / maxExcludedShareDivisor
		server.excludedTargets.addNodes(faultyAliases, maxCount)
	}
	server.invalidReceiptLog.Do(func() {
		server.config.Logger.Warn("an upload has invalid receipts; these nodes or the uploader are faulty",
			"node_ids", nodeIDs, "account", segment.Account)
	})
}

// excludedTargets are the nodes that this coordinator does not offer to uploads. The zero value is empty.
type excludedTargets struct {
	// mutex orders the replacements of current.
	mutex   sync.Mutex
	current atomic.Pointer[exclusions]
}

// exclusions is immutable.
type exclusions struct {
	expiries   map[ids.NodeAlias]time.Time
	lastExpiry time.Time
}

func (targets *excludedTargets) addNodes(aliases []ids.NodeAlias, maxCount int) {
	targets.mutex.Lock()
	defer targets.mutex.Unlock()
	now := time.Now()
	updated := &exclusions{expiries: map[ids.NodeAlias]time.Time{}, lastExpiry: now.Add(exclusionDuration)}
	if previous := targets.current.Load(); previous != nil {
		maps.Copy(updated.expiries, previous.expiries)
		maps.DeleteFunc(updated.expiries, func(_ ids.NodeAlias, expiry time.Time) bool { return !now.Before(expiry) })
	}
	for _, alias := range aliases {
		if len(updated.expiries) < maxCount {
			updated.expiries[alias] = updated.lastExpiry
		}
	}
	targets.current.Store(updated)
}

// getPredicate returns nil if no node is excluded.
func (targets *excludedTargets) getPredicate() (isExcluded func(ids.NodeAlias) bool) {
	current := targets.current.Load()
	now := time.Now()
	if current == nil || !now.Before(current.lastExpiry) {
		return nil
	}
	return func(alias ids.NodeAlias) bool { return now.Before(current.expiries[alias]) }
}

// restrictSelector returns selector itself if no node is excluded.
func (targets *excludedTargets) restrictSelector(selector *placement.Selector) *placement.Selector {
	if isExcluded := targets.getPredicate(); isExcluded != nil {
		return selector.WithoutNodes(isExcluded)
	}
	return selector
}
