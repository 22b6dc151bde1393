package s3clients

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/gateway/gatewaytest"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

// kopiaVariable names the kopia program.
const kopiaVariable = "NIMBARA_TEST_KOPIA"

// useNewKey makes the tools use a key that "nimbara admin key create" issues with flags.
func (session *session) useNewKey(flags ...string) admin.Key {
	arguments := append([]string{"admin", "key", "create", devcluster.AccountName, "--json"}, flags...)
	var key admin.Key
	testcheck.RequireNoError(session, json.Unmarshal(session.cluster.Run(session.T, "nimbara", arguments...), &key))
	session.environment = append(session.environment,
		"AWS_ACCESS_KEY_ID="+key.AccessKey, "AWS_SECRET_ACCESS_KEY="+key.SecretKey,
		"RCLONE_CONFIG_REMOTE_ACCESS_KEY_ID="+key.AccessKey, "RCLONE_CONFIG_REMOTE_SECRET_ACCESS_KEY="+key.SecretKey)
	return key
}

// attemptDestruction deletes what attacker, the tools' key, can: every object, every version and the bucket.
func (session *session) attemptDestruction(attacker admin.Key) {
	session.run("rclone", "delete", "remote:"+session.bucket)
	key := client.Credentials{AccessKey: attacker.AccessKey, SecretKey: attacker.SecretKey}
	cluster := session.cluster.Client.WithCredentials(key)
	page, err := cluster.ListVersions(session.Context(), session.bucket, client.ListOptions{}, "")
	testcheck.RequireNoError(session, err)
	for _, version := range page.Versions {
		if !version.IsDeleteMarker {
			deletion := client.Deletion{Key: version.Key, VersionID: version.VersionID, BypassGovernance: true}
			_ = cluster.DeleteObject(session.Context(), session.bucket, deletion) // kopia locks only what a restore needs.
		}
	}
	if err := cluster.DeleteBucket(session.Context(), session.bucket); err == nil {
		session.Fatalf("the deletion of bucket %s succeeded, expected a refusal", session.bucket)
	}
}

// exerciseProtectedRestic follows the set-up in docs/protection.md.
func exerciseProtectedRestic(session *session) {
	session.configureRclone()
	session.environment = append(session.environment, "AWS_CA_BUNDLE="+session.certificatePath,
		"RESTIC_PASSWORD=test", "RESTIC_REPOSITORY=s3:"+session.gateway.URL+"/"+session.bucket)
	session.run("aws", "s3", "mb", "s3://"+session.bucket)
	session.run("aws", "s3api", "put-bucket-versioning", "--bucket", session.bucket, "--versioning-configuration", "Status=Enabled")
	session.run("aws", "s3api", "put-bucket-lifecycle-configuration", "--bucket", session.bucket, "--lifecycle-configuration",
		`{"Rules": [{"Status": "Enabled", "Filter": {}, "NoncurrentVersionExpiration": {"NoncurrentDays": 30},
		"Expiration": {"ExpiredObjectDeleteMarker": true}}]}`)

	key := session.useNewKey("--bucket", session.bucket, "--allow", "read,list,write,delete", "--expires", "365d")
	session.run("restic", "init")
	session.run("restic", "backup", "source", "certificate.pem")
	session.run("restic", "backup", "source")
	session.run("restic", "forget", "--keep-last=1", "--group-by=", "--prune", "--max-unused=0")
	if locks := session.run("restic", "list", "locks", "--no-lock", "--quiet"); locks != "" {
		session.Errorf("restic left the locks %q, expected none", locks)
	}
	intactAt := time.Now().Format(time.RFC3339Nano)
	session.attemptDestruction(key)

	session.run("rclone", "copy", "--s3-version-at", intactAt, "remote:"+session.bucket, "recovered")
	session.run("restic", "--repo", "recovered", "restore", "latest", "--target", "restored")
	session.checkEqualsSource("restored/source")
}

func TestKopiaRestoresAfterItsKeyDeletedEverythingAndARegionWasLost(t *testing.T) {
	kopia := os.Getenv(kopiaVariable)
	if kopia == "" || os.Getenv(toolsVariable) == "" {
		t.Skipf("%s or %s is not set", kopiaVariable, toolsVariable)
	}
	t.Parallel()
	cluster := devtest.Start(t, devtest.NewShape(105), map[string]string{"repair.threshold": "75"})
	session := newSession(t, cluster, gatewaytest.Start(t, cluster, "http", nil), "kopia")
	session.configureRclone()
	session.environment = append(session.environment, "KOPIA_PASSWORD=test", "KOPIA_CHECK_FOR_UPDATES=false")
	key := session.useNewKey("--allow", "all")
	session.run("aws", "s3api", "create-bucket", "--bucket", session.bucket, "--object-lock-enabled-for-bucket")
	location := []string{"s3", "--bucket", session.bucket, "--endpoint", session.gateway.Address, "--disable-tls"}
	runRepository := func(action string, flags ...string) {
		session.run(kopia, append(append([]string{"repository", action}, location...), flags...)...)
	}
	runRepository("create", "--retention-mode", "COMPLIANCE", "--retention-period", "48h")
	session.run(kopia, "maintenance", "set", "--extend-object-locks", "true", "--full-interval", "1h")
	session.run(kopia, "snapshot", "create", "source")
	session.run(kopia, "maintenance", "run", "--full")
	session.run(kopia, "repository", "disconnect")
	// kopia takes whole seconds, and a version's date can be that of the end of its second.
	intactAt := time.Now().Truncate(time.Second).Add(time.Second)
	time.Sleep(time.Until(intactAt.Add(time.Second)))
	session.attemptDestruction(key)

	names, err := cluster.ListNames(func(process devcluster.Process) bool { return process.Region == "region-0" })
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, cluster.Kill(names...))
	cluster.WaitForStatus(t, "a repair", func(status admin.Status) bool {
		return status.Repair.SegmentsRepaired > 0 && status.Segments.BelowThreshold == 0
	})

	runRepository("connect", "--point-in-time", intactAt.UTC().Format(time.RFC3339))
	var snapshots []struct{ ID string }
	listing := session.run(kopia, "snapshot", "list", "--json")
	testcheck.RequireNoError(t, json.NewDecoder(strings.NewReader(listing)).Decode(&snapshots))
	if len(snapshots) != 1 {
		t.Fatalf("kopia lists %d snapshots, expected 1", len(snapshots))
	}
	session.run(kopia, "restore", snapshots[0].ID, filepath.Join(session.directory, "restored"))
	session.checkEqualsSource("restored")
}
