package control

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/release"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/proto/controlpb"
)

// setNodeProfiles starts a fleet epoch only if a fact changes, because shards and workers
// do not use profiles.
func (change *Change) setNodeProfiles(command *controlpb.SetNodeProfiles) {
	for _, alias := range slices.Sorted(maps.Keys(command.Profiles)) {
		if node := change.GetNode(ids.NodeAlias(alias)); node != nil {
			node = proto.CloneOf(node)
			node.Profile = command.Profiles[alias]
			change.state.nodes.put(change.Store, node)
			change.updateProfileFacts(node)
		}
	}
}

// updateProfileFacts derives fleet.Outdated and fleet.Unreachable from the profile of node.
func (change *Change) updateProfileFacts(node *controlpb.NodeRecord) {
	var facts fleet.Facts
	if release.IsOlder(node.GetProfile().GetVersion(), settings.NodeMinimumVersion.Get(change.settings)) {
		facts |= fleet.Outdated
	}
	if node.GetProfile().GetUnreachable() {
		facts |= fleet.Unreachable
	}
	change.UpdateFacts(ids.NodeAlias(node.Alias), facts, fleet.Outdated|fleet.Unreachable)
}
