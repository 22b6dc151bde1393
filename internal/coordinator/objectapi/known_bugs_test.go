package objectapi

import (
	"context"
	"errors"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coordinator/controlapi"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

// permissionlessAuthorizer grants only the access that needs no permission.
type permissionlessAuthorizer struct{ *fixture }

func (authorizer permissionlessAuthorizer) AuthorizeBucket(
	ctx context.Context, bucket ids.BucketID, access controlapi.Access,
) (controlapi.Identity, error) {
	if access != controlapi.AccessDescription {
		return controlapi.Identity{}, rpcerror.ErrPermissionDenied
	}
	return authorizer.fixture.AuthorizeBucket(ctx, bucket, access)
}

func TestListingThePartsOfAnUploadNeedsAPermission(t *testing.T) {
	f := newFixture(t, 0)
	upload, err := f.CreateUpload(t.Context(), &metadatapb.CreateUploadRequest{BucketId: 1, Key: "key", Ticket: f.beginMutation()})
	f.expectError(err, nil)
	f.config.Authorizer = permissionlessAuthorizer{f}
	_, err = f.ListUploads(t.Context(), &metadatapb.ListUploadsRequest{BucketId: 1})
	f.expectError(err, rpcerror.ErrPermissionDenied)

	bug := testcheck.KnownBug{Name: "rotation-7", ExpectedError: errors.New("a key without permissions lists the parts")}
	testcheck.ExpectFailure(t, bug, func() error {
		switch _, err := f.ListParts(t.Context(), &metadatapb.ListPartsRequest{BucketId: 1, Key: "key", UploadId: upload.GetUploadId()}); {
		case err == nil:
			return bug.ExpectedError
		case errors.Is(err, rpcerror.ErrPermissionDenied):
			return nil
		default:
			return err
		}
	})
}
