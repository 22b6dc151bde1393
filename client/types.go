package client

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"time"

	"github.com/nimbara/nimbara/internal/model/objectlimit"
	"github.com/nimbara/nimbara/internal/model/versionid"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

// Attributes is what is stored with an object besides its bytes.
type Attributes struct {
	// ContentHeaders holds Content-Type and similar headers by canonical name.
	ContentHeaders map[string]string
	UserMetadata   map[string]string
	Tags           map[string]string
}

// Checksum is stored and returned as given. The zero value is no checksum.
type Checksum struct {
	// Algorithm is an S3 algorithm name such as "CRC32C".
	Algorithm string
	// Type is "FULL_OBJECT" or "COMPOSITE".
	Type string
	// Value is in base64.
	Value string
}

// Object describes one version of an object.
type Object struct {
	Key string
	// Version identifies the write that stored the content.
	Version string
	// VersionID names the version in a versioned bucket. The empty string stands for NullVersionID.
	VersionID string
	// IsDeleteMarker and IsNoncurrent are set by ListVersions. A delete marker has only a key, a version ID
	// and a modification time.
	IsDeleteMarker, IsNoncurrent bool
	Size                         int64
	// ETag has no quotes.
	ETag string
	// ModifiedAt is the time of the commit.
	ModifiedAt time.Time
	// UploadDate, unless it is zero, is the earlier date that S3 reports for a multipart object or a new key:
	// the start of the upload, or a later time that distinguishes it from the key's previous version.
	UploadDate time.Time
	Checksum   Checksum
	// Attributes is set only by Head and Get.
	Attributes Attributes
	// PartCount is 0 unless a multipart upload created the object.
	PartCount int
	// UpdateCount increases with each Update of this version, from feature version 4.
	UpdateCount uint64
	// Lock is set only by Head and Get.
	Lock Lock
	// Expiration is set, if a lifecycle rule applies, by a write and by a read of the current version.
	Expiration Expiration
}

// Part describes a part of a multipart upload or of a completed object.
type Part struct {
	Number     int
	Size       int64
	ETag       string
	Checksum   Checksum
	ModifiedAt time.Time
	// Offset is the position in the completed object.
	Offset int64
}

// Upload describes an unfinished multipart upload.
type Upload struct {
	Key       string
	UploadID  string
	CreatedAt time.Time
	// Attributes is not set in listings.
	Attributes Attributes
	// Checksum has the algorithm and type chosen at creation.
	Checksum Checksum
}

// Conditions are evaluated atomically with a write, which otherwise fails with
// ErrPreconditionFailed. An ETag has no quotes, "*" matches any object, and an
// empty field is no condition.
type Conditions struct {
	// IfMatch gives ErrObjectNotFound if there is no object.
	IfMatch     string
	IfNoneMatch string
	// IfVersion is the Object.Version that the current object must have.
	IfVersion string
	// IfUpdateCount, unless nil, is the Object.UpdateCount that it must have. Below feature version 4,
	// a coordinator refuses or ignores it.
	IfUpdateCount *uint64
}

func (attributes Attributes) toProto() *metadatapb.Attributes {
	return &metadatapb.Attributes{
		ContentHeaders: attributes.ContentHeaders,
		UserMetadata:   attributes.UserMetadata,
		Tags:           attributes.Tags,
	}
}

func (checksum Checksum) toProto() *metadatapb.Checksum {
	if checksum == (Checksum{}) {
		return nil
	}
	return &metadatapb.Checksum{Algorithm: checksum.Algorithm, Type: checksum.Type, Value: checksum.Value}
}

func (conditions Conditions) toProto() (*metadatapb.Conditions, error) {
	if size := max(len(conditions.IfMatch), len(conditions.IfNoneMatch)); size > objectlimit.MaxDigestSize {
		return nil, fmt.Errorf("the ETag of a condition has %d bytes, expected at most %d: %w",
			size, objectlimit.MaxDigestSize, ErrInvalidArgument)
	}
	if err := validateText(conditions.IfMatch, conditions.IfNoneMatch); err != nil {
		return nil, err
	}
	version, err := decodeIdentifier("version", conditions.IfVersion, ErrInvalidArgument)
	return &metadatapb.Conditions{
		IfMatch:       conditions.IfMatch,
		IfNoneMatch:   conditions.IfNoneMatch,
		IfVersion:     version,
		IfUpdateCount: conditions.IfUpdateCount,
	}, err
}

// toSourceVersion accepts a nil object.
func (object *Object) toSourceVersion() (*metadatapb.SourceVersion, error) {
	if object == nil {
		return nil, nil
	}
	version, err := decodeIdentifier("the source's version", object.Version, ErrInvalidArgument)
	return &metadatapb.SourceVersion{
		VersionId: cmp.Or(object.VersionID, NullVersionID), Version: version, UpdateCount: object.UpdateCount,
	}, cmp.Or(err, versionid.Validate(object.VersionID))
}

// identifierSize is the size of a version, an upload ID, a stream ID and a request ID in bytes.
const identifierSize = 16

// decodeIdentifier returns nil for an empty text, and wraps cause for a malformed one.
func decodeIdentifier(name, text string, cause error) ([]byte, error) {
	if text == "" {
		return nil, nil
	}
	identifier, err := hex.DecodeString(text)
	if err != nil || len(identifier) != identifierSize {
		return nil, fmt.Errorf("%s is %.64q, expected %d hexadecimal digits: %w", name, text, 2*identifierSize, cause)
	}
	return identifier, nil
}

func convertTime(unixNanoseconds int64) time.Time { return time.Unix(0, unixNanoseconds).UTC() }

func convertAttributes(message *metadatapb.Attributes) Attributes {
	return Attributes{
		ContentHeaders: message.GetContentHeaders(),
		UserMetadata:   message.GetUserMetadata(),
		Tags:           message.GetTags(),
	}
}

func convertChecksum(message *metadatapb.Checksum) Checksum {
	return Checksum{Algorithm: message.GetAlgorithm(), Type: message.GetType(), Value: message.GetValue()}
}

func convertObject(message *metadatapb.Object) Object {
	if message == nil {
		return Object{}
	}
	var uploadDate time.Time
	if message.GetUploadDateUnixNanos() != 0 {
		uploadDate = convertTime(message.GetUploadDateUnixNanos())
	}
	return Object{
		Key:        message.GetKey(),
		Version:    hex.EncodeToString(message.GetVersion()),
		Size:       int64(message.GetSize()),
		ETag:       message.GetEtag(),
		ModifiedAt: convertTime(message.GetModifiedUnixNanos()),
		Checksum:   convertChecksum(message.GetChecksum()),
		Attributes: convertAttributes(message.GetAttributes()),
		PartCount:  int(message.GetPartCount()),
		UploadDate: uploadDate,

		VersionID:      message.GetVersionId(),
		IsDeleteMarker: message.GetIsDeleteMarker(),
		IsNoncurrent:   message.GetIsNoncurrent(),
		UpdateCount:    message.GetUpdateCount(),
		Lock:           convertLock(message.GetAttributes().GetLock()),
		Expiration:     convertExpiration(message.GetExpiration()),
	}
}

func convertPart(message *metadatapb.Part) Part {
	if message == nil {
		return Part{}
	}
	return Part{
		Number:     int(message.GetNumber()),
		Size:       int64(message.GetSize()),
		ETag:       message.GetEtag(),
		Checksum:   convertChecksum(message.GetChecksum()),
		ModifiedAt: convertTime(message.GetModifiedUnixNanos()),
		Offset:     int64(message.GetOffset()),
	}
}

func convertUpload(message *metadatapb.Upload) Upload {
	if message == nil {
		return Upload{}
	}
	return Upload{
		Key:        message.GetKey(),
		UploadID:   hex.EncodeToString(message.GetUploadId()),
		CreatedAt:  convertTime(message.GetCreatedUnixNanos()),
		Attributes: convertAttributes(message.GetAttributes()),
		Checksum:   convertChecksum(message.GetChecksum()),
	}
}
