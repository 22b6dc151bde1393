package controlapi_test

import (
	"errors"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coordinator/control/controltest"
	"github.com/nimbara/nimbara/internal/coordinator/controlapi"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
)

func TestWritesNeedTheHeartbeatsOfTheFleet(t *testing.T) {
	f := newFixture(t, controltest.Options{})
	f.allowLoopbackNodes("1s")
	key := f.createCustomer("owner")
	bucket := f.createBucket(key, "photos", nil)
	node, listener := f.joinNode()
	authorizeWrite := func(coordinator controltest.Coordinator) error {
		authorizer := coordinator.Server.GetAuthorizer()
		_, err := authorizer.AuthorizeBucket(f.newContext(key), ids.BucketID(bucket), controlapi.AccessWrite)
		return err
	}
	testcheck.WaitUntil(t, "both coordinators refuse writes", func() bool {
		return errors.Is(authorizeWrite(f.Leader), rpcerror.ErrUnavailable) &&
			errors.Is(authorizeWrite(f.Follower), rpcerror.ErrUnavailable)
	})
	f.createBucket(key, "logs", rpcerror.ErrUnavailable)
	f.expectAccess(key, bucket, controlapi.AccessRead, nil)

	testcheck.WaitUntil(t, "heartbeats allow writes again", func() bool {
		_, err := node.sendHeartbeat(t, listener, 1)
		return errors.Join(err, authorizeWrite(f.Leader), authorizeWrite(f.Follower)) == nil
	})
}
