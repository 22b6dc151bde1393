package audit

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/coordinator/audit/sample"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/reputation"
	"github.com/nimbara/nimbara/proto/auditpb"
)

const (
	maxSampleStepInterval = time.Second
	// maxSamplesPerStep bounds what one step adds to the control group's log to 2.4 MB.
	maxSamplesPerStep = 32
)

// runSamples calls advanceSamples until ctx ends.
func (service *Service) runSamples(ctx context.Context) {
	for {
		policy, _ := service.getPolicy()
		if poll.SleepFor(ctx, min(policy.EscalatedInterval, maxSampleStepInterval)) != nil {
			return
		}
		if err := service.advanceSamples(ctx); err != nil && ctx.Err() == nil {
			service.config.Logger.Warn("verdicts are delayed", "error", err)
		}
	}
}

// advanceSamples proposes the steps of each reputation.Sample that no answer of a node causes. Verdicts, and
// with them the ends of exits, wait for feature.Version4.
func (service *Service) advanceSamples(ctx context.Context) error {
	policy, _ := service.getPolicy()
	if policy.FeatureVersion < feature.Version4 {
		return nil
	}
	var unsampledAliases, dueAliases []uint32
	view, _ := service.config.Control.GetView()
	for node := range view.Nodes.AllNodes() {
		if !node.Facts.HasAny(fleet.Suspended|fleet.Exiting) || node.Facts.IsFinal() {
			continue
		}
		nodeReputation := service.config.State.GetReputation(node.Alias)
		needsSample := node.Facts.HasAny(fleet.Exiting) || nodeReputation.Status == reputation.StatusSuspended
		if needsSample && nodeReputation.Sample.Stage == reputation.SampleAbsent {
			unsampledAliases = append(unsampledAliases, uint32(node.Alias))
		}
		if nodeReputation.IsSampleDue(policy, service.group.GetTime()) {
			dueAliases = append(dueAliases, uint32(node.Alias))
		}
	}
	if len(unsampledAliases) > 0 {
		return service.proposer.RequestLateSamples(ctx, &auditpb.RequestLateSamples{Aliases: unsampledAliases})
	}
	disclosureErr := service.discloseSamples(ctx, &auditpb.DiscloseSamples{Aliases: dueAliases})
	return errors.Join(disclosureErr, service.sealSamples(ctx))
}

// DiscloseExitSamples starts the verdicts of exiting nodes that no slot names. It discloses at most
// maxSamplesPerStep, so the caller repeats it.
func (service *Service) DiscloseExitSamples(ctx context.Context, vacatedAliases []ids.NodeAlias) error {
	command := &auditpb.DiscloseSamples{IsVacated: true}
	for _, alias := range vacatedAliases {
		if service.config.State.GetReputation(alias).Sample.Stage == reputation.SampleSealed {
			command.Aliases = append(command.Aliases, uint32(alias))
		}
	}
	return service.discloseSamples(ctx, command)
}

func (service *Service) discloseSamples(ctx context.Context, command *auditpb.DiscloseSamples) error {
	if _, isPaused := service.getPolicy(); isPaused || len(command.Aliases) == 0 {
		return nil
	}
	command.Aliases = command.Aliases[:min(len(command.Aliases), maxSamplesPerStep)]
	return service.proposer.DiscloseSamples(ctx, command)
}

// sealSamples seals the oldest requested samples for which every shard has drawn its part.
func (service *Service) sealSamples(ctx context.Context) error {
	samples := service.config.State.ListSampleRequests()
	if len(samples) == 0 {
		return nil
	}
	commands, err := service.collectSamples(ctx, samples[:min(len(samples), maxSamplesPerStep)])
	if err != nil {
		return fmt.Errorf("collect samples: %w", err)
	}
	for _, command := range commands {
		if err := service.sealSample(ctx, command); err != nil {
			return fmt.Errorf("seal the sample of node %d: %w", command.Request.Alias, err)
		}
	}
	return nil
}

func (service *Service) sealSample(ctx context.Context, command *auditpb.SealSample) error {
	failures, err := service.listUnclearedFailures(ctx, ids.NodeAlias(command.Request.Alias))
	if err != nil {
		return err
	}
	for _, failure := range failures {
		if failure.IsStoredAgain {
			command.StoredAgainChallengeIds = append(command.StoredAgainChallengeIds, uint64(failure.ID))
		}
	}
	return service.proposer.SealSample(ctx, command)
}

// collectSamples asks the shards for the sizes of their parts, and then for a proportional number of stripes.
// It omits a sample that some shard has not drawn.
func (service *Service) collectSamples(
	ctx context.Context, samples []*auditpb.SampleRequest,
) (commands []*auditpb.SealSample, err error) {
	requests := map[ids.ShardID]*auditpb.GetSamplePartsRequest{}
	for shard := range service.config.Groups.GetShardCount() {
		requests[ids.ShardID(shard)] = &auditpb.GetSamplePartsRequest{
			Shard: uint32(shard), Samples: samples, StripeCounts: map[uint32]uint32{},
		}
	}
	sizes, err := service.fetchSampleParts(ctx, requests)
	if len(sizes) == 0 {
		return nil, err
	}
	random := sample.NewSecureRandom()
	for alias, parts := range sizes {
		for shard, stripeCount := range allocateStripes(random, parts) {
			requests[ids.ShardID(shard)].StripeCounts[alias] = stripeCount
		}
	}
	drawn, err := service.fetchSampleParts(ctx, requests)
	for _, request := range samples {
		if sizes[request.Alias] == nil || drawn[request.Alias] == nil {
			continue
		}
		command := &auditpb.SealSample{Request: request}
		for _, part := range drawn[request.Alias] {
			command.PieceCount += int64(part.PieceCount)
			command.Stripes = append(command.Stripes, part.Stripes...)
		}
		// In the order of the shards, each batch would tell the node which pieces no later one names.
		random.Shuffle(len(command.Stripes), func(left, right int) {
			command.Stripes[left], command.Stripes[right] = command.Stripes[right], command.Stripes[left]
		})
		commands = append(commands, command)
	}
	return commands, err
}

// fetchSampleParts returns, by alias and shard, the parts of the samples that every shard has drawn.
func (service *Service) fetchSampleParts(
	ctx context.Context, requests map[ids.ShardID]*auditpb.GetSamplePartsRequest,
) (map[uint32][]*auditpb.SamplePart, error) {
	ctx, cancel := context.WithTimeout(ctx, usageTimeout)
	defer cancel()
	responses := make([]*auditpb.GetSamplePartsResponse, len(requests))
	failures := callShards(requests, func(request *auditpb.GetSamplePartsRequest) (err error) {
		responses[request.Shard], err = service.config.Shards.GetSampleParts(ctx, request)
		return err
	})
	complete := map[uint32][]*auditpb.SamplePart{}
	for alias := range responses[0].GetParts() {
		var parts []*auditpb.SamplePart
		for _, response := range responses {
			parts = append(parts, response.GetParts()[alias])
		}
		if !slices.Contains(parts, nil) {
			complete[alias] = parts
		}
	}
	return complete, joinFailures(failures)
}

// allocateStripes divides reputation.SampleSize among parts, at random and in proportion to the mean of
// their fractions of the node's pieces and bytes, as far as they have candidates.
func allocateStripes(random *rand.Rand, parts []*auditpb.SamplePart) []uint32 {
	var pieceCount, pieceBytes float64
	for _, part := range parts {
		pieceCount += float64(part.PieceCount)
		pieceBytes += float64(part.PieceBytes)
	}
	stripeCounts := make([]uint32, len(parts))
	getWeight := func(shard int) float64 {
		if stripeCounts[shard] == parts[shard].CandidateCount {
			return 0
		}
		return float64(parts[shard].PieceCount)/pieceCount + float64(parts[shard].PieceBytes)/pieceBytes
	}
	for range reputation.SampleSize {
		shard := sample.DrawIndex(random, len(parts), getWeight)
		if shard < 0 {
			break
		}
		stripeCounts[shard]++
	}
	return stripeCounts
}

// CheckExit refuses an exit, on any coordinator, while its pieces would move before a sample can be requested.
func (service *Service) CheckExit() error {
	if version := service.group.GetFeatureVersion(); version < feature.Version4 {
		return fmt.Errorf("an exit can start once the operator has upgraded every coordinator: "+
			"feature version is %d, expected %d: %w", version, feature.Version4, feature.ErrUnsupported)
	}
	return nil
}
