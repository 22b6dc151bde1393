package metadata

import (
	"fmt"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/objecterror"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/metadatapb"
	"github.com/nimbara/nimbara/proto/shardpb"
)

// Object is an object in one view of a shard. Its methods are valid while that
// view is.
type Object struct {
	Bucket ids.BucketID
	Info   *metadatapb.Object
	// IsRetained is set by ReadRetainedObject.
	IsRetained bool
	// IsCurrent is set by ReadVersion for the latest version of a key, unless that is a delete marker.
	IsCurrent bool

	store   kv.Reader
	content *shardpb.ContentRef
}

func newObject(store kv.Reader, bucket ids.BucketID, key string, row *shardpb.ObjectRow) Object {
	row.Object.Key = key
	return Object{Bucket: bucket, Info: row.GetObject(), store: store, content: row.GetContent()}
}

// ReadVersion returns the version or the delete marker of key with versionID, or the latest one if that is
// empty. Its errors include objecterror.ErrObjectNotFound, ErrVersionNotFound and ErrBucketSealed.
func ReadVersion(store kv.Reader, bucket ids.BucketID, key, versionID string) (Object, error) {
	versions, err := readKeyVersions(store, bucket, key)
	if err != nil {
		return Object{}, err
	}
	row, err := versions.findVersion(versionID)
	if err != nil {
		return Object{}, err
	}
	if row != nil {
		object := newObject(store, bucket, key, row)
		object.IsCurrent = row == versions.current
		return object, nil
	}
	// A sealed bucket has no objects, so only a miss needs this read.
	if err := checkUnsealed(store, bucket); err != nil {
		return Object{}, err
	}
	if versionID != "" {
		return Object{}, fmt.Errorf("version ID %q of key %q: %w", versionID, key, objecterror.ErrVersionNotFound)
	}
	return Object{}, fmt.Errorf("key %q: %w", key, objecterror.ErrObjectNotFound)
}

// GetSingleSegment returns the segment of an object that was committed with exactly one.
func (object Object) GetSingleSegment() (id ids.SegmentID, isSingle bool) {
	isSingle = copy(id[:], object.content.GetSegmentId()) == len(id)
	return id, isSingle
}

// VisitSegments calls visit for each of the object's segments in order.
func (object Object) VisitSegments(visit func(record.View) error) error {
	return visitContentSegments(object.store, object.content, visit)
}

// ReadPart returns part number, counted from 1, or
// objecterror.ErrPartNumberOutOfRange. An object without parts is its own part 1.
func (object Object) ReadPart(number uint32) (*metadatapb.Part, error) {
	info := object.Info
	if number == 0 || number > max(1, info.GetPartCount()) {
		return nil, fmt.Errorf("part %d of an object with %d parts: %w",
			number, info.GetPartCount(), objecterror.ErrPartNumberOutOfRange)
	}
	if info.GetPartCount() == 0 {
		return &metadatapb.Part{
			Number:            1,
			Size:              info.GetSize(),
			Etag:              info.GetEtag(),
			Checksum:          info.GetChecksum(),
			ModifiedUnixNanos: info.GetModifiedUnixNanos(),
		}, nil
	}
	row, err := object.readPartRow(number)
	return row.GetPart(), err
}

func (object Object) readPartRow(number uint32) (*shardpb.PartRow, error) {
	row, err := readRow[shardpb.PartRow](
		object.store, makePartKey(tableCompletedPart, object.content.GetUploadId(), number),
	)
	if err == nil && row == nil {
		err = fmt.Errorf("upload %x has no row for completed part %d", object.content.GetUploadId(), number)
	}
	return row, err
}

// FindSegment returns the segment that covers offset, which must be below the
// object's size, and the offset of that segment's first byte. It reads a number of
// rows that is logarithmic in the part count.
func (object Object) FindSegment(offset uint64) (view record.View, segmentOffset uint64, err error) {
	content := object.content
	if object.Info.GetPartCount() > 0 {
		row, err := object.findPartRow(offset)
		if err != nil {
			return record.View{}, 0, err
		}
		content = row.GetContent()
		segmentOffset = row.GetPart().GetOffset()
	}
	if len(content.GetSegmentId()) > 0 {
		view, err = ReadSegmentView(object.store, ids.SegmentID(content.GetSegmentId()))
		return view, segmentOffset, err
	}
	found, err := findExtent(object.store, content.GetStreamId(), offset-segmentOffset)
	if err != nil {
		return record.View{}, 0, err
	}
	view, err = ReadSegmentView(object.store, found.segmentID)
	return view, segmentOffset + found.offset, err
}

func (object Object) findPartRow(offset uint64) (*shardpb.PartRow, error) {
	for low, high := uint32(1), object.Info.GetPartCount(); low <= high; {
		middle := (low + high) / 2
		row, err := object.readPartRow(middle)
		switch part := row.GetPart(); {
		case err != nil:
			return nil, err
		case offset < part.GetOffset():
			high = middle - 1
		case offset >= part.GetOffset()+part.GetSize():
			low = middle + 1
		default:
			return row, nil
		}
	}
	return nil, fmt.Errorf("upload %x has no part at offset %d", object.content.GetUploadId(), offset)
}

// ListParts returns up to limit of the object's parts with a number above startAfter.
func (object Object) ListParts(startAfter uint32, limit int) (*metadatapb.ListPartsResponse, error) {
	if object.Info.GetPartCount() == 0 {
		return &metadatapb.ListPartsResponse{Object: object.Info}, nil
	}
	response, err := listParts(object.store, tableCompletedPart, object.content.GetUploadId(), startAfter, limit)
	if err != nil {
		return nil, err
	}
	response.Object = object.Info
	return response, nil
}

// ListUploadParts returns an unfinished upload and up to limit of its parts with a
// number above startAfter, or objecterror.ErrUploadNotFound.
func ListUploadParts(
	store kv.Reader, bucket ids.BucketID, key string, uploadID []byte, startAfter uint32, limit int,
) (*metadatapb.ListPartsResponse, error) {
	if err := checkUnsealed(store, bucket); err != nil {
		return nil, err
	}
	row, err := readRow[shardpb.UploadRow](store, makeUploadKey(bucket, key, uploadID))
	if err != nil {
		return nil, err
	}
	if row == nil {
		return nil, fmt.Errorf("upload %x of key %q: %w", uploadID, key, objecterror.ErrUploadNotFound)
	}
	response, err := listParts(store, tablePendingPart, uploadID, startAfter, limit)
	if err != nil {
		return nil, err
	}
	response.Upload = row.GetUpload()
	response.Upload.Key = key
	return response, nil
}

func listParts(
	store kv.Reader, table table, uploadID []byte, startAfter uint32, limit int,
) (*metadatapb.ListPartsResponse, error) {
	lower := append(makePartKey(table, uploadID, startAfter), 0)
	rows, hasMore, err := readRange(store, lower, kv.PrefixEnd(makeIDKey(table, uploadID)), limit)
	if err != nil {
		return nil, err
	}
	response := &metadatapb.ListPartsResponse{IsTruncated: hasMore}
	for _, raw := range rows {
		row, err := decodeRow[shardpb.PartRow](raw.key, raw.value)
		if err != nil {
			return nil, err
		}
		response.Parts = append(response.Parts, row.GetPart())
	}
	return response, nil
}
