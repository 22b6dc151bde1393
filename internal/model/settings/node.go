package settings

import (
	"time"

	"github.com/nimbara/nimbara/internal/model/release"
)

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
	NodeMinimumVersion = define(Definition{
		Name: "node.minimum_version", Default: "",
		Help: "A node with an older release, such as one before v1.4.0, receives no new pieces. Empty admits all.",
	}, func(text string) (string, error) { return text, release.CheckMinimum(text) })
	NodeMinimumFreeSpace = defineBytes(Definition{
		Name: "node.minimum_free_space", Default: "256MiB", Development: "4MiB",
		Help: "A node that reports less free space receives no new pieces.",
	})
)
