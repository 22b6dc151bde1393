package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/objecterror"
	"github.com/nimbara/nimbara/internal/model/objectlimit"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/rpc/admission"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/controlpb"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

type commitCheckKey struct{}

// WithCommitCheck returns a context whose writes call check before each attempt to commit,
// and fail with its error. A write takes effect within 5 s of a successful check or not at
// all, however long the process or the network delays it. Time in which the shard has no
// leader does not count, since no other write commits then. A server uses it to drop the
// writes of a caller that has disconnected. check must be safe for concurrent use.
// The error also matches ErrUnavailable if an earlier attempt may have taken effect.
func WithCommitCheck(ctx context.Context, check func() error) context.Context {
	return context.WithValue(ctx, commitCheckKey{}, check)
}

// errCommitCheckFailed ends the router's retries, whatever the error of the check is.
var errCommitCheckFailed = errors.New("the commit check failed")

// conclusiveErrors are verdicts on a write itself, which its repetitions receive too. Any other
// refusal concerns only one attempt, so it does not show that an earlier one had no effect.
var conclusiveErrors = []error{
	ErrObjectNotFound, ErrPreconditionFailed, ErrObjectTooLarge, ErrUploadNotFound, ErrInvalidPart, ErrPartTooSmall,
	ErrSizeMismatch, objecterror.ErrBucketSealed, ErrInvalidArgument, ErrInvalidPartOrder, ErrInvalidTags,
	ErrMetadataTooLarge, ErrVersionNotFound, ErrVersionIsDeleteMarker, ErrVersionImmutable,
	ErrObjectLocked, ErrObjectLockDisabled,
}

// bucketRefusals depend on the control state, and no coordinator stores them. So an unanswered
// attempt can succeed after its repetition has received one, until its apply deadline.
var bucketRefusals = []error{
	ErrBucketExists, ErrBucketAlreadyOwned, ErrTooManyBuckets, ErrBucketNotEmpty, ErrInvalidBucketName,
	ErrInvalidBucketState,
}

// deadlinePollInterval is a quarter of the interval at which the time of an idle group advances.
const deadlinePollInterval = 250 * time.Millisecond

// refusalTimeoutFactor times MetadataTimeout bounds the waits for the apply deadlines of one bucket
// change. Each change of the control leader can prolong them. The default result, 45 s, is below
// the read timeout of S3 clients, and an outage still fails a call after one MetadataTimeout.
const refusalTimeoutFactor = 3

func isBucketRefusal(err error) bool {
	return slices.ContainsFunc(bucketRefusals, func(refusal error) bool { return errors.Is(err, refusal) })
}

// commitAttempts records the attempts to commit one write, which are sequential.
type commitAttempts struct {
	// mayHaveApplied is set once an attempt has ended without an answer, until a coordinator refuses the whole write.
	mayHaveApplied bool
	checkError     error
}

// recordAttempts returns a method that runs the commit check of its context before call.
func recordAttempts[Service, Request, Response any](attempts *commitAttempts, call method[Service, Request, Response],
) method[Service, Request, Response] {
	return func(service Service, ctx context.Context, request Request, options ...grpc.CallOption) (Response, error) {
		if check, hasCheck := ctx.Value(commitCheckKey{}).(func() error); hasCheck {
			attempts.checkError = check()
		}
		if attempts.checkError != nil {
			var zero Response
			return zero, errCommitCheckFailed
		}
		response, err := call(service, ctx, request, options...)
		switch scope := rpcerror.GetRefusalScope(err); {
		case scope == rpcerror.WriteRefused:
			attempts.mayHaveApplied = false
		case scope == rpcerror.AttemptRefused:
		case slices.Contains([]codes.Code{codes.Unavailable, codes.Canceled, codes.DeadlineExceeded}, status.Code(err)):
			attempts.mayHaveApplied = true
		}
		return response, err
	}
}

// explainFailure converts the error of the last attempt to that of the write. The result
// matches ErrUnavailable if the write may have taken effect.
func (attempts *commitAttempts) explainFailure(err error) error {
	isMatch := func(target error) bool { return errors.Is(err, target) }
	switch {
	case attempts.checkError != nil && attempts.mayHaveApplied:
		return callerError{fmt.Errorf("%w: an earlier attempt was not answered: %w", ErrUnavailable, attempts.checkError)}
	case attempts.checkError != nil:
		return callerError{attempts.checkError}
	case attempts.mayHaveApplied && isMatch(router.ErrClosed):
		return fmt.Errorf("client is %w: %w: an earlier attempt was not answered", ErrClosed, ErrUnavailable)
	case err == nil, !attempts.mayHaveApplied, isMatch(ErrUnavailable),
		slices.ContainsFunc(conclusiveErrors, isMatch), slices.ContainsFunc(transientErrors, isMatch):
		return err
	default:
		return fmt.Errorf("%w: an earlier attempt was not answered; last attempt: %s", ErrUnavailable, err.Error())
	}
}

// pendingWrite is a write that has begun in the shard of its location.
type pendingWrite struct {
	location
	// ticket is empty if the write's segment carries it.
	ticket        []byte
	applyDeadline int64
	// featureVersion is that of metadatapb.BeginMutationResponse.
	featureVersion uint32
}

// checkVersionID refuses an ID that a coordinator could ignore, and so apply write to the current version.
func (write pendingWrite) checkVersionID(id string) error {
	if id == "" || id == NullVersionID {
		return nil
	}
	return feature.Require("a version ID", feature.Version4, max(write.featureVersion, feature.Minimum))
}

// checkConditions refuses the conditions that a coordinator could ignore.
func (write pendingWrite) checkConditions(conditions *metadatapb.Conditions) error {
	if conditions.IfSize == nil && conditions.IfDateUnixSeconds == nil {
		return nil
	}
	return feature.Require("a condition on the size or the date", feature.Version4, max(write.featureVersion, feature.Minimum))
}

// beginWrite begins a write of keys, which are all in the shard of target.
func (client *Client) beginWrite(ctx context.Context, target location, keys ...string) (pendingWrite, error) {
	response, err := callShard(ctx, client, target.shard, metadatapb.MetadataClient.BeginMutation,
		&metadatapb.BeginMutationRequest{BucketId: target.bucketID, Keys: keys})
	return pendingWrite{
		location: target, ticket: response.GetTicket(), applyDeadline: response.GetApplyDeadline(),
		featureVersion: response.GetFeatureVersion(),
	}, err
}

// commitWrite sends the request of write. Its ticket stays the same, so it is applied at most once.
func commitWrite[Request, Response any](ctx context.Context, client *Client, write pendingWrite,
	call method[metadatapb.MetadataClient, Request, Response], newRequest func(applyDeadline int64) Request,
) (response Response, err error) {
	var attempts commitAttempts
	call = recordAttempts(&attempts, call)
	send := func(ctx context.Context, applyDeadline int64) (err error) {
		response, err = callShard(ctx, client, write.shard, call, newRequest(applyDeadline))
		return err
	}
	err = client.sendWithRenewals(ctx, write.applyDeadline, send, func(ctx context.Context) (int64, error) {
		renewed, err := client.beginWrite(ctx, write.location, write.key)
		return renewed.applyDeadline, err
	})
	return response, attempts.explainFailure(err)
}

// commitBucketChange is commitWrite for a change of a bucket. It returns one of
// bucketRefusals only if no attempt has taken effect or still can.
func commitBucketChange[Request, Response any](ctx context.Context, client *Client,
	call method[controlpb.BucketsClient, Request, Response], newRequest func(applyDeadline int64) Request,
) (response Response, err error) {
	applyDeadline, err := client.getBucketDeadline(ctx)
	if err != nil {
		return response, err
	}
	var attempts commitAttempts
	var lastSentDeadline int64
	call = recordAttempts(&attempts, call)
	send := func(ctx context.Context, applyDeadline int64) (err error) {
		lastSentDeadline = applyDeadline
		response, err = callControl(ctx, client, call, newRequest(applyDeadline))
		return err
	}
	err = client.sendWithRenewals(ctx, applyDeadline, send, client.getBucketDeadline)

	waitContext, cancel := context.WithTimeout(ctx, refusalTimeoutFactor*client.shared.options.MetadataTimeout)
	defer cancel()
	for attempts.mayHaveApplied && isBucketRefusal(err) {
		applyDeadline, err = client.waitForBucketDeadline(waitContext, lastSentDeadline)
		if err != nil {
			break
		}
		// The repetition succeeds if one of the expired attempts has taken effect.
		attempts.mayHaveApplied = false
		err = client.sendWithRenewals(ctx, applyDeadline, send, client.getBucketDeadline)
		if !isBucketRefusal(err) {
			attempts.mayHaveApplied = true // Other errors do not show the result of the expired attempts.
		}
	}
	return response, attempts.explainFailure(err)
}

// getBucketDeadline returns the current control time plus objectlimit.ApplyTimeout.
func (client *Client) getBucketDeadline(ctx context.Context) (int64, error) {
	response, err := callControl(ctx, client, controlpb.BucketsClient.BeginBucketCreation,
		&controlpb.BeginBucketCreationRequest{})
	return response.GetApplyDeadline(), err
}

// waitForBucketDeadline returns a new apply deadline once the control time has passed earlierDeadline.
func (client *Client) waitForBucketDeadline(ctx context.Context, earlierDeadline int64) (int64, error) {
	for {
		applyDeadline, err := client.getBucketDeadline(ctx)
		controlTime := applyDeadline - int64(objectlimit.ApplyTimeout)
		if err != nil || controlTime > earlierDeadline {
			return applyDeadline, err
		}
		if err := poll.SleepFor(ctx, deadlinePollInterval); err != nil {
			return 0, fmt.Errorf("%w: wait for the apply deadline of an unanswered attempt: %w", ErrUnavailable, err)
		}
	}
}

// sendWithRenewals repeats send with a new apply deadline whenever that has passed. Each attempt
// runs the commit check after its deadline was issued, so a pause at any point fails either the
// check or the deadline (journal/abandoned-writes.md).
func (client *Client) sendWithRenewals(ctx context.Context, applyDeadline int64,
	send func(ctx context.Context, applyDeadline int64) error, getDeadline func(context.Context) (int64, error),
) error {
	err := send(admission.WithCommitPhase(ctx), applyDeadline)
	renew := func(ctx context.Context) error {
		applyDeadline, err := getDeadline(ctx)
		if err != nil {
			return err
		}
		return send(admission.WithCommitPhase(ctx), applyDeadline)
	}
	// A contended key needs MaxOrderRefusals renewals, so each has its own timeout. Any further ones share the last.
	for count := 1; errors.Is(err, objecterror.ErrApplyDeadlineExceeded); count++ {
		renewalContext, cancel := withSharedTimeout(router.MarkContinuation(ctx), client.shared.options.MetadataTimeout)
		err = renew(renewalContext)
		for count == objectlimit.MaxOrderRefusals && errors.Is(err, objecterror.ErrApplyDeadlineExceeded) {
			err = renew(renewalContext)
		}
		cancel()
	}
	return err
}

// CheckUpload returns the error that the access key, the quota or the bucket would now
// give to an upload of key. It transfers no data.
func (client *Client) CheckUpload(ctx context.Context, bucket, key string) error {
	ctx = admission.WithOperation(ctx)
	_, err := withKey(ctx, client, bucket, key, func(target location) (*metadatapb.BeginMutationResponse, error) {
		return callShard(ctx, client, target.shard, metadatapb.MetadataClient.BeginMutation,
			&metadatapb.BeginMutationRequest{BucketId: target.bucketID, Keys: []string{key}, ChecksQuota: true})
	})
	return wrapError("put", bucket, key, err)
}
