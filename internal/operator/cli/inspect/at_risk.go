package inspect

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/operator/verify"
	"github.com/nimbara/nimbara/proto/shardpb"
)

const (
	defaultObjectLimit = 100
	// concurrentShards limits the cores that the scans take from the coordinators.
	concurrentShards = 4
)

type atRiskOptions struct {
	offlineRegions []string
	threshold      uint32
	objectLimit    uint32
}

// riskTotals counts objects at risk. Lost ones are a subset: those with a segment
// that has fewer than ids.RequiredPieces retrievable pieces.
type riskTotals struct {
	AtRiskObjects int    `json:"at_risk_objects"`
	AtRiskBytes   uint64 `json:"at_risk_bytes"`
	LostObjects   int    `json:"lost_objects"`
}

type accountRisk struct {
	Account string `json:"account"`
	riskTotals
}

type objectRisk struct {
	Account        string `json:"account"`
	Bucket         string `json:"bucket"`
	Key            string `json:"key"`
	Size           uint64 `json:"size"`
	MinHealth      uint32 `json:"min_health"`
	MinRetrievable uint32 `json:"min_retrievable"`
	Lost           bool   `json:"lost"`
}

type atRiskReport struct {
	Threshold uint32 `json:"threshold"`
	riskTotals
	lostUploadReport
	// Accounts is ordered by name.
	Accounts []accountRisk `json:"accounts"`
	// Objects has the worst ones, worst first.
	Objects []objectRisk `json:"objects"`
}

func newAtRiskCommand() *cobra.Command {
	var options atRiskOptions
	command := &cobra.Command{
		Use:   "at-risk",
		Short: "Name the accounts and objects that are in danger or lost",
		Long: "Name the accounts and objects that have a segment below the repair threshold.\n\n" +
			"An object is lost while a segment has fewer than 29 pieces on reachable nodes; it recovers if they return.\n" +
			"The report is computed from metadata. \"nimbara admin verify\" reads the pieces.",
		Args: cobra.NoArgs,
	}
	command.Flags().StringSliceVar(&options.offlineRegions, "without-region", nil, "assume that these regions are offline (comma-separated or repeated)")
	command.Flags().Uint32Var(&options.threshold, "below", 0, "report health below this number (default: repair.threshold)")
	command.Flags().Uint32Var(&options.objectLimit, "limit", defaultObjectLimit, "list at most this many objects; the totals cover all")
	return bindAction(command, options.findAtRisk, func(report *atRiskReport) []string {
		if report.LostUploadCount == 0 {
			return formatAtRisk(report)
		}
		return slices.Concat(formatAtRisk(report), []string{""}, report.formatLines(abortAdvice))
	})
}

func findRegions(names []string, nodes *fleet.Table, getRegionName func(fleet.RegionID) string) ([]uint32, error) {
	regionsByName := map[string]fleet.RegionID{}
	for node := range nodes.AllNodes() {
		regionsByName[getRegionName(node.Region)] = node.Region
	}
	var regions []uint32
	for _, name := range names {
		region, found := regionsByName[name]
		if !found {
			return nil, fmt.Errorf("--without-region %q matches no node: \"nimbara admin nodes\" lists the regions", name)
		}
		regions = append(regions, uint32(region))
	}
	return regions, nil
}

func (options *atRiskOptions) findAtRisk(ctx context.Context, cluster cluster, _ []string) (*atRiskReport, error) {
	view, _ := cluster.fleet.GetView()
	regions, err := findRegions(options.offlineRegions, view.Nodes, cluster.fleet.GetRegionName)
	if err != nil {
		return nil, err
	}
	threshold := cmp.Or(options.threshold, uint32(settings.RepairThreshold.Get(view.Settings)))
	report := &atRiskReport{Threshold: threshold, Accounts: []accountRisk{}, Objects: []objectRisk{}}
	var reportMutex sync.Mutex
	shards, ctx := errgroup.WithContext(ctx)
	shards.SetLimit(concurrentShards)
	shards.Go(func() (err error) {
		report.lostUploadReport, err = cluster.findLostUploads(ctx, options.objectLimit, false)
		return err
	})
	for shard := range ids.ShardID(cluster.shardCount) {
		shards.Go(func() (err error) {
			var page *shardpb.FindAtRiskObjectsResponse
			for page == nil || len(page.GetNextCursor()) > 0 {
				page, err = verify.CallInspection(ctx, cluster.coordinators, shard.Group(), shardpb.InspectionClient.FindAtRiskObjects, &shardpb.FindAtRiskObjectsRequest{
					Shard: uint32(shard), Cursor: page.GetNextCursor(), OfflineRegions: regions, HealthThreshold: threshold,
				})
				if err != nil {
					return fmt.Errorf("scan shard %d: %w", shard, err)
				}
				reportMutex.Lock()
				report.addObjects(page.GetObjects(), int(options.objectLimit))
				reportMutex.Unlock()
			}
			return nil
		})
	}
	return report, shards.Wait()
}

func (totals *riskTotals) addObject(object objectRisk) {
	totals.AtRiskObjects++
	totals.AtRiskBytes += object.Size
	if object.Lost {
		totals.LostObjects++
	}
}

// addObjects counts every object, and keeps the objectLimit worst ones.
func (report *atRiskReport) addObjects(objects []*shardpb.AtRiskObject, objectLimit int) {
	for _, found := range objects {
		object := objectRisk{
			Account: found.GetAccount(), Bucket: found.GetBucket(), Key: found.GetKey(), Size: found.GetSize(),
			MinHealth: found.GetMinHealth(), MinRetrievable: found.GetMinRetrievable(), Lost: found.GetMinRetrievable() < ids.RequiredPieces,
		}
		index, isListed := slices.BinarySearchFunc(report.Accounts, object.Account, func(account accountRisk, name string) int {
			return cmp.Compare(account.Account, name)
		})
		if !isListed {
			report.Accounts = slices.Insert(report.Accounts, index, accountRisk{Account: object.Account})
		}
		report.Accounts[index].addObject(object)
		report.addObject(object)
		report.Objects = append(report.Objects, object)
	}
	slices.SortFunc(report.Objects, func(left, right objectRisk) int {
		return cmp.Or(cmp.Compare(left.MinRetrievable, right.MinRetrievable), cmp.Compare(left.MinHealth, right.MinHealth),
			cmp.Compare(left.Bucket, right.Bucket), cmp.Compare(left.Key, right.Key))
	})
	report.Objects = report.Objects[:min(len(report.Objects), objectLimit)]
}

// formatAtRisk quotes keys, which may contain tabs and terminal control characters.
func formatAtRisk(report *atRiskReport) []string {
	lines := []string{fmt.Sprintf("%d objects (%s) are below health %d; %d of them are lost",
		report.AtRiskObjects, humanize.Bytes(report.AtRiskBytes), report.Threshold, report.LostObjects)}
	if report.AtRiskObjects == 0 {
		return lines
	}
	lines = append(lines, "", "ACCOUNT\tAT RISK\tSIZE\tLOST")
	for _, account := range report.Accounts {
		lines = append(lines, fmt.Sprintf("%s\t%d\t%s\t%d", account.Account, account.AtRiskObjects, humanize.Bytes(account.AtRiskBytes), account.LostObjects))
	}
	lines = append(lines, "", "ACCOUNT\tBUCKET\tKEY\tHEALTH\tRETRIEVABLE\tLOST")
	for _, object := range report.Objects {
		lines = append(lines, fmt.Sprintf("%s\t%s\t%q\t%d\t%d\t%t", object.Account, object.Bucket, object.Key, object.MinHealth, object.MinRetrievable, object.Lost))
	}
	if omittedCount := report.AtRiskObjects - len(report.Objects); omittedCount > 0 {
		lines = append(lines, "", fmt.Sprintf("%d more objects are not listed; raise --limit.", omittedCount))
	}
	return lines
}
