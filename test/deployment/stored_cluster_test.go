package deployment

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/lab/s3client"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
	"github.com/nimbara/nimbara/internal/operator/verify"
)

// These describe the clusters that testdata/record.sh wrote.
const (
	// The nodes below firstActiveNode are disqualified or have exited.
	firstActiveNode      = 2
	storedNodeCount      = 44
	storedObjectCount    = 15
	version1SegmentCount = 16
	version4SegmentCount = version1SegmentCount + 2
)

func runTool(t *testing.T, command *exec.Cmd) {
	t.Helper()
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%s: %v\n%s", command, err, output)
	}
}

// extractStoredCluster returns the host of the cluster of version, once no other test uses it.
func (site *site) extractStoredCluster(version uint32) string {
	storedHost := fmt.Sprint("127.163.0.", version)
	lockPath := filepath.Join(os.TempDir(), fmt.Sprintf("nimbara-test-%d-%s.lock", os.Getuid(), storedHost))
	lock, err := os.OpenFile(lockPath, os.O_RDWR|os.O_CREATE|syscall.O_NOFOLLOW, 0o600)
	testcheck.RequireNoError(site.t, err)
	site.t.Cleanup(func() { testcheck.RequireNoError(site.t, lock.Close()) })
	testcheck.RequireNoError(site.t, syscall.Flock(int(lock.Fd()), syscall.LOCK_EX))

	archivePath := fmt.Sprintf("testdata/version%d/cluster.tar.gz", version)
	runTool(site.t, exec.Command("tar", "-xzf", archivePath, "-C", site.directory))
	// The stored certificates expire.
	site.renewCertificate("coordinator", "a")
	for _, role := range []string{"admin", "worker", "gateway"} {
		site.renewCertificate(role, role)
	}
	return storedHost
}

func formatSequence(lineCount int) string {
	var content strings.Builder
	for number := range lineCount {
		fmt.Fprintln(&content, number+1)
	}
	return content.String()
}

func requireStoredObjects(t *testing.T, store *s3client.Client) {
	t.Helper()
	lineCounts := map[string]int{"multipart": 2000}
	for index := range storedObjectCount {
		lineCounts[fmt.Sprint("object-", index)] = 100 * index
	}
	for key, lineCount := range lineCounts {
		requireSequence(t, store, key, lineCount)
	}
}

func requireSequence(t *testing.T, store *s3client.Client, key string, lineCount int) {
	t.Helper()
	var content strings.Builder
	devtest.WaitUntil(t, func(ctx context.Context) error {
		content.Reset()
		return store.Get(ctx, "kept", key, &content)
	})
	if content.String() != formatSequence(lineCount) {
		t.Errorf("object %s is %.50q, expected the numbers up to %d", key, content.String(), lineCount)
	}
}

// waitForEveryPiece returns the number of segments.
func (site *site) waitForEveryPiece() int {
	site.t.Helper()
	var report verify.Report
	devtest.WaitUntil(site.t, func(context.Context) error {
		output, _ := site.newCommand("nimbara admin verify --json").Output() // The report shows a failure.
		if err := json.Unmarshal(output, &report); err != nil {
			return err
		}
		if report.BelowThreshold != 0 || report.MissingPieces+report.CorruptPieces != 0 {
			return fmt.Errorf("verify reported %s, expected no missing or corrupt piece and no injured segment", output)
		}
		for _, node := range report.Nodes {
			if node.State != fleet.StateDisqualified && node.State != fleet.StateExited {
				return fmt.Errorf("verify reported %+v, expected every piece of a running node to be read", node)
			}
		}
		return nil
	})
	return report.Segments
}

func (site *site) requireEveryPiece(segmentCount int) {
	site.t.Helper()
	if actual := site.waitForEveryPiece(); actual != segmentCount {
		site.t.Fatalf("the cluster has %d segments, expected %d", actual, segmentCount)
	}
}

func TestReleasedClusterAndBackupOpenWhole(t *testing.T) { runForEachRelease(t, checkStoredCluster) }

func checkStoredCluster(t *testing.T, version uint32) {
	site := newFleetSite(t)
	storedHost := site.extractStoredCluster(version)
	site.startService("coordinator", "a", storedHost)
	site.startService("worker", "worker", storedHost)
	site.startService("gateway", "gateway", storedHost)
	for index := firstActiveNode; index < storedNodeCount; index++ {
		name := fmt.Sprint("node-", index)
		site.startProcess(name, "nimbara-node run --data-dir "+name)
	}
	key := site.readStoredKey("key.json")
	store := s3client.New("http://"+storedHost+":7180", key.AccessKey, key.SecretKey)
	defer store.Close()

	segmentCount := version1SegmentCount
	if version >= feature.Version4 {
		segmentCount = version4SegmentCount
	}
	requireStoredState := func() {
		requireStoredObjects(t, store)
		if version >= feature.Version4 {
			site.requireVersion4State(storedHost, key)
		}
	}

	site.requireEveryPiece(segmentCount)
	requireStoredState()
	testcheck.RequireNoError(t, store.Put(t.Context(), "kept", "after-upgrade", []byte("content")))
	site.requireEveryPiece(segmentCount + 1)

	// The unlock counts only the nodes that have heard from the upgraded cluster.
	for index := firstActiveNode; index < storedNodeCount; index++ {
		devtest.WaitUntil(t, func(context.Context) error {
			return site.checkFileContent(fmt.Sprintf("node-%d/session.json", index), `"fleet_change_count":`)
		})
	}
	site.restoreStoredBackup(storedHost, "backup", segmentCount)
	requireStoredState()
	testcheck.RequireNoError(t, store.Put(t.Context(), "kept", "after-restore", []byte("content")))
	if version < feature.Version4 {
		return
	}
	site.restoreStoredBackup(storedHost, "archive", segmentCount+1)
	requireStoredState()
	requireSequence(t, store, "archived", 300)
}

func (site *site) restoreStoredBackup(storedHost, backupDirectory string, segmentCount int) {
	t := site.t
	output := "restored-" + backupDirectory
	site.stopService("a")
	site.runCommand("nimbara cluster restore --replace --accept-expired-backup --dir cluster --backup %s --output %s",
		backupDirectory, output)
	dataDirectory := filepath.Join(site.directory, "cluster/a/data")
	testcheck.RequireNoError(t, os.RemoveAll(dataDirectory))
	testcheck.RequireNoError(t, os.Rename(filepath.Join(site.directory, output, "a/data"), dataDirectory))
	site.startService("coordinator", "a", storedHost)
	runTool(t, site.newCommandAs(output+"/admin", "nimbara admin access unlock --yes"))
	site.requireEveryPiece(segmentCount)
	site.runCommand("nimbara admin reconcile")
}

// requireVersion4State checks the versions, locks and rules of run_version4_commands in testdata/record.sh.
func (site *site) requireVersion4State(storedHost string, key admin.Key) {
	t := site.t
	bucket := new("vault")
	// The customer issued this key.
	readerKey := site.readStoredKey("reader.json")
	reader := s3client.NewSDKClient("http://"+storedHost+":7180", readerKey.AccessKey, readerKey.SecretKey)
	listing, err := reader.ListObjectVersions(t.Context(), &s3.ListObjectVersionsInput{Bucket: bucket})
	testcheck.RequireNoError(t, err)
	if len(listing.Versions) != 2 || len(listing.DeleteMarkers) != 1 {
		t.Fatalf("vault has %d versions and %d delete markers, expected 2 and 1",
			len(listing.Versions), len(listing.DeleteMarkers))
	}
	for index, lineCount := range []int{200, 100} {
		version := listing.Versions[index]
		object, err := reader.GetObject(t.Context(),
			&s3.GetObjectInput{Bucket: bucket, Key: version.Key, VersionId: version.VersionId})
		testcheck.RequireNoError(t, err)
		content, err := io.ReadAll(object.Body)
		testcheck.RequireNoError(t, errors.Join(err, object.Body.Close()))
		isLocked := object.ObjectLockMode == types.ObjectLockModeCompliance &&
			object.ObjectLockRetainUntilDate.Year() == 2100 &&
			object.ObjectLockLegalHoldStatus == types.ObjectLockLegalHoldStatusOn
		if string(content) != formatSequence(lineCount) || isLocked != (index == 0) {
			t.Errorf("version %d is %.50q with isLocked = %t, expected the numbers up to %d and a lock on version 0",
				index, content, isLocked, lineCount)
		}
	}
	owner := s3client.NewSDKClient("http://"+storedHost+":7180", key.AccessKey, key.SecretKey)
	lock, err := owner.GetObjectLockConfiguration(t.Context(), &s3.GetObjectLockConfigurationInput{Bucket: bucket})
	testcheck.RequireNoError(t, err)
	lifecycle, err := owner.GetBucketLifecycleConfiguration(t.Context(), &s3.GetBucketLifecycleConfigurationInput{Bucket: bucket})
	testcheck.RequireNoError(t, err)
	retentionDays := *lock.ObjectLockConfiguration.Rule.DefaultRetention.Days
	if expirationDays := *lifecycle.Rules[0].Expiration.Days; retentionDays != 30 || expirationDays != 90 {
		t.Errorf("vault retains for %d days and expires after %d, expected 30 and 90", retentionDays, expirationDays)
	}
}

func (site *site) readStoredKey(fileName string) (key admin.Key) {
	encodedKey, err := os.ReadFile(filepath.Join(site.directory, fileName))
	testcheck.RequireNoError(site.t, err)
	testcheck.RequireNoError(site.t, json.Unmarshal(encodedKey, &key))
	return key
}
