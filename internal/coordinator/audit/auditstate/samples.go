package auditstate

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/reputation"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/proto/auditpb"
)

// RequestLateSamples applies reputation.Record.RequestLateSample to the nodes that have no sample.
func (proposer Proposer) RequestLateSamples(ctx context.Context, command *auditpb.RequestLateSamples) error {
	operation := &auditpb.Command_RequestLateSamples{RequestLateSamples: command}
	_, err := proposer.propose(ctx, &auditpb.Command{Operation: operation})
	return err
}

// SealSample stores a sample. It has no effect unless its request is still open.
func (proposer Proposer) SealSample(ctx context.Context, command *auditpb.SealSample) error {
	_, err := proposer.propose(ctx, &auditpb.Command{Operation: &auditpb.Command_SealSample{SealSample: command}})
	return err
}

// DiscloseSamples applies reputation.Record.DiscloseSample.
func (proposer Proposer) DiscloseSamples(ctx context.Context, command *auditpb.DiscloseSamples) error {
	operation := &auditpb.Command_DiscloseSamples{DiscloseSamples: command}
	_, err := proposer.propose(ctx, &auditpb.Command{Operation: operation})
	return err
}

// ListSampleRequests returns the samples that are to be drawn, oldest first. While audits are paused it omits
// the nodes that await reconciliation, because restored metadata lists pieces that they have rightly deleted.
func (state *State) ListSampleRequests() (requests []*auditpb.SampleRequest) {
	view, _ := state.core.GetView()
	isPaused := settings.AuditPaused.Get(view.Settings)
	for node := range view.Nodes.AllNodes() {
		if !node.Facts.HasAny(fleet.Suspended|fleet.Exiting) || isPaused && state.core.IsUnlisted(node.Alias) {
			continue
		}
		if sample := &state.GetReputation(node.Alias).Sample; sample.Stage == reputation.SampleRequested {
			request := &auditpb.SampleRequest{Alias: uint32(node.Alias), RequestedAt: int64(sample.RequestedAt)}
			requests = append(requests, request)
		}
	}
	slices.SortStableFunc(requests, func(left, right *auditpb.SampleRequest) int {
		return cmp.Compare(left.RequestedAt, right.RequestedAt)
	})
	return requests
}

var _ control.ExitSampler = (*State)(nil)

// NeedsExitSample implements control.ExitSampler. A suspended node may have its sample already.
func (state *State) NeedsExitSample(change *control.Change, alias ids.NodeAlias) bool {
	return change.FeatureVersion >= feature.Version4 && !state.GetReputation(alias).Sample.AllowsMoves()
}

func isExiting(facts fleet.Facts) bool { return facts.HasAny(fleet.Exiting) && !facts.IsFinal() }

func (update *update) isExiting(alias ids.NodeAlias) bool {
	facts, _ := update.change.GetFacts(alias)
	return isExiting(facts)
}

func getBatchID(alias ids.NodeAlias, batchIndex int) uint64 {
	return uint64(alias)<<32 | uint64(batchIndex)
}

// advanceSamples follows every command, and takes the next step of the sample of each node that it changed.
func (update *update) advanceSamples() error {
	if update.change.FeatureVersion < feature.Version4 {
		return nil
	}
	policy := update.getPolicy()
	for alias := range update.historyChanged {
		record := update.reputations[alias]
		err := record.AdvanceVerdict(policy, update.change.Time, func(batchIndex int) ([]reputation.Challenge, error) {
			return update.readBatch(alias, batchIndex)
		})
		if err != nil {
			return err
		}
		// An exit that started at feature.Version4 has had a sample since its first entry.
		if update.isExiting(alias) && update.state.GetReputation(alias).Sample.Stage == reputation.SampleAbsent {
			record.RequestLateSample(true, update.change.Time)
		}
		record.UpdateSampleRequest(update.isExiting(alias), update.change.Time)
	}
	return nil
}

func (update *update) readBatch(alias ids.NodeAlias, batchIndex int) ([]reputation.Challenge, error) {
	row, found, err := update.change.Store.Get(encodeKey(keySampleBatch, getBatchID(alias, batchIndex)))
	if err != nil {
		return nil, err
	}
	if !found {
		return nil, fmt.Errorf("batch %d of the sample of node %d is not stored", batchIndex, alias)
	}
	batch := &auditpb.SampleBatch{}
	if err := proto.Unmarshal(row, batch); err != nil {
		return nil, fmt.Errorf("decode batch %d of the sample of node %d: %w", batchIndex, alias, err)
	}
	return batch.ListChallenges(), nil
}

// deleteObsoleteBatches deletes the rows of a sample that the entry has ended. It precedes the publication.
func (update *update) deleteObsoleteBatches(alias ids.NodeAlias) {
	if update.reputations[alias].Sample.Size > 0 {
		return
	}
	previousSize := update.state.GetReputation(alias).Sample.Size
	for batchIndex := 0; batchIndex*reputation.SampleBatchSize < previousSize; batchIndex++ {
		update.change.Store.Delete(encodeKey(keySampleBatch, getBatchID(alias, batchIndex)))
	}
}

func (update *update) requestLateSamples(command *auditpb.RequestLateSamples) {
	for _, encoded := range command.GetAliases() {
		alias := ids.NodeAlias(encoded)
		if update.isMember(alias) && update.state.GetReputation(alias).Sample.Stage == reputation.SampleAbsent {
			update.editReputation(alias).RequestLateSample(update.isExiting(alias), update.change.Time)
		}
	}
}

// replaceOpenSample follows a loss of entries, in which the node may have passed its sample and then
// collected the pieces.
func (update *update) replaceOpenSample(alias ids.NodeAlias) {
	if record := update.editReputation(alias); record.Sample.IsOpen() {
		record.RequestLateSample(update.isExiting(alias), update.change.Time)
	}
}

func (update *update) sealSample(command *auditpb.SealSample) error {
	alias := ids.NodeAlias(command.GetRequest().GetAlias())
	requestedAt := clustertime.Time(command.GetRequest().GetRequestedAt())
	sample := &update.state.GetReputation(alias).Sample
	if sample.Stage != reputation.SampleRequested || sample.RequestedAt != requestedAt {
		return nil
	}
	if maxSize := min(reputation.SampleSize, command.PieceCount); int64(len(command.Stripes)) > maxSize {
		return fmt.Errorf("sample has %d stripes, expected at most %d: %w",
			len(command.Stripes), maxSize, rpcerror.ErrInvalidArgument)
	}
	var challenges []reputation.Challenge
	for index, stripe := range command.Stripes {
		if stripe.Validate() != nil || !slices.Equal(stripe.Aliases, []uint32{uint32(alias)}) {
			return fmt.Errorf("stripe %d is not a valid stripe of node %d: %w", index, alias, rpcerror.ErrInvalidArgument)
		}
		challenges = append(challenges, stripe.GetChallenge(0, RoundID(update.change.Index).GetChallengeID(index)))
	}
	update.sealedBatches = map[uint64]*auditpb.SampleBatch{}
	for batch := range slices.Chunk(challenges, reputation.SampleBatchSize) {
		update.sealedBatches[getBatchID(alias, len(update.sealedBatches))] = auditpb.NewSampleBatch(batch)
	}
	record := update.editReputation(alias)
	record.SealSample(len(challenges), command.PieceCount)
	for _, id := range command.StoredAgainChallengeIds {
		if failure := record.FindFailure(reputation.ChallengeID(id)); failure != nil {
			failure.IsStoredAgain = true
		}
	}
	return nil
}

func (update *update) discloseSamples(command *auditpb.DiscloseSamples) {
	policy := update.getPolicy()
	for _, encoded := range command.GetAliases() {
		if alias := ids.NodeAlias(encoded); update.isMember(alias) {
			isVacated := command.IsVacated && update.isExiting(alias)
			update.editReputation(alias).DiscloseSample(policy, isVacated, update.change.Time)
		}
	}
}
