package client

import (
	"errors"
	"fmt"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nimbara/nimbara/internal/model/controlerror"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/objecterror"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/rpc/router"
)

// ErrUnavailable matches an outage: no coordinator, too few storage nodes, or too
// few readable pieces. It never implies that an object is absent. A write that fails
// with it may have taken effect. Overload and rate limits match ErrResourceExhausted.
var ErrUnavailable = rpcerror.ErrUnavailable

// These errors also match ErrUnavailable.
var (
	ErrTooFewNodes  = objecterror.ErrTooFewNodes
	ErrTooFewPieces = objecterror.ErrTooFewPieces
	// ErrObjectChanged means that the version being read was overwritten or deleted.
	ErrObjectChanged = objecterror.ErrObjectChanged
)

// Errors about credentials and limits.
var (
	ErrUnauthenticated   = rpcerror.ErrUnauthenticated
	ErrPermissionDenied  = rpcerror.ErrPermissionDenied
	ErrInvalidArgument   = rpcerror.ErrInvalidArgument
	ErrResourceExhausted = rpcerror.ErrResourceExhausted
	ErrAccountSuspended  = controlerror.ErrAccountSuspended
	ErrQuotaExceeded     = controlerror.ErrQuotaExceeded
	ErrRateLimited       = controlerror.ErrRateLimited
	// ErrKeyNotFound means that the client's key manages no access key with an ID.
	ErrKeyNotFound = controlerror.ErrKeyNotFound
	ErrTooManyKeys = controlerror.ErrTooManyKeys
)

// Errors about buckets.
var (
	ErrBucketNotFound = controlerror.ErrBucketNotFound
	// ErrBucketExists means that another account owns the name.
	ErrBucketExists       = controlerror.ErrBucketExists
	ErrBucketAlreadyOwned = controlerror.ErrBucketAlreadyOwned
	ErrBucketNotEmpty     = controlerror.ErrBucketNotEmpty
	ErrInvalidBucketName  = controlerror.ErrInvalidBucketName
	ErrTooManyBuckets     = controlerror.ErrTooManyBuckets
)

// Errors about objects.
var (
	ErrObjectNotFound     = objecterror.ErrObjectNotFound
	ErrPreconditionFailed = objecterror.ErrPreconditionFailed
	ErrObjectTooLarge     = objecterror.ErrObjectTooLarge
	ErrKeyTooLong         = objecterror.ErrKeyTooLong
	ErrMetadataTooLarge   = objecterror.ErrMetadataTooLarge
	ErrInvalidTags        = objecterror.ErrInvalidTags
	// ErrInvalidRange means that a range starts at or after the end of the object.
	ErrInvalidRange = errors.New("range is outside the object")
	// ErrBodySize means that a body is shorter or longer than its declared size.
	ErrBodySize = errors.New("body size differs from the declared size")
	// ErrCorruptObject means that verified pieces do not decrypt, because the
	// uploader encoded them incorrectly.
	ErrCorruptObject = errors.New("object was encoded incorrectly")
)

// Errors about versions.
var (
	ErrVersionNotFound       = objecterror.ErrVersionNotFound
	ErrVersionIsDeleteMarker = objecterror.ErrVersionIsDeleteMarker
	// ErrVersionImmutable means that Update would change more than the tags of a version that versioning keeps.
	ErrVersionImmutable = objecterror.ErrVersionImmutable
	// ErrUnsupported means that the call needs all coordinators to be upgraded.
	ErrUnsupported = feature.ErrUnsupported
)

// Errors about object lock.
var (
	// ErrObjectLocked means that the call would destroy a locked version or weaken its retention.
	ErrObjectLocked       = objecterror.ErrObjectLocked
	ErrObjectLockDisabled = objecterror.ErrObjectLockDisabled
	// ErrInvalidBucketState means that a bucket would have object lock without enabled versioning.
	ErrInvalidBucketState = controlerror.ErrInvalidBucketState
)

// Errors about multipart uploads.
var (
	ErrUploadNotFound       = objecterror.ErrUploadNotFound
	ErrInvalidPart          = objecterror.ErrInvalidPart
	ErrInvalidPartOrder     = objecterror.ErrInvalidPartOrder
	ErrPartTooSmall         = objecterror.ErrPartTooSmall
	ErrPartNumberOutOfRange = objecterror.ErrPartNumberOutOfRange
	// ErrSizeMismatch means that the parts do not add up to CompleteOptions.ExpectedSize.
	ErrSizeMismatch = objecterror.ErrSizeMismatch
)

// ErrClosed is returned after Client.Close or Reader.Close. The error of a call that Client.Close
// interrupts can match ErrUnavailable too, and does if it is a write that may have taken effect.
var ErrClosed = errors.New("closed")

var transientErrors = []error{
	ErrTooFewNodes, ErrTooFewPieces, ErrObjectChanged,
	objecterror.ErrTicketExpired, objecterror.ErrInvalidStream, objecterror.ErrBucketSealed,
	objecterror.ErrApplyDeadlineExceeded, controlerror.ErrAccessLocked,
}

// explainClosure makes a transfer that has failed with the connections of a closed client match ErrClosed.
func (shared *sharedState) explainClosure(err error) error {
	if !errors.Is(err, ErrUnavailable) && !errors.Is(err, ErrTooFewPieces) {
		return err
	}
	shared.mutex.RLock()
	defer shared.mutex.RUnlock()
	if !shared.isClosed || errors.Is(err, ErrClosed) {
		return err
	}
	return fmt.Errorf("client is %w: %w", ErrClosed, err)
}

// explainDeletedBucket takes the error of a later lookup of a download. A bucket is deleted only after its
// objects, and its name may now belong to another one.
func explainDeletedBucket(err error) error {
	if errors.Is(err, ErrBucketNotFound) {
		return fmt.Errorf("the object's bucket was deleted: %w", ErrObjectChanged)
	}
	return err
}

// explainUnimplemented takes the error of a call that a coordinator of feature version 3 lacks.
func explainUnimplemented(err error) error {
	if status.Code(err) == codes.Unimplemented {
		return ErrUnsupported
	}
	return err
}

// wrapError names the operation in err. It makes transient failures match ErrUnavailable, and a rate limit
// ErrResourceExhausted.
func wrapError(operation, bucket, key string, err error) error {
	if err == nil {
		return nil
	}
	if errors.Is(err, router.ErrClosed) {
		err = fmt.Errorf("client is %w", ErrClosed)
	}
	for _, transient := range transientErrors {
		if errors.Is(err, transient) && !errors.Is(err, ErrUnavailable) {
			err = fmt.Errorf("%w: %w", ErrUnavailable, err)
		}
	}
	if errors.Is(err, ErrRateLimited) && !errors.Is(err, ErrResourceExhausted) {
		err = fmt.Errorf("%w: %w", ErrResourceExhausted, err)
	}
	if key != "" {
		operation = fmt.Sprintf("%s %q", operation, bucket+"/"+key)
	} else if bucket != "" {
		operation = fmt.Sprintf("%s %q", operation, bucket)
	}
	if strings.HasPrefix(err.Error(), operation+": ") { // The coordinator has named it.
		return err
	}
	return fmt.Errorf("%s: %w", operation, err)
}
