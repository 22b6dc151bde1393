package auditstate

import (
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/reputation"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/auditpb"
)

// backedUpState copies the recorded writes of each entry to backup, as a continuous backup does.
type backedUpState struct {
	*control.State
	backup *kv.Memory
	// auditRowCount counts those of this module.
	auditRowCount int
}

type recordedTransaction struct {
	kv.Transaction
	state *backedUpState
}

func (state *backedUpState) Apply(transaction kv.Transaction, entry replication.Entry) (any, error) {
	return state.State.Apply(recordedTransaction{transaction, state}, entry)
}

func (transaction recordedTransaction) GetUnrecorded() kv.Transaction { return transaction.Transaction }

func (transaction recordedTransaction) Set(key, value []byte) {
	if key[0] == byte(control.TagAudit) {
		transaction.state.auditRowCount++
	}
	transaction.state.backup.Set(key, value)
	transaction.Transaction.Set(key, value)
}

func TestBackupOmitsRoutinePassesAndKeepsEveryFailure(t *testing.T) {
	group, _ := newTestGroup(t)
	core := &backedUpState{State: control.NewState(), backup: group.CloneStore()}
	state := Register(core.State)
	group.Reload(core)
	runChallenge := func(outcome reputation.Outcome) {
		round, err := (Proposer{group}).IssueRound(t.Context(), &auditpb.Round{Stripes: newStripes(testAlias, 1)})
		testcheck.RequireNoError(t, err)
		testcheck.RequireNoError(t, (Proposer{group}).RecordAttempts(t.Context(), &auditpb.RecordAttempts{
			RoundId: uint64(round.ID), Aliases: []uint32{uint32(testAlias)}, ChallengeIds: []uint64{uint64(round.ID.GetChallengeID(0))},
			Outcomes: []uint32{uint32(outcome)}, Online: []bool{true}, Attributable: []bool{true}, PieceCounts: []int64{1000},
		}))
		restoredCore := control.NewState()
		restoredState := Register(restoredCore)
		testcheck.RequireNoError(t, restoredCore.Load(core.backup))
		actual, expected := restoredState.GetReputation(testAlias), state.GetReputation(testAlias)
		if actual.Score != expected.Score || len(actual.Pending) != len(expected.Pending) || actual.Vetted != expected.Vetted ||
			expected.Passed-actual.Passed >= passesPerBackup {
			t.Fatalf("the backup has %+v, expected %+v except for under %d passes", actual, expected, passesPerBackup)
		}
	}
	const passCount = 4 * passesPerBackup
	for range passCount {
		runChallenge(reputation.OutcomePassed)
	}
	if limit := passCount/passesPerBackup + 2; core.auditRowCount > limit {
		t.Errorf("%d passes added %d rows to the backup, expected at most %d", passCount, core.auditRowCount, limit)
	}
	for _, outcome := range []reputation.Outcome{reputation.OutcomeNotFound, reputation.OutcomePassed, reputation.OutcomePassed} {
		runChallenge(outcome)
	}
}
