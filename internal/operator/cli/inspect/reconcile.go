package inspect

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/internal/operator/backup"
	"github.com/nimbara/nimbara/internal/operator/verify"
)

func newReconcileCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "reconcile",
		Short: "After a restore or an override, make the metadata agree with the pieces on the nodes",
		Long: "After a restore or an override, make the metadata agree with the pieces on the nodes.\n\n" +
			"It adopts the pieces that were rebuilt or moved since. While audits are paused, it also marks the pieces\n" +
			"that are gone as lost, without a penalty. It is safe to repeat, and fails while some piece could not be read.\n" +
			"An interrupted run resumes if it is repeated within a day.",
		Args: cobra.NoArgs,
	}
	marksUnread := command.Flags().Bool("mark-unread", false, "also mark the pieces of nodes that do not answer")
	voidsChallenges := command.Flags().Bool("void-challenges", false,
		"drop the unanswered audits, because a lost command has lowered gc.trash_retention")
	restarts := addRestartFlag(command)
	return bindAction(
		command,
		func(ctx context.Context, cluster cluster, _ []string) (result backup.Reconciliation, err error) {
			if err := cluster.checkRouteToNodes(ctx); err != nil {
				return result, err
			}
			if *marksUnread {
				if err := cluster.checkRouteToMostNodes(ctx); err != nil {
					return result, err
				}
			}
			if *voidsChallenges {
				if err := backup.VoidChallenges(ctx, cluster.coordinators); err != nil {
					return result, err
				}
			}
			config, stop := cluster.startVerifier(ctx, verify.DefaultNodeTimeout)
			defer stop()
			config.Checkpoint = newCheckpointFile("reconcile", *restarts)
			result, err = backup.Reconcile(ctx, cluster.coordinators, config, *marksUnread)
			if err == nil && result.UncheckedPieces > 0 {
				err = fmt.Errorf("%d pieces were adopted and %d marked lost, but %d could not be read, "+
					"so audits cannot resume: repeat when their nodes are online, or pass --mark-unread",
					result.AdoptedPieces, result.MarkedPieces, result.UncheckedPieces)
			}
			return result, err
		},
		func(result backup.Reconciliation) []string {
			return []string{
				fmt.Sprintf("segments\t%d", result.Segments),
				fmt.Sprintf("pieces adopted\t%d", result.AdoptedPieces),
				fmt.Sprintf("unlisted nodes\t%d (they collect no garbage until a later run reaches them)",
					result.UnlistedNodes),
				fmt.Sprintf("pieces marked lost\t%d", result.MarkedPieces),
				fmt.Sprintf("unrecoverable segments\t%d (\"nimbara admin at-risk --below 29\" lists their objects)",
					result.UnrecoverableSegments),
			}
		},
	)
}
