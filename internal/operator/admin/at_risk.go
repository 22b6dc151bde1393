package admin

import (
	"cmp"
	"context"
	"slices"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/proto/shardpb"
)

// RiskQuery selects the objects of a RiskReport.
type RiskQuery struct {
	// Threshold is the health below which an object is at risk. 0 is repair.threshold.
	Threshold uint32
	// ObjectLimit bounds RiskReport.Objects.
	ObjectLimit int
	// Account, if not empty, limits RiskReport.Objects to that account.
	Account string
	// Change, if not nil, is assumed to have been made.
	Change *Change
}

// RiskTotals counts objects at risk. Lost ones are a subset: those with a segment
// that has fewer than ids.RequiredPieces retrievable pieces.
type RiskTotals struct {
	AtRiskObjects int    `json:"at_risk_objects"`
	AtRiskBytes   uint64 `json:"at_risk_bytes"`
	LostObjects   int    `json:"lost_objects"`
	// AtRiskUploads counts the unfinished uploads at risk, and UnreadableUploads those of them that are lost.
	AtRiskUploads     int `json:"at_risk_uploads"`
	UnreadableUploads int `json:"unreadable_uploads"`
}

// AccountRisk has the totals of one account.
type AccountRisk struct {
	Account string `json:"account"`
	RiskTotals
}

// ObjectRisk has the minima over the segments of one object.
type ObjectRisk struct {
	Account        string `json:"account"`
	Bucket         string `json:"bucket"`
	Key            string `json:"key"`
	Size           uint64 `json:"size"`
	MinHealth      uint32 `json:"min_health"`
	MinRetrievable uint32 `json:"min_retrievable"`
	Lost           bool   `json:"lost"`
	// VersionID is empty for the current version.
	VersionID string `json:"version_id,omitempty"`
}

// RiskReport names the accounts and objects that have a segment below Threshold.
type RiskReport struct {
	Threshold uint32 `json:"threshold"`
	RiskTotals
	// Accounts is ordered by name.
	Accounts []AccountRisk `json:"accounts"`
	// Objects has the worst ones, worst first.
	Objects []ObjectRisk `json:"objects"`
	// UnreportedNodes is Status.UnreportedNodes at the start of the scan. Unless it is 0, more may be at risk.
	UnreportedNodes int `json:"unreported_nodes"`
}

// FindAtRisk scans the metadata of every shard.
func (client *Client) FindAtRisk(ctx context.Context, query RiskQuery) (RiskReport, error) {
	report := RiskReport{Threshold: query.Threshold, Accounts: []AccountRisk{}, Objects: []ObjectRisk{}}
	if report.Threshold == 0 {
		values, err := client.fetchSettings(ctx)
		if err != nil {
			return RiskReport{}, err
		}
		report.Threshold = uint32(settings.RepairThreshold.Get(values))
	}
	nodes, err := client.fetchNodes(ctx)
	if err != nil {
		return RiskReport{}, err
	}
	report.UnreportedNodes = countUnreportedNodes(convertMembers(nodes))
	assumption := &shardpb.Assumption{}
	if change := query.Change; change != nil {
		pending, err := change.getPendingAssumption()
		if err != nil {
			return RiskReport{}, err
		}
		assumption.Nodes = slices.Concat(pending.GetNodes(), change.assumption.Nodes)
		assumption.Settings = change.assumption.Settings
	}
	newRequest := func(shard uint32, cursor []byte) *shardpb.FindAtRiskObjectsRequest {
		return &shardpb.FindAtRiskObjectsRequest{
			Shard: shard, Cursor: cursor, Assumption: assumption, HealthThreshold: report.Threshold,
		}
	}
	addPage := func(page *shardpb.FindAtRiskObjectsResponse) {
		report.addObjects(page.GetObjects(), query)
		report.addUploads(page)
	}
	err = scanShards(ctx, client, shardpb.InspectionClient.FindAtRiskObjects, newRequest, addPage)
	return report, err
}

func (totals *RiskTotals) addObject(object ObjectRisk) {
	totals.AtRiskObjects++
	totals.AtRiskBytes += object.Size
	if object.Lost {
		totals.LostObjects++
	}
}

// findOrAddAccount returns a pointer that is valid until the next call.
func (report *RiskReport) findOrAddAccount(name string) *AccountRisk {
	index, isListed := slices.BinarySearchFunc(report.Accounts, name, func(account AccountRisk, name string) int {
		return cmp.Compare(account.Account, name)
	})
	if !isListed {
		report.Accounts = slices.Insert(report.Accounts, index, AccountRisk{Account: name})
	}
	return &report.Accounts[index]
}

func (report *RiskReport) addUploads(page *shardpb.FindAtRiskObjectsResponse) {
	report.AtRiskUploads += int(page.GetAtRiskUploadCount())
	report.UnreadableUploads += int(page.GetLostUploadCount())
	for _, counts := range page.GetAccountUploads() {
		account := report.findOrAddAccount(counts.GetAccount())
		account.AtRiskUploads += int(counts.GetAtRiskCount())
		account.UnreadableUploads += int(counts.GetLostCount())
	}
}

// addObjects counts every object, and keeps the worst ones that query selects.
func (report *RiskReport) addObjects(objects []*shardpb.AtRiskObject, query RiskQuery) {
	for _, found := range objects {
		object := ObjectRisk{
			Account:        found.GetAccount(),
			Bucket:         found.GetBucket(),
			Key:            found.GetKey(),
			VersionID:      found.GetVersionId(),
			Size:           found.GetSize(),
			MinHealth:      found.GetMinHealth(),
			MinRetrievable: found.GetMinRetrievable(),
			Lost:           found.GetMinRetrievable() < ids.RequiredPieces,
		}
		report.findOrAddAccount(object.Account).addObject(object)
		report.addObject(object)
		if query.Account == "" || query.Account == object.Account {
			report.Objects = append(report.Objects, object)
		}
	}
	slices.SortFunc(report.Objects, func(left, right ObjectRisk) int {
		return cmp.Or(
			cmp.Compare(left.MinRetrievable, right.MinRetrievable),
			cmp.Compare(left.MinHealth, right.MinHealth),
			cmp.Compare(left.Bucket, right.Bucket),
			cmp.Compare(left.Key, right.Key),
			cmp.Compare(left.VersionID, right.VersionID),
		)
	})
	report.Objects = report.Objects[:min(len(report.Objects), query.ObjectLimit)]
}

// GetTotals returns the totals of account, or of all accounts if it is empty.
func (report *RiskReport) GetTotals(account string) RiskTotals {
	if account == "" {
		return report.RiskTotals
	}
	for _, listed := range report.Accounts {
		if listed.Account == account {
			return listed.RiskTotals
		}
	}
	return RiskTotals{}
}
