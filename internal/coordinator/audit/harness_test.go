package audit

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coordinator/audit/auditshard"
	"github.com/nimbara/nimbara/internal/coordinator/audit/auditstate"
	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/coordinator/metadata"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/model/reputation"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/replicationtest"
	"github.com/nimbara/nimbara/proto/auditpb"
	"github.com/nimbara/nimbara/proto/controlpb"
)

const (
	testNodeCount  = ids.TotalPieces
	testShardCount = 2
	// subject is the node whose behavior a test varies.
	subject ids.NodeAlias = 7
	// stepDuration is the control time between two rounds.
	stepDuration = 10 * time.Second
	// recordCommand starts a test command that writes or deletes a segment row. No
	// protobuf message starts with it.
	recordCommand = 0
)

// behavior returns a node's answer to a challenge.
type behavior func(reputation.Challenge) reputation.Outcome

func answerAlways(outcome reputation.Outcome) behavior {
	return func(reputation.Challenge) reputation.Outcome { return outcome }
}

// harness runs the real control and shard state machines and the real service on
// virtual time with the production settings. It plays the worker and the nodes.
type harness struct {
	t        *testing.T
	groups   *replicationtest.Groups
	core     *control.State
	state    *auditstate.State
	shards   *localShards
	service  *Service
	stop     func()
	segments []ids.SegmentID
	// featureVersion is that of the control group.
	featureVersion atomic.Uint32
	// behaviors has the nodes that do not pass every challenge.
	behaviors map[ids.NodeAlias]behavior
	// fallbackBehaviors has the nodes that answer coordinators differently from workers.
	fallbackBehaviors map[ids.NodeAlias]behavior
}

// AttemptTasks implements Fallback. reportRound waits for it.
func (h *harness) AttemptTasks(
	_ context.Context, request *auditpb.AttemptTasksRequest,
) (outcomes []reputation.Outcome) {
	for _, task := range request.Tasks {
		alias, outcome := ids.NodeAlias(task.Stripe.Aliases[0]), reputation.OutcomePassed
		for _, answer := range []behavior{h.fallbackBehaviors[alias], h.behaviors[alias]} {
			if answer != nil {
				outcome = answer(task.Stripe.GetChallenge(0, reputation.ChallengeID(task.ChallengeIds[0])))
				break
			}
		}
		outcomes = append(outcomes, outcome)
	}
	return outcomes
}

func (h *harness) waitForFallbackAttempts() {
	current := h.service.term.Load()
	testcheck.RequireNoError(h.t, poll.WaitUntil(h.t.Context(), 100*time.Microsecond, func() error {
		current.mutex.Lock()
		defer current.mutex.Unlock()
		for key, result := range current.fallbackResults {
			if result.isRunning {
				return fmt.Errorf("the attempt at %+v is pending", key)
			}
		}
		return nil
	}))
}

func newHarness(t *testing.T, segmentCount int) *harness {
	t.Parallel()
	return newSerialHarness(t, segmentCount)
}

// newSerialHarness also works in synctest.Test, which forbids t.Parallel.
func newSerialHarness(t *testing.T, segmentCount int) *harness {
	h := &harness{
		t:                 t,
		core:              control.NewState(),
		behaviors:         map[ids.NodeAlias]behavior{},
		fallbackBehaviors: map[ids.NodeAlias]behavior{},
	}
	h.featureVersion.Store(feature.Latest)
	h.state = auditstate.Register(h.core)
	h.groups = replicationtest.NewGroups(testShardCount, func(id ids.GroupID) replication.StateMachine {
		if id == ids.ControlGroup {
			return versionedControl{h.core, &h.featureVersion}
		}
		return editableShard{metadata.NewStateMachine(metadata.StateMachineConfig{})}
	})
	listRequests := func() []*auditpb.SampleRequest { return h.state.ListSampleRequests() }
	h.shards = &localShards{Server: auditshard.NewServer(h.groups, listRequests), harness: h}
	digest := control.DigestJoinSecret([]byte("test"))
	h.proposeOperator(&controlpb.OperatorCommand{Operation: &controlpb.OperatorCommand_CreateJoinToken{
		CreateJoinToken: &controlpb.CreateJoinToken{Digest: digest, MaxUses: testNodeCount},
	}})
	for index := range testNodeCount {
		id, address := ids.NodeID{byte(index + 1)}, fmt.Sprintf("192.0.2.%d", index+1)
		h.proposeCore(&controlpb.Command{Operation: &controlpb.Command_JoinNode{
			JoinNode: &controlpb.JoinNode{
				NodeId:      id[:],
				TokenDigest: digest,
				Address:     address + ":1",
				ObservedIp:  address,
			},
		}})
	}
	h.setSetting("audit.stripes_per_minute", "0")
	for index := range segmentCount {
		segment := &record.Segment{ShareSize: 4096, PlaintextSize: 1 << 20, PieceSize: 9 * 4096, Root: ids.Hash{1}}
		binary.BigEndian.PutUint16(segment.ID[:], uint16(index%testShardCount))
		binary.BigEndian.PutUint32(segment.ID[12:], uint32(index))
		for number, holder := range rand.New(rand.NewPCG(1, uint64(index))).Perm(testNodeCount) {
			segment.Slots[number].Alias = ids.NodeAlias(holder + 1)
		}
		h.putSegment(segment)
		h.segments = append(h.segments, segment.ID)
	}
	h.startService()
	t.Cleanup(func() { h.stop() })
	return h
}

// getSegmentIndex returns the position of a challenged segment in harness.segments.
func getSegmentIndex(challenge reputation.Challenge) int {
	return int(binary.BigEndian.Uint32(challenge.Piece.Segment[12:]))
}

func (h *harness) startService() {
	h.service = NewService(
		Config{
			Groups:   versionedGroups{h.groups, &h.featureVersion},
			Control:  h.core,
			State:    h.state,
			Shards:   h.shards,
			Fallback: h,
			Keys:     order.NewKeyring(order.DeriveRootKey([32]byte{})),
			Logger:   slog.New(slog.DiscardHandler),
		},
	)
	ctx, cancel := context.WithTimeout(h.t.Context(), 10*time.Minute)
	done := make(chan error, 1)
	go func() { done <- h.service.Run(ctx) }()
	h.stop = func() {
		cancel()
		testcheck.RequireNoError(h.t, <-done)
	}
	testcheck.RequireNoError(h.t, poll.WaitUntil(ctx, time.Millisecond, func() error {
		if current := h.service.term.Load(); current == nil || len(current.usage.Load().weights) == 0 {
			return errors.New("the service has no piece counts")
		}
		return nil
	}))
}

// failOver replaces everything in memory with a new leader's, loaded from the store.
func (h *harness) failOver() {
	h.stop()
	h.core = control.NewState()
	h.state = auditstate.Register(h.core)
	h.groups.GetTestGroup(ids.ControlGroup).Reload(versionedControl{h.core, &h.featureVersion})
	h.startService()
}

func (h *harness) proposeCore(command *controlpb.Command) {
	h.t.Helper()
	_, err := control.ProposeCore(h.t.Context(), h.groups.GetGroup(ids.ControlGroup), command)
	testcheck.RequireNoError(h.t, err)
}

func (h *harness) proposeOperator(command *controlpb.OperatorCommand) {
	h.t.Helper()
	h.proposeCore(&controlpb.Command{Operation: &controlpb.Command_Operator{Operator: command}})
}

func (h *harness) setSetting(name, value string) {
	h.proposeOperator(&controlpb.OperatorCommand{Operation: &controlpb.OperatorCommand_SetSettings{
		SetSettings: &controlpb.SetSettings{Overrides: map[string]string{name: value}},
	}})
}

// setOffline stops or resumes the heartbeats of subject. An offline node answers nothing.
func (h *harness) setOffline(isOffline bool) {
	update := &controlpb.UpdateLiveness{Online: []uint32{uint32(subject)}}
	if isOffline {
		update.Online, update.Offline = nil, update.Online
	}
	h.proposeCore(&controlpb.Command{Operation: &controlpb.Command_UpdateLiveness{UpdateLiveness: update}})
}

func (h *harness) writeRow(id ids.SegmentID, row []byte) {
	group := h.groups.GetGroup(id.Shard().Group())
	if _, err := group.Propose(h.t.Context(), slices.Concat([]byte{recordCommand}, id[:], row)); err != nil {
		h.t.Error(err)
	}
}

func (h *harness) putSegment(segment *record.Segment) {
	row, err := segment.Encode()
	testcheck.RequireNoError(h.t, err)
	h.writeRow(segment.ID, row)
}

func (h *harness) deleteSegment(id ids.SegmentID) { h.writeRow(id, nil) }

func (h *harness) getSegment(id ids.SegmentID) *record.Segment {
	segments, err := metadata.GetSegments(h.t.Context(), h.groups.GetGroup(id.Shard().Group()), []ids.SegmentID{id})
	testcheck.RequireNoError(h.t, err)
	return segments[0]
}

// replaceSlot gives a slot a new generation, as a repair does.
func (h *harness) replaceSlot(piece ids.PieceID) {
	segment := h.getSegment(piece.Segment)
	segment.Slots[piece.Number].Generation++
	h.putSegment(segment)
}

// listPieces returns the pieces of alias that are lost and those that are not.
func (h *harness) listPieces(alias ids.NodeAlias) (lost, held []ids.PieceID) {
	for _, id := range h.segments {
		segment := h.getSegment(id)
		for number := 0; segment != nil && number < ids.TotalPieces; number++ {
			switch piece, slot := (ids.PieceID{Segment: id, Number: ids.PieceNumber(number)}), segment.Slots[number]; {
			case slot.Alias == alias && slot.Lost:
				lost = append(lost, piece)
			case slot.Alias == alias:
				held = append(held, piece)
			}
		}
	}
	return lost, held
}

func (h *harness) getFacts(alias ids.NodeAlias) fleet.Facts {
	view, _ := h.core.GetView()
	return view.Nodes.GetFacts(alias)
}

func (h *harness) getReputation() *reputation.Record { return h.state.GetReputation(subject) }

// hasPending includes a pending challenge that arose while the circuit breaker was open, unlike fleet.Contained.
func (h *harness) hasPending() bool { return len(h.getReputation().Pending) > 0 }

func (h *harness) leaseRound() *auditpb.LeaseRoundResponse {
	h.groups.AdvanceTime(stepDuration)
	h.advanceSamples()
	lease, err := h.service.LeaseRound(h.t.Context(), &auditpb.LeaseRoundRequest{})
	testcheck.RequireNoError(h.t, err)
	return lease
}

func (h *harness) answerRound(lease *auditpb.LeaseRoundResponse) *auditpb.ReportRoundRequest {
	report := &auditpb.ReportRoundRequest{RoundId: lease.RoundId}
	for _, task := range lease.Tasks {
		report.Aliases = append(report.Aliases, task.Stripe.Aliases...)
		report.ChallengeIds = append(report.ChallengeIds, task.ChallengeIds...)
		report.Offline = append(report.Offline, task.Offline...)
		for index, alias := range task.Stripe.Aliases {
			outcome := reputation.OutcomePassed
			if answer := h.behaviors[ids.NodeAlias(alias)]; task.Offline[index] {
				outcome = reputation.OutcomeUnanswered
			} else if answer != nil {
				outcome = answer(task.Stripe.GetChallenge(index, reputation.ChallengeID(task.ChallengeIds[index])))
			}
			report.Outcomes = append(report.Outcomes, uint32(outcome))
		}
	}
	return report
}

func (h *harness) reportRound(report *auditpb.ReportRoundRequest) {
	h.t.Helper()
	_, err := h.service.ReportRound(h.t.Context(), report)
	testcheck.RequireNoError(h.t, err)
	h.waitForFallbackAttempts()
}

func (h *harness) runFor(duration time.Duration) {
	for range duration / stepDuration {
		h.reportRound(h.answerRound(h.leaseRound()))
	}
}

// runUntil runs rounds until condition holds, for at most limit.
func (h *harness) runUntil(description string, limit time.Duration, condition func() bool) {
	h.t.Helper()
	for elapsed := time.Duration(0); !condition(); elapsed += stepDuration {
		if elapsed > limit {
			h.t.Fatalf("%s: not reached within %s; facts %b, reputation %+v", description, limit, h.getFacts(subject),
				h.getReputation())
		}
		h.runFor(stepDuration)
	}
}

// leaseChallenge runs rounds until one has a challenge for subject, and returns that
// round unanswered.
func (h *harness) leaseChallenge() (*auditpb.LeaseRoundResponse, reputation.Challenge) {
	for range 100 {
		lease := h.leaseRound()
		for _, task := range lease.Tasks {
			if index := slices.Index(task.Stripe.Aliases, uint32(subject)); index >= 0 {
				return lease, task.Stripe.GetChallenge(index, reputation.ChallengeID(task.ChallengeIds[index]))
			}
		}
		h.reportRound(h.answerRound(lease))
	}
	h.t.Fatalf("node %d was not challenged in 100 rounds", subject)
	return nil, reputation.Challenge{}
}

// requireNoPenalty checks that no node but those excepted has a failure, a verdict or
// an overdue pending challenge.
func (h *harness) requireNoPenalty(excepted ...ids.NodeAlias) {
	h.t.Helper()
	for alias := ids.NodeAlias(1); alias <= testNodeCount; alias++ {
		nodeReputation, facts := h.state.GetReputation(alias), h.getFacts(alias)
		if !slices.Contains(excepted, alias) &&
			(nodeReputation.Failed > 0 || facts.HasAny(fleet.Suspended|fleet.Disqualified|fleet.ContainmentOverdue)) {
			h.t.Fatalf("node %d has facts %b and reputation %+v, expected no penalty", alias, facts, nodeReputation)
		}
	}
}

func (h *harness) getStatus() *auditpb.AuditStatus {
	status, err := h.service.GetAuditStatus(h.t.Context(), &auditpb.GetAuditStatusRequest{})
	testcheck.RequireNoError(h.t, err)
	return status
}
