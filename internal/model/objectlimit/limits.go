// Package objectlimit defines the limits of the metadata service. Those that S3
// also has take its values.
package objectlimit

import "time"

const (
	// MaxKeySize is the limit of a key, a prefix and a delimiter in bytes of UTF-8.
	MaxKeySize = 1024
	// MaxObjectSize is the limit of an object in bytes.
	MaxObjectSize = 5 << 40
	// MaxSegmentCount is the limit of an object's segments. It admits MaxObjectSize
	// in MaxPartCount parts of full segments, each with one short last segment, and
	// bounds the health check of a completion.
	MaxSegmentCount = 100_000

	// MaxPartCount is the largest part number.
	MaxPartCount = 10_000
	// MinPartSize applies to every part of a completed object except the last.
	MinPartSize = 5 << 20
	// MaxPartSize is the limit of a part in bytes.
	MaxPartSize = 5 << 30

	// MaxUserMetadataSize is the limit of the names plus values of user metadata in bytes.
	MaxUserMetadataSize = 2 << 10
	// MaxContentHeadersSize is the limit of the names plus values of content headers in bytes.
	MaxContentHeadersSize = 8 << 10
	// MaxTagCount is the limit of an object's tags.
	MaxTagCount = 10
	// MaxTagNameLength is the limit of a tag's name in characters.
	MaxTagNameLength = 128
	// MaxTagValueLength is the limit of a tag's value in characters.
	MaxTagValueLength = 256
	// MaxDigestSize is the limit of an ETag and of each field of a checksum in bytes.
	MaxDigestSize = 128

	// MaxListEntries is the limit of one page of objects, uploads or parts.
	MaxListEntries = 1000
	// MaxDeleteKeys is the limit of keys in one DeleteObjects call.
	MaxDeleteKeys = 1000
	// MaxResolveAliases is the limit of aliases in one ResolveNodes call.
	MaxResolveAliases = 4096
	// MaxExcludedAliases is the limit of failed nodes in one SelectMoreNodes call.
	MaxExcludedAliases = 1024
)

// MaxUnretainedSize is the size of the largest single-segment version whose content is not retained after an
// overwrite or a deletion. A gateway loads that much before it starts a response, and keeps it.
const MaxUnretainedSize = 32 << 10

// GetRetentionPeriod returns the shard time for which gateways can read a version of size bytes after it was
// overwritten or deleted. It covers a download at 1 KiB/s, so small versions, which are deleted at the highest
// rate, occupy rows for the shortest time. The maximum is well below the default of gc.trash_retention.
func GetRetentionPeriod(size uint64) time.Duration {
	return min(10*time.Minute+time.Duration(size>>10)*time.Second, 24*time.Hour)
}

// RetentionRenewalInterval is the period at which a gateway renews the retention of a version that it is reading.
const RetentionRenewalInterval = time.Minute

// MaxOrderRefusals is how often a leader refuses one write because later ones have overtaken it. It bounds the delay
// on a key on which faster writers overtake each attempt.
const MaxOrderRefusals = 3

// ApplyTimeout is the replicated time from the issue of an apply deadline to its end, and
// so the longest delay of an abandoned write. It exceeds the 1 s by which the time of an
// idle group lags, plus the 3 s for which a burst waits at a coordinator.
const ApplyTimeout = 5 * time.Second
