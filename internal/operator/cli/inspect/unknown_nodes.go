package inspect

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/operator/backup"
	"github.com/nimbara/nimbara/proto/restorepb"
)

var errUnknownNodes = errors.New("a restore or an override may have lost the records of nodes that hold pieces; " +
	"if every node that joined in the lost period has rejoined or will not return, pass --ignore-unknown-nodes")

func addUnknownNodesFlag(command *cobra.Command) *bool {
	return command.Flags().Bool("ignore-unknown-nodes", false,
		"declare that no further node will return whose join a restore or an override has lost")
}

// checkUnknownNodes precedes a deletion. A node that has been offline since the loss of its join is in no
// record, so only the operator can know of it.
func (cluster cluster) checkUnknownNodes(ctx context.Context, ignoresUnknownNodes bool) error {
	if ignoresUnknownNodes {
		return nil
	}
	progress, err := backup.CallReconciliation(ctx, cluster.coordinators, ids.ControlGroup,
		restorepb.ReconciliationClient.GetProgress, &restorepb.GetProgressRequest{})
	if progress.GetIncarnation() != nil {
		return errUnknownNodes
	}
	return err
}
