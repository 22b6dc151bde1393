package fleet_test

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/fleet/fleettest"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
)

type mutableSource struct {
	mutex   sync.Mutex
	view    fleet.View
	changed chan struct{}
}

func newMutableSource(view fleet.View) *mutableSource {
	return &mutableSource{view: view, changed: make(chan struct{})}
}

func (source *mutableSource) GetView() (fleet.View, <-chan struct{}) {
	source.mutex.Lock()
	defer source.mutex.Unlock()
	return source.view, source.changed
}

func (source *mutableSource) setView(view fleet.View) {
	source.mutex.Lock()
	defer source.mutex.Unlock()
	source.view = view
	close(source.changed)
	source.changed = make(chan struct{})
}

func getEpoch(view fleet.View, _ fleet.Epoch) fleet.Epoch { return view.Nodes.GetEpoch() }

func TestGetBuildsOnlyForAChangeInProportionToTheFleet(t *testing.T) {
	otherSettings, err := settings.Values{}.WithOverrides(map[string]string{settings.RepairPaused.GetName(): "true"})
	testcheck.RequireNoError(t, err)
	for _, test := range []struct {
		name          string
		nodeCount     int
		changedCount  ids.NodeAlias
		values        settings.Values
		expectedEpoch fleet.Epoch
	}{
		{name: "small fleet", nodeCount: 300, changedCount: 1, expectedEpoch: 2},
		{name: "small change", nodeCount: 5000, changedCount: 100, expectedEpoch: 1},
		{name: "large change", nodeCount: 5000, changedCount: 750, expectedEpoch: 2},
		{name: "settings", nodeCount: 5000, values: otherSettings, expectedEpoch: 2},
	} {
		view := fleettest.NewView(test.nodeCount)
		source := newMutableSource(view)
		derived := fleet.NewDerived(source, getEpoch)
		derived.Get()
		view.Settings = test.values
		source.setView(fleettest.SetFacts(view, 1, test.changedCount, fleet.Offline))
		if epoch := derived.Get(); epoch != test.expectedEpoch {
			t.Errorf("%s: Get returned epoch %d, expected %d", test.name, epoch, test.expectedEpoch)
		}
		if epoch := derived.GetCurrent(); epoch != 2 {
			t.Errorf("%s: GetCurrent returned epoch %d, expected 2", test.name, epoch)
		}
	}
}

func TestGetDoesNotWaitForTheBackgroundBuild(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const buildDuration = 10 * time.Millisecond
		view := fleettest.NewView(5000)
		source := newMutableSource(view)
		derived := fleet.NewDerived(source, func(view fleet.View, previous fleet.Epoch) fleet.Epoch {
			time.Sleep(buildDuration)
			return getEpoch(view, previous)
		})
		go derived.Run(t.Context())
		time.Sleep(time.Second)
		source.setView(fleettest.SetFacts(view, 1, 1, fleet.Offline))
		synctest.Wait()
		startedAt := time.Now()
		epoch, replaced := derived.Watch()
		if epoch != 1 || time.Since(startedAt) != 0 {
			t.Fatalf("Watch returned epoch %d after %v, expected 1 at once", epoch, time.Since(startedAt))
		}
		<-replaced
		if epoch := derived.Get(); epoch != 2 || time.Since(startedAt) != buildDuration {
			t.Fatalf("Get returned epoch %d after %v, expected 2 after %v", epoch, time.Since(startedAt), buildDuration)
		}
	})
}

func TestAllDifferencesListsChangedAddedAndRemovedRows(t *testing.T) {
	small := fleettest.NewView(200).Nodes
	large := small.WithChanges(2, []fleet.Node{*small.GetNode(5), {Alias: 70, Facts: fleet.Full}, {Alias: 900}})
	listDifferences := func(first, second *fleet.Table) (pairs [][2]*fleet.Node) {
		for before, after := range first.AllDifferences(second) {
			pairs = append(pairs, [2]*fleet.Node{before, after})
		}
		return pairs
	}
	expected := [][2]*fleet.Node{{small.GetNode(70), large.GetNode(70)}, {nil, large.GetNode(900)}}
	if actual := listDifferences(small, large); !slices.Equal(actual, expected) {
		t.Errorf("the differences are %v, expected %v", actual, expected)
	}
	expected = [][2]*fleet.Node{{large.GetNode(70), small.GetNode(70)}, {large.GetNode(900), nil}}
	if actual := listDifferences(large, small); !slices.Equal(actual, expected) {
		t.Errorf("the reverse differences are %v, expected %v", actual, expected)
	}
}
