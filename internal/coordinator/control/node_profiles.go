package control

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/proto/controlpb"
)

// setNodeProfiles starts no fleet epoch, because shards and workers do not use profiles.
func (change *Change) setNodeProfiles(command *controlpb.SetNodeProfiles) {
	for _, alias := range slices.Sorted(maps.Keys(command.Profiles)) {
		if node := change.GetNode(ids.NodeAlias(alias)); node != nil {
			node = proto.CloneOf(node)
			node.Profile = command.Profiles[alias]
			change.state.nodes.put(change.Store, node)
		}
	}
}
