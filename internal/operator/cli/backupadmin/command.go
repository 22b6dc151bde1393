// Package backupadmin defines "nimbara admin backup".
package backupadmin

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/internal/operator/backup"
	"github.com/nimbara/nimbara/internal/operator/cli"
	"github.com/nimbara/nimbara/internal/operator/cli/adminaction"
	"github.com/nimbara/nimbara/internal/operator/clustersetup"
)

// NewCommand returns the command to mount under "admin".
func NewCommand() *cobra.Command {
	var options backup.CreateOptions
	command := adminaction.Bind(&cobra.Command{
		Use:   "backup DIR",
		Short: "Copy the metadata of the running cluster to an empty or new directory",
		Args:  cobra.ExactArgs(1),
	}, func(ctx context.Context, invocation adminaction.Invocation) (backup.Manifest, error) {
		options.Directory = invocation.Arguments[0]
		options.AuthorityPEM = invocation.AuthorityPEM
		return backup.Create(ctx, invocation.Router, options)
	}, func(output io.Writer, manifest backup.Manifest) {
		var rowCount int64
		for _, dump := range manifest.Dumps {
			rowCount += dump.RowCount
		}
		cli.WriteRow(
			output,
			fmt.Sprintf("Wrote %d rows of %d groups. A restore also needs %s, which is not in the backup.",
				rowCount, len(manifest.Dumps), clustersetup.AuthorityFileName),
		)
	})
	adminaction.SetDefaultTimeout(command, 6*time.Hour)
	return command
}
