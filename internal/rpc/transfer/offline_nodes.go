package transfer

import (
	"fmt"
	"time"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
)

// ErrNodeOffline ends a call through CancelCallsToOfflineNodes. It does not count against the node's service.
var ErrNodeOffline = fmt.Errorf("the node has been marked offline: %w", piecerpc.ErrLocal)

// CancelCallsToOfflineNodes acts on the nodes that have gone offline since their transfers were
// added, sooner than a stall would be detected. Their reads go to other holders, and their writes
// end with ErrNodeOffline.
func (session *Session) CancelCallsToOfflineNodes(nodes *fleet.Table) {
	session.mutex.Lock()
	defer session.mutex.Unlock()
	if session.checkedNodes == nodes && session.checkedTag == session.lastTag {
		return
	}
	session.checkedNodes = nodes
	session.checkedTag = session.lastTag
	for _, call := range session.calls {
		if call.node.Facts.IsReachable() && !nodes.GetFacts(call.node.Alias).IsReachable() {
			call.link.updateLink(func() { call.link.peer.recordTimeout(time.Now()) })
			call.abort(ErrNodeOffline)
		}
	}
}
