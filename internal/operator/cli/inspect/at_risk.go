package inspect

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/nimbara/nimbara/internal/model/controlerror"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/cli/adminaction"
)

const defaultObjectLimit = 100

type atRiskOptions struct {
	selector    *adminaction.SelectorFlags
	threshold   uint32
	objectLimit uint32
	account     string
}

type atRiskReport struct {
	admin.RiskReport
	lostUploadReport
	Impact admin.Impact `json:"impact"`
}

func newAtRiskCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "at-risk [NODE...]",
		Short: "Name the accounts and objects that are in danger or lost, now or without some nodes",
		Long: "Name the accounts and objects that have a segment below the repair threshold, and estimate the repair.\n" +
			"The selected nodes, if any, are assumed to be lost. --without-region is another name for --region.\n\n" +
			"An object is lost while a segment has fewer than 29 retrievable pieces; it recovers if their nodes return.\n" +
			"The report is computed from metadata. \"nimbara admin verify\" reads the pieces." + adminaction.SelectorHelp,
		Args: cobra.ArbitraryArgs,
	}
	options := atRiskOptions{selector: adminaction.AddSelectorFlags(command)}
	flags := command.Flags()
	flags.Uint32Var(&options.threshold, "below", 0, "report health below this number (default: repair.threshold)")
	flags.Uint32Var(&options.objectLimit, "limit", defaultObjectLimit,
		"list at most this many objects; the totals cover all")
	flags.StringVar(&options.account, "account", "", "list only the objects of this account; the totals cover all")
	flags.SetNormalizeFunc(func(_ *pflag.FlagSet, name string) pflag.NormalizedName {
		return pflag.NormalizedName(strings.TrimPrefix(name, "without-"))
	})
	return bindAction(command, options.findAtRisk, func(report atRiskReport) []string {
		lines := append(formatAtRisk(report.RiskReport, options.account), "")
		if report.LostUploadCount > 0 {
			lines = append(lines, report.formatLines(abortAdvice)...)
			lines = append(lines, "")
		}
		if report.Impact.NodeCount == 0 {
			return append(lines, adminaction.FormatRepairImpact(report.Impact.Repair)...)
		}
		lines = append(lines, adminaction.FormatImpact("lose", report.Impact)...)
		if hazards := report.Impact.Hazards; len(hazards) > 0 {
			lines = append(lines, "Hazards:\t"+strings.Join(hazards, "; "))
		}
		return lines
	})
}

func (options *atRiskOptions) findAtRisk(
	ctx context.Context, cluster cluster, nodeIDs []string,
) (report atRiskReport, err error) {
	client := admin.New(cluster.coordinators)
	if options.account != "" {
		// A viewer may not read accounts, and gets the report all the same.
		if _, err := client.GetAccount(ctx, options.account); errors.Is(err, controlerror.ErrNotFound) {
			return report, err
		}
	}
	current, err := client.GetFleet(ctx)
	if err != nil {
		return report, err
	}
	var lostMembers []admin.Member
	if selector := options.selector.GetSelector(nodeIDs); !selector.IsEmpty() {
		lostMembers, err = selector.SelectMembers(current.Members)
		if err != nil {
			return report, err
		}
	}
	change := current.PlanLoss(lostMembers)
	report.Impact, err = client.AssessChange(ctx, change)
	if err != nil {
		return report, err
	}
	query := admin.RiskQuery{
		Threshold: options.threshold, ObjectLimit: int(options.objectLimit), Account: options.account, Change: change,
	}
	report.RiskReport, err = client.FindAtRisk(ctx, query)
	if err != nil {
		return report, err
	}
	report.lostUploadReport, err = cluster.findLostUploads(ctx, options.objectLimit, false)
	return report, err
}

// formatAtRisk quotes keys, which may contain tabs and terminal control characters.
func formatAtRisk(report admin.RiskReport, listedAccount string) []string {
	lines := []string{fmt.Sprintf("%d objects (%s) are below health %d; %d of them are lost",
		report.AtRiskObjects, humanize.Bytes(report.AtRiskBytes), report.Threshold, report.LostObjects)}
	if report.AtRiskUploads > 0 {
		lines = append(lines, fmt.Sprintf("%d unfinished uploads are below that health too", report.AtRiskUploads))
	}
	if report.UnreportedNodes > 0 {
		lines = append(lines, fmt.Sprintf("More may be at risk: %d nodes have yet to report", report.UnreportedNodes))
	}
	if len(report.Accounts) > 0 {
		lines = append(lines, "", "ACCOUNT\tAT RISK\tSIZE\tLOST\tUPLOADS AT RISK\tUPLOADS LOST")
	}
	for _, account := range report.Accounts {
		lines = append(lines, fmt.Sprintf("%s\t%d\t%s\t%d\t%d\t%d", account.Account, account.AtRiskObjects,
			humanize.Bytes(account.AtRiskBytes), account.LostObjects, account.AtRiskUploads, account.UnreadableUploads))
	}
	if report.AtRiskObjects == 0 {
		return lines
	}
	lines = append(lines, "", "ACCOUNT\tBUCKET\tKEY\tHEALTH\tRETRIEVABLE\tLOST\tVERSION")
	for _, object := range report.Objects {
		lines = append(
			lines,
			fmt.Sprintf("%s\t%s\t%q\t%d\t%d\t%t\t%s",
				object.Account, object.Bucket, object.Key, object.MinHealth, object.MinRetrievable, object.Lost,
				cmp.Or(object.VersionID, "current")),
		)
	}
	if omittedCount := report.GetTotals(listedAccount).AtRiskObjects - len(report.Objects); omittedCount > 0 {
		lines = append(lines, "", fmt.Sprintf("%d more objects are not listed; raise --limit.", omittedCount))
	}
	return lines
}
