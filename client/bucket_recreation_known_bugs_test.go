package client

import (
	"bytes"
	"errors"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	pb "github.com/nimbara/nimbara/proto/metadatapb"
)

func TestPutThatOverlapsTheRecreationOfItsBucketIsNoOutage(t *testing.T) {
	cluster := startFakeCluster(t, 40)
	cluster.runLocked(func() {
		cluster.admitRequest = func(request any) error {
			if _, isCommit := request.(*pb.CommitObjectRequest); !isCommit {
				return nil
			}
			cluster.bucketID++
			return ErrBucketNotFound
		}
	})
	testcheck.ExpectFailure(t, testcheck.KnownBug{Name: "K44", ExpectedError: ErrUnavailable}, func() error {
		_, err := cluster.newClient(t).Put(newTestContext(t), testBucket, "key", bytes.NewReader([]byte{1}), 1, PutOptions{})
		if errors.Is(err, ErrBucketNotFound) {
			return nil
		}
		return err
	})
}
