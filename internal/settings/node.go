package settings

import "time"

// Settings of node membership and liveness.
var (
	NodeOfflineTimeout = defineDuration(Definition{
		Name: "node.offline_timeout", Default: "30s", Development: "5s",
		Help: "A node is offline after this long without a heartbeat.",
	}, time.Second)
)
