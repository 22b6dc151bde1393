package e2e

import (
	"bytes"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"testing"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/node/storagenode"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/cli/ledgeradmin"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

func getOpenLedgerPeriod(t *testing.T, cluster *devtest.Cluster) ledgeradmin.Period {
	t.Helper()
	periods := decodeAdminOutput[ledgeradmin.PeriodList](t, cluster, "ledger", "periods").Periods
	return periods[len(periods)-1]
}

func waitForLedgerIntervals(t *testing.T, cluster *devtest.Cluster, intervalCount uint64) {
	t.Helper()
	expected := getOpenLedgerPeriod(t, cluster).Intervals + intervalCount
	devtest.WaitUntil(t, func(context.Context) error {
		if period := getOpenLedgerPeriod(t, cluster); period.Intervals < expected {
			return fmt.Errorf("the open period is %+v, expected %d intervals", period, expected)
		}
		return nil
	})
}

func TestAccountingRecordsEachIntervalOnceAcrossFailovers(t *testing.T) {
	t.Parallel()
	// Only the killed node becomes unpaid, also on a machine that stalls the others.
	cluster := startAuditCluster(t, map[string]string{
		"accounting.interval":              "200ms",
		"accounting.node_pay_per_tb_month": "1000000000",
		"node.offline_timeout":             "15s",
		"containment.overdue":              "1h",
	})
	first := decodeAdminOutput[ledgeradmin.Period](t, cluster.Cluster, "ledger", "close")
	testcheck.RequireNoError(t, cluster.Kill(cluster.nodes[0].Name))
	for range 3 {
		restartControlLeader(t, cluster.Cluster)
		waitForLedgerIntervals(t, cluster.Cluster, 3)
	}
	cluster.waitForState(0, fleet.StateOffline)
	waitForLedgerIntervals(t, cluster.Cluster, 2)
	period := decodeAdminOutput[ledgeradmin.Period](t, cluster.Cluster, "ledger", "close")
	periodFlag := fmt.Sprint("--period=", period.Number)
	repeated := decodeAdminOutput[ledgeradmin.Period](t, cluster.Cluster, "ledger", "close", periodFlag)
	if repeated != period || !period.Start.Equal(first.End) {
		t.Fatalf("closed %+v, then %+v, then %+v; expected adjacent periods and an idempotent close",
			first, period, repeated)
	}

	// The holdings were constant, so each total is exactly the bytes times the period.
	milliseconds := period.Milliseconds
	accounts := decodeAdminOutput[ledgeradmin.Statement](t, cluster.Cluster, "ledger", "accounts", periodFlag)
	expected := big.NewInt(auditObjectCount * auditObjectSize * milliseconds)
	if len(accounts.Lines) != 1 || accounts.Lines[0].ByteMilliseconds.Cmp(expected) != 0 {
		t.Fatalf("the account statement is %+v, expected one line of %d byte-milliseconds", accounts, expected)
	}
	checkCustomerCharge(t, cluster.Cluster, period.Number, accounts.Lines[0])
	pieceBytes := map[string]int64{}
	for _, node := range cluster.waitForAllNodes("a record", nil, func(admin.Node) bool { return true }) {
		pieceBytes[node.NodeID.String()] = int64(node.PieceBytes)
	}
	nodes := decodeAdminOutput[ledgeradmin.Statement](t, cluster.Cluster, "ledger", "nodes", periodFlag)
	for _, line := range nodes.Lines {
		expectedOrder := 0
		if line.Name == cluster.nodes[0].NodeID {
			expectedOrder = -1
		}
		if full := big.NewInt(pieceBytes[line.Name] * milliseconds); line.ByteMilliseconds.Cmp(full) != expectedOrder {
			t.Errorf("line %+v compares to %d byte-milliseconds as %d, expected %d",
				line, full, line.ByteMilliseconds.Cmp(full), expectedOrder)
		}
	}
	rows, err := csv.NewReader(
		bytes.NewReader(cluster.Run(t, "nimbara", "admin", "ledger", "nodes", periodFlag, "--csv")),
	).ReadAll()
	if err != nil || len(nodes.Lines) != auditNodeCount || len(rows) != auditNodeCount+1 {
		t.Fatalf("the statement has %d lines and %d CSV rows (%v), expected %d nodes and a header",
			len(nodes.Lines), len(rows), err, auditNodeCount)
	}
	status := decodeCommandOutput[storagenode.Status](
		t, cluster.Cluster, "nimbara-node", "status", "--data-dir", cluster.nodes[1].DataDirectory,
	)
	if expected := pieceBytes[cluster.nodes[1].NodeID]; status.NetworkStatus == nil ||
		int64(status.PaidBytes) != expected ||
		status.Earnings.ClosedMicrounits <= 0 {
		t.Fatalf("node status is %+v, expected %d paid bytes and earnings", status.NetworkStatus, expected)
	}
}

// checkCustomerCharge compares what a customer is shown with the operator's statement.
func checkCustomerCharge(t *testing.T, cluster *devtest.Cluster, periodNumber uint64, expected ledgeradmin.Line) {
	key, err := cluster.Admin.CreateKey(t.Context(), expected.Name, admin.KeyScope{Permissions: []string{"usage"}})
	testcheck.RequireNoError(t, err)
	customer := cluster.Client.WithCredentials(client.Credentials{AccessKey: key.AccessKey, SecretKey: key.SecretKey})
	usage, err := customer.GetUsage(t.Context())
	testcheck.RequireNoError(t, err)
	hasLine := slices.ContainsFunc(usage.Charges, func(charge client.Charge) bool {
		return charge.Period == periodNumber && charge.Amount == expected.Amount && charge.ByteHours == expected.ByteHours
	})
	if !hasLine || usage.UsedBytes != auditObjectCount*auditObjectSize {
		t.Errorf("the usage is %+v, expected the line %+v and %d bytes", usage, expected, auditObjectCount*auditObjectSize)
	}
}

func TestQuotaFollowsStoredBytes(t *testing.T) {
	t.Parallel()
	cluster := startAuditCluster(t, map[string]string{"accounting.interval": "200ms"})
	_, err := cluster.Admin.UpdateAccount(
		t.Context(),
		devcluster.AccountName,
		admin.AccountChanges{QuotaBytes: new(int64(auditObjectCount * auditObjectSize))},
	)
	testcheck.RequireNoError(t, err)
	devtest.WaitUntil(t, func(ctx context.Context) error {
		if err := cluster.putObject(ctx, 0); !errors.Is(err, client.ErrQuotaExceeded) {
			return fmt.Errorf("an overwrite returned %q, expected %q", fmt.Sprint(err), client.ErrQuotaExceeded.Error())
		}
		return nil
	})
	deleteAuditObjects(t, cluster.Cluster, 0, 2)
	devtest.WaitUntil(t, func(ctx context.Context) error { return cluster.putObject(ctx, 0) })
}
