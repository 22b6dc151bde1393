package client

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/objectlimit"
	"github.com/nimbara/nimbara/proto/controlpb"
)

// fakeBucketChanges is the state of the bucket changes of a fakeCluster.
type fakeBucketChanges struct {
	// controlTime advances by timeStep at each BeginBucketCreation.
	controlTime, timeStep time.Duration
	// replies has the result of each further change. ErrUnavailable stands for an unanswered one.
	replies []error
	// unansweredDeadline is the apply deadline of the last unanswered change, or 0.
	unansweredDeadline time.Duration
	lastReplyTime      time.Duration
}

func (changes *fakeBucketChanges) answerChange(applyDeadline int64) error {
	if len(changes.replies) == 0 {
		return errors.New("unexpected repetition of a bucket change")
	}
	reply := changes.replies[0]
	changes.replies = changes.replies[1:]
	changes.lastReplyTime = changes.controlTime
	if errors.Is(reply, ErrUnavailable) {
		changes.unansweredDeadline = time.Duration(applyDeadline)
	}
	return reply
}

func (cluster *fakeCluster) BeginBucketCreation(context.Context, *controlpb.BeginBucketCreationRequest,
) (*controlpb.BeginBucketCreationResponse, error) {
	changes := &cluster.bucketChanges
	changes.controlTime += changes.timeStep
	applyDeadline := changes.controlTime + objectlimit.ApplyTimeout
	return &controlpb.BeginBucketCreationResponse{ApplyDeadline: int64(applyDeadline)}, nil
}

func (cluster *fakeCluster) CreateBucket(_ context.Context, request *controlpb.CreateBucketRequest,
) (*controlpb.BucketInfo, error) {
	return &controlpb.BucketInfo{}, cluster.bucketChanges.answerChange(request.ApplyDeadline)
}

func (cluster *fakeCluster) DeleteBucket(_ context.Context, request *controlpb.DeleteBucketRequest,
) (*controlpb.DeleteBucketResponse, error) {
	return &controlpb.DeleteBucketResponse{}, cluster.bucketChanges.answerChange(request.ApplyDeadline)
}

// requestBucketChange runs the operation that can fail with refusal.
func requestBucketChange(ctx context.Context, client *Client, refusal error) error {
	if errors.Is(refusal, ErrBucketNotEmpty) {
		return client.DeleteBucket(ctx, testBucket)
	}
	_, err := client.CreateBucket(ctx, testBucket)
	return err
}

func TestRefusedBucketChangeCannotTakeEffectLater(t *testing.T) {
	for _, refusal := range []error{
		ErrBucketNotEmpty, ErrBucketAlreadyOwned, ErrBucketExists, ErrTooManyBuckets, ErrInvalidBucketName,
	} {
		for name, scenario := range map[string]struct {
			replies       []error
			expectedError error
		}{
			"answered attempt":      {[]error{refusal}, refusal},
			"expired attempt":       {[]error{ErrUnavailable, refusal, refusal}, refusal},
			"applied attempt":       {[]error{ErrUnavailable, refusal, nil}, nil},
			"unanswered repetition": {[]error{ErrUnavailable, refusal, ErrUnavailable, refusal, refusal}, refusal},
			"denied repetition":     {[]error{ErrUnavailable, refusal, ErrUnauthenticated}, ErrUnavailable},
		} {
			t.Run(refusal.Error()+"/"+name, func(t *testing.T) {
				t.Parallel()
				cluster := startFakeCluster(t, 0)
				changes := &cluster.bucketChanges
				cluster.runLocked(func() {
					changes.timeStep = objectlimit.ApplyTimeout
					changes.replies = scenario.replies
				})
				err := requestBucketChange(newTestContext(t), cluster.newClient(t), refusal)
				if !errors.Is(err, scenario.expectedError) {
					t.Errorf("the change returned %v, expected %v", err, scenario.expectedError)
				}
				cluster.runLocked(func() {
					if errors.Is(err, refusal) && changes.lastReplyTime <= changes.unansweredDeadline {
						t.Errorf("the change was refused at %s, but an unanswered attempt can apply until %s",
							changes.lastReplyTime, changes.unansweredDeadline)
					}
				})
			})
		}
	}
}

func TestRefusedBucketChangeIsUnavailableWhileControlTimeIsStopped(t *testing.T) {
	cluster := startFakeCluster(t, 0)
	cluster.runLocked(func() {
		cluster.options.MetadataTimeout = time.Second
		cluster.bucketChanges.replies = []error{ErrUnavailable, ErrBucketNotEmpty}
	})
	err := cluster.newClient(t).DeleteBucket(newTestContext(t), testBucket)
	if !errors.Is(err, ErrUnavailable) || errors.Is(err, ErrBucketNotEmpty) {
		t.Errorf("DeleteBucket returned %v, expected only %v", err, ErrUnavailable)
	}
}

func TestRepetitionsOfARefusedBucketChangeShareOneTimeout(t *testing.T) {
	cluster := startFakeCluster(t, 0)
	cluster.runLocked(func() {
		cluster.options.MetadataTimeout = time.Second
		// Each repetition waits for one deadlinePollInterval, so the final success is 10 s away.
		cluster.bucketChanges.timeStep = objectlimit.ApplyTimeout
		cluster.bucketChanges.replies = append(slices.Repeat([]error{ErrUnavailable, ErrBucketNotEmpty}, 40), nil)
	})
	err := cluster.newClient(t).DeleteBucket(newTestContext(t), testBucket)
	if !errors.Is(err, ErrUnavailable) {
		t.Errorf("DeleteBucket returned %v, expected %v", err, ErrUnavailable)
	}
}

func TestGetObjectLockWaitsForTheEndOfAChange(t *testing.T) {
	cluster := startFakeCluster(t, 0)
	expected := ObjectLock{DefaultMode: Compliance, DefaultYears: 10}
	cluster.runLocked(func() {
		cluster.pendingLockCount = 2
		cluster.objectLock = requireValue(expected.toChange()).GetObjectLock()
	})
	if lock, err := cluster.newClient(t).GetObjectLock(newTestContext(t), testBucket); lock == nil || *lock != expected {
		t.Errorf("GetObjectLock returned %v and %v, expected %v", lock, err, expected)
	}
}
