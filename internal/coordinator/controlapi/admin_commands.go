package controlapi

import (
	"context"
	"crypto/sha256"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/auth/peerauth"
	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/proto/adminpb"
	"github.com/nimbara/nimbara/proto/controlpb"
)

const requestIDSize = 16

// scopeRequestID prefixes a client's request ID with its account, or with 0 for the
// operator, so that no client can read or occupy the results of another.
func scopeRequestID(account uint64, requestID []byte) (string, error) {
	if len(requestID) != requestIDSize {
		return "", fmt.Errorf("request_id has %d bytes, expected %d: %w",
			len(requestID), requestIDSize, rpcerror.ErrInvalidArgument)
	}
	return fmt.Sprintf("%d/%x", account, requestID), nil
}

func (service adminService) ExecuteCommand(
	ctx context.Context, request *adminpb.ExecuteCommandRequest,
) (*adminpb.ExecuteCommandResponse, error) {
	command, err := service.newCommand(peerauth.GetPeer(ctx).Name, request)
	if err != nil {
		return nil, err
	}
	value, err := service.proposeDatedCommand(ctx, command)
	if err != nil {
		return nil, err
	}
	result := service.replica.state.GetRequestResult(command.RequestId)
	if len(result.GetRequestDigest()) == 0 {
		result = service.replica.state.DescribeResult(request.Command, value)
	}
	if revokesAccess(request.Command) {
		if _, err := service.WaitForAllCoordinators(ctx); err != nil {
			return nil, err
		}
	}
	response := &adminpb.ExecuteCommandResponse{
		Account:   service.convertAccountTimes(result.Account),
		JoinToken: service.convertTokenTimes(result.JoinToken),
		Key:       service.convertKeyTimes(result.Key),
	}
	if response.Key != nil {
		response.SecretKey = service.authorizer.getSecret(response.Key)
	}
	return response, nil
}

func (service adminService) newCommand(
	callerName string, request *adminpb.ExecuteCommandRequest,
) (*controlpb.Command, error) {
	requestID, err := scopeRequestID(0, request.RequestId)
	if err != nil {
		return nil, err
	}
	if keyID := control.GetNewKeyID(request.Command); keyID != "" {
		// Otherwise any stored result without a digest would return the secret of an existing key.
		requestID += "/" + keyID
	}
	command := &controlpb.Command{
		RequestId: requestID, Operation: &controlpb.Command_Operator{Operator: request.Command},
	}
	encoding := proto.MarshalOptions{Deterministic: true}
	identity, err := encoding.MarshalAppend([]byte(callerName+"\x00"), request.Command)
	if err != nil {
		return nil, fmt.Errorf("encode the command of admin %q: %w", callerName, err)
	}
	digest := sha256.Sum256(identity)
	command.RequestDigest = digest[:]
	return command, nil
}
