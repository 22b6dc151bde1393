package objectapi

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/objecterror"
	"github.com/nimbara/nimbara/internal/model/objectlimit"
	"github.com/nimbara/nimbara/internal/model/versionid"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

// idSize is the size of a version, an upload ID and a stream ID.
const idSize = len(ids.SegmentID{})

// validateName checks a key, a prefix or a delimiter.
func validateName(field, name string) error {
	if len(name) > objectlimit.MaxKeySize {
		return fmt.Errorf("%s has %d bytes, expected at most %d: %w",
			field, len(name), objectlimit.MaxKeySize, objecterror.ErrKeyTooLong)
	}
	if !utf8.ValidString(name) {
		return newArgumentError("%s %q is not valid UTF-8", field, name)
	}
	return nil
}

// locateKeys validates keys and returns the shard that stores all of them.
func locateKeys(bucket ids.BucketID, keys []string, shardCount int) (shard ids.ShardID, err error) {
	if len(keys) == 0 || len(keys) > objectlimit.MaxDeleteKeys {
		return 0, newArgumentError("request has %d keys, expected 1 to %d", len(keys), objectlimit.MaxDeleteKeys)
	}
	for index, key := range keys {
		if key == "" {
			return 0, newArgumentError("key is empty")
		}
		if err := validateName("key", key); err != nil {
			return 0, err
		}
		located := ids.LocateShard(bucket, key, shardCount)
		if index > 0 && located != shard {
			return 0, newArgumentError("key %q is in shard %d, expected all keys in shard %d", key, located, shard)
		}
		shard = located
	}
	return shard, nil
}

// rejectUnknownFields guards messages that are stored or logged as received, since
// unknown fields would bypass every size limit.
func rejectUnknownFields(message proto.Message) error {
	if reflected := message.ProtoReflect(); reflected.IsValid() && len(reflected.GetUnknown()) > 0 {
		return newArgumentError("%s has fields that this coordinator does not know", reflected.Descriptor().Name())
	}
	return nil
}

func sumPairSizes(pairs map[string]string) (size int) {
	for name, value := range pairs {
		size += len(name) + len(value)
	}
	return size
}

func validateAttributes(attributes *metadatapb.Attributes) error {
	if size := sumPairSizes(attributes.GetUserMetadata()); size > objectlimit.MaxUserMetadataSize {
		return fmt.Errorf("user metadata has %d bytes, expected at most %d: %w",
			size, objectlimit.MaxUserMetadataSize, objecterror.ErrMetadataTooLarge)
	}
	if size := sumPairSizes(attributes.GetContentHeaders()); size > objectlimit.MaxContentHeadersSize {
		return fmt.Errorf("content headers have %d bytes, expected at most %d: %w",
			size, objectlimit.MaxContentHeadersSize, objecterror.ErrMetadataTooLarge)
	}
	if count := len(attributes.GetTags()); count > objectlimit.MaxTagCount {
		return fmt.Errorf("object has %d tags, expected at most %d: %w",
			count, objectlimit.MaxTagCount, objecterror.ErrInvalidTags)
	}
	for name, value := range attributes.GetTags() {
		nameLength := utf8.RuneCountInString(name)
		valueLength := utf8.RuneCountInString(value)
		if nameLength == 0 || nameLength > objectlimit.MaxTagNameLength || valueLength > objectlimit.MaxTagValueLength {
			return fmt.Errorf(
				"tag has a name of %d and a value of %d characters, expected 1 to %d and at most %d: %w",
				nameLength,
				valueLength,
				objectlimit.MaxTagNameLength,
				objectlimit.MaxTagValueLength,
				objecterror.ErrInvalidTags,
			)
		}
	}
	return cmp.Or(validateLock(attributes.GetLock()), rejectUnknownFields(attributes))
}

func validateDigests(field string, digests ...string) error {
	for _, digest := range digests {
		if len(digest) > objectlimit.MaxDigestSize {
			return newArgumentError("%s has %d bytes, expected at most %d",
				field, len(digest), objectlimit.MaxDigestSize)
		}
	}
	return nil
}

func validateChecksum(checksum *metadatapb.Checksum) error {
	return cmp.Or(
		validateDigests("checksum", checksum.GetAlgorithm(), checksum.GetType(), checksum.GetValue()),
		rejectUnknownFields(checksum),
	)
}

func validateConditions(conditions *metadatapb.Conditions) error {
	return cmp.Or(
		validateDigests("condition",
			conditions.GetIfMatch(), conditions.GetIfNoneMatch(), string(conditions.GetIfVersion())),
		rejectUnknownFields(conditions),
	)
}

func validateSource(source *metadatapb.SourceVersion) error {
	return cmp.Or(
		versionid.Validate(source.GetVersionId()), validateDigests("source", string(source.GetVersion())), rejectUnknownFields(source),
	)
}

// validateUploadID treats a malformed ID as S3 does: as an upload that does not exist.
func validateUploadID(uploadID []byte) error {
	if len(uploadID) != idSize {
		return fmt.Errorf("upload ID has %d bytes, expected %d: %w",
			len(uploadID), idSize, objecterror.ErrUploadNotFound)
	}
	return nil
}

// deriveStreamID binds a customer's stream ID to the scope, so that no customer can
// name a stream of another account, bucket or key.
func deriveStreamID(chosenID []byte, scope scope) ([]byte, error) {
	if len(chosenID) != idSize {
		return nil, newArgumentError("stream_id has %d bytes, expected %d", len(chosenID), idSize)
	}
	digest := sha256.Sum256(append(appendScope(nil, scope), chosenID...))
	return digest[:idSize], nil
}

func clampListLimit(limit uint32) int {
	return int(min(cmp.Or(limit, objectlimit.MaxListEntries), objectlimit.MaxListEntries))
}

// listRequest is a request for one page of one shard's keys.
func validatePieceNumbers(numbers []byte) error {
	var isListed [ids.TotalPieces]bool
	for _, number := range numbers {
		if number >= ids.TotalPieces || isListed[number] {
			return newArgumentError("piece number %d is repeated or not below %d", number, ids.TotalPieces)
		}
		isListed[number] = true
	}
	return nil
}
