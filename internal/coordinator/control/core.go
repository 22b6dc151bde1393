package control

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/controlpb"
)

// RequestRetention is the control time for which the result of a command with a
// request ID is kept. Callers must stop retrying earlier.
const RequestRetention = time.Hour

// ProposeCore replicates a command of the core module. The result is the alias,
// account ID or bucket ID that the command concerned, or 0.
func ProposeCore(ctx context.Context, group replication.Group, command *controlpb.Command) (uint64, error) {
	if err := checkSettings(command, group.GetFeatureVersion()); err != nil {
		return 0, cmp.Or(group.CheckLeader(), err)
	}
	result, err := Propose(ctx, group, TagCore, command)
	id, _ := result.(uint64)
	return id, err
}

// checkSettings returns an error if command sets a name or a value that featureVersion lacks.
func checkSettings(command *controlpb.Command, featureVersion uint32) error {
	overrides := command.GetOperator().GetSetSettings().GetOverrides()
	if err := settings.CheckOverrides(overrides, featureVersion); err != nil {
		return newInvalidArgument("%v", err)
	}
	return nil
}

// coreModule executes controlpb.Command and deduplicates it by request ID.
type coreModule struct {
	state *State
	// expiryQueue has the elements of State.requestResults, oldest first.
	expiryQueue []*controlpb.RequestResult
}

func (core *coreModule) Load(store kv.Reader) error {
	if err := core.state.requestResults.load(store); err != nil {
		return err
	}
	core.expiryQueue = core.state.requestResults.listAll()
	slices.SortFunc(core.expiryQueue, func(left, right *controlpb.RequestResult) int {
		return cmp.Compare(left.AppliedAt, right.AppliedAt)
	})
	return core.state.loadRecords(store)
}

func (core *coreModule) Apply(change *Change, command *controlpb.Command) (any, error) {
	// A Version1 program proposes any setting, and executeOnce rejects an invalid one.
	if change.FeatureVersion > feature.Version1 {
		if err := checkSettings(command, change.FeatureVersion); err != nil {
			return nil, err
		}
	}
	for len(core.expiryQueue) > 0 && change.Time.Sub(clustertime.Time(core.expiryQueue[0].AppliedAt)) > RequestRetention {
		core.state.requestResults.remove(change.Store, core.expiryQueue[0])
		core.expiryQueue = core.expiryQueue[1:]
	}
	value, rejection := core.executeOnce(change, command)
	if rejection != nil {
		return rejection, nil //nolint:nilerr // A rejection is the entry's result, not a failure of the store.
	}
	return value, nil
}

// executeCommand changes nothing if it returns an error.
func (change *Change) executeCommand(command *controlpb.Command) (uint64, error) {
	switch operation := command.Operation.(type) {
	case *controlpb.Command_Operator:
		return change.executeOperatorCommand(operation.Operator)
	case *controlpb.Command_JoinNode:
		return change.joinNode(operation.JoinNode)
	case *controlpb.Command_ChangeNodeAddress:
		return 0, change.changeNodeAddress(operation.ChangeNodeAddress)
	case *controlpb.Command_UpdateLiveness:
		change.updateLiveness(operation.UpdateLiveness)
		return 0, nil
	case *controlpb.Command_RaiseStoreCounters:
		change.raiseStoreCounters(operation.RaiseStoreCounters)
		return 0, nil
	case *controlpb.Command_SetNodeProfiles:
		change.setNodeProfiles(operation.SetNodeProfiles)
		return 0, nil
	case *controlpb.Command_RecordWallTime:
		change.recordWallTime(operation.RecordWallTime)
		return 0, nil
	case *controlpb.Command_RequestExit:
		return 0, change.requestExit(operation.RequestExit)
	case *controlpb.Command_MarkExited:
		return 0, change.markExited(operation.MarkExited)
	case *controlpb.Command_PurgeAccount:
		change.purgeAccountIfDue(operation.PurgeAccount)
		return 0, nil
	case *controlpb.Command_ChangeCustomerKey:
		return 0, change.changeCustomerKey(operation.ChangeCustomerKey)
	case *controlpb.Command_CreateBucket:
		return change.createBucket(operation.CreateBucket)
	case *controlpb.Command_AdvanceBucketDeletion:
		return 0, change.advanceBucketDeletion(operation.AdvanceBucketDeletion)
	case *controlpb.Command_ConfigureBucket:
		return 0, change.configureBucket(operation.ConfigureBucket)
	case *controlpb.Command_ConfirmBucketConfiguration:
		change.confirmBucketConfiguration(operation.ConfirmBucketConfiguration)
		return 0, nil
	case *controlpb.Command_AdoptBucketConfiguration:
		change.adoptBucketConfiguration(operation.AdoptBucketConfiguration)
		return 0, nil
	default:
		return 0, newInvalidArgument("control command has no known operation")
	}
}

func (change *Change) executeOperatorCommand(command *controlpb.OperatorCommand) (uint64, error) {
	switch operation := command.Operation.(type) {
	case *controlpb.OperatorCommand_CreateAccount:
		return change.createAccount(operation.CreateAccount)
	case *controlpb.OperatorCommand_UpdateAccount:
		return change.updateAccount(operation.UpdateAccount)
	case *controlpb.OperatorCommand_DeleteAccount:
		return change.deleteAccount(operation.DeleteAccount)
	case *controlpb.OperatorCommand_UndeleteAccount:
		return change.undeleteAccount(operation.UndeleteAccount)
	case *controlpb.OperatorCommand_CreateKey:
		return change.createKey(operation.CreateKey)
	case *controlpb.OperatorCommand_RotateKey:
		return change.rotateKey(operation.RotateKey)
	case *controlpb.OperatorCommand_RevokeKey:
		return change.revokeKey(operation.RevokeKey)
	case *controlpb.OperatorCommand_CreateJoinToken:
		return 0, change.createJoinToken(operation.CreateJoinToken)
	case *controlpb.OperatorCommand_RevokeJoinToken:
		return 0, change.revokeJoinToken(operation.RevokeJoinToken)
	case *controlpb.OperatorCommand_RotateNodeKey:
		return 0, change.rotateNodeKey(operation.RotateNodeKey)
	default:
		return 0, change.ReviseFleet(command.Precondition, func() error { return change.executeFleetCommand(command) })
	}
}

func (change *Change) setSettings(overrides map[string]string) error {
	values, err := change.settings.WithOverrides(overrides)
	if err != nil {
		return newInvalidArgument("%v", err)
	}
	for _, registered := range change.state.modules {
		if validator, validates := registered.module.(SettingsValidator); validates {
			if err := validator.ValidateSettings(values); err != nil {
				return err
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(overrides)) {
		change.state.overrides.put(change.Store, &controlpb.SettingOverride{Name: name, Value: overrides[name]})
	}
	change.settings = values
	change.settingsChanged = true
	change.shortenKeyDistribution()
	if _, found := overrides[settings.NodeMinimumVersion.GetName()]; found {
		for _, node := range change.state.ListNodes() {
			change.updateProfileFacts(node)
		}
	}
	return nil
}

func newInvalidArgument(format string, arguments ...any) error {
	return fmt.Errorf("%s: %w", fmt.Sprintf(format, arguments...), rpcerror.ErrInvalidArgument)
}
