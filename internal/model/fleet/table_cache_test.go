package fleet

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/nimbara/nimbara/internal/model/ids"
)

// The values are from small ranges, so that many calls differ in only one argument.
func TestCachedTablesEqualUncachedOnes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var cache TableCache
	tables := []*Table{{}, {}, {}}
	for step := range 5000 {
		base := tables[random.IntN(len(tables))]
		epoch := Epoch(random.IntN(2))
		changes := make([]Node, 1+random.IntN(2))
		for index := range changes {
			changes[index] = Node{Alias: ids.NodeAlias(1 + pageSize*random.IntN(2)), Facts: Facts(random.IntN(2))}
		}
		actual := cache.ApplyChanges(base, epoch, changes)
		if !reflect.DeepEqual(actual, base.WithChanges(epoch, changes)) {
			t.Fatalf("step %d: the table after changes %v at epoch %d differs from WithChanges", step, changes, epoch)
		}
		tables[random.IntN(len(tables))] = actual
	}
}

func TestHolderThatSkipsAnEpochSharesTheTable(t *testing.T) {
	var cache TableCache
	nodes := []Node{{Alias: 1}, {Alias: 1000}}
	intermediate := cache.ApplyChanges(&Table{}, 1, nodes[:1])
	expected := cache.ApplyChanges(intermediate, 2, nodes[1:])
	if actual := cache.ApplyChanges(&Table{}, 2, nodes); actual != expected {
		t.Errorf("the table is at %p, expected %p", actual, expected)
	}
	if count := testing.AllocsPerRun(10, func() { cache.ApplyChanges(intermediate, 2, nodes) }); count > 0 {
		t.Errorf("another transition to a cached table made %v allocations, expected none", count)
	}
}
