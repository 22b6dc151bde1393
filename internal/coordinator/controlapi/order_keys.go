package controlapi

import (
	"context"
	"maps"
	"slices"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/auth/peerauth"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/proto/controlpb"
	"github.com/nimbara/nimbara/proto/nodepb"
)

// listOrderKeys returns the keys that node must accept, the current one first.
func (server *Server) listOrderKeys(node *controlpb.NodeRecord, now clustertime.Time) []*nodepb.OrderKey {
	newKey := func(version uint16) *nodepb.OrderKey {
		key := server.keyring.GetKey(ids.NodeID(node.Id), version)
		return &nodepb.OrderKey{Version: uint32(version), Key: key[:]}
	}
	currentVersion := uint16(node.KeyVersion)
	nodeVersions := []uint16{currentVersion}
	if uint8(currentVersion) > 1 && now.Sub(clustertime.Time(node.KeyRotatedAt)) < order.PreviousKeyLifetime {
		nodeVersions = append(nodeVersions, currentVersion-1)
	}
	if node.PendingKeyCount > 0 {
		nodeVersions = append(nodeVersions, currentVersion+1)
	}
	keys := []*nodepb.OrderKey{newKey(currentVersion)}
	for _, generation := range slices.Sorted(maps.Keys(server.keyring.GetRootKeys())) {
		for _, nodeVersion := range nodeVersions {
			if version := order.WithGeneration(nodeVersion, generation); version != currentVersion {
				keys = append(keys, newKey(version))
			}
		}
	}
	return keys
}

// addRootKeys checks the caller after it has read the keys, because a replica may apply both a
// revocation and a rotation during one long poll.
func (server *Server) addRootKeys(ctx context.Context, response *controlpb.WatchFleetResponse) error {
	response.AppliedIndex = server.replica.state.GetAppliedIndex()
	roots := server.keyring.GetRootKeys()
	caller := peerauth.GetPeer(ctx)
	if err := server.replica.state.CheckCertificate(caller.Role, caller.Name); err != nil {
		return err
	}
	if err := server.replica.state.CheckGeneration(caller.Name, caller.Generation); err != nil {
		return err
	}
	response.OrderRootKeys = map[uint32][]byte{}
	for generation, root := range roots {
		response.OrderRootKeys[uint32(generation)] = root[:]
	}
	return nil
}
