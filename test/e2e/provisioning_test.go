package e2e

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
	"github.com/nimbara/nimbara/proto/adminpb"
	"github.com/nimbara/nimbara/proto/controlpb"
)

// executeProvisioningCommand follows docs/accounts.md, with no package of this module but proto.
func executeProvisioningCommand(
	t *testing.T, cluster *devtest.Cluster, command *controlpb.OperatorCommand,
) (response *adminpb.ExecuteCommandResponse) {
	t.Helper()
	authority := x509.NewCertPool()
	authority.AppendCertsFromPEM(cluster.Config.AuthorityPEM)
	transport := grpc.WithTransportCredentials(credentials.NewTLS(&tls.Config{
		RootCAs: authority, ServerName: "coordinator.nimbara.invalid", MinVersion: tls.VersionTLS13,
		Certificates: []tls.Certificate{*cluster.Config.Certificate},
	}))
	request := &adminpb.ExecuteCommandRequest{RequestId: []byte(rand.Text()[:16]), Command: command}
	attemptCount := 0
	devtest.WaitUntil(t, func(ctx context.Context) error {
		attemptCount++
		addresses := cluster.Config.Coordinators
		connection, err := grpc.NewClient(addresses[attemptCount%len(addresses)], transport)
		testcheck.RequireNoError(t, err)
		defer connection.Close()
		response, err = adminpb.NewAdminClient(connection).ExecuteCommand(ctx, request)
		if code := status.Code(err); code != codes.Unavailable && code != codes.DeadlineExceeded {
			testcheck.RequireNoError(t, err)
		}
		return err
	})
	return response
}

// provisionAccount creates the account name, and returns a client with its first key.
func provisionAccount(t *testing.T, cluster *devtest.Cluster, name string) *client.Client {
	executeProvisioningCommand(t, cluster, &controlpb.OperatorCommand{
		Operation: &controlpb.OperatorCommand_CreateAccount{CreateAccount: &controlpb.CreateAccount{Name: name}},
	})
	response := executeProvisioningCommand(t, cluster, &controlpb.OperatorCommand{
		Operation: &controlpb.OperatorCommand_CreateKey{
			CreateKey: &controlpb.CreateKey{Id: rand.Text(), AccountName: name},
		},
	})
	return cluster.Client.WithCredentials(client.Credentials{AccessKey: response.Key.Id, SecretKey: response.SecretKey})
}

// interruptCoordinators kills every coordinator, and starts them again after outage.
func interruptCoordinators(t *testing.T, cluster *devtest.Cluster, outage time.Duration) {
	names := []string{"coordinator-0", "coordinator-1", "coordinator-2"}
	testcheck.RequireNoError(t, cluster.Kill(names...))
	time.Sleep(outage)
	testcheck.RequireNoError(t, cluster.Start(names...))
}

func TestAccountPurgeCompletesAfterEveryCoordinatorIsKilled(t *testing.T) {
	t.Parallel()
	cluster := startOperatedCluster(t, smallClusterNodeCount, smallClusterNodeCount, nil)
	_, err := cluster.Client.CreateBucket(t.Context(), auditBucket)
	testcheck.RequireNoError(t, err)
	startUploadWithPart(t, cluster.Cluster, "unfinished", generateSeededBytes(0, 1000))
	other := provisionAccount(t, cluster.Cluster, "other")
	_, err = other.CreateBucket(t.Context(), "retained")
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, putText(t.Context(), other, "retained", "key", "text", client.Conditions{}))
	periodNumber := cluster.closeLedgerPeriod()

	const deleteCommand = "account delete " + devcluster.AccountName
	cluster.requireRefusal(deleteCommand+" --purge", "--yes")
	cluster.requireRefusal(deleteCommand+" --yes", "purge")
	cluster.requireRefusal("account delete unknown --purge --yes", "not found")
	deletion := &controlpb.DeleteAccount{Name: devcluster.AccountName, Purge: true}
	executeProvisioningCommand(t, cluster.Cluster, &controlpb.OperatorCommand{
		Operation: &controlpb.OperatorCommand_DeleteAccount{DeleteAccount: deletion},
	})
	interruptCoordinators(t, cluster.Cluster, 0)
	cluster.WaitForStatus(t, "only the other account's segment", func(status admin.Status) bool {
		return status.Segments.Total == 1
	})
	cluster.requireSuccess(deleteCommand+" --purge --yes", "Deleted")
	if report := runVerify(t, cluster.Cluster); report.Segments != 1 {
		t.Errorf("the shards have %d segments, expected 1", report.Segments)
	}
	_, _, err = readWholeObject(t.Context(), cluster.Client, operatedBucket, "object-0")
	requireErrorIs(t, err, client.ErrUnauthenticated)
	if _, content, err := readWholeObject(t.Context(), other, "retained", "key"); string(content) != "text" {
		t.Errorf("the other account read %q and %v, expected its object", content, err)
	}

	successor := provisionAccount(t, cluster.Cluster, devcluster.AccountName)
	_, err = successor.CreateBucket(t.Context(), operatedBucket)
	testcheck.RequireNoError(t, err)
	_, _, err = readWholeObject(t.Context(), successor, operatedBucket, "object-0")
	requireErrorIs(t, err, client.ErrObjectNotFound)
	if line := cluster.getStatement("accounts", periodNumber).Lines[0]; line.Name != devcluster.AccountName {
		t.Errorf("the closed period has the line %+v, expected that of the deleted account", line)
	}
}

func TestDeletedAccountKeepsItsObjectsUntilTheGraceEnds(t *testing.T) {
	t.Parallel()
	cluster := startOperatedCluster(t, smallClusterNodeCount, smallClusterNodeCount,
		map[string]string{"account.deletion_grace": "7d"})
	const deleteCommand = "account delete " + devcluster.AccountName + " --purge --yes"
	const undeleteCommand = "account undelete " + devcluster.AccountName
	cluster.requireSuccess(deleteCommand, undeleteCommand)
	_, _, err := readWholeObject(t.Context(), cluster.Client, operatedBucket, "object-0")
	requireErrorIs(t, err, client.ErrUnauthenticated)

	cluster.requireSuccess(undeleteCommand)
	_, content, err := readWholeObject(t.Context(), cluster.Client, operatedBucket, "object-0")
	if !bytes.Equal(content, generateSeededBytes(0, operatedObjectSize)) {
		t.Fatalf("the undeleted account read %d bytes and %v, expected its object", len(content), err)
	}

	cluster.requireSuccess("set account.deletion_grace=1s --yes")
	cluster.requireSuccess(deleteCommand, undeleteCommand)
	cluster.WaitForStatus(t, "no segment", func(status admin.Status) bool { return status.Segments.Total == 0 })
	testcheck.RequireNoError(t, cluster.Admin.WaitForAccountDeletion(t.Context(), devcluster.AccountName))
	cluster.requireRefusal(undeleteCommand, "has ended")
}

func TestDatesFollowTheWallClockAfterAnOutage(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.NewShape(smallClusterNodeCount), nil)
	earlier, err := cluster.Admin.CreateAccount(t.Context(), "earlier", admin.AccountLimits{})
	testcheck.RequireNoError(t, err)
	interruptCoordinators(t, cluster, 8*time.Second)
	getOpenLedgerPeriod(t, cluster) // Waits for a control leader.

	const tolerance = 2 * time.Second
	startedAt := time.Now()
	cluster.Run(t, "nimbara", "admin", "ledger", "close")
	account, err := cluster.Admin.CreateAccount(t.Context(), "later", admin.AccountLimits{})
	testcheck.RequireNoError(t, err)
	key, err := cluster.Admin.CreateKey(t.Context(), "later", admin.KeyScope{})
	testcheck.RequireNoError(t, err)
	bucket, err := cluster.Client.CreateBucket(t.Context(), "later")
	testcheck.RequireNoError(t, err)
	token := decodeAdminOutput[admin.JoinToken](t, cluster, "token", "create", "--lifetime", "1h")
	for name, date := range map[string]time.Time{
		"account": account.CreatedAt, "key": key.CreatedAt, "bucket": bucket.CreatedAt,
		"token": token.ExpiresAt.Add(-time.Hour), "period": getOpenLedgerPeriod(t, cluster).Start,
	} {
		if date.Before(startedAt.Add(-tolerance)) || time.Until(date) > tolerance {
			t.Errorf("the date of the %s is %s, expected %s to %s", name, date, startedAt, time.Now())
		}
	}
	reloaded, err := cluster.Admin.GetAccount(t.Context(), "earlier")
	if err != nil || !reloaded.CreatedAt.Equal(earlier.CreatedAt) {
		t.Errorf("an earlier date became %s (%v), expected %s", reloaded.CreatedAt, err, earlier.CreatedAt)
	}
}
