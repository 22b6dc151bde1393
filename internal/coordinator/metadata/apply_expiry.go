package metadata

import (
	"bytes"

	"github.com/nimbara/nimbara/proto/metadatapb"
	"github.com/nimbara/nimbara/proto/shardpb"
)

func (apply *applier) expireVersions(
	mutation *shardpb.Mutation, command *shardpb.ExpireVersions,
) (*shardpb.Result, error) {
	result := &shardpb.Result{}
	configuration, err := apply.mergeConfiguration(getBucket(mutation), mutation.GetBucketConfiguration())
	if err != nil || configuration.GetRevision() != mutation.GetBucketConfiguration().GetRevision() {
		return result, err
	}
	for _, target := range command.GetTargets() {
		isExpired, err := apply.expireTarget(mutation, target)
		if err != nil {
			return nil, err
		}
		if isExpired {
			result.ExpiredCount++
		}
	}
	return result, nil
}

func (apply *applier) expireTarget(
	mutation *shardpb.Mutation, target *shardpb.ExpireVersions_Target,
) (isExpired bool, err error) {
	if target.GetAction() == shardpb.ExpireVersions_ACTION_ABORT_UPLOAD {
		rowKey := makeUploadKey(getBucket(mutation), target.GetKey(), target.GetVersion())
		_, found, err := apply.store.Get(rowKey)
		if err != nil || !found {
			return false, err
		}
		return true, apply.deleteUpload(rowKey)
	}
	writer, err := apply.newVersionWriter(mutation, target.GetKey())
	if err != nil {
		return false, err
	}
	isUnchanged, err := writer.isTargetUnchanged(target)
	if err != nil || !isUnchanged {
		return false, err
	}
	deletion := &shardpb.DeleteObjects_Target{VersionId: target.GetVersionId()}
	if target.GetAction() == shardpb.ExpireVersions_ACTION_EXPIRE_CURRENT {
		deletion.VersionId = ""
	}
	result, err := writer.deleteTarget(deletion)
	return result.outcome == metadatapb.DeleteOutcome_DELETE_OUTCOME_DELETED, err
}

// isTargetUnchanged reports whether the version that the proposer read still has its tags, and the position
// among the versions of its key that the action needs.
func (writer *versionWriter) isTargetUnchanged(target *shardpb.ExpireVersions_Target) (bool, error) {
	row, err := writer.findVersion(target.GetVersionId())
	object := row.GetObject()
	if err != nil || row == nil || !bytes.Equal(object.GetVersion(), target.GetVersion()) ||
		object.GetSequence() != target.GetSequence() || object.GetUpdateCount() != target.GetUpdateCount() {
		return false, err
	}
	if target.GetAction() == shardpb.ExpireVersions_ACTION_EXPIRE_CURRENT {
		return row == writer.current, nil
	}
	latest, err := writer.findVersion("")
	isLatest := latest.GetObject().GetSequence() == object.GetSequence()
	if err != nil {
		return false, err
	}
	if target.GetAction() == shardpb.ExpireVersions_ACTION_DELETE_NONCURRENT {
		// An entry that the scan's view lacked has the same or a later time.
		index, err := writer.readIndex()
		return !isLatest && index.GetReorderedAt() < target.GetScannedAt(), err
	}
	hasOlder, err := writer.hasOlderVersion(object.GetSequence())
	return isLatest && !hasOlder, err
}
