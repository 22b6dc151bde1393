package rebuild

import (
	"maps"
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
)

const (
	// maxAvoidDuration is the production offline timeout, after which the fleet's
	// facts exclude a node that has stopped.
	maxAvoidDuration = 30 * time.Second
	// A straggler is avoided for avoidFactor times its silence, so a node that was
	// briefly slow soon receives calls again.
	avoidFactor = 20
)

// avoidList holds the nodes whose last call failed or straggled. They are the last
// choice as sources and are not selected as targets, so that only the first batches
// after an outage wait for them.
type avoidList struct {
	mutex    sync.Mutex
	expiries map[ids.NodeAlias]time.Time
}

func (list *avoidList) addNode(alias ids.NodeAlias, duration time.Duration) {
	list.mutex.Lock()
	defer list.mutex.Unlock()
	if list.expiries == nil {
		list.expiries = map[ids.NodeAlias]time.Time{}
	}
	list.expiries[alias] = time.Now().Add(min(duration, maxAvoidDuration))
}

func (list *avoidList) removeNode(alias ids.NodeAlias) {
	list.mutex.Lock()
	defer list.mutex.Unlock()
	delete(list.expiries, alias)
}

// getFlags returns whether each alias below aliasLimit is avoided.
func (list *avoidList) getFlags(aliasLimit int) []bool {
	list.mutex.Lock()
	defer list.mutex.Unlock()
	now := time.Now()
	maps.DeleteFunc(list.expiries, func(_ ids.NodeAlias, expiry time.Time) bool { return now.After(expiry) })
	flags := make([]bool, aliasLimit)
	for alias := range list.expiries {
		if int(alias) < aliasLimit {
			flags[alias] = true
		}
	}
	return flags
}
