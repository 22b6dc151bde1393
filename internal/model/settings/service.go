package settings

import "time"

// Settings of the service score.
var (
	ServiceInterval = defineDuration(Definition{
		Name: "service.interval", Default: "10s", Development: "2s",
		Help: "Step of the service score. A node that serves no read is unserving after 14 steps, and recovers in 20.",
	}, 100*time.Millisecond)
	ServiceChallengeInterval = defineDuration(Definition{
		Name: "service.challenge_interval", Default: "10h", Development: "1m",
		Help: "Workers, and gateways, read a whole piece from a node that has served them no large read for this long.",
	}, time.Second)
	ServiceResponseTimeout = defineDuration(Definition{
		Name: "service.response_timeout", Default: "5s", Development: "3s",
		Help: "A challenge is unserved if its bytes arrive this much later than they would at service.minimum_rate.",
	}, 100*time.Millisecond)
	ServiceMinimumRate = define(Definition{
		Name: "service.minimum_rate", Default: "64kB",
		Help: "Timeouts do not count, but errors do, while a node delivers this many bytes per second to all readers.",
	}, restrictRange(ParseStoredBytes, 1000, 1<<40))
)
