package security

import (
	"context"
	"fmt"
	"time"

	"github.com/nimbara/nimbara/internal/auth/peerauth"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	pb "github.com/nimbara/nimbara/proto/securitypb"
)

// unlockPropagationTimeout bounds the wait for the followers, some of which an override has excluded.
const unlockPropagationTimeout = 2 * time.Second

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
	// The caller checks that the discarded history can answer no customer, and earlier releases check less.
	if version := feature.GetCallerVersion(ctx); version < feature.Version5 {
		return nil, fmt.Errorf("this program has feature version %d, and an unlock needs %d; upgrade it: %w",
			version, feature.Version5, rpcerror.ErrPermissionDenied)
	}
	command := &pb.Command{Operation: &pb.Command_UnlockAccess{UnlockAccess: request}}
	if err := service.proposeCommand(ctx, command); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, unlockPropagationTimeout)
	defer cancel()
	_, _ = service.WaitForAllCoordinators(ctx) // One that lags only refuses requests for longer.
	return &pb.AccessLockResponse{}, nil
}

// GetAccessLock implements securitypb.SecurityServer.
func (service *Service) GetAccessLock(ctx context.Context, _ *pb.GetAccessLockRequest) (*pb.AccessLockResponse, error) {
	err := service.confirmLeadership(ctx)
	return &pb.AccessLockResponse{Lock: service.State.GetAccessLock()}, err
}
