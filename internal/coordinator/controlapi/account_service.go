package controlapi

import (
	"context"
	"crypto/sha256"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/accesskey"
	"github.com/nimbara/nimbara/internal/model/controlerror"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/proto/controlpb"
)

// maxKeyOperationSize holds a prefix and control.MaxBucketsPerKey bucket names.
const maxKeyOperationSize = 16 << 10

// These limits bound the control log entries, and the reads of all keys, that one account causes.
var (
	keyChangeLimit   = rateLimit{perSecond: 10, burst: 100}
	accountReadLimit = rateLimit{perSecond: 20, burst: 100}
	// keyReadLimit applies beyond accountReadLimit, which a leaked key can use up. control.MaxCustomerKeys keys
	// together double that rate.
	keyReadLimit = rateLimit{perSecond: 0.02, burst: 3}
)

// keyChangeSource selects the token bucket of a change. A revocation that will take effect has the bucket of its
// target, which no other change can empty. Creations bound the rate of such revocations.
type keyChangeSource struct {
	accountID uint64
	revokedID string
}

type accountService struct {
	controlpb.UnimplementedAccountsServer
	*Server
	changeRates  keyedLimiter[keyChangeSource]
	readRates    keyedLimiter[uint64]
	keyReadRates keyedLimiter[string]
}

func (service *accountService) ChangeKey(
	ctx context.Context, request *controlpb.ChangeKeyRequest,
) (*controlpb.ChangeKeyResponse, error) {
	identity, err := service.authenticateCaller(ctx)
	if err != nil {
		return nil, err
	}
	if err := service.admitKeyChange(identity, request.Operation); err != nil {
		return nil, err
	}
	command, err := newKeyCommand(identity, request)
	if err != nil {
		return nil, err
	}
	_, err = service.proposeDatedCommand(ctx, command)
	newKey := service.replica.state.GetRequestResult(command.RequestId).GetKey()
	service.logKeyChange(ctx, identity, request.Operation, newKey, err)
	if err != nil {
		return nil, err
	}
	if revokesKey(request.Operation) {
		if _, err := service.WaitForAllCoordinators(ctx); err != nil {
			return nil, err
		}
	}
	if newKey == nil {
		return &controlpb.ChangeKeyResponse{}, nil
	}
	return &controlpb.ChangeKeyResponse{
		Key: service.convertKeyTimes(newKey), SecretKey: service.authorizer.getSecret(newKey),
	}, nil
}

func (service *accountService) authenticateCaller(ctx context.Context) (Identity, error) {
	if err := service.replica.readAtLeader(ctx); err != nil {
		return Identity{}, err
	}
	return service.authorizer.authorize(ctx, AccessAccount, func(Identity) error { return nil })
}

// admitKeyChange only keeps useless entries out of the log. Apply authorizes the change.
func (service *accountService) admitKeyChange(identity Identity, operation *controlpb.KeyOperation) error {
	if err := identity.CheckPermission(controlpb.Permission_PERMISSION_MANAGE_KEYS); err != nil {
		return err
	}
	if size := proto.Size(operation); size > maxKeyOperationSize {
		return fmt.Errorf("key change has %d bytes, expected at most %d: %w",
			size, maxKeyOperationSize, rpcerror.ErrInvalidArgument)
	}
	source := keyChangeSource{accountID: identity.Account.Id}
	if revocation := operation.GetRevokeKey(); revocation == nil {
		if err := service.CheckFleetLease(); err != nil {
			return err
		}
	} else if service.isRevocationEffective(identity.Key, revocation.Id) {
		source.revokedID = revocation.Id
	}
	if !service.changeRates.takeToken(source, keyChangeLimit) {
		return fmt.Errorf("an account may change %v keys a second: %w", keyChangeLimit.perSecond, controlerror.ErrRateLimited)
	}
	return nil
}

func (service *accountService) isRevocationEffective(caller *controlpb.AccessKey, id string) bool {
	if control.CheckKeyManager(caller) != nil {
		return false
	}
	group := service.replica.group
	keys, err := service.replica.state.ListKeysRevokedBy(caller, id, group.GetTime(), group.GetFeatureVersion())
	return err == nil && len(keys) > 0
}

// newKeyCommand replaces the ID of a new key. A secret is derived from its ID, so a caller that could choose one
// could learn the secret of a key that a restore has lost.
func newKeyCommand(identity Identity, request *controlpb.ChangeKeyRequest) (*controlpb.Command, error) {
	requestID, err := scopeRequestID(identity.Account.Id, request.RequestId)
	if err != nil {
		return nil, err
	}
	encoded, err := proto.MarshalOptions{Deterministic: true}.Marshal(request.Operation)
	if err != nil {
		return nil, fmt.Errorf("encode the key change of %s: %w", identity.Key.Id, err)
	}
	digest := sha256.Sum256(encoded)
	operation := proto.CloneOf(request.Operation)
	if creation := operation.GetCreateKey(); creation != nil {
		creation.Id = accesskey.GenerateID()
	}
	if rotation := operation.GetRotateKey(); rotation != nil {
		rotation.NewId = accesskey.GenerateID()
		if rotation.OldId == identity.Key.Id {
			rotation.NewId = accesskey.GenerateSuccessorID(rotation.OldId)
		}
	}
	return &controlpb.Command{
		// With the key's ID, no other key of the account can fetch the result, which gives a secret.
		RequestId: requestID + "/" + identity.Key.Id, RequestDigest: digest[:],
		Operation: &controlpb.Command_ChangeCustomerKey{
			ChangeCustomerKey: &controlpb.ChangeCustomerKey{CallerId: identity.Key.Id, Operation: operation},
		},
	}, nil
}

func (service *accountService) logKeyChange(
	ctx context.Context, identity Identity, operation *controlpb.KeyOperation, newKey *controlpb.AccessKey, err error,
) {
	// A target is logged only if it exists, because a caller may have passed a secret instead of an ID.
	getTargetID := func(id string) string { return service.replica.state.GetKey(id).GetId() }
	logger := service.config.Logger
	switch {
	case operation.GetRotateKey() != nil:
		LogCustomerChange(ctx, logger, identity, "RotateKey", err,
			"target_key_id", getTargetID(operation.GetRotateKey().OldId), "new_key_id", newKey.GetId())
	case operation.GetRevokeKey() != nil:
		LogCustomerChange(ctx, logger, identity, "RevokeKey", err,
			"target_key_id", getTargetID(operation.GetRevokeKey().Id))
	default:
		LogCustomerChange(ctx, logger, identity, "CreateKey", err, "new_key_id", newKey.GetId())
	}
}

// authenticateReader returns a caller that has permission.
func (service *accountService) authenticateReader(ctx context.Context, permission controlpb.Permission) (Identity, error) {
	identity, err := service.authenticateCaller(ctx)
	if err == nil {
		err = identity.CheckPermission(permission)
	}
	if err == nil && !service.readRates.takeToken(identity.Account.Id, accountReadLimit) &&
		!service.keyReadRates.takeToken(identity.Key.Id, keyReadLimit) {
		err = fmt.Errorf("an account may read its keys and usage %v times a second: %w",
			accountReadLimit.perSecond, controlerror.ErrRateLimited)
	}
	return identity, err
}

func (service *accountService) ListKeys(ctx context.Context, _ *controlpb.ListKeysRequest,
) (*controlpb.ListKeysResponse, error) {
	identity, err := service.authenticateReader(ctx, controlpb.Permission_PERMISSION_MANAGE_KEYS)
	if err != nil {
		return nil, err
	}
	if err := control.CheckKeyManager(identity.Key); err != nil {
		return nil, err
	}
	state := service.replica.state
	response := &controlpb.ListKeysResponse{UnixNanos: state.ToWallTime(int64(service.replica.group.GetTime()))}
	for _, key := range state.ListManagedKeys(identity.Key, service.replica.group.GetFeatureVersion()) {
		response.Keys = append(response.Keys, service.convertKeyTimes(key))
	}
	return response, nil
}

func (service *accountService) GetUsage(ctx context.Context, _ *controlpb.GetUsageRequest,
) (*controlpb.GetUsageResponse, error) {
	identity, err := service.authenticateReader(ctx, controlpb.Permission_PERMISSION_USAGE)
	if err != nil {
		return nil, err
	}
	response := &controlpb.GetUsageResponse{Account: service.convertAccountTimes(identity.Account)}
	if service.ListCharges != nil {
		response.Charges, err = service.ListCharges(ctx, ids.AccountID(identity.Account.Id))
	}
	return response, err
}
