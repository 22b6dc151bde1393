package control

import (
	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
)

// ClearDisqualification removes the fact Disqualified, which UpdateFacts never does. It
// ignores a node without that fact.
func (change *Change) ClearDisqualification(alias ids.NodeAlias) {
	if facts, _ := change.GetFacts(alias); facts.HasAny(fleet.Disqualified) {
		node := proto.CloneOf(change.GetNode(alias))
		node.Facts = uint32(facts &^ fleet.Disqualified)
		node.IsRetired = false
		change.putNode(node)
		change.state.incarnation.recordReinstatement(change, alias)
	}
}
