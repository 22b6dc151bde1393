package admin

import (
	"reflect"
	"testing"

	"github.com/nimbara/nimbara/proto/shardpb"
)

func TestAtRiskReportCountsAllObjectsAndListsTheWorst(t *testing.T) {
	var report RiskReport
	report.addObjects([]*shardpb.AtRiskObject{
		{Account: "second", Key: "degraded", Size: 1, MinHealth: 29, MinRetrievable: 29},
		{Account: "first", Key: "mild", Size: 2, MinHealth: 50, MinRetrievable: 50},
	}, RiskQuery{ObjectLimit: 2})
	report.addObjects(
		[]*shardpb.AtRiskObject{{Account: "second", Key: "lost\x1b[2J", Size: 4, MinHealth: 28, MinRetrievable: 28}},
		RiskQuery{ObjectLimit: 2},
	)

	expectedAccounts := []AccountRisk{{"first", RiskTotals{1, 2, 0, 0, 0}}, {"second", RiskTotals{2, 5, 1, 0, 0}}}
	if report.RiskTotals != (RiskTotals{3, 7, 1, 0, 0}) || !reflect.DeepEqual(report.Accounts, expectedAccounts) {
		t.Errorf("report is %+v, expected 3 objects in accounts %+v", report, expectedAccounts)
	}
	if len(report.Objects) != 2 || !report.Objects[0].Lost || report.Objects[1].Key != "degraded" {
		t.Errorf("objects are %+v, expected the lost one and then the degraded one", report.Objects)
	}
}

func TestAtRiskReportListsOnlyTheQueriedAccount(t *testing.T) {
	var report RiskReport
	report.addObjects([]*shardpb.AtRiskObject{
		{Account: "other", Key: "worst", MinRetrievable: 29}, {Account: "queried", Key: "mild", MinRetrievable: 50},
	}, RiskQuery{ObjectLimit: 1, Account: "queried"})
	if report.AtRiskObjects != 2 || report.GetTotals("queried").AtRiskObjects != 1 || report.Objects[0].Key != "mild" {
		t.Errorf("report is %+v, expected 2 objects in all, and the one of the queried account", report)
	}
}
