package objectlimit

import "unicode/utf8"

// MaxBucketChangeSize bounds a log entry of the control group. It holds 1,000 lifecycle rules of 256 bytes.
const MaxBucketChangeSize = 256 << 10

// These limits are those of S3.
const (
	MaxBucketTagCount = 50
	// MaxDateUnixSeconds is the end of the year 9999, the latest date of a retention or a lifecycle rule.
	MaxDateUnixSeconds = 253402300799
	// MaxRetentionYears and MaxRetentionDays limit the default retention of a bucket.
	MaxRetentionYears = 100
	MaxRetentionDays  = 365 * MaxRetentionYears
)

// IsTagSizeValid reports whether a tag has a name, and is within MaxTagNameLength and MaxTagValueLength.
func IsTagSizeValid(name, value string) bool {
	return name != "" && utf8.RuneCountInString(name) <= MaxTagNameLength &&
		utf8.RuneCountInString(value) <= MaxTagValueLength
}
