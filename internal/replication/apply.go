package replication

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/replication/consensus"
	"github.com/nimbara/nimbara/internal/replication/storage"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

func (g *hostedGroup) executeTask(task consensus.ApplyTask) (consensus.ApplyResult, error) {
	if task.Install != nil {
		return consensus.ApplyResult{}, g.install(task.Install)
	}
	return g.applyEntries(task.Entries)
}

func (g *hostedGroup) applyEntries(entries []*raftpb.Entry) (consensus.ApplyResult, error) {
	g.applyMutex.Lock()
	defer g.applyMutex.Unlock()
	transaction := g.store.Begin()
	defer transaction.Close()
	hasCommand := false
	recorder := g.host.changes.newRecorder(transaction)
	result, err := consensus.ApplyEntries(transaction.GetState(), entries, g.host.config.FeatureVersion,
		func(state *pb.AppliedState, command []byte) (any, error) {
			hasCommand = true
			return g.stateMachine.Apply(recorder.beginEntry(state.Index), Entry{
				Index: state.Index, Time: clustertime.Time(state.Time), FeatureVersion: state.FeatureVersion,
				RecoveryEpoch: state.Configuration.GetEpoch(), Command: command,
			})
		})
	if err != nil {
		return result, err
	}
	if err := transaction.Commit(result.State); err != nil {
		return result, err
	}
	if hasCommand {
		g.changeCount.Add(1)
	}
	g.host.changes.addBatch(g.id, &recorder, result.State)
	g.appliedState.Store(result.State)
	g.host.recordAppliedBytes(consensus.SumEntrySizes(entries))
	return result, nil
}

func (g *hostedGroup) install(install *consensus.Install) error {
	rows, _ := install.Rows.(*storage.StagedRows)
	err := g.host.disk.state.Install(storage.Replacement{
		Group: g.id, ReplicaID: install.ReplicaID, State: install.State, Tombstone: install.Tombstone, Rows: rows,
	})
	if err != nil {
		return err
	}
	g.changeCount.Add(1)
	return g.loadStateMachine()
}

func (g *hostedGroup) loadStateMachine() error {
	view := g.store.OpenView()
	defer view.Close()
	state := view.Record.State
	if err := consensus.CheckFeatureVersion(state, g.host.config.FeatureVersion); err != nil {
		return err
	}
	if err := g.stateMachine.Load(view); err != nil {
		return fmt.Errorf("load state machine of group %s: %w", g.id, err)
	}
	g.host.changes.resetGroup(g.id, state)
	if state != nil {
		g.appliedState.Store(state)
		g.host.clusterID.CompareAndSwap(0, state.ClusterId)
	}
	return nil
}
