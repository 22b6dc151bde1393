package security

import (
	"context"

	"github.com/nimbara/nimbara/internal/auth/peerauth"
	pb "github.com/nimbara/nimbara/proto/securitypb"
)

// LockAccess implements securitypb.SecurityServer.
func (service *Service) LockAccess(ctx context.Context, request *pb.AccessLock) (*pb.AccessLockResponse, error) {
	request.AdminName = peerauth.GetPeer(ctx).Name
	err := service.proposeCommand(ctx, &pb.Command{Operation: &pb.Command_LockAccess{LockAccess: request}})
	return &pb.AccessLockResponse{Lock: service.State.GetAccessLock()}, err
}

// UnlockAccess implements securitypb.SecurityServer.
func (service *Service) UnlockAccess(
	ctx context.Context, request *pb.UnlockAccessRequest,
) (*pb.AccessLockResponse, error) {
	err := service.proposeCommand(ctx, &pb.Command{Operation: &pb.Command_UnlockAccess{UnlockAccess: request}})
	return &pb.AccessLockResponse{}, err
}

// GetAccessLock implements securitypb.SecurityServer.
func (service *Service) GetAccessLock(ctx context.Context, _ *pb.GetAccessLockRequest) (*pb.AccessLockResponse, error) {
	err := service.confirmLeadership(ctx)
	return &pb.AccessLockResponse{Lock: service.State.GetAccessLock()}, err
}
