package controlapi

import (
	"context"

	"github.com/nimbara/nimbara/proto/controlpb"
)

type credentialService struct {
	controlpb.UnimplementedCredentialsServer
	*Server
}

func (service credentialService) GetCredential(
	ctx context.Context, request *controlpb.GetCredentialRequest,
) (*controlpb.GetCredentialResponse, error) {
	var identity Identity
	err := service.authorizer.confirmCredential(ctx, func() (err error) {
		identity, err = service.authorizer.findIdentity(request.AccessKey)
		return err
	})
	if err != nil {
		return nil, err
	}
	return &controlpb.GetCredentialResponse{
		SecretKey:        service.authorizer.getSecret(identity.Key),
		ReadOnly:         identity.Key.ReadOnly,
		BucketNames:      identity.Key.BucketNames,
		AccountId:        identity.Account.Id,
		AccountName:      identity.Account.Name,
		AccountSuspended: identity.Account.Suspended,
		WallUnixNanos:    service.replica.group.GetWallTime().UnixNano(),

		LacksConfigurePermission: !identity.Key.HasPermission(controlpb.Permission_PERMISSION_CONFIGURE),
	}, nil
}
