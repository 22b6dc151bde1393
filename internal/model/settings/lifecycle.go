package settings

import "time"

// The settings of buckets' lifecycle rules.
var (
	LifecyclePaused = defineBool(Definition{
		Name: "lifecycle.paused", Default: "false",
		Help: "Stops the lifecycle rules of all buckets. A restore or a recovery override sets it if a bucket has rules.",
	})
	LifecycleDay = defineDuration(Definition{
		Name: "lifecycle.day", Default: "24h",
		Help: "The length of a day in lifecycle rules. Lower it only in a test cluster, because customers' objects then expire early.",
	}, time.Second)
)
