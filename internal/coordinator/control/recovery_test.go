package control

import (
	"testing"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/replication"
)

func TestOverrideReusesNoIdentifierOfTheLostEntries(t *testing.T) {
	f := newFixture(t, 1)
	store := f.group.CloneStore()
	// The surviving replica lacks this join, of which the shards know.
	lostAlias := f.expectResult(nil, newJoin(2, testDigest))
	lost, _ := f.state.GetView()

	applyJoin := func(number int) (*State, uint64) {
		survivor := NewState()
		command, err := EncodeCommand(TagCore, wrapOperation(newJoin(number, testDigest)))
		if err == nil {
			err = survivor.Load(store)
		}
		var result any
		if err == nil {
			result, err = survivor.Apply(
				store,
				replication.Entry{Time: f.group.GetTime(), FeatureVersion: 1, RecoveryEpoch: 1, Command: command},
			)
		}
		alias, isAlias := result.(uint64)
		if err != nil || !isAlias {
			t.Fatalf("join %d returned %v and error %v, expected an alias", number, result, err)
		}
		return survivor, alias
	}
	survivor, alias := applyJoin(3)
	view, _ := survivor.GetView()
	if alias <= lostAlias || survivor.GetNode(ids.NodeAlias(lostAlias)) != nil {
		t.Errorf("the first node after the override has alias %d, expected one above the lost alias %d",
			alias, lostAlias)
	}
	if counters := survivor.counters; min(counters.LastBucketId, counters.LastAccountId) < version1CounterGap {
		t.Errorf("counters are %v, expected bucket and account IDs to skip %d", counters, version1CounterGap)
	}
	if changes := view.Nodes.ListChanges(lost.Nodes.GetEpoch()); len(changes) != 2 {
		t.Errorf("a shard at the lost fleet epoch would receive %v, expected both nodes", changes)
	}
	if !settings.AuditPaused.Get(view.Settings) || !settings.GCPaused.Get(view.Settings) {
		t.Error("audits or garbage collection run after the override, expected both to be paused")
	}
	if _, next := applyJoin(4); next != alias+1 {
		t.Errorf("the next node has alias %d, expected %d: a recovery epoch is handled once", next, alias+1)
	}
}
