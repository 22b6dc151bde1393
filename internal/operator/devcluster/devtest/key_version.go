package devtest

import (
	"context"
	"fmt"
	"testing"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/adminpb"
)

// WaitForKeyVersion waits until the orders of the node id use expectedVersion. coordinators needs the admin role.
func WaitForKeyVersion(t testing.TB, coordinators *router.Router, id ids.NodeID, expectedVersion uint32) {
	t.Helper()
	WaitUntil(t, func(ctx context.Context) error {
		response, err := router.CallMethod(ctx, coordinators, ids.ControlGroup,
			adminpb.NewAdminClient, adminpb.AdminClient.ListNodes, &adminpb.ListNodesRequest{})
		if err != nil {
			return err
		}
		var version uint32
		for _, node := range response.GetNodes() {
			if ids.NodeID(node.GetRecord().GetId()) == id {
				version = node.GetRecord().GetKeyVersion()
			}
		}
		if version != expectedVersion {
			return fmt.Errorf("node %s has key version %d, expected %d", id, version, expectedVersion)
		}
		return nil
	})
}
