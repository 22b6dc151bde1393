package settings

import "time"

// Settings of garbage collection.
var (
	GCPaused = defineBool(Definition{
		Name: "gc.paused", Default: "false",
		Help: "Stops building and sending filters, so that nodes trash and purge nothing.",
	})
	GCInterval = defineDuration(Definition{
		Name: "gc.interval", Default: "1d", Development: "10s",
		Help: "Minimum time between two garbage collection cycles.",
	}, time.Second)
	GCTrashRetention = defineDuration(Definition{
		Name: "gc.trash_retention", Default: "7d", Development: "10s",
		Help: "A node keeps and serves a trashed piece for at least this long.",
	}, 0)
	GCCPUBudget = defineFloat(Definition{
		Name:    "gc.cpu_budget",
		Default: "0.05",
		Help:    "Average number of cores of each coordinator for building and sending filters. Cycles that cost more run less often than gc.interval.",
	}, 0.001, 1024)
	GCMemoryBudget = define(Definition{
		Name:    "gc.memory_budget",
		Default: "256MiB",
		Help:    "Bytes of filters that a coordinator builds at once. A shard that needs more is scanned once per range of nodes.",
	}, restrictRange(ParseStoredBytes, 1<<10, 1<<40))
	GCFalsePositiveRate = defineFloat(Definition{
		Name: "gc.false_positive_rate", Default: "0.03",
		Help: "Fraction of a node's garbage that one filter misses. A lower rate makes filters larger.",
	}, 0.0001, 0.5)
)
