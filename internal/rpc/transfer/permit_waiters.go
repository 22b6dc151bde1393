package transfer

import (
	"sync/atomic"

	"github.com/nimbara/nimbara/internal/model/ids"
)

// permitWaiterCounts counts the writes of promoted sessions that wait for the process's own link, by health. It is safe
// for concurrent use.
type permitWaiterCounts [ids.TotalPieces + 1]atomic.Int32

// addWaiter returns the client ID for linkshare.Limiter, which admits the waiters of one client in their order of
// arrival. That is 0, unless health is the lowest of several. Such a write must not wait until slow nodes have received
// the pieces of healthier segments.
func (counts *permitWaiterCounts) addWaiter(health int) (clientID uint64) {
	counts[health].Add(1)
	for otherHealth := range counts {
		switch {
		case counts[otherHealth].Load() == 0:
		case otherHealth < health:
			return 0
		case otherHealth > health:
			return uint64(health) + 1
		}
	}
	return 0
}

func (counts *permitWaiterCounts) removeWaiter(health int) { counts[health].Add(-1) }
