package metadata

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/objectlimit"
	"github.com/nimbara/nimbara/internal/model/versionid"
	"github.com/nimbara/nimbara/proto/metadatapb"
	"github.com/nimbara/nimbara/proto/shardpb"
)

func (apply *applier) createUpload(mutation *shardpb.Mutation, create *shardpb.CreateUpload) error {
	if create.GetAttributes().GetLock() != nil {
		if err := apply.checkLockEnabled(mutation); err != nil {
			return err
		}
	}
	if err := apply.checkNewRetention(create.GetAttributes(), mutation.GetWallUnixNanos()); err != nil {
		return err
	}
	rowKey := makeUploadKey(getBucket(mutation), mutation.GetKey(), mutation.GetId())
	expiresAt := apply.addTimeout(time.Duration(create.GetIdleTimeoutNanos()))
	apply.store.Set(makeTimerKey(expiresAt, timerUploadExpiry, mutation.GetId()), rowKey)
	upload := &metadatapb.Upload{
		UploadId:         mutation.GetId(),
		CreatedUnixNanos: mutation.GetWallUnixNanos(),
		Attributes:       create.GetAttributes(),
		Checksum:         create.GetChecksum(),
	}
	row := &shardpb.UploadRow{Upload: upload, ExpiresAt: int64(expiresAt), ActiveAt: apply.getActivityTime()}
	return writeRow(apply.store, rowKey, row)
}

// readUpload returns an upload of the mutation's key, or a rejection.
func (apply *applier) readUpload(
	mutation *shardpb.Mutation, uploadID []byte,
) (rowKey []byte, row *shardpb.UploadRow, err error) {
	rowKey = makeUploadKey(getBucket(mutation), mutation.GetKey(), uploadID)
	value, found, err := apply.store.Get(rowKey)
	switch {
	case err != nil:
	case !found:
		err = reject(shardpb.Rejection_REJECTION_UPLOAD_NOT_FOUND, "upload %x", uploadID)
	case apply.featureVersion >= feature.Version5:
		row, err = decodeUploadWithOpaqueMaps(rowKey, value)
	default:
		row, err = decodeRow[shardpb.UploadRow](rowKey, value)
	}
	return rowKey, row, err
}

func (apply *applier) commitPart(mutation *shardpb.Mutation, commit *shardpb.CommitPart) (*shardpb.Result, error) {
	uploadKey, upload, err := apply.readUpload(mutation, commit.GetUploadId())
	if err != nil {
		return nil, err
	}
	partKey := makePartKey(tablePendingPart, commit.GetUploadId(), commit.GetPartNumber())
	previous, err := readRow[shardpb.PartRow](apply.store, partKey)
	if err != nil {
		return nil, err
	}
	content, err := apply.createContent(mutation, commit.GetContent())
	if err != nil {
		return nil, err
	}
	if err := apply.deleteContent(previous.GetContent()); err != nil {
		return nil, err
	}
	upload.ExpiresAt = int64(apply.addTimeout(time.Duration(commit.GetIdleTimeoutNanos())))
	upload.ActiveAt = apply.getActivityTime()
	if err := writeRow(apply.store, uploadKey, upload); err != nil {
		return nil, err
	}
	part := &metadatapb.Part{
		Number:            commit.GetPartNumber(),
		Size:              content.size,
		Etag:              commit.GetEtag(),
		Checksum:          commit.GetChecksum(),
		ModifiedUnixNanos: mutation.GetWallUnixNanos(),
	}
	result := &shardpb.Result{Part: part, PieceCount: content.pieceCount}
	return result, writeRow(apply.store, partKey, &shardpb.PartRow{Part: part, Content: content.reference})
}

func (apply *applier) abortUpload(mutation *shardpb.Mutation, abort *shardpb.AbortUpload) error {
	rowKey, upload, err := apply.readUpload(mutation, abort.GetUploadId())
	if err != nil {
		return err
	}
	if expected := abort.GetExpectedExpiresAt(); expected != 0 && upload.GetExpiresAt() != expected {
		return reject(shardpb.Rejection_REJECTION_PRECONDITION_FAILED, "upload expires at %d, expected %d", upload.GetExpiresAt(), expected)
	}
	return apply.deleteUpload(rowKey)
}

// deleteUpload deletes an upload's row and its pending parts.
func (apply *applier) deleteUpload(rowKey []byte) error {
	apply.store.Delete(rowKey)
	return apply.startDeletion(timerDeletePendingParts, rowKey[len(rowKey)-idSize:])
}

func (apply *applier) completeUpload(
	mutation *shardpb.Mutation, complete *shardpb.CompleteUpload,
) (*shardpb.Result, error) {
	uploadID := complete.GetUploadId()
	writer, err := apply.newVersionWriter(mutation, mutation.GetKey())
	if err != nil {
		return nil, err
	}
	previous := writer.current
	// S3 clients repeat a completion whose response was lost, with a new ticket.
	completed, err := writer.findCompletedVersion(uploadID)
	if err != nil {
		return nil, err
	}
	isRepetition, err := apply.isRepeatedCompletion(complete, completed)
	if err != nil {
		return nil, err
	}
	if isRepetition {
		return summarizeObject(completed), nil
	}
	uploadKey, upload, err := apply.readUpload(mutation, uploadID)
	if err != nil {
		return nil, err
	}
	if err := checkConditions(complete.GetConditions(), previous.GetObject()); err != nil {
		return nil, err
	}
	if err := writer.checkCommit(upload.GetUpload().GetAttributes()); err != nil {
		return nil, err
	}
	parts, size, segmentCount, err := apply.readListedParts(complete)
	if err != nil {
		return nil, err
	}
	// The health check reads every segment, so it follows all cheaper checks.
	contents := make([]*shardpb.ContentRef, len(parts))
	for index, part := range parts {
		contents[index] = part.GetContent()
	}
	if err := apply.checkHealth(segmentCount, contents...); err != nil {
		return nil, err
	}

	var offset uint64
	for index, row := range parts {
		apply.store.Delete(makePartKey(tablePendingPart, uploadID, row.GetPart().GetNumber()))
		row.Part.Number = uint32(index + 1)
		row.Part.Offset = offset
		offset += row.GetPart().GetSize()
		err := writeRow(apply.store, makePartKey(tableCompletedPart, uploadID, row.GetPart().GetNumber()), row)
		if err != nil {
			return nil, err
		}
	}
	if err := apply.deleteUpload(uploadKey); err != nil {
		return nil, err
	}
	row := &shardpb.ObjectRow{Content: &shardpb.ContentRef{UploadId: uploadID}, Object: &metadatapb.Object{
		Version:           mutation.GetId(),
		Size:              size,
		Etag:              complete.GetEtag(),
		ModifiedUnixNanos: mutation.GetWallUnixNanos(),
		Checksum:          complete.GetChecksum(),
		Attributes:        upload.GetUpload().GetAttributes(),
		PartCount:         uint32(len(parts)),
	}}
	if apply.featureVersion >= feature.Version3 {
		row.Object.UploadDateUnixNanos, err = apply.computeMultipartDate(
			mutation, upload.GetUpload(), previous.GetObject())
		if err != nil {
			return nil, err
		}
		row.CompletionDigest = computeCompletionDigest(complete)
	}
	result, err := writer.commitVersion(row)
	if err != nil || !writer.isVersioned() {
		return result, err
	}
	parts[0].VersionId = row.GetObject().GetVersionId()
	return result, writeRow(apply.store, makePartKey(tableCompletedPart, uploadID, 1), parts[0])
}

// findCompletedVersion returns the only version that the completion of uploadID can have stored, or nil.
func (writer *versionWriter) findCompletedVersion(uploadID []byte) (*shardpb.ObjectRow, error) {
	if !writer.isVersioned() {
		return writer.current, nil
	}
	firstPart, err := readRow[shardpb.PartRow](writer.store, makePartKey(tableCompletedPart, uploadID, 1))
	if err != nil || firstPart == nil {
		return nil, err
	}
	return writer.findVersion(cmp.Or(firstPart.GetVersionId(), versionid.Null))
}

// computeCompletionDigest covers the parameters of complete that the stored object does not show.
func computeCompletionDigest(complete *shardpb.CompleteUpload) []byte {
	conditions := complete.GetConditions()
	encoded := fmt.Appendf(nil, "%x,%x,%x",
		conditions.GetIfMatch(), conditions.GetIfNoneMatch(), conditions.GetIfVersion())
	for _, part := range complete.GetParts() {
		encoded = fmt.Appendf(encoded, ",%d", part.GetNumber())
	}
	digest := sha256.Sum256(encoded)
	return digest[:8]
}

// isRepeatedCompletion reports whether complete equals the completion that stored row, which may be nil.
func (apply *applier) isRepeatedCompletion(complete *shardpb.CompleteUpload, row *shardpb.ObjectRow) (bool, error) {
	uploadID := row.GetContent().GetUploadId()
	switch object := row.GetObject(); {
	case len(uploadID) == 0, !bytes.Equal(uploadID, complete.GetUploadId()), object.GetEtag() != complete.GetEtag():
		return false, nil
	case apply.featureVersion < feature.Version3:
		return true, nil
	case row.GetCompletionDigest() != nil && !bytes.Equal(row.GetCompletionDigest(), computeCompletionDigest(complete)),
		complete.ExpectedSize != nil && complete.GetExpectedSize() != object.GetSize(),
		complete.GetChecksum() != nil && !proto.Equal(complete.GetChecksum(), object.GetChecksum()):
		return false, nil
	}
	for index, listed := range complete.GetParts() {
		if listed.GetChecksumValue() == "" {
			continue
		}
		part, err := readRow[shardpb.PartRow](apply.store, makePartKey(tableCompletedPart, uploadID, uint32(index+1)))
		if err != nil || part.GetPart().GetChecksum().GetValue() != listed.GetChecksumValue() {
			return false, err
		}
	}
	return true, nil
}

// readListedParts returns the rows of the parts that complete lists, and their
// total size and number of segments, after S3's validation.
func (apply *applier) readListedParts(
	complete *shardpb.CompleteUpload,
) (parts []*shardpb.PartRow, size uint64, segmentCount int, err error) {
	var previousNumber uint32
	for _, listed := range complete.GetParts() {
		// A repeated number would give one content two owners.
		if listed.GetNumber() <= previousNumber {
			return nil, 0, 0, reject(
				shardpb.Rejection_REJECTION_MALFORMED, "part %d follows part %d", listed.GetNumber(), previousNumber,
			)
		}
		previousNumber = listed.GetNumber()
		row, err := apply.readListedPart(complete.GetUploadId(), listed)
		if err != nil {
			return nil, 0, 0, err
		}
		count, err := countContentSegments(apply.store, row.GetContent())
		if err != nil {
			return nil, 0, 0, err
		}
		parts = append(parts, row)
		size += row.GetPart().GetSize()
		segmentCount += count
	}
	switch {
	case len(parts) == 0:
		return nil, 0, 0, reject(shardpb.Rejection_REJECTION_MALFORMED, "no part is listed")
	case size > objectlimit.MaxObjectSize || segmentCount > objectlimit.MaxSegmentCount:
		return nil, 0, 0, reject(
			shardpb.Rejection_REJECTION_OBJECT_TOO_LARGE,
			"%d bytes in %d segments, expected at most %d in %d",
			size,
			segmentCount,
			uint64(objectlimit.MaxObjectSize),
			objectlimit.MaxSegmentCount,
		)
	case complete.ExpectedSize != nil && size != complete.GetExpectedSize():
		return nil, 0, 0, reject(
			shardpb.Rejection_REJECTION_SIZE_MISMATCH,
			"the parts have %d bytes, expected %d",
			size,
			complete.GetExpectedSize(),
		)
	}
	for _, row := range parts[:len(parts)-1] {
		if part := row.GetPart(); part.GetSize() < objectlimit.MinPartSize {
			return nil, 0, 0, reject(
				shardpb.Rejection_REJECTION_PART_TOO_SMALL,
				"part %d has %d bytes, expected at least %d",
				part.GetNumber(),
				part.GetSize(),
				objectlimit.MinPartSize,
			)
		}
	}
	return parts, size, segmentCount, nil
}

func (apply *applier) readListedPart(uploadID []byte, listed *metadatapb.CompletedPart) (*shardpb.PartRow, error) {
	row, err := readRow[shardpb.PartRow](apply.store, makePartKey(tablePendingPart, uploadID, listed.GetNumber()))
	switch part := row.GetPart(); {
	case err != nil:
		return nil, err
	case row == nil:
		return nil, reject(shardpb.Rejection_REJECTION_INVALID_PART, "part %d was not uploaded", listed.GetNumber())
	case part.GetEtag() != listed.GetEtag():
		return nil, reject(
			shardpb.Rejection_REJECTION_INVALID_PART,
			"part %d has ETag %q, expected %q",
			listed.GetNumber(),
			part.GetEtag(),
			listed.GetEtag(),
		)
	case listed.GetChecksumValue() != "" && part.GetChecksum().GetValue() != listed.GetChecksumValue():
		return nil, reject(shardpb.Rejection_REJECTION_INVALID_PART, "part %d has checksum %q, expected %q",
			listed.GetNumber(), part.GetChecksum().GetValue(), listed.GetChecksumValue())
	}
	return row, nil
}
