package consensus

import (
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/feature"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

const (
	testIncarnation = 7
	testTerm        = 5
	testLearnerID   = 6
)

// signalRecorder is an Environment that supports only Send and GetElapsed.
type signalRecorder struct {
	Environment
	signals []*pb.Signal
	elapsed time.Duration
}

func (recorder *signalRecorder) GetElapsed() time.Duration { return recorder.elapsed }

func (recorder *signalRecorder) Send(_ string, message Message) {
	recorder.signals = append(recorder.signals, message.Signal)
}

// newReplica returns replica 1 of a group with five voters and a learner. It has no RawNode.
func newReplica(recorder *signalRecorder) *group {
	configuration := &pb.Configuration{}
	for index, member := range []string{"a", "b", "c", "d", "e", "f"} {
		id := uint64(index + 1)
		replica := &pb.Replica{Id: id, Member: member, IsVoter: id != testLearnerID}
		configuration.Replicas = append(configuration.Replicas, replica)
	}
	node := &Node{name: "a", incarnation: testIncarnation, environment: recorder, queriedGroups: map[string][]uint32{}}
	applied := &pb.AppliedState{FeatureVersion: feature.Minimum, Configuration: configuration}
	node.groups = []*group{{node: node, replicaID: 1, term: testTerm, applied: applied}}
	return node.groups[0]
}

func newTermReport(query *pb.TermQuery, replicaID uint64) *pb.TermReport {
	terms := []*pb.ReplicaTerm{{ReplicaId: replicaID, Term: testTerm}}
	return &pb.TermReport{Incarnation: query.Incarnation, Sequence: query.Sequence, Terms: terms}
}

func TestReadNeedsCurrentReportsFromAQuorumOfVoters(t *testing.T) {
	for name, invalidateReport := range map[string]func(*pb.TermReport){
		"earlier query":   func(report *pb.TermReport) { report.Sequence-- },
		"earlier process": func(report *pb.TermReport) { report.Incarnation++ },
		"higher term":     func(report *pb.TermReport) { report.Terms[0].Term++ },
		"other epoch":     func(report *pb.TermReport) { report.Terms[0].Epoch++ },
		"unknown group":   func(report *pb.TermReport) { report.Terms[0].Group++ },
		"same voter":      func(report *pb.TermReport) { report.Terms[0].ReplicaId = 2 },
		"learner":         func(report *pb.TermReport) { report.Terms[0].ReplicaId = testLearnerID },
		"unknown replica": func(report *pb.TermReport) { report.Terms[0].ReplicaId = testLearnerID + 1 },
	} {
		t.Run(name, func(t *testing.T) {
			recorder := &signalRecorder{}
			leader := newReplica(recorder)
			leader.leadership = &leadership{term: testTerm}
			isCompleted := false
			leader.read(func(any, error) { isCompleted = true })
			leader.submitReads()
			leader.node.sendTermQueries()
			query := recorder.signals[0].GetTermQuery()

			leader.node.receiveTermReport(newTermReport(query, 2))
			invalidReport := newTermReport(query, 3)
			invalidateReport(invalidReport)
			leader.node.receiveTermReport(invalidReport)
			if isCompleted {
				t.Fatalf("the read completed after report %v, expected it to wait for a third voter", invalidReport)
			}
			leader.node.receiveTermReport(newTermReport(query, 3))
			if !isCompleted {
				t.Error("the read is waiting, expected three of five voters to complete it")
			}
		})
	}
}

func TestPassiveReplicaReportsNoTerm(t *testing.T) {
	recorder := &signalRecorder{}
	newReplica(recorder).node.answerTermQuery("b", &pb.TermQuery{Groups: []uint32{0, 1}})
	if terms := recorder.signals[0].GetTermReport().GetTerms(); len(terms) != 0 {
		t.Errorf("the report has the terms %v, expected none", terms)
	}
}

func TestReportConfirmsOnlyTheRoundsThatPrecedeItsQuery(t *testing.T) {
	recorder := &signalRecorder{}
	leader := newReplica(recorder)
	leader.leadership = &leadership{term: testTerm}
	completedCount := 0
	var queries []*pb.TermQuery
	for range 3 {
		leader.read(func(any, error) { completedCount++ })
		leader.submitReads()
		leader.node.sendTermQueries()
		queries = append(queries, recorder.signals[len(recorder.signals)-1].GetTermQuery())
		recorder.elapsed += readRoundInterval
	}
	leader.node.receiveTermReport(newTermReport(queries[1], 2))
	leader.node.receiveTermReport(newTermReport(queries[2], 3))
	if completedCount != 2 {
		t.Errorf("%d reads completed, expected the 2 that precede the queries of both reports", completedCount)
	}
}

func TestReadRoundsOverlapUpToTheirLimits(t *testing.T) {
	recorder := &signalRecorder{}
	leader := newReplica(recorder)
	leader.leadership = &leadership{term: testTerm}
	for _, test := range []struct {
		interval      time.Duration
		expectedCount int
	}{{0, immediateReadRounds}, {readRoundInterval, maxReadRounds}} {
		for range 2 * maxReadRounds {
			leader.read(ignoreCompletion)
			leader.submitReads()
			recorder.elapsed += test.interval
		}
		if count := len(leader.leadership.confirmingReads); count != test.expectedCount {
			t.Errorf("%d rounds are in progress with a read every %s, expected %d", count, test.interval, test.expectedCount)
		}
	}
}
