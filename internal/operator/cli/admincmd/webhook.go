package admincmd

import (
	"cmp"
	"context"
	"errors"
	"io"

	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/cli"
	"github.com/nimbara/nimbara/internal/operator/cli/adminaction"
)

func newWebhookCommand() *cobra.Command {
	set := &cobra.Command{Use: "set URL", Short: "Send node events to URL, with a new secret", Args: cobra.ExactArgs(1)}
	adminaction.Bind(set, func(ctx context.Context, run adminaction.Invocation) (admin.Webhook, error) {
		if run.Arguments[0] == "" {
			return admin.Webhook{}, errors.New(`URL is empty; "nimbara admin webhook remove" removes the webhook`)
		}
		return run.Client.SetWebhook(ctx, run.Arguments[0])
	}, writeWebhook)
	show := &cobra.Command{Use: "show", Short: "Show the webhook, its secret and its queue", Args: cobra.NoArgs}
	adminaction.Bind(show, func(ctx context.Context, run adminaction.Invocation) (admin.Webhook, error) {
		return run.Client.GetWebhook(ctx)
	}, writeWebhook)
	remove := &cobra.Command{Use: "remove", Short: "Stop sending events and discard the queue", Args: cobra.NoArgs}
	adminaction.Bind(remove, func(ctx context.Context, run adminaction.Invocation) (admin.Webhook, error) {
		return run.Client.SetWebhook(ctx, "")
	}, writeWebhook)
	return cli.NewGroup("webhook", "Send the events of storage nodes to an HTTPS endpoint", set, show, remove)
}

func writeWebhook(output io.Writer, webhook admin.Webhook) {
	if webhook.URL == "" {
		cli.WriteRow(output, "No webhook is set.")
		return
	}
	cli.WriteRow(output, "URL", webhook.URL)
	cli.WriteRow(output, "Secret", webhook.Secret)
	cli.WriteRow(output, "Pending events", webhook.PendingCount)
	cli.WriteRow(output, "Dropped events", webhook.DroppedCount)
	cli.WriteRow(output, "Last error", cmp.Or(webhook.LastError, "none"))
}
