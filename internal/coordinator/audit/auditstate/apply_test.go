package auditstate

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/reputation"
	"github.com/nimbara/nimbara/internal/replication/replicationtest"
	"github.com/nimbara/nimbara/proto/auditpb"
	"github.com/nimbara/nimbara/proto/controlpb"
)

const testAlias ids.NodeAlias = 1

// newTestGroup returns a control group with one node.
func newTestGroup(t testing.TB) (*replicationtest.Group, *State) {
	core := control.NewState()
	state := Register(core)
	group := replicationtest.NewGroup(ids.ControlGroup, core)
	digest, id := control.DigestJoinSecret([]byte("test")), ids.NodeID{1}
	for _, command := range []*controlpb.Command{
		{Operation: &controlpb.Command_Operator{Operator: &controlpb.OperatorCommand{Operation: &controlpb.OperatorCommand_CreateJoinToken{
			CreateJoinToken: &controlpb.CreateJoinToken{Digest: digest, Region: "test", MaxUses: 1},
		}}}},
		{Operation: &controlpb.Command_JoinNode{JoinNode: &controlpb.JoinNode{NodeId: id[:], TokenDigest: digest, Address: "192.0.2.1:1", ObservedIp: "192.0.2.1"}}},
	} {
		if _, err := control.ProposeCore(t.Context(), group, command); err != nil {
			t.Fatal(err)
		}
	}
	return group, state
}

func newStripes(alias ids.NodeAlias, count int) (stripes []*auditpb.Stripe) {
	for index := range count {
		stripes = append(stripes,
			auditpb.NewStripe(alias, reputation.Challenge{Piece: ids.PieceID{Segment: ids.SegmentID{15: byte(index)}}}))
	}
	return stripes
}

func TestIssueRoundEnforcesTheLimitOfOpenChallenges(t *testing.T) {
	group, state := newTestGroup(t)
	for range 3 {
		_, err := (Proposer{group}).IssueRound(
			t.Context(), &auditpb.Round{Stripes: append(newStripes(testAlias, 20), newStripes(testAlias+1, 1)...)},
		)
		if err != nil {
			t.Fatal(err)
		}
	}
	_, issuedCount := state.GetNode(testAlias)
	_, unknownCount := state.GetNode(testAlias + 1)
	rounds := state.ListRounds()
	if issuedCount != reputation.MaxOpenChallenges || unknownCount != 0 || len(rounds) != 2 {
		t.Fatalf("%d and %d challenges in rounds %v, expected %d and 0 in two rounds",
			issuedCount, unknownCount, rounds, reputation.MaxOpenChallenges)
	}
}

// FuzzApply checks that no command stops the process, and that memory equals the store.
func FuzzApply(f *testing.F) {
	const roundID = RoundID(3) // The third entry of the log.
	for outcome := range uint32(reputation.OutcomeWithheld) + 1 {
		encoded, err := proto.Marshal(
			&auditpb.Command{Operation: &auditpb.Command_RecordAttempts{RecordAttempts: &auditpb.RecordAttempts{
				RoundId:      uint64(roundID),
				Aliases:      []uint32{uint32(testAlias)},
				ChallengeIds: []uint64{uint64(roundID.GetChallengeID(1))},
				Outcomes:     []uint32{outcome},
				Online:       []bool{true},
				Attributable: []bool{true},
				PieceCounts:  []int64{5},
			}}},
		)
		if err != nil {
			f.Fatal(err)
		}
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, command []byte) {
		if feature.DecodeCommand(command, &auditpb.Command{}, feature.Latest) != nil {
			return // No leader proposes it.
		}
		group, state := newTestGroup(t)
		drawn := &auditpb.Round{Stripes: newStripes(testAlias, 2)}
		if round, err := (Proposer{group}).IssueRound(t.Context(), drawn); err != nil ||
			round.ID != roundID {
			t.Fatalf("IssueRound returned %v and %v, expected round %d", round, err, roundID)
		}
		if _, err := group.Propose(t.Context(), append([]byte{byte(control.TagAudit)}, command...)); err != nil {
			t.Fatal(err)
		}
		core := control.NewState()
		reloaded := Register(core)
		group.Reload(core)
		expected, expectedCount := state.GetNode(testAlias)
		actual, actualCount := reloaded.GetNode(testAlias)
		if actualCount != expectedCount || !proto.Equal(auditpb.NewCounters(actual), auditpb.NewCounters(expected)) ||
			!proto.Equal(auditpb.NewHistory(actual), auditpb.NewHistory(expected)) {
			t.Fatalf("reloaded %+v with %d issued, expected %+v with %d", actual, actualCount, expected, expectedCount)
		}
	})
}
