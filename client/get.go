package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/model/nodeload"
	"github.com/nimbara/nimbara/internal/model/versionid"
	"github.com/nimbara/nimbara/internal/rpc/admission"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

// Range selects bytes of an object.
type Range struct {
	// Offset counts from the end if it is negative, and is then clamped to the start.
	Offset int64
	// Length is clamped to the end of the object. 0 means up to the end.
	Length int64
}

// GetOptions configures Get. The zero value reads the whole current object.
type GetOptions struct {
	// Range gives ErrInvalidRange if it selects no byte.
	Range *Range
	// PartNumber, if not 0, selects one part. It cannot be combined with Range.
	PartNumber int
	// VersionID, if set, selects that version instead of the current one.
	VersionID string
	// Version, if set, gives ErrObjectChanged for any other version of the object.
	Version string
	// Check, if set, receives the object before the range is validated and before
	// any piece is read. Its error ends the call and is returned wrapped. It is
	// called again if the object is replaced before the first bytes are read.
	Check func(object Object) error
}

// maxGetAttempts bounds the restarts of a Get whose object is replaced while its
// first window is read.
const maxGetAttempts = 3

// Get opens one version of an object. It returns after the first bytes have been
// fetched and verified, so most failures are reported here and not by Read. ctx
// also governs the reader, which the caller must close.
func (client *Client) Get(ctx context.Context, bucket, key string, options GetOptions) (*Reader, error) {
	ctx = admission.WithOperation(ctx)
	version, err := decodeIdentifier("version", options.Version, ErrInvalidArgument)
	if err = errors.Join(err, options.validate()); err != nil {
		return nil, wrapError("get", bucket, key, err)
	}
	ctx, finishTrace := client.traceTransfer(ctx, "get", bucket, key)
	for attempt := 1; ; attempt++ {
		reader, err := client.openReader(ctx, bucket, key, version, options)
		if err == nil {
			reader.finishTrace = sync.OnceFunc(func() { finishTrace(0) })
			return reader, nil
		}
		if !errors.Is(err, ErrObjectChanged) || version != nil || attempt == maxGetAttempts {
			finishTrace(0)
			return nil, wrapError("get", bucket, key, client.shared.explainClosure(err))
		}
	}
}

func (options GetOptions) validate() error {
	if options.Range != nil && (options.PartNumber != 0 || options.Range.Length < 0) {
		return fmt.Errorf("range %+v with part number %d, expected no part number and a length of at least 0: %w",
			*options.Range, options.PartNumber, ErrInvalidArgument)
	}
	return errors.Join(validatePartNumber(options.PartNumber, 0), versionid.Validate(options.VersionID))
}

func (client *Client) openReader(
	ctx context.Context, bucket, key string, version []byte, options GetOptions,
) (*Reader, error) {
	startedAt := time.Now()
	request := &metadatapb.GetObjectRequest{
		Key: key, PartNumber: uint32(options.PartNumber), Version: version,
		VersionId: options.VersionID, AcceptsDeleteMarker: true,
	}
	if options.Range != nil {
		request.Offset = options.Range.Offset
	}
	var target location
	response, err := withKey(ctx, client, bucket, key, func(resolved location) (*metadatapb.GetObjectResponse, error) {
		target = resolved
		request.BucketId = resolved.bucketID
		return client.lookUpObject(ctx, target.shard, request)
	})
	if err != nil {
		return nil, err
	}
	reader := &Reader{Object: convertObject(response.GetObject()), Part: convertPart(response.GetPart())}
	if err := checkVersion(reader.Object, options.VersionID); err != nil {
		return nil, err
	}
	if options.Check != nil {
		if err := options.Check(reader.Object); err != nil {
			return nil, err
		}
	}
	if reader.Offset, reader.Length, err = options.selectBytes(reader.Object.Size, reader.Part); err != nil {
		return nil, err
	}
	if err := reader.open(ctx, client, bucket, target, response); err != nil {
		return nil, err
	}
	client.shared.recordTransfer(ctx, nodeload.Read, reader.Length, time.Since(startedAt))
	return reader, nil
}

func (options GetOptions) selectBytes(size int64, part Part) (offset, length int64, err error) {
	switch {
	case options.PartNumber != 0:
		return part.Offset, part.Size, nil
	case options.Range == nil:
		return 0, size, nil
	}
	offset = options.Range.Offset
	if offset < 0 {
		offset = max(0, size+offset)
	}
	if offset >= size {
		return 0, 0, fmt.Errorf("offset is %d and the size is %d: %w", options.Range.Offset, size, ErrInvalidRange)
	}
	length = size - offset
	if options.Range.Length > 0 {
		length = min(length, options.Range.Length)
	}
	return offset, length, nil
}
