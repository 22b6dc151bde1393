// Package controlerror defines the errors of the control group's services. Both
// clients and coordinators import it.
package controlerror

import (
	"google.golang.org/grpc/codes"

	"github.com/nimbara/nimbara/internal/model/rpcerror"
)

// Errors that customers receive, besides those of package rpcerror.
var (
	// ErrBucketNotFound also reports a bucket ID that has been deleted. The caller
	// should then resolve the name again.
	ErrBucketNotFound = rpcerror.Define(codes.NotFound, "BUCKET_NOT_FOUND", "bucket not found")
	ErrBucketExists   = rpcerror.Define(
		codes.AlreadyExists, "BUCKET_EXISTS", "the bucket name belongs to another account",
	)
	ErrBucketAlreadyOwned = rpcerror.Define(
		codes.AlreadyExists, "BUCKET_ALREADY_OWNED", "the account already owns the bucket",
	)
	ErrBucketNotEmpty    = rpcerror.Define(codes.FailedPrecondition, "BUCKET_NOT_EMPTY", "the bucket is not empty")
	ErrInvalidBucketName = rpcerror.Define(codes.InvalidArgument, "INVALID_BUCKET_NAME", "invalid bucket name")
	ErrTooManyBuckets    = rpcerror.Define(
		codes.ResourceExhausted, "TOO_MANY_BUCKETS", "the account has too many buckets",
	)
	// ErrInvalidBucketState reports a change that would leave object lock without enabled versioning.
	ErrInvalidBucketState = rpcerror.Define(
		codes.FailedPrecondition, "INVALID_BUCKET_STATE", "object lock needs versioning to be enabled",
	)
	ErrKeyNotFound      = rpcerror.Define(codes.NotFound, "ACCESS_KEY_NOT_FOUND", "access key not found")
	ErrTooManyKeys      = rpcerror.Define(codes.ResourceExhausted, "TOO_MANY_KEYS", "the account has too many access keys")
	ErrAccountSuspended = rpcerror.Define(codes.PermissionDenied, "ACCOUNT_SUSPENDED", "the account is suspended")
	ErrQuotaExceeded    = rpcerror.Define(codes.ResourceExhausted, "QUOTA_EXCEEDED", "storage quota exceeded")
	ErrRateLimited      = rpcerror.Define(codes.ResourceExhausted, "RATE_LIMITED", "request rate limit exceeded")
	// ErrAccessLocked is not retried by the router, because only the operator can end it.
	ErrAccessLocked = rpcerror.Define(codes.Unavailable, "ACCESS_LOCKED",
		`access is locked after a restore or an override, until the operator runs "nimbara admin access unlock"`)
)

// Errors that operators and the cluster's own processes receive.
var (
	// ErrNotFound reports an unknown account, key, token, region rule or node.
	ErrNotFound = rpcerror.Define(codes.NotFound, "CONTROL_RECORD_NOT_FOUND", "not found")
	// ErrAlreadyExists reports an account name, key ID or token that is in use.
	ErrAlreadyExists = rpcerror.Define(codes.AlreadyExists, "CONTROL_RECORD_EXISTS", "already exists")
	// ErrConflict reports that the record changed after the proposer read it.
	ErrConflict = rpcerror.Define(codes.Aborted, "CONTROL_RECORD_CHANGED", "the record changed concurrently")
	// ErrFleetChanged reports that a controlpb.FleetPrecondition does not hold.
	ErrFleetChanged = rpcerror.Define(codes.FailedPrecondition, "FLEET_CHANGED",
		"another command has changed nodes or settings")
	// ErrExitBlocked reports that a condition for starting or completing an exit does not hold.
	ErrExitBlocked = rpcerror.Define(codes.FailedPrecondition, "EXIT_BLOCKED", "the exit is blocked")
	// ErrRotationRefused reports that a condition for activating new secrets does not hold.
	ErrRotationRefused = rpcerror.Define(codes.FailedPrecondition, "ROTATION_REFUSED", "the rotation is refused")
	// ErrRevocationIncomplete reports a committed revocation that some coordinators have not confirmed.
	ErrRevocationIncomplete = rpcerror.Define(codes.FailedPrecondition, "REVOCATION_INCOMPLETE",
		"the revocation is in effect only on the other coordinators")
)
