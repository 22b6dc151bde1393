package coordinator

import (
	"sync/atomic"
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication"
)

// majorityClock is the clock by which a coordinator verifies certificates. It is the local one until
// host is set, because replication.Open already makes connections.
type majorityClock struct {
	host atomic.Pointer[replication.Host]
}

func (clock *majorityClock) getTime() time.Time {
	if host := clock.host.Load(); host != nil {
		return host.GetGroup(ids.ControlGroup).GetWallTime()
	}
	return time.Now()
}
