package s3clients

import (
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/versity/versitygw/tests/integration"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/gateway/gatewaytest"
	"github.com/nimbara/nimbara/internal/model/config"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

// suiteGroups are the name prefixes of the suite's tests of supported calls.
var suiteGroups = []string{
	"Authentication",
	"PresignedAuth",
	"SignedStreamingPayload",
	"SignedStreamingPayloadTrailer",
	"UnsignedStreamingPayloadTrailer",
	"CreateBucket",
	"HeadBucket",
	"ListBuckets",
	"DeleteBucket",
	"GetBucketLocation",
	"PutObject",
	"GetObject",
	"HeadObject",
	"GetObjectAttributes",
	"CopyObject",
	"DeleteObject",
	"DeleteObjects",
	"ListObjects",
	"ListObjectsV2",
	"ListObjectVersions",
	"PutObjectTagging",
	"GetObjectTagging",
	"DeleteObjectTagging",
	"CreateMultipartUpload",
	"UploadPart",
	"UploadPartCopy",
	"ListParts",
	"ListMultipartUploads",
	"AbortMultipartUpload",
	"CompleteMultipartUpload",
	"PutBucketVersioning",
	"GetBucketVersioning",
	"Versioning",
}

func TestMain(m *testing.M) { devtest.RunMain(m) }

func startCluster(t *testing.T) *devtest.Cluster {
	shape := devtest.NewShape(42)
	shape.CoordinatorCount = 1
	return devtest.Start(t, shape, nil)
}

// readExcludedTests returns the names in the exclusion file, whose comments give the reasons.
func readExcludedTests(t *testing.T) (names []string) {
	content, err := os.ReadFile("testdata/excluded_suite_tests.txt")
	testcheck.RequireNoError(t, err)
	for line := range strings.Lines(string(content)) {
		if name := strings.TrimSpace(line); name != "" && !strings.HasPrefix(name, "#") {
			names = append(names, name)
		}
	}
	return names
}

func TestVersitySuite(t *testing.T) {
	// The suite aborts with a CA bundle, and must not read the user's AWS files.
	for _, name := range []string{"AWS_CA_BUNDLE", "AWS_PROFILE"} {
		t.Setenv(name, "")
	}
	t.Setenv("AWS_CONFIG_FILE", os.DevNull)
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", os.DevNull)
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	cluster := startCluster(t)
	key := cluster.GetCredentials()
	settings := integration.NewS3Conf(
		integration.WithEndpoint(gatewaytest.Start(t, cluster, "http", nil).URL),
		integration.WithRegion(config.DefaultRegion),
		integration.WithAccess(key.AccessKey),
		integration.WithSecret(key.SecretKey),
		integration.WithVersioningEnabled(),
	)

	tests := integration.GetIntTests()
	for _, name := range readExcludedTests(t) {
		if tests[name] == nil {
			t.Errorf("the excluded test %s does not exist", name)
		}
		delete(tests, name)
	}
	for _, name := range slices.Sorted(maps.Keys(tests)) {
		if group, _, _ := strings.Cut(name, "_"); slices.Contains(suiteGroups, group) {
			t.Run(name, func(t *testing.T) {
				// The tests of ListBuckets need an account without other buckets.
				if group != "ListBuckets" {
					t.Parallel()
				}
				testcheck.RequireNoError(t, tests[name](settings))
			})
		}
	}
}
