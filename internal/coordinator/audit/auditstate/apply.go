package auditstate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/controlerror"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/reputation"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/auditpb"
)

// Proposer replicates the module's commands in the control group.
type Proposer struct {
	Group replication.Group
}

func (proposer Proposer) propose(ctx context.Context, command *auditpb.Command) (any, error) {
	return control.Propose(ctx, proposer.Group, control.TagAudit, command)
}

// IssueRound issues the challenges of command, except those for nodes that are at their limit
// of open challenges or no longer audited. It returns nil if none is left.
func (proposer Proposer) IssueRound(ctx context.Context, command *auditpb.Round) (*Round, error) {
	result, err := proposer.propose(ctx, &auditpb.Command{Operation: &auditpb.Command_IssueRound{IssueRound: command}})
	round, _ := result.(*Round)
	return round, err
}

// ConfirmRound sets Round.Confirmation, unless the round is closed or has one.
func (proposer Proposer) ConfirmRound(ctx context.Context, command *auditpb.ConfirmRound) error {
	_, err := proposer.propose(ctx, &auditpb.Command{Operation: &auditpb.Command_ConfirmRound{ConfirmRound: command}})
	return err
}

// RecordAttempts closes a round and records attempts.
func (proposer Proposer) RecordAttempts(ctx context.Context, attempts *auditpb.RecordAttempts) error {
	_, err := proposer.propose(ctx,
		&auditpb.Command{Operation: &auditpb.Command_RecordAttempts{RecordAttempts: attempts}})
	return err
}

// AcceptScrubReports returns the number of reports that may be marked lost. Without FollowsEarlierRounds it
// returns rpcerror.ErrUnavailable while the node has an issued challenge, so that
// the answer to a challenge is recorded before a report that it prompted.
func (proposer Proposer) AcceptScrubReports(ctx context.Context, reports *auditpb.AcceptScrubReports) (int64, error) {
	result, err := proposer.propose(ctx,
		&auditpb.Command{Operation: &auditpb.Command_AcceptScrubReports{AcceptScrubReports: reports}})
	acceptedCount, _ := result.(int64)
	return acceptedCount, err
}

// ChangeSuspension executes an operator's command.
func (proposer Proposer) ChangeSuspension(ctx context.Context, command *auditpb.ChangeSuspension) error {
	_, err := proposer.propose(ctx,
		&auditpb.Command{Operation: &auditpb.Command_ChangeSuspension{ChangeSuspension: command}})
	return err
}

// update collects the changes of one entry, which become visible together.
type update struct {
	state       *State
	change      *control.Change
	reputations map[ids.NodeAlias]*reputation.Record
	// historyChanged has the nodes for which more than the counters may have changed.
	historyChanged           map[ids.NodeAlias]bool
	issuedRound, closedRound *Round
	confirmedRound           *Round
	checkpoint               *auditpb.ServiceCheckpoint
	// sealedBatches is keyed by getBatchID.
	sealedBatches map[uint64]*auditpb.SampleBatch
}

func (state *State) newUpdate(change *control.Change) *update {
	return &update{
		state: state, change: change,
		reputations: map[ids.NodeAlias]*reputation.Record{}, historyChanged: map[ids.NodeAlias]bool{},
	}
}

// Apply implements control.Module.
func (state *State) Apply(change *control.Change, command *auditpb.Command) (any, error) {
	update := state.newUpdate(change)
	result, rejection := update.executeCommand(command)
	if rejection != nil {
		return rejection, nil //nolint:nilerr // A rejection is the entry's result, not a failure of the store.
	}
	if err := update.advanceSamples(); err != nil {
		return nil, err
	}
	for alias, record := range update.reputations {
		facts := record.GetFacts()
		// An exit must wait for every pending challenge, also for one that does not stop uploads.
		if current, _ := change.GetFacts(alias); current.HasAny(fleet.Exiting) && len(record.Pending) > 0 {
			facts |= fleet.Contained
		}
		if record.Sample.IsOpen() && !record.Sample.AllowsMoves() && update.isExiting(alias) {
			facts |= fleet.AwaitsSample
		}
		change.UpdateFacts(alias, facts, (reputation.OwnedFacts|fleet.AwaitsSample)&^facts)
	}
	return result, update.commit()
}

// ObserveFacts implements control.FactObserver. It records a disqualification that
// the core module made, and requests the sample of an exit before any view shows that exit.
func (state *State) ObserveFacts(change *control.Change, alias ids.NodeAlias, before, after fleet.Facts) error {
	update := state.newUpdate(change)
	switch {
	case after.HasAny(fleet.Disqualified) && state.GetReputation(alias).Status != reputation.StatusDisqualified:
		reason := cmp.Or(change.RetirementReason, "the node was offline for too long")
		update.editReputation(alias).DisqualifyWithoutVerdict(update.getPolicy(), change.Time, reason)
	case after.HasAny(fleet.Suspended) && before == 0 && !state.GetReputation(alias).IsSuspended() &&
		change.FeatureVersion >= feature.Version5: // See controlpb.JoinNode.HasOutdatedTicket.
		update.editReputation(alias).Suspend(change.Time, "rejoined after a restore with a ticket of retired secrets, which a thief can forge")
	case isExiting(after) && !before.HasAny(fleet.Exiting) && change.FeatureVersion >= feature.Version4:
		update.editReputation(alias).UpdateSampleRequest(true, change.Time)
	default:
		return nil
	}
	return update.commit()
}

func (update *update) executeCommand(command *auditpb.Command) (any, error) {
	switch operation := command.Operation.(type) {
	case *auditpb.Command_IssueRound:
		return update.issueRound(operation.IssueRound)
	case *auditpb.Command_ConfirmRound:
		update.confirmRound(operation.ConfirmRound)
		return nil, nil
	case *auditpb.Command_RecordAttempts:
		return nil, update.recordAttempts(operation.RecordAttempts)
	case *auditpb.Command_AcceptScrubReports:
		return update.acceptScrubReports(operation.AcceptScrubReports)
	case *auditpb.Command_ChangeSuspension:
		return nil, update.change.ReviseFleet(operation.ChangeSuspension.GetPrecondition(), func() error {
			return update.changeSuspension(operation.ChangeSuspension)
		})
	case *auditpb.Command_UpdateService:
		update.updateService(operation.UpdateService)
		return nil, nil
	case *auditpb.Command_RequestLateSamples:
		update.requestLateSamples(operation.RequestLateSamples)
		return nil, nil
	case *auditpb.Command_SealSample:
		return nil, update.sealSample(operation.SealSample)
	case *auditpb.Command_DiscloseSamples:
		update.discloseSamples(operation.DiscloseSamples)
		return nil, nil
	case *auditpb.Command_JudgeExits:
		update.evaluateExits(operation.JudgeExits)
		return nil, nil
	case *auditpb.Command_RecordExitPieceCounts:
		update.recordExitPieceCounts(operation.RecordExitPieceCounts)
		return nil, nil
	case *auditpb.Command_RecordSlotCheck:
		update.recordSlotCheck(operation.RecordSlotCheck)
		return nil, nil
	case *auditpb.Command_OverturnDisqualification:
		return nil, update.overturnDisqualification(operation.OverturnDisqualification)
	default:
		return nil, fmt.Errorf("audit command has no known operation: %w", rpcerror.ErrInvalidArgument)
	}
}

// editReputation returns the entry's private copy of the reputation of alias.
func (update *update) editReputation(alias ids.NodeAlias) *reputation.Record {
	update.historyChanged[alias] = true
	return update.editCounters(alias)
}

// editCounters is editReputation for a change to the fields of auditpb.Counters alone.
func (update *update) editCounters(alias ids.NodeAlias) *reputation.Record {
	if update.reputations[alias] == nil {
		update.reputations[alias] = update.state.GetReputation(alias).Clone()
	}
	return update.reputations[alias]
}

func (update *update) getPolicy() *reputation.Policy {
	policy := reputation.NewPolicy(update.change.GetSettings())
	policy.FeatureVersion = update.change.FeatureVersion
	return policy
}

// isMember reports whether alias has joined and has not left permanently.
func (update *update) isMember(alias ids.NodeAlias) bool {
	facts, found := update.change.GetFacts(alias)
	return found && !facts.IsFinal()
}

func (update *update) issueRound(command *auditpb.Round) (*Round, error) {
	if _, err := newRound(0, command.GetStripes()); err != nil {
		return nil, fmt.Errorf("issue round: %w: %w", err, rpcerror.ErrInvalidArgument)
	}
	openLimit := reputation.MaxOpenChallenges
	if command.GetIsUnsent() {
		openLimit += reputation.MaxUnsentChallenges
	}
	addedCounts := map[ids.NodeAlias]int{}
	var stripes []*auditpb.Stripe
	for _, stripe := range command.GetStripes() {
		accepted := stripe.FilterHolders(func(index int) bool {
			alias := ids.NodeAlias(stripe.Aliases[index])
			record, issuedCount := update.state.GetNode(alias)
			addedCounts[alias]++
			return update.isMember(alias) && record.IsAudited(update.change.FeatureVersion) &&
				issuedCount+len(record.Pending)+addedCounts[alias] <= openLimit
		})
		if len(accepted.Aliases) > 0 {
			stripes = append(stripes, accepted)
		}
	}
	var err error
	if len(stripes) > 0 {
		update.issuedRound, err = newRound(RoundID(update.change.Index), stripes)
	}
	return update.issuedRound, err
}

func (update *update) confirmRound(command *auditpb.ConfirmRound) {
	round := update.state.GetRound(RoundID(command.GetRoundId()))
	if round != nil && round.Confirmation == nil {
		update.confirmedRound = new(*round)
		update.confirmedRound.Confirmation = command
	}
}

func (update *update) recordAttempts(command *auditpb.RecordAttempts) error {
	count := len(command.GetAliases())
	lengths := []int{
		len(command.GetChallengeIds()),
		len(command.GetOutcomes()),
		len(command.GetOnline()),
		len(command.GetAttributable()),
		len(command.GetPieceCounts()),
	}
	if slices.Min(lengths) != count || slices.Max(lengths) != count {
		return fmt.Errorf("record attempts: lists have lengths %v, expected %d: %w", lengths, count,
			rpcerror.ErrInvalidArgument)
	}
	policy := update.getPolicy()
	roundID := RoundID(command.GetRoundId())
	update.closedRound = update.state.GetRound(roundID)
	recorded := make(map[reputation.ChallengeID]bool, count)
	for index := range count {
		alias := ids.NodeAlias(command.Aliases[index])
		id := reputation.ChallengeID(command.ChallengeIds[index])
		attempt := reputation.Attempt{
			Outcome:      reputation.Outcome(command.Outcomes[index]),
			Time:         update.change.Time,
			NodeOnline:   command.Online[index],
			Attributable: command.Attributable[index],
			BreakerOpen:  command.BreakerOpen,
			PieceCount:   command.PieceCounts[index],

			LacksOnlyWorkersRoute: slices.Contains(command.UnroutedChallengeIds, uint64(id)),
		}
		if recorded[id] || attempt.Outcome == reputation.OutcomeVoid || !update.isMember(alias) {
			continue
		}
		recorded[id] = true
		if GetRoundID(id) != roundID {
			update.editReputation(alias).RecordRepeat(policy, id, attempt)
		} else if challenge, found := update.closedRound.FindChallenge(alias, id); found {
			editRecord := update.editReputation
			if attempt.Outcome == reputation.OutcomePassed {
				editRecord = update.editCounters
			}
			editRecord(alias).RecordFirstAttempt(policy, challenge, attempt)
		}
	}
	return nil
}

func (update *update) acceptScrubReports(command *auditpb.AcceptScrubReports) (int64, error) {
	alias := ids.NodeAlias(command.GetAlias())
	if !update.isMember(alias) {
		return 0, nil
	}
	record, issuedCount := update.state.GetNode(alias)
	if issuedCount > 0 && !command.FollowsEarlierRounds && record.Score == 0 && len(record.Pending) == 0 {
		return 0, fmt.Errorf("node %d has %d issued challenges: %w", alias, issuedCount, rpcerror.ErrUnavailable)
	}
	return update.editReputation(alias).AcceptScrubReports(
		command.ReportCount, command.PieceCount, update.change.Time,
	), nil
}

func (update *update) changeSuspension(command *auditpb.ChangeSuspension) error {
	alias := ids.NodeAlias(command.GetAlias())
	facts, found := update.change.GetFacts(alias)
	switch {
	case !found:
		return fmt.Errorf("node alias %d: %w", alias, controlerror.ErrNotFound)
	case facts.IsFinal():
		return fmt.Errorf("the node is %s, which is final: %w", facts.Summarize(), rpcerror.ErrInvalidArgument)
	case command.Suspend:
		update.editReputation(alias).Suspend(update.change.Time, command.Reason)
	default:
		update.editReputation(alias).Reinstate(update.getPolicy(), update.change.Time, command.Reason)
	}
	return nil
}

// passesPerBackup is the interval at which a continuous backup gets the counters of a node without a defect. It
// is 20 minutes of audits, which a restore may lose.
const passesPerBackup = 64

// hasOnlyRoutinePasses reports whether no verdict depends on the difference between the counters of before and after.
func hasOnlyRoutinePasses(before, after *reputation.Record) bool {
	return before.Score == 0 && after.Score == 0 && len(after.Pending) == 0 && before.Vetted == after.Vetted &&
		before.RandomPassed > 0 && before.Passed/passesPerBackup == after.Passed/passesPerBackup
}

// commit writes the changes to the store and publishes them in memory.
func (update *update) commit() (err error) {
	store := update.change.Store
	encodeRow := func(row proto.Message) []byte {
		encoded, encodeErr := proto.MarshalOptions{Deterministic: true}.Marshal(row)
		err = errors.Join(err, encodeErr)
		return encoded
	}
	putRow := func(keyType byte, id uint64, row proto.Message) { store.Set(encodeKey(keyType, id), encodeRow(row)) }
	// A restore drops every round.
	putRound := func(id RoundID, row *auditpb.Round) {
		kv.SetWithoutBackup(store, encodeKey(keyRound, uint64(id)), encodeRow(row))
	}
	for alias, record := range update.reputations {
		if !update.historyChanged[alias] && hasOnlyRoutinePasses(update.state.GetReputation(alias), record) {
			kv.SetWithoutBackup(store, encodeKey(keyCounters, uint64(alias)), encodeRow(auditpb.NewCounters(record)))
			continue
		}
		putRow(keyCounters, uint64(alias), auditpb.NewCounters(record))
		if update.historyChanged[alias] {
			putRow(keyHistory, uint64(alias), auditpb.NewHistory(record))
			update.deleteObsoleteBatches(alias)
		}
	}
	for id, batch := range update.sealedBatches {
		putRow(keySampleBatch, id, batch)
	}
	state := update.state
	state.mutex.Lock()
	defer state.mutex.Unlock()
	maps.Copy(state.reputations, update.reputations)
	for _, node := range update.checkpoint.GetNodes() {
		putRow(keyServiceScores, uint64(node.GetAlias()), node)
		state.serviceScores[ids.NodeAlias(node.GetAlias())] = node
	}
	if reporters := update.checkpoint.GetReporters(); reporters != nil {
		putRow(keyReporters, 0, reporters)
		state.reporters = reporters
	}
	if round := update.issuedRound; round != nil {
		putRound(round.ID, &auditpb.Round{Stripes: round.Stripes})
		state.addRound(round)
	}
	if round := update.confirmedRound; round != nil {
		putRound(round.ID, &auditpb.Round{Stripes: round.Stripes, Confirmation: round.Confirmation})
		state.rounds[round.ID] = round
	}
	if round := update.closedRound; round != nil {
		store.Delete(encodeKey(keyRound, uint64(round.ID)))
		state.removeRound(round)
	}
	return err
}
