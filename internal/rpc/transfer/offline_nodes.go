package transfer

import (
	"context"
	"time"

	"github.com/nimbara/nimbara/internal/model/fleet"
)

// CancelCallsToOfflineNodes acts on the nodes that have gone offline since their transfers were
// added, sooner than a stall would be detected. Their reads go to other holders, and their writes
// end with OutcomeCanceled.
func (session *Session) CancelCallsToOfflineNodes(nodes *fleet.Table) {
	session.mutex.Lock()
	defer session.mutex.Unlock()
	for _, call := range session.calls {
		if call.node.Facts.IsReachable() && !nodes.GetFacts(call.node.Alias).IsReachable() {
			call.link.updateLink(func() { call.link.peer.recordSilence(time.Now()) })
			call.abort(context.Canceled)
		}
	}
}
