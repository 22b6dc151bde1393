package metadata

import (
	"bytes"
	"cmp"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/proto/metadatapb"
	"github.com/nimbara/nimbara/proto/shardpb"
)

// checkConditions evaluates conditions on current, which is nil for an absent object.
func checkConditions(conditions *metadatapb.Conditions, current *metadatapb.Object) error {
	ifMatch := conditions.GetIfMatch()
	ifNoneMatch := conditions.GetIfNoneMatch()
	ifVersion := conditions.GetIfVersion()
	if current == nil {
		if ifMatch != "" || len(ifVersion) > 0 {
			return reject(shardpb.Rejection_REJECTION_OBJECT_NOT_FOUND, "the conditions require an existing object")
		}
		return nil
	}
	matchesETag := func(pattern string) bool { return pattern == "*" || pattern == current.GetEtag() }
	switch {
	case ifMatch != "" && !matchesETag(ifMatch):
		return reject(
			shardpb.Rejection_REJECTION_PRECONDITION_FAILED, "ETag is %q, expected %q", current.GetEtag(), ifMatch,
		)
	case ifNoneMatch != "" && matchesETag(ifNoneMatch):
		return reject(
			shardpb.Rejection_REJECTION_PRECONDITION_FAILED,
			"ETag %q matches if_none_match %q",
			current.GetEtag(),
			ifNoneMatch,
		)
	case len(ifVersion) > 0 && !bytes.Equal(ifVersion, current.GetVersion()):
		return reject(
			shardpb.Rejection_REJECTION_PRECONDITION_FAILED,
			"version is %x, expected %x",
			current.GetVersion(),
			ifVersion,
		)
	}
	return nil
}

// readObjectIf returns the row with rowKey, or nil, provided that conditions hold.
func (apply *applier) readObjectIf(rowKey []byte, conditions *metadatapb.Conditions) (*shardpb.ObjectRow, error) {
	row, err := readRow[shardpb.ObjectRow](apply.store, rowKey)
	if err != nil {
		return nil, err
	}
	return row, checkConditions(conditions, row.GetObject())
}

// writeObject stores row and returns its summary, which takes row's object.
func (apply *applier) writeObject(rowKey []byte, row *shardpb.ObjectRow) (*shardpb.Result, error) {
	if err := writeRow(apply.store, rowKey, row); err != nil {
		return nil, err
	}
	row.Object.Attributes = nil
	return &shardpb.Result{Object: row.GetObject()}, nil
}

func (apply *applier) commitObject(mutation *shardpb.Mutation, commit *shardpb.CommitObject) (*shardpb.Result, error) {
	rowKey := makeObjectKey(getBucket(mutation), mutation.GetKey())
	previous, err := apply.readObjectIf(rowKey, commit.GetConditions())
	if err != nil {
		return nil, err
	}
	content, err := apply.createContent(mutation, commit.GetContent())
	if err != nil {
		return nil, err
	}
	if err := apply.releaseContent(getBucket(mutation), previous); err != nil {
		return nil, err
	}
	dateUnixNanos, err := apply.computePutDate(mutation, previous.GetObject())
	if err != nil {
		return nil, err
	}
	result, err := apply.writeObject(rowKey, &shardpb.ObjectRow{Content: content.reference, Object: &metadatapb.Object{
		Version:             mutation.GetId(),
		Size:                content.size,
		Etag:                commit.GetEtag(),
		ModifiedUnixNanos:   mutation.GetWallUnixNanos(),
		UploadDateUnixNanos: dateUnixNanos,
		Checksum:            commit.GetChecksum(),
		Attributes:          commit.GetAttributes(),
	}})
	if err != nil {
		return nil, err
	}
	result.PieceCount = content.pieceCount
	return result, nil
}

func (apply *applier) deleteObjects(
	mutation *shardpb.Mutation, command *shardpb.DeleteObjects,
) (*shardpb.Result, error) {
	outcomes := make([]byte, len(command.GetTargets()))
	for index, target := range command.GetTargets() {
		outcome, err := apply.deleteObject(mutation, target)
		if err != nil {
			return nil, err
		}
		outcomes[index] = byte(outcome)
	}
	return &shardpb.Result{Outcomes: outcomes}, nil
}

func (apply *applier) deleteObject(
	mutation *shardpb.Mutation, target *shardpb.DeleteObjects_Target,
) (metadatapb.DeleteOutcome, error) {
	rowKey := makeObjectKey(getBucket(mutation), target.GetKey())
	row, err := readRow[shardpb.ObjectRow](apply.store, rowKey)
	if err != nil || row == nil {
		return metadatapb.DeleteOutcome_DELETE_OUTCOME_NOT_FOUND, err
	}
	if checkConditions(target.GetConditions(), row.GetObject()) != nil {
		return metadatapb.DeleteOutcome_DELETE_OUTCOME_PRECONDITION_FAILED, nil //nolint:nilerr // The rejection is this key's outcome.
	}
	apply.store.Delete(rowKey)
	err = apply.releaseContent(getBucket(mutation), row)
	if err == nil && apply.featureVersion >= feature.Version3 {
		err = apply.writeTombstone(mutation, target.GetKey(), row.GetObject())
	}
	return metadatapb.DeleteOutcome_DELETE_OUTCOME_DELETED, err
}

func (apply *applier) deleteObjectRow(rowKey []byte, row *shardpb.ObjectRow) error {
	apply.store.Delete(rowKey)
	return apply.deleteContent(row.GetContent())
}

func (apply *applier) updateObject(mutation *shardpb.Mutation, update *shardpb.UpdateObject) (*shardpb.Result, error) {
	rowKey := makeObjectKey(getBucket(mutation), mutation.GetKey())
	row, err := apply.readObjectIf(rowKey, update.GetConditions())
	if err != nil {
		return nil, err
	}
	if row == nil {
		return nil, reject(shardpb.Rejection_REJECTION_OBJECT_NOT_FOUND, "no object to update")
	}
	date := time.Unix(0, cmp.Or(row.GetObject().GetUploadDateUnixNanos(), row.GetObject().GetModifiedUnixNanos()))
	if expected := update.GetIfDateUnixSeconds(); expected != 0 && expected != date.Unix() {
		return nil, reject(shardpb.Rejection_REJECTION_PRECONDITION_FAILED, "date is %d, expected %d", date.Unix(), expected)
	}
	attributes := &metadatapb.Attributes{}
	proto.Merge(attributes, row.GetObject().GetAttributes())
	if update.GetReplaceMetadata() {
		attributes.ContentHeaders = update.GetAttributes().GetContentHeaders()
		attributes.UserMetadata = update.GetAttributes().GetUserMetadata()
	}
	// A copy onto itself replaces the metadata or the checksum, and is an overwrite in both cases.
	if update.GetReplaceMetadata() || update.GetChecksum() != nil && apply.featureVersion >= feature.Version3 {
		row.Object.ModifiedUnixNanos = mutation.GetWallUnixNanos()
		row.Object.UploadDateUnixNanos = 0
	}
	if update.GetReplaceTags() {
		attributes.Tags = update.GetAttributes().GetTags()
	}
	if update.GetChecksum() != nil {
		row.Object.Checksum = update.GetChecksum()
	}
	row.Object.Attributes = attributes
	return apply.writeObject(rowKey, row)
}
