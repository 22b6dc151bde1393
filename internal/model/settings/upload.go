package settings

import "time"

// MaxUploadCommitTimeout keeps the lifetime of a ticket within the hour by which a recovery override advances a shard.
// A setting from before feature.Version4 may exceed it, and then counts as this value.
const MaxUploadCommitTimeout = 15 * time.Minute

// Settings of uploads and of their expiry.
var (
	UploadCommitTimeout = defineDuration(Definition{
		Name: "upload.commit_timeout", Default: "5m", Development: "1m",
		Help: "Lifetime of a write's ticket. It grows with the segment, to four times this value at 64 MiB. At most 15m.",
	}, time.Second)
	UploadStreamTimeout = defineDuration(Definition{
		Name: "upload.stream_timeout", Default: "1d",
		Help: "The segments of an unfinished object or part are deleted after this long without another segment.",
	}, time.Second)
	UploadMultipartTimeout = defineDuration(Definition{
		Name: "upload.multipart_timeout", Default: "7d",
		Help: "A multipart upload is aborted after this long without another part.",
	}, time.Second)
)
