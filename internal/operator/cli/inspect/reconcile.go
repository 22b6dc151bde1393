package inspect

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/internal/coordinator/reconciliation"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/operator/backup"
	"github.com/nimbara/nimbara/internal/operator/verify"
)

func newReconcileCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "reconcile",
		Short: "After a restore, mark the pieces that nodes no longer hold as lost, without a penalty",
		Long: "After a restore, mark the pieces that nodes no longer hold as lost, without a penalty.\n\n" +
			"It reads one share of every listed piece, is safe to repeat, and fails while some piece could not be read.",
		Args: cobra.NoArgs,
	}
	marksUnread := command.Flags().Bool("mark-unread", false, "also mark the pieces of nodes that do not answer; repair then replaces them")
	return bindAction(command, func(ctx context.Context, cluster cluster, _ []string) (result backup.Reconciliation, err error) {
		if view, _ := cluster.fleet.GetView(); !settings.AuditPaused.Get(view.Settings) {
			return result, reconciliation.ErrAuditsRunning
		}
		config, stop := cluster.startVerifier(ctx, verify.DefaultNodeTimeout)
		defer stop()
		if result, err = backup.Reconcile(ctx, cluster.coordinators, config, *marksUnread); err == nil && result.UncheckedPieces > 0 {
			err = fmt.Errorf("%d pieces were marked lost, but %d could not be read, and their nodes may fail audits: repeat when they are online, or pass --mark-unread",
				result.MarkedPieces, result.UncheckedPieces)
		}
		return result, err
	}, func(result backup.Reconciliation) []string {
		return []string{
			fmt.Sprintf("segments\t%d", result.Segments),
			fmt.Sprintf("pieces marked lost\t%d", result.MarkedPieces),
			fmt.Sprintf("unrecoverable segments\t%d (\"nimbara admin at-risk --below 29\" lists their objects)", result.UnrecoverableSegments),
		}
	})
}
