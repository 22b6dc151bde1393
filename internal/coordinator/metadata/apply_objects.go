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
	hasUpdateCount := conditions != nil && conditions.IfUpdateCount != nil
	hasSize := conditions != nil && conditions.IfSize != nil
	hasDate := conditions != nil && conditions.IfDateUnixSeconds != nil
	if current == nil {
		if ifMatch != "" || len(ifVersion) > 0 || hasUpdateCount || hasSize || hasDate {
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
	case hasUpdateCount && conditions.GetIfUpdateCount() != current.GetUpdateCount():
		return reject(shardpb.Rejection_REJECTION_PRECONDITION_FAILED,
			"update count is %d, expected %d", current.GetUpdateCount(), conditions.GetIfUpdateCount())
	case hasSize && (current.GetIsDeleteMarker() || conditions.GetIfSize() != current.GetSize()):
		return reject(shardpb.Rejection_REJECTION_PRECONDITION_FAILED,
			"size is %d, expected an object of %d bytes", current.GetSize(), conditions.GetIfSize())
	case hasDate && conditions.GetIfDateUnixSeconds() != getDateUnixSeconds(current):
		return reject(shardpb.Rejection_REJECTION_PRECONDITION_FAILED,
			"date is %d, expected %d", getDateUnixSeconds(current), conditions.GetIfDateUnixSeconds())
	}
	return nil
}

func getDateUnixSeconds(object *metadatapb.Object) int64 {
	return time.Unix(0, getDateUnixNanos(object)).Unix()
}

// commitVersion adds row as the latest version and returns its summary. checkCommit precedes it.
func (writer *versionWriter) commitVersion(row *shardpb.ObjectRow) (*shardpb.Result, error) {
	if err := writer.lockNewVersion(row); err != nil {
		return nil, err
	}
	if err := writer.addVersion(row, writer.isVersioningEnabled()); err != nil {
		return nil, err
	}
	return summarizeObject(row), nil
}

// summarizeObject takes the object of row, which has been stored.
func summarizeObject(row *shardpb.ObjectRow) *shardpb.Result {
	row.Object.Attributes = nil
	return &shardpb.Result{Object: row.GetObject()}
}

// checkSource returns a rejection unless source is nil, or the key still has that version as it was read.
func (writer *versionWriter) checkSource(source *metadatapb.SourceVersion) error {
	if source == nil {
		return nil
	}
	row, err := writer.findVersion(source.GetVersionId())
	isUnchanged := row != nil && bytes.Equal(row.GetObject().GetVersion(), source.GetVersion()) &&
		row.GetObject().GetUpdateCount() == source.GetUpdateCount()
	if err != nil || isUnchanged {
		return err
	}
	return reject(shardpb.Rejection_REJECTION_SOURCE_CHANGED, "the source with the version ID %q", source.GetVersionId())
}

func (apply *applier) commitObject(mutation *shardpb.Mutation, commit *shardpb.CommitObject) (*shardpb.Result, error) {
	writer, err := apply.newVersionWriter(mutation, mutation.GetKey())
	if err != nil {
		return nil, err
	}
	if err := writer.checkSource(commit.GetSource()); err != nil {
		return nil, err
	}
	previous := writer.current
	if err := checkConditions(commit.GetConditions(), previous.GetObject()); err != nil {
		return nil, err
	}
	if err := writer.checkCommit(commit.GetAttributes()); err != nil {
		return nil, err
	}
	err = apply.checkNewRetention(commit.GetAttributes(), cmp.Or(commit.GetStartedUnixNanos(), mutation.GetWallUnixNanos()))
	if err != nil {
		return nil, err
	}
	content, err := apply.createContent(mutation, commit.GetContent())
	if err != nil {
		return nil, err
	}
	dateUnixNanos, err := apply.computePutDate(mutation, previous.GetObject())
	if err != nil {
		return nil, err
	}
	result, err := writer.commitVersion(&shardpb.ObjectRow{Content: content.reference, Object: &metadatapb.Object{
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

// findUpdateTarget returns the version that update names, provided that its conditions hold.
func (writer *versionWriter) findUpdateTarget(update *shardpb.UpdateObject) (*shardpb.ObjectRow, error) {
	id := update.GetVersionId()
	row, err := writer.findVersion(id)
	switch {
	case err != nil:
		return nil, err
	case id == "" && writer.current == nil:
		return nil, cmp.Or(checkConditions(update.GetConditions(), nil),
			reject(shardpb.Rejection_REJECTION_OBJECT_NOT_FOUND, "no object to update"))
	case row == nil:
		return nil, reject(shardpb.Rejection_REJECTION_VERSION_NOT_FOUND, "version ID %q", id)
	case row.GetObject().GetIsDeleteMarker():
		return nil, reject(shardpb.Rejection_REJECTION_VERSION_IS_DELETE_MARKER, "version ID %q", id)
	}
	if err := checkConditions(update.GetConditions(), row.GetObject()); err != nil {
		return nil, err
	}
	date := getDateUnixSeconds(row.GetObject())
	if expected := update.GetIfDateUnixSeconds(); expected != 0 && expected != date {
		return nil, reject(shardpb.Rejection_REJECTION_PRECONDITION_FAILED, "date is %d, expected %d", date, expected)
	}
	return row, nil
}

func (apply *applier) updateObject(mutation *shardpb.Mutation, update *shardpb.UpdateObject) (*shardpb.Result, error) {
	writer, err := apply.newVersionWriter(mutation, mutation.GetKey())
	if err != nil {
		return nil, err
	}
	row, err := writer.findUpdateTarget(update)
	if err != nil {
		return nil, err
	}
	hasChange := update.GetReplaceMetadata() || update.GetReplaceTags() || update.GetChecksum() != nil
	if !hasChange && apply.featureVersion >= feature.Version5 {
		return summarizeObject(row), nil // A higher update count would fail the condition of a concurrent copy.
	}
	attributes := &metadatapb.Attributes{}
	proto.Merge(attributes, row.GetObject().GetAttributes())
	if update.GetReplaceMetadata() {
		dropOpaqueMaps(attributes, contentHeadersField, userMetadataField)
		attributes.ContentHeaders = update.GetAttributes().GetContentHeaders()
		attributes.UserMetadata = update.GetAttributes().GetUserMetadata()
	}
	// A copy onto itself replaces the metadata or the checksum, and is an overwrite in both cases.
	if update.GetReplaceMetadata() || update.GetChecksum() != nil && apply.featureVersion >= feature.Version3 {
		if row != writer.current || !writer.isDestroyedByOverwrite(row) {
			return nil, reject(shardpb.Rejection_REJECTION_VERSION_IMMUTABLE, "the bucket is versioned")
		}
		if err := writer.checkOverwrite(row); err != nil {
			return nil, err
		}
		row.Object.ModifiedUnixNanos = mutation.GetWallUnixNanos()
		row.Object.UploadDateUnixNanos = 0
		apply.recordModification(row)
	}
	if update.GetReplaceTags() {
		dropOpaqueMaps(attributes, tagsField)
		attributes.Tags = update.GetAttributes().GetTags()
	}
	if update.GetChecksum() != nil {
		row.Object.Checksum = update.GetChecksum()
	}
	row.Object.Attributes = attributes
	if apply.featureVersion >= feature.Version4 {
		row.Object.UpdateCount++
	}
	if err := writer.rewriteVersion(row); err != nil {
		return nil, err
	}
	return summarizeObject(row), nil
}
