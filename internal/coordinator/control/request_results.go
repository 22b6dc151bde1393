package control

import (
	"bytes"
	"cmp"
	"fmt"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/proto/controlpb"
)

// executeOnce returns the stored result of a repeated request. A command with a request digest
// stores its rejection too: a retry could otherwise succeed in a later state, and act on an
// account that its caller never meant.
func (core *coreModule) executeOnce(change *Change, command *controlpb.Command) (uint64, error) {
	if earlier := core.state.GetRequestResult(command.RequestId); earlier != nil {
		return repeatResult(earlier, command)
	}
	if err := checkSettings(command, change.FeatureVersion); err != nil {
		return 0, err
	}
	value, err := change.executeCommand(command)
	hasDigest := len(command.RequestDigest) > 0
	if command.RequestId == "" || err != nil && !hasDigest {
		return value, err
	}
	result := &controlpb.RequestResult{Value: value}
	if err != nil {
		result.RejectionReason = rpcerror.GetReason(err)
	} else if keyChange := command.GetChangeCustomerKey(); keyChange != nil {
		result.Key = core.state.GetKey(GetNewKeyID(keyChange.Operation))
	} else if hasDigest {
		result = core.state.DescribeResult(command.GetOperator(), value)
	}
	result.RequestId = command.RequestId
	result.RequestDigest = command.RequestDigest
	result.AppliedAt = int64(change.Time)
	core.state.requestResults.put(change.Store, result)
	core.expiryQueue = append(core.expiryQueue, result)
	return value, err
}

func repeatResult(earlier *controlpb.RequestResult, command *controlpb.Command) (uint64, error) {
	switch {
	case len(earlier.RequestDigest) > 0 && !bytes.Equal(earlier.RequestDigest, command.RequestDigest):
		return 0, newInvalidArgument("request_id was used by another caller or for another command")
	case earlier.RejectionReason != "":
		rejection := rpcerror.FindSentinel(earlier.RejectionReason)
		return 0, fmt.Errorf("the first request with this request_id was refused: %w", rejection)
	default:
		return earlier.Value, nil
	}
}

// GetRequestResult returns the stored result of requestID, or nil.
func (state *State) GetRequestResult(requestID string) *controlpb.RequestResult {
	return state.requestResults.get(requestID)
}

// DescribeResult returns the current records that concern command, which succeeded with value.
func (state *State) DescribeResult(command *controlpb.OperatorCommand, value uint64) *controlpb.RequestResult {
	return &controlpb.RequestResult{
		Value:     value,
		Account:   state.GetAccount(ids.AccountID(value)),
		Key:       state.GetKey(GetNewKeyID(command)),
		JoinToken: state.GetJoinToken(command.GetCreateJoinToken().GetDigest()),
	}
}

// KeyCommand is a *controlpb.OperatorCommand or a *controlpb.KeyOperation.
type KeyCommand interface {
	GetCreateKey() *controlpb.CreateKey
	GetRotateKey() *controlpb.RotateKey
	GetRevokeKey() *controlpb.RevokeKey
}

// GetNewKeyID returns the ID of the access key that command creates, or an empty string.
func GetNewKeyID(command KeyCommand) string {
	return cmp.Or(command.GetCreateKey().GetId(), command.GetRotateKey().GetNewId())
}
