package secrets

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/nimbara/nimbara/internal/coordinator/metadata"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/repairpb"
	pb "github.com/nimbara/nimbara/proto/securitypb"
)

// keyPageSize keeps a reply below 2 MiB.
const keyPageSize = 10_000

// GetRewrapProgress implements securitypb.SecretsPeerServer.
func (service *Service) GetRewrapProgress(
	ctx context.Context, request *pb.GetRewrapProgressRequest,
) (*pb.RewrapProgress, error) {
	group, err := replication.GetShardGroup(service.Groups, request.Shard)
	if err != nil {
		return nil, err
	}
	progress := &pb.RewrapProgress{}
	err = group.Read(ctx, func(store kv.Reader, _ clustertime.Time) (err error) {
		progress.FeatureVersion = group.GetFeatureVersion()
		progress.Row, err = metadata.ReadRewrapRow(store, 0)
		return err
	})
	return progress, err
}

func (service *Service) fetchRewrapProgresses(ctx context.Context) ([]*pb.RewrapProgress, error) {
	progresses := make([]*pb.RewrapProgress, service.Groups.GetShardCount())
	var calls errgroup.Group
	for shard := range ids.ShardID(len(progresses)) {
		calls.Go(func() (err error) {
			progresses[shard], err = router.CallMethod(ctx, service.Peers, shard.Group(), pb.NewSecretsPeerClient,
				pb.SecretsPeerClient.GetRewrapProgress, &pb.GetRewrapProgressRequest{Shard: uint32(shard)})
			if err != nil {
				return fmt.Errorf("get the rewrap progress of shard %d: %w", shard, err)
			}
			return nil
		})
	}
	return progresses, calls.Wait()
}

// GetSecretsStatus implements securitypb.SecretsServer.
func (service *Service) GetSecretsStatus(ctx context.Context, _ *pb.GetSecretsStatusRequest) (*pb.SecretsStatus, error) {
	state, progresses, err := service.fetchActivationState(ctx)
	if err != nil {
		return nil, err
	}
	reports, err := service.FetchReports(ctx, &repairpb.GetShardReportRequest{})
	if err != nil {
		return nil, err
	}
	usage := service.MasterKeys.GetUsage()
	status := &pb.SecretsStatus{
		ActiveGeneration:       uint32(usage.Active),
		Coordinators:           state.installations,
		ShardCount:             uint32(len(progresses)),
		OutdatedAccessKeyCount: uint64(len(service.State.ListOutdatedKeys(service.getControlGroup().GetTime()))),
		HasOutdatedOrderKey:    usage.Oldest < usage.Active,
		HasOutdatedWebhook:     service.HasOutdatedWebhook(),
	}
	if err := state.checkActivation(); err != nil {
		status.ActivationError = err.Error()
	}
	for _, node := range service.State.ListNodes() {
		isOutdated := !fleet.Facts(node.Facts).IsFinal() && node.Profile.GetRequiredGeneration() < status.ActiveGeneration
		if isOutdated && service.getControlGroup().GetFeatureVersion() >= feature.Version5 {
			status.OutdatedNodeCount++
		}
	}
	for _, report := range reports {
		status.SegmentCount += report.SegmentCount
	}
	for _, progress := range progresses {
		if progress.Row.GetGeneration() < status.ActiveGeneration {
			continue
		}
		status.RewrappedKeyCount += progress.Row.GetRewrappedCount()
		status.DamagedKeyCount += progress.Row.GetDamagedCount()
		if progress.Row.GetIsComplete() {
			status.RewrappedShardCount++
		}
	}
	return status, nil
}

// ListOutdatedKeys implements securitypb.SecretsServer.
func (service *Service) ListOutdatedKeys(
	ctx context.Context, request *pb.ListOutdatedKeysRequest,
) (*pb.ListOutdatedKeysResponse, error) {
	if err := replication.ConfirmLeadership(ctx, service.getControlGroup()); err != nil {
		return nil, err
	}
	response := &pb.ListOutdatedKeysResponse{}
	for _, key := range service.State.ListOutdatedKeys(service.getControlGroup().GetTime()) {
		if key.Id > request.AfterId && len(response.Keys) < keyPageSize {
			account := service.State.GetAccount(ids.AccountID(key.AccountId))
			response.Keys = append(response.Keys, &pb.OutdatedKey{Id: key.Id, AccountName: account.GetName()})
		}
	}
	return response, nil
}
