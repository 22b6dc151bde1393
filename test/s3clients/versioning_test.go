package s3clients

import (
	"strings"
	"time"
)

// exerciseVersioning recovers overwritten and deleted files with the commands of docs/s3.md.
func exerciseVersioning(session *session) {
	session.configureRclone()
	runAWS := func(arguments ...string) string {
		return strings.TrimSpace(session.run("aws", append(arguments, "--ca-bundle", session.certificatePath)...))
	}
	runAPI := func(arguments ...string) string {
		return runAWS(append(append([]string{"s3api"}, arguments...), "--bucket", session.bucket, "--output", "text")...)
	}
	bucketURL := "s3://" + session.bucket
	remote := "remote:" + session.bucket
	runAWS("s3", "mb", bucketURL)
	runAPI("put-bucket-versioning", "--versioning-configuration", "Status=Enabled")
	session.run("rclone", "sync", "--s3-upload-cutoff=8M", "source", remote)
	intactAt := time.Now().Format(time.RFC3339Nano)
	runAWS("s3", "cp", "certificate.pem", bucketURL+"/large.bin")
	runAWS("s3", "rm", bucketURL+"/small.txt")

	session.run("rclone", "copy", "--s3-version-at", intactAt, remote, "earlier")
	session.checkEqualsSource("earlier")

	versionID := runAPI("list-object-versions", "--prefix", "large.bin", "--query", "Versions[1].VersionId")
	runAPI("copy-object", "--key", "large.bin", "--copy-source", session.bucket+"/large.bin?versionId="+versionID)
	markerID := runAPI("list-object-versions", "--prefix", "small.txt", "--query", "DeleteMarkers[0].VersionId")
	runAPI("delete-object", "--key", "small.txt", "--version-id", markerID)
	session.run("rclone", "backend", "cleanup-hidden", remote)
	if count := runAPI("list-object-versions", "--query", "length(Versions[?!IsLatest])"); count != "0" {
		session.Errorf("%s noncurrent versions remain after cleanup-hidden, expected 0", count)
	}
	session.run("rclone", "copy", remote, "restored")
	session.checkEqualsSource("restored")

	session.run("rclone", "delete", remote)
	session.run("rclone", "purge", remote)
	session.checkBucketDeleted()
}
