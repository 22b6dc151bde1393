package fleetbench

import (
	"testing"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/fleet/fleettest"
	"github.com/nimbara/nimbara/internal/model/ids"
)

func TestVerifyRequiresOnlyTheFaultyNodesToBeUnserving(t *testing.T) {
	const auditOnlyAlias, cheaterAlias, honestAlias = 1, 2, 3
	view := fleettest.ModifyNodes(fleettest.NewView(5), func(node *fleet.Node) { node.ID[0] = byte(node.Alias) })
	options := verifyOptions{
		auditOnlyIDs: []string{view.Nodes.GetNode(auditOnlyAlias).ID.String()},
		cheaterIDs:   []string{view.Nodes.GetNode(cheaterAlias).ID.String()},
	}
	for _, testCase := range []struct {
		firstUnserving, lastUnserving ids.NodeAlias
		expected                      serviceFigures
		isAccepted                    bool
	}{
		{auditOnlyAlias, cheaterAlias, serviceFigures{AuditOnlyCaught: 1}, true},
		{cheaterAlias, cheaterAlias, serviceFigures{AuditOnlyMissed: 1}, false},
		{auditOnlyAlias, honestAlias, serviceFigures{AuditOnlyCaught: 1, HonestNodesUnserving: 1}, false},
	} {
		nodes := fleettest.SetFacts(view, testCase.firstUnserving, testCase.lastUnserving, fleet.Unserving).Nodes
		actual := options.countUnserving(nodes)
		err := options.checkResult(verifyResult{serviceFigures: actual})
		if actual != testCase.expected || (err == nil) != testCase.isAccepted {
			t.Errorf("the figures are %+v and the error is %v, expected %+v", actual, err, testCase)
		}
	}
}
