package e2e

import (
	"context"
	"fmt"
	"io"
	"math/big"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/lab/s3client"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/node/storagenode"
	"github.com/nimbara/nimbara/internal/operator/cli/ledgeradmin"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

// downloadCounter counts the bytes that a customer receives from the first gateway.
type downloadCounter struct {
	service       *s3.Client
	receivedBytes atomic.Uint64
}

func newDownloadCounter(t *testing.T, cluster *devtest.Cluster) *downloadCounter {
	endpoints, err := cluster.ListEndpoints()
	testcheck.RequireNoError(t, err)
	key := cluster.GetCredentials()
	return &downloadCounter{service: s3client.NewSDKClient(endpoints[0], key.AccessKey, key.SecretKey)}
}

func (counter *downloadCounter) downloadObject(ctx context.Context, index int, byteRange *string) error {
	key := fmt.Sprint("object-", index%operatedObjectCount)
	input := &s3.GetObjectInput{Bucket: new(operatedBucket), Key: &key, Range: byteRange}
	output, err := counter.service.GetObject(ctx, input)
	if err != nil {
		return err
	}
	defer output.Body.Close()
	byteCount, err := io.Copy(io.Discard, output.Body)
	counter.receivedBytes.Add(uint64(byteCount))
	return err
}

func (cluster operatedCluster) getStatement(kind string, periodNumber uint64) ledgeradmin.Statement {
	periodFlag := fmt.Sprint("--period=", periodNumber)
	return decodeAdminOutput[ledgeradmin.Statement](cluster.t, cluster.Cluster, "ledger", kind, periodFlag)
}

func (cluster operatedCluster) closeLedgerPeriod() uint64 {
	return decodeAdminOutput[ledgeradmin.Period](cluster.t, cluster.Cluster, "ledger", "close").Number
}

// waitForDownloadBytes returns the only account's line once its download_bytes satisfies matches.
func (cluster operatedCluster) waitForDownloadBytes(matches func(uint64) bool) (line ledgeradmin.Line) {
	cluster.t.Helper()
	devtest.WaitUntil(cluster.t, func(context.Context) error {
		lines := cluster.getStatement("accounts", 0).Lines
		if len(lines) != 1 || !matches(lines[0].DownloadBytes) {
			return fmt.Errorf("the account lines are %+v, expected another download_bytes", lines)
		}
		line = lines[0]
		return nil
	})
	return line
}

func TestDownloadsAreMeteredOnceAcrossFailoversAndKilledGateways(t *testing.T) {
	t.Parallel()
	cluster := startOperatedCluster(t, smallClusterNodeCount, smallClusterNodeCount,
		map[string]string{"accounting.interval": "200ms"})
	counter := newDownloadCounter(t, cluster.Cluster)

	_, err := counter.service.CopyObject(t.Context(), &s3.CopyObjectInput{
		Bucket: new(operatedBucket), Key: new("copy"), CopySource: new(operatedBucket + "/object-0"),
	})
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, counter.downloadObject(t.Context(), 0, new("bytes=5-5")))
	line := cluster.waitForDownloadBytes(func(byteCount uint64) bool { return byteCount > 0 })
	if stripeSize := uint64(ids.RequiredPieces * 4096); line.DownloadBytes != 1 || line.BilledBytes != stripeSize {
		t.Fatalf("a copy and a 1-byte read gave %+v, expected 1 byte that is billed as %d", line, stripeSize)
	}

	var downloads sync.WaitGroup
	loadContext, stopLoad := context.WithCancel(t.Context())
	defer stopLoad()
	downloads.Go(func() {
		for index := 0; loadContext.Err() == nil; index++ {
			_ = counter.downloadObject(t.Context(), index, nil) // A failover may fail a request.
		}
	})
	for range 3 {
		restartControlLeader(t, cluster.Cluster)
		line = cluster.waitForDownloadBytes(func(byteCount uint64) bool { return byteCount > line.DownloadBytes })
	}
	stopLoad()
	downloads.Wait()
	exactBytes := counter.receivedBytes.Load()
	cluster.waitForDownloadBytes(func(byteCount uint64) bool { return byteCount == exactBytes })

	for index := range operatedObjectCount {
		testcheck.RequireNoError(t, counter.downloadObject(t.Context(), index, nil))
	}
	testcheck.RequireNoError(t, cluster.Kill("gateway-0"))
	testcheck.RequireNoError(t, cluster.Start("gateway-0"))
	// The new process repeats the sequence numbers of the old one, and its 7 bytes must count.
	devtest.WaitUntil(t, func(ctx context.Context) error { return counter.downloadObject(ctx, 0, new("bytes=0-6")) })
	cluster.waitForDownloadBytes(func(byteCount uint64) bool { return (byteCount-exactBytes)%operatedObjectSize == 7 })

	periodNumber := cluster.closeLedgerPeriod()
	line = cluster.getStatement("accounts", periodNumber).Lines[0]
	var servedBytes uint64
	for _, node := range cluster.getStatement("nodes", periodNumber).Lines {
		servedBytes += node.DownloadBytes
	}
	receivedBytes := counter.receivedBytes.Load()
	t.Logf("%d bytes across failovers; then %d of %d are metered", exactBytes, line.DownloadBytes, receivedBytes)
	if line.DownloadBytes > receivedBytes || line.BilledBytes != servedBytes {
		t.Errorf("the account has %+v, expected at most %d bytes that are billed as the nodes' %d",
			line, receivedBytes, servedBytes)
	}
}

func findNodeLine(t *testing.T, statement ledgeradmin.Statement, nodeID string) ledgeradmin.Line {
	t.Helper()
	index := slices.IndexFunc(statement.Lines, func(line ledgeradmin.Line) bool { return line.Name == nodeID })
	if index < 0 {
		t.Fatalf("period %d has no line of node %s", statement.Period.Number, nodeID)
	}
	return statement.Lines[index]
}

func sumAmounts(amounts ...fmt.Stringer) string {
	sum := new(big.Rat)
	for _, amount := range amounts {
		value, _ := new(big.Rat).SetString(amount.String())
		sum.Add(sum, value)
	}
	return sum.FloatString(6)
}

func TestExitReleasesAndDisqualificationForfeitsHeldPay(t *testing.T) {
	t.Parallel()
	cluster := startOperatedCluster(t, 63, 56, map[string]string{
		"accounting.interval": "200ms", "repair.background_threshold": "0",
		"accounting.node_pay_per_tb_month": "999999999999", "accounting.held_pay_per_tb": "999999999999",
	})
	exiting, retired := cluster.nodes[0], cluster.nodes[1]
	const payoutAddress = "DE89370400440532013000"
	cluster.Run(t, "nimbara-node", "configure", "--data-dir", exiting.DataDirectory, "--payout-address", payoutAddress)
	testcheck.RequireNoError(t, cluster.Terminate(exiting.Name))
	testcheck.RequireNoError(t, cluster.Start(exiting.Name))
	first := cluster.getStatement("nodes", cluster.closeLedgerPeriod())
	waitForOwnerStatus(t, cluster.Cluster, exiting, "held pay", func(status *storagenode.NetworkStatus) bool {
		return status.Earnings.HeldMicrounits > 0 && status.Earnings.PayoutAddress == payoutAddress
	})

	requestNodeExit(t, cluster.Cluster, exiting)
	testcheck.RequireNoError(t, cluster.Kill(retired.Name))
	cluster.waitForNodeCount(fleet.StateOffline, 1)
	cluster.requireSuccess("node retire --yes --reason lost " + retired.NodeID)
	waitForOwnerStatus(t, cluster.Cluster, exiting, "a paid exit", func(status *storagenode.NetworkStatus) bool {
		return isFinalStatus(status) && status.Earnings.PeriodServedBytes > 0
	})
	for range 2 {
		cluster.requireSuccess(
			"ledger adjust --amount -1.25 --reason overpaid --id once --node "+exiting.NodeID, "-1.25",
		)
	}
	second := cluster.getStatement("nodes", cluster.closeLedgerPeriod())

	const zero = "0.000000"
	line := findNodeLine(t, second, exiting.NodeID)
	if held := findNodeLine(t, first, exiting.NodeID).Held; line.Released != held || line.Held != zero {
		t.Errorf("the exited node has %+v, expected the release of %s", line.Settlement, held)
	}
	dueAmount := sumAmounts(line.Amount, line.Released, line.OpeningBalance)
	isPayoutCorrect := sumAmounts(line.Payout, line.ClosingBalance) == dueAmount &&
		!strings.HasPrefix(line.Payout.String(), "-") && line.Adjustment == "-1.250000"
	if !isPayoutCorrect || line.State != "exited" || line.PayoutAddress != payoutAddress {
		t.Errorf("the exited node has %+v and %+v, expected one adjustment and its address", line, line.Settlement)
	}
	line = findNodeLine(t, second, retired.NodeID)
	expected := sumAmounts(findNodeLine(t, first, retired.NodeID).Held, line.Withheld)
	if line.Forfeited.String() != expected || expected == zero || line.Held != zero || line.Released != zero {
		t.Errorf("the retired node has %+v, expected the forfeiture of %s", line.Settlement, expected)
	}
}
