package admin

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc"

	pb "github.com/nimbara/nimbara/proto/securitypb"

	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/proto/restorepb"
)

// callSecrets checks the feature version first, because a control leader of an earlier release lacks the service.
func callSecrets[Request, Response any](ctx context.Context, client *Client,
	method func(pb.SecretsClient, context.Context, Request, ...grpc.CallOption) (*Response, error), request Request,
) (*Response, error) {
	progress, err := callControl(ctx, client, restorepb.NewReconciliationClient,
		restorepb.ReconciliationClient.GetProgress, &restorepb.GetProgressRequest{})
	if err != nil {
		return nil, err
	}
	version := max(progress.FeatureVersion, feature.Minimum)
	if err := feature.Require("a rotation of the secrets", feature.Version4, version); err != nil {
		return nil, err
	}
	return callControl(ctx, client, pb.NewSecretsClient, method, request)
}

// InstalledSecrets describes the secrets in the files of one coordinator.
type InstalledSecrets struct {
	Name       string `json:"name"`
	Generation uint32 `json:"generation"`
	// Error is set if the coordinator has not answered.
	Error string `json:"error,omitempty"`
}

// SecretsStatus is the progress of a rotation of the master key and the certificate authority.
// securitypb.SecretsStatus describes the fields.
type SecretsStatus struct {
	ActiveGeneration uint32 `json:"active_generation"`
	// AreKeysReplaced holds if a rotation has been activated, and no key that the coordinators store or accept is of an earlier generation.
	AreKeysReplaced bool `json:"are_keys_replaced"`
	// IsRetired also requires that no known process accepts a coordinator of an earlier generation.
	IsRetired bool `json:"is_retired"`
	// HasPendingGeneration holds if a coordinator has secrets that are not active yet.
	HasPendingGeneration bool               `json:"has_pending_generation"`
	ActivationError      string             `json:"activation_error,omitempty"`
	Coordinators         []InstalledSecrets `json:"coordinators"`

	ShardCount             uint32   `json:"shard_count"`
	RewrappedShardCount    uint32   `json:"rewrapped_shard_count"`
	SegmentCount           uint64   `json:"segment_count"`
	RewrappedKeyCount      uint64   `json:"rewrapped_key_count"`
	DamagedKeyCount        uint64   `json:"damaged_key_count"`
	OutdatedAccessKeyCount uint64   `json:"outdated_access_key_count"`
	HasOutdatedOrderKey    bool     `json:"has_outdated_order_key"`
	HasOutdatedWebhook     bool     `json:"has_outdated_webhook"`
	OutdatedNodeCount      uint32   `json:"outdated_node_count"`
	EarlyReleasePeers      []string `json:"early_release_peers,omitempty"`
}

// GetSecretsStatus returns the progress of the last rotation.
func (client *Client) GetSecretsStatus(ctx context.Context) (SecretsStatus, error) {
	request := &pb.GetSecretsStatusRequest{}
	reply, err := callSecrets(ctx, client, pb.SecretsClient.GetSecretsStatus, request)
	if err != nil {
		return SecretsStatus{}, err
	}
	status := SecretsStatus{
		ActiveGeneration:       reply.ActiveGeneration,
		ShardCount:             reply.ShardCount,
		RewrappedShardCount:    reply.RewrappedShardCount,
		SegmentCount:           reply.SegmentCount,
		RewrappedKeyCount:      reply.RewrappedKeyCount,
		DamagedKeyCount:        reply.DamagedKeyCount,
		OutdatedAccessKeyCount: reply.OutdatedAccessKeyCount,
		HasOutdatedOrderKey:    reply.HasOutdatedOrderKey,
		HasOutdatedWebhook:     reply.HasOutdatedWebhook,
		OutdatedNodeCount:      reply.OutdatedNodeCount,
	}
	status.AreKeysReplaced = status.ActiveGeneration > 0 && status.RewrappedShardCount == status.ShardCount &&
		status.OutdatedAccessKeyCount == 0 && !status.HasOutdatedOrderKey && !status.HasOutdatedWebhook
	for _, installed := range reply.Coordinators {
		status.Coordinators = append(
			status.Coordinators, InstalledSecrets{installed.Name, installed.Generation, installed.Error},
		)
		status.EarlyReleasePeers = append(status.EarlyReleasePeers, installed.EarlyReleasePeers...)
		if installed.Generation > status.ActiveGeneration {
			status.HasPendingGeneration = true
			status.ActivationError = reply.ActivationError
		}
	}
	status.EarlyReleasePeers = slices.Compact(slices.Sorted(slices.Values(status.EarlyReleasePeers)))
	status.IsRetired = status.AreKeysReplaced && status.OutdatedNodeCount == 0 && len(status.EarlyReleasePeers) == 0
	return status, nil
}

// ActivationOptions configures ActivateSecrets.
type ActivationOptions struct {
	// Grace is that of RotateOrderKey. It also applies to tickets.
	Grace time.Duration
	// DisconnectsOutdated allows an activation that cuts off connected workers, gateways, admins or viewers.
	DisconnectsOutdated bool
}

// ActivateSecrets activates the newest secrets in the coordinators' files, and returns their generation.
func (client *Client) ActivateSecrets(ctx context.Context, options ActivationOptions) (uint32, error) {
	request := &pb.ActivateSecretsRequest{Grace: int64(options.Grace), DisconnectsOutdated: options.DisconnectsOutdated}
	reply, err := callSecrets(ctx, client, pb.SecretsClient.ActivateSecrets, request)
	return reply.GetGeneration(), err
}

// OutdatedKey is a valid access key whose secret is derived from an earlier master key.
type OutdatedKey struct {
	AccessKey string `json:"access_key"`
	Account   string `json:"account"`
}

// ListOutdatedKeys returns the keys in order of their IDs.
func (client *Client) ListOutdatedKeys(ctx context.Context) ([]OutdatedKey, error) {
	keys := []OutdatedKey{}
	request := &pb.ListOutdatedKeysRequest{}
	for {
		page, err := callSecrets(ctx, client, pb.SecretsClient.ListOutdatedKeys, request)
		if err != nil || len(page.Keys) == 0 {
			return keys, err
		}
		for _, key := range page.Keys {
			keys = append(keys, OutdatedKey{AccessKey: key.Id, Account: key.AccountName})
			request.AfterId = key.Id
		}
	}
}

// RevokeOutdatedKeys revokes every key of ListOutdatedKeys.
func (client *Client) RevokeOutdatedKeys(ctx context.Context) error {
	request := &pb.RevokeOutdatedKeysRequest{}
	_, err := callSecrets(ctx, client, pb.SecretsClient.RevokeOutdatedKeys, request)
	return err
}
