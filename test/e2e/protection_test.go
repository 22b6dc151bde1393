package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

func TestLocksAndLifecycle(t *testing.T) {
	t.Parallel()
	shape := devtest.NewShape(42)
	shape.CoordinatorCount = 1
	cluster := devtest.Start(t, shape, map[string]string{"lifecycle.day": "1s", "accounting.interval": "200ms"})
	t.Run("Commands", func(t *testing.T) { testLockCommands(t, cluster) })
	t.Run("UpdateRevivesNoRule", func(t *testing.T) { testLifecycleUpdateRevivesNoRule(t, cluster.Client) })
	t.Run("LockedAccountAtItsQuota", func(t *testing.T) { testLockedAccountAtItsQuota(t, cluster) })
	t.Run("RestorePausesLifecycle", func(t *testing.T) { testRestorePausesLifecycle(t, cluster) })
}

func requireCommandResult(t *testing.T, cluster *devtest.Cluster, commandLine string, isSuccess bool, expected string) {
	t.Helper()
	output, err := cluster.NewCommand(t, "nimbara", strings.Fields(commandLine)...).CombinedOutput()
	if (err == nil) != isSuccess || !strings.Contains(string(output), expected) {
		t.Fatalf("nimbara %s printed %q with error %v, expected %q and success %t", commandLine, output, err, expected, isSuccess)
	}
}

func testLockCommands(t *testing.T, cluster *devtest.Cluster) {
	const lockedMessage = "protected by a retention or a legal hold"
	for _, step := range []struct {
		commandLine string
		isSuccess   bool
		expected    string
	}{
		{"mb nimbara://plain", true, ""},
		{"object-lock nimbara://plain enable", false, "needs versioning"},
		{"mb --object-lock nimbara://locked", true, ""},
		{"versioning nimbara://locked suspend", false, "needs versioning"},
		{"cp - nimbara://locked/plain", true, ""},
		{"object-lock nimbara://locked governance 2d", true, ""},
		{"object-lock nimbara://locked", true, "governance 2d"},
		{"cp - nimbara://locked/retained", true, ""},
		{"retention nimbara://locked/plain", true, "none"},
		{"retention nimbara://locked/retained", true, "governance 2"},
		{"retention --bypass-governance nimbara://locked/retained none", false, lockedMessage},
		{"legal-hold nimbara://locked/plain on", true, ""},
		{"rm -r --versions nimbara://locked", false, "2 versions remain"},
		{"legal-hold -r nimbara://locked/plain on", false, "no objects are under"},
		{"legal-hold -r nimbara://locked off", true, "Changed objects: 2"},
		{"rm -r --versions nimbara://locked", false, "1 versions remain"},
		{"retention -r nimbara://locked governance 2100-01-01T00:00:00Z", true, "Changed objects: 1"},
		{"retention nimbara://locked/retained", true, "governance 2100-01-01T00:00:00Z"},
		{"lifecycle set nimbara://plain --id logs --prefix= --expiration-days 1", false, "is empty"},
		{"lifecycle set nimbara://plain --id logs", false, "has no action"},
		{"lifecycle set nimbara://plain --id logs --prefix logs/ --tag a=b --expiration-days 9", true, ""},
		{"lifecycle list nimbara://plain", true, `id="logs" prefix="logs/" tag="a=b" expiration-days=9`},
		{"lifecycle rm nimbara://plain --id logs", true, ""},
		{"lifecycle rm nimbara://plain --id logs", false, "has no rule"},
		{"admin key create dev --allow read,everything", false, "expected one of read, list"},
		{"admin key create dev --allow=", false, "is empty"},
		{"admin key create dev --allow configure --prefix a/", false, "covers whole buckets"},
	} {
		commandLine := strings.Replace(step.commandLine, " dev ", " "+devcluster.AccountName+" ", 1)
		requireCommandResult(t, cluster, commandLine, step.isSuccess, step.expected)
	}
}

func testLifecycleUpdateRevivesNoRule(t *testing.T, cluster *client.Client) {
	const bucket = "concurrent-rules"
	ctx := t.Context()
	_, err := cluster.CreateBucket(ctx, bucket)
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, cluster.SetLifecycle(ctx, bucket, []client.LifecycleRule{{ID: "removed", ExpirationDays: 1}}))
	isRemoved := false
	testcheck.RequireNoError(t, cluster.UpdateLifecycle(ctx, bucket, func(rules []client.LifecycleRule) ([]client.LifecycleRule, error) {
		if !isRemoved {
			isRemoved = true
			testcheck.RequireNoError(t, cluster.SetLifecycle(ctx, bucket, nil))
		}
		return append(rules, client.LifecycleRule{ID: "added", AbortUploadDays: 7}), nil
	}))
	properties, err := cluster.GetBucketProperties(ctx, bucket)
	testcheck.RequireNoError(t, err)
	if rules := properties.LifecycleRules; len(rules) != 1 || rules[0].ID != "added" {
		t.Errorf("the rules are %+v, expected only the added one", rules)
	}
}

func putWithLock(ctx context.Context, cluster *client.Client, bucket, key string, lock client.Lock) error {
	content := bytes.NewReader(make([]byte, 1000))
	_, err := cluster.Put(ctx, bucket, key, content, content.Size(), client.PutOptions{Lock: lock})
	return err
}

func testLockedAccountAtItsQuota(t *testing.T, cluster *devtest.Cluster) {
	ctx := t.Context()
	_, err := cluster.Admin.CreateAccount(ctx, "full", admin.AccountLimits{QuotaBytes: 1})
	testcheck.RequireNoError(t, err)
	key, err := cluster.Admin.CreateKey(ctx, "full", admin.KeyScope{})
	testcheck.RequireNoError(t, err)
	customer := cluster.Client.WithCredentials(client.Credentials{AccessKey: key.AccessKey, SecretKey: key.SecretKey})
	_, err = customer.CreateBucketWithOptions(ctx, "full", client.BucketOptions{ObjectLock: &client.ObjectLock{}})
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, putWithLock(ctx, customer, "full", "key", client.Lock{LegalHold: client.LegalHoldOn}))
	devtest.WaitUntil(t, func(ctx context.Context) error {
		if err := customer.CheckUpload(ctx, "full", "key"); !errors.Is(err, client.ErrQuotaExceeded) {
			return errors.Join(errors.New("the quota refuses no upload"), err)
		}
		return nil
	})

	requireCommandResult(t, cluster, "admin account delete full --purge --yes", false, "is not deleted before")
	requireCommandResult(t, cluster, "admin account undelete full", true, "")
	retention := client.Retention{Mode: client.Compliance, Until: time.Now().Add(5 * time.Second)}
	testcheck.RequireNoError(t, customer.SetRetention(ctx, "full", "key", retention, client.RetentionOptions{}))
	testcheck.RequireNoError(t, customer.SetLegalHold(ctx, "full", "key", "", client.LegalHoldOff))
	_, err = cluster.Admin.StartAccountDeletion(ctx, "full", true)
	testcheck.RequireNoError(t, err)
	devtest.WaitUntil(t, func(ctx context.Context) error { return cluster.Admin.WaitForAccountDeletion(ctx, "full") })
	if remaining := time.Until(retention.Until); remaining > 0 {
		t.Errorf("the account was deleted %s before the end of its retention", remaining)
	}
}

func testRestorePausesLifecycle(t *testing.T, cluster *devtest.Cluster) {
	ctx := t.Context()
	customer := cluster.Client
	checkVersionCount := func(ctx context.Context, expected int) error {
		page, err := customer.ListVersions(ctx, "expiring", client.ListOptions{}, "")
		if err == nil && len(page.Versions) != expected {
			err = fmt.Errorf("the bucket has %d versions, expected %d", len(page.Versions), expected)
		}
		return err
	}
	putVersions := func() {
		for index := range 5 {
			testcheck.RequireNoError(t, putWithLock(ctx, customer, "expiring", fmt.Sprint(index%3), client.Lock{}))
		}
	}
	_, err := customer.CreateBucketWithOptions(ctx, "expiring", client.BucketOptions{ObjectLock: &client.ObjectLock{}})
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, putWithLock(ctx, customer, "expiring", "held", client.Lock{LegalHold: client.LegalHoldOn}))
	putVersions()
	testcheck.RequireNoError(t, customer.SetLifecycle(ctx, "expiring", []client.LifecycleRule{{ExpirationDays: 1, NoncurrentDays: 1}}))
	const heldRowCount = 2 // The held version and its delete marker.
	devtest.WaitUntil(t, func(ctx context.Context) error { return checkVersionCount(ctx, heldRowCount) })

	backupDirectory := filepath.Join(t.TempDir(), "backup")
	cluster.Run(t, "nimbara", "admin", "backup", backupDirectory)
	restoreCoordinators(t, cluster, backupDirectory)
	devtest.WaitUntil(t, func(ctx context.Context) error { return checkVersionCount(ctx, heldRowCount) })
	putVersions()
	time.Sleep(4 * time.Second) // An active rule would have added delete markers.
	testcheck.RequireNoError(t, checkVersionCount(ctx, heldRowCount+5))
	requireCommandResult(t, cluster, "admin set lifecycle.paused=false --yes", true, "")
	devtest.WaitUntil(t, func(ctx context.Context) error { return checkVersionCount(ctx, heldRowCount) })
}
