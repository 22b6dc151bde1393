package settings

import "time"

// Settings of node membership and liveness.
var (
	NodeOfflineTimeout = defineDuration(Definition{
		Name: "node.offline_timeout", Default: "30s", Development: "5s",
		Help: "A node is offline after this long without a heartbeat.",
	}, time.Second)
	NodeOfflineDisqualifyAfter = defineDuration(Definition{
		Name: "node.offline_disqualify_after", Default: "30d",
		Help: "A node that stays offline for this long is disqualified.",
	}, time.Minute)
	// This is off by default, because a node could otherwise make the cluster dial the
	// operator's internal services.
	NodeAllowPrivateAddresses = defineBool(Definition{
		Name: "node.allow_private_addresses", Default: "false", Development: "true",
		Help: "Accepts nodes that advertise private or loopback addresses.",
	})
	NodeMinimumFreeSpace = defineBytes(Definition{
		Name: "node.minimum_free_space", Default: "256MiB", Development: "4MiB",
		Help: "A node that reports less free space receives no new pieces.",
	})
)
