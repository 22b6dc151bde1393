package fleet

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/nimbara/nimbara/internal/model/ids"
)

// TestTablesKeepTheirContentAfterLaterChanges compares every version with a plain map.
func TestTablesKeepTheirContentAfterLaterChanges(t *testing.T) {
	const aliasLimit = 5 * pageSize
	random := rand.New(rand.NewPCG(1, 2))
	tables, models := []*Table{{}}, []map[ids.NodeAlias]Node{{}}
	for epoch := Epoch(1); epoch <= 100; epoch++ {
		model := maps.Clone(models[epoch-1])
		changes := make([]Node, random.IntN(4))
		for index := range changes {
			changes[index] = Node{
				Alias:     ids.NodeAlias(1 + random.IntN(aliasLimit-1)),
				Facts:     Facts(random.Uint32()),
				ChangedAt: epoch,
			}
			model[changes[index].Alias] = changes[index]
		}
		tables, models = append(tables, tables[epoch-1].WithChanges(epoch, changes)), append(models, model)
	}
	for epoch, table := range tables {
		since := Epoch(random.IntN(epoch + 1))
		var expectedChanges []Node
		for alias := range ids.NodeAlias(aliasLimit + pageSize) {
			expected, exists := models[epoch][alias]
			actual := table.GetNode(alias)
			if exists != (actual != nil) || exists && (*actual != expected || int(alias) >= table.GetAliasLimit()) {
				t.Fatalf("epoch %d with alias limit %d: node %d is %+v, expected %+v",
					epoch, table.GetAliasLimit(), alias, actual, expected)
			}
			if expected.ChangedAt > since {
				expectedChanges = append(expectedChanges, expected)
			}
		}
		if actual := table.ListChanges(since); !slices.Equal(actual, expectedChanges) {
			t.Fatalf("epoch %d: changes since %d are %+v, expected %+v", epoch, since, actual, expectedChanges)
		}
		if count := len(slices.Collect(table.AllNodes())); count != len(models[epoch]) {
			t.Fatalf("epoch %d has %d nodes, expected %d", epoch, count, len(models[epoch]))
		}
	}
}

func BenchmarkChangeOneOf100000Nodes(b *testing.B) {
	nodes := make([]Node, 100_000)
	for index := range nodes {
		nodes[index].Alias = ids.NodeAlias(index + 1)
	}
	table := new(Table).WithChanges(1, nodes)
	for epoch := Epoch(2); b.Loop(); epoch++ {
		table = table.WithChanges(epoch, []Node{{Alias: ids.NodeAlias(1 + epoch%100_000), ChangedAt: epoch}})
		table.ListChanges(epoch - 1)
	}
}

func TestColumnsEqualTheRowsOfEachTable(t *testing.T) {
	first := new(Table).WithChanges(1, []Node{{Alias: 1, Subnet: 7}, {Alias: 3 * pageSize, Subnet: 8, Facts: Unvetted}})
	second := first.WithChanges(2, []Node{{Alias: 1, Subnet: 9, Facts: Contained}, {Alias: pageSize + 1, Subnet: 10}})
	for _, table := range []*Table{{}, first, second} {
		for alias := range ids.NodeAlias(5 * pageSize) {
			expected := Node{Facts: Offline | OfflineBeyondGrace}
			if node := table.GetNode(alias); node != nil {
				expected = *node
			}
			var rowFacts [1]Facts
			table.LoadRowFacts(rowFacts[:], []ids.NodeAlias{alias})
			if table.GetFacts(alias) != expected.Facts || rowFacts[0] != expected.Facts || table.GetSubnet(alias) != expected.Subnet {
				t.Errorf("epoch %d, alias %d: facts are %v and %v and subnet is %d, expected %v and %d", table.GetEpoch(), alias,
					table.GetFacts(alias), rowFacts[0], table.GetSubnet(alias), expected.Facts, expected.Subnet)
			}
		}
	}
}
