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
	// These bound the memory that customers can fill to about 10 MB. A further account gets no exclusion.
	maxExcludingAccounts    = 1024
	maxExclusionsPerAccount = 256
)

// handleInvalidReceipts acts on the known nodes whose receipts have filled no slot of segment. A customer
// can invent such a receipt for any node, so only those that a gateway passes on affect other accounts.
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
	maxCount := server.selectors.getWholeFleet().GetNodeCount() / maxExcludedShareDivisor
	if peerauth.GetPeer(ctx).Role == pki.RoleGateway {
		server.excludedTargets.addNodes(faultyAliases, maxCount)
	} else {
		server.accountExclusions.addNodes(segment.Account, faultyAliases, min(maxCount, maxExclusionsPerAccount))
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

// accountExclusions has the nodes that this coordinator does not offer to the Go clients of one account. The zero value is empty.
type accountExclusions struct {
	mutex   sync.RWMutex
	targets map[ids.AccountID]*excludedTargets
}

func (accounts *accountExclusions) addNodes(account ids.AccountID, aliases []ids.NodeAlias, maxCount int) {
	accounts.mutex.Lock()
	defer accounts.mutex.Unlock()
	if accounts.targets == nil {
		accounts.targets = map[ids.AccountID]*excludedTargets{}
	}
	if accounts.targets[account] == nil {
		maps.DeleteFunc(accounts.targets, func(_ ids.AccountID, targets *excludedTargets) bool { return targets.getPredicate() == nil })
		if len(accounts.targets) == maxExcludingAccounts {
			return
		}
		accounts.targets[account] = &excludedTargets{}
	}
	accounts.targets[account].addNodes(aliases, maxCount)
}

// getPredicate returns nil if account excludes no node.
func (accounts *accountExclusions) getPredicate(account ids.AccountID) (isExcluded func(ids.NodeAlias) bool) {
	accounts.mutex.RLock()
	defer accounts.mutex.RUnlock()
	if targets := accounts.targets[account]; targets != nil {
		return targets.getPredicate()
	}
	return nil
}

// restrictSelector returns selector itself if no node is excluded for the caller in ctx.
func (server *Server) restrictSelector(ctx context.Context, account ids.AccountID, selector *placement.Selector) *placement.Selector {
	isExcluded := server.excludedTargets.getPredicate()
	var isExcludedByAccount func(ids.NodeAlias) bool
	if peerauth.GetPeer(ctx).Role != pki.RoleGateway {
		isExcludedByAccount = server.accountExclusions.getPredicate(account)
	}
	switch {
	case isExcluded != nil && isExcludedByAccount != nil:
		return selector.WithoutNodes(func(alias ids.NodeAlias) bool { return isExcluded(alias) || isExcludedByAccount(alias) })
	case isExcluded != nil:
		return selector.WithoutNodes(isExcluded)
	case isExcludedByAccount != nil:
		return selector.WithoutNodes(isExcludedByAccount)
	default:
		return selector
	}
}
