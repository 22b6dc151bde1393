package client

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/nimbara/nimbara/internal/model/objecterror"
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
