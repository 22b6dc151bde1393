package client

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"testing"
	"testing/iotest"
	"time"

	"github.com/nimbara/nimbara/internal/model/objecterror"
	"github.com/nimbara/nimbara/internal/model/objectlimit"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	pb "github.com/nimbara/nimbara/proto/metadatapb"
)

func TestEachRenewalOfTheApplyDeadlineRepeatsTheCommitCheck(t *testing.T) {
	errAbandoned := errors.New("abandoned")
	for secondResult, expectedEvents := range map[error][]string{
		nil:          {"check", "commit", "renew", "check", "commit"},
		errAbandoned: {"check", "commit", "renew", "check"},
	} {
		cluster := startFakeCluster(t, 40)
		var events []string
		cluster.runLocked(func() {
			cluster.admitRequest = func(request any) error {
				switch request.(type) {
				case *pb.BeginMutationRequest:
					events = append(events, "renew")
				case *pb.CommitObjectRequest:
					events = append(events, "commit")
					if !slices.Contains(events, "renew") {
						return objecterror.ErrApplyDeadlineExceeded
					}
				}
				return nil
			}
		})
		ctx := WithCommitCheck(newTestContext(t), func() (err error) {
			cluster.runLocked(func() {
				if len(events) > 0 {
					err = secondResult
				}
				events = append(events, "check")
			})
			return err
		})
		_, err := cluster.newClient(t).Put(ctx, testBucket, "key", bytes.NewReader([]byte{1}), 1, PutOptions{})
		if !errors.Is(err, secondResult) || !slices.Equal(events, expectedEvents) {
			t.Errorf("Put returned %v after %v, expected %v after %v", err, events, secondResult, expectedEvents)
		}
	}
}

func TestRefusalAfterAnUnansweredAttemptIsUnavailable(t *testing.T) {
	for _, refusal := range []error{ErrResourceExhausted, ErrUnauthenticated, ErrAccountSuspended, ErrBucketNotFound} {
		cluster := startFakeCluster(t, 0)
		cluster.runLocked(func() {
			cluster.afterDelete = func() error {
				cluster.admitRequest = func(any) error { return refusal }
				return ErrUnavailable
			}
		})
		err := cluster.newClient(t).Delete(newTestContext(t), testBucket, "key", Conditions{})
		if !errors.Is(err, ErrUnavailable) || errors.Is(err, refusal) {
			t.Errorf("the applied Delete returned %v, expected only %v", err, ErrUnavailable)
		}
	}
}

func TestRefusalIsReportedIfNoAttemptHasAnEffect(t *testing.T) {
	for expected, replies := range map[error][2]error{
		ErrQuotaExceeded:    {rpcerror.WithRefusalScope(ErrUnavailable, rpcerror.AttemptRefused), ErrQuotaExceeded},
		ErrPermissionDenied: {ErrUnavailable, rpcerror.WithRefusalScope(ErrPermissionDenied, rpcerror.WriteRefused)},
	} {
		cluster := startFakeCluster(t, 0)
		commitCount := 0
		cluster.runLocked(func() {
			cluster.admitRequest = func(request any) error {
				if _, isCommit := request.(*pb.DeleteObjectsRequest); !isCommit {
					return nil
				}
				commitCount++
				return replies[min(commitCount-1, 1)]
			}
		})
		err := cluster.newClient(t).Delete(newTestContext(t), testBucket, "key", Conditions{})
		if !errors.Is(err, expected) || errors.Is(err, ErrUnavailable) {
			t.Errorf("Delete returned %v, expected only %v", err, expected)
		}
	}
}

func TestErrorsOfTheCallerAreNeitherRetriedNorReplaced(t *testing.T) {
	client := startFakeCluster(t, 0).newClient(t)
	for _, failure := range []error{context.Canceled, context.DeadlineExceeded, ErrUnavailable, ErrBucketNotFound} {
		checkResult := failure
		ctx := WithCommitCheck(newTestContext(t), func() error {
			defer func() { checkResult = nil }()
			return checkResult
		})
		for _, body := range []io.Reader{iotest.ErrReader(failure), bytes.NewReader(nil)} {
			if _, err := client.Put(ctx, testBucket, "key", body, 0, PutOptions{}); !errors.Is(err, failure) {
				t.Errorf("Put of a %T returned %v, expected %v", body, err, failure)
			}
		}
	}
}

func TestDistantWriteOutlastsTheRefusalsOfAContendedKey(t *testing.T) {
	const roundTrip = 4 * time.Second
	for refusalCount, expected := range map[int]error{objectlimit.MaxOrderRefusals: nil, 1000: ErrUnavailable} {
		runInVirtualTime(t, 0, func(t *testing.T, cluster *fakeCluster) {
			client := cluster.newClient(t)
			commitCount := 0
			link := sharedLink{cluster: cluster}
			cluster.runLocked(func() {
				cluster.admitRequest = func(request any) error {
					_, isBegin := request.(*pb.BeginMutationRequest)
					_, isCommit := request.(*pb.CommitObjectRequest)
					if !isBegin && !isCommit {
						return nil
					}
					if err := link.transmitCall(t.Context(), roundTrip); err != nil || isBegin {
						return err
					}
					commitCount++
					if commitCount <= refusalCount {
						return objecterror.ErrApplyDeadlineExceeded
					}
					return nil
				}
			})
			startedAt := time.Now()
			_, err := client.Put(t.Context(), testBucket, "key", bytes.NewReader(nil), 0, PutOptions{})
			maxDuration := (objectlimit.MaxOrderRefusals + 1) * client.shared.options.MetadataTimeout
			if duration := time.Since(startedAt); !errors.Is(err, expected) || duration > maxDuration {
				t.Errorf("with %d refusals, Put returned %v after %s, expected %v within %s", refusalCount, err, duration, expected, maxDuration)
			}
		})
	}
}
