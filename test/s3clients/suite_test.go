package s3clients

import (
	"maps"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/versity/versitygw/tests/integration"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/gateway/gatewaytest"
	"github.com/nimbara/nimbara/internal/model/accesskey"
	"github.com/nimbara/nimbara/internal/model/config"
	"github.com/nimbara/nimbara/internal/operator/admin"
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
	"PutObjectLockConfiguration",
	"GetObjectLockConfiguration",
	"PutObjectRetention",
	"GetObjectRetention",
	"PutObjectLegalHold",
	"GetObjectLegalHold",
	"WORMProtection",
	"PutBucketTagging",
	"GetBucketTagging",
	"DeleteBucketTagging",
	"PutBucketOwnershipControls",
	"GetBucketOwnershipControls",
	"DeleteBucketOwnershipControls",
	"PutBucketCors",
	"GetBucketCors",
	"DeleteBucketCors",
	"PreflightOPTIONS",
	"PostObject",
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

var lockTestPattern = regexp.MustCompile(`(?i)lock|retention|legal_?hold|worm`)

// startVersionIDProxy removes the empty versionId with which the suite's cleanup names a current version, and
// signs that request again. The gateway refuses such an ID, as Amazon does.
func startVersionIDProxy(t *testing.T, gatewayURL string, key admin.Key) (proxyURL string) {
	target, err := url.Parse(gatewayURL)
	testcheck.RequireNoError(t, err)
	signer := v4.NewSigner(func(options *v4.SignerOptions) { options.DisableURIPathEscaping = true })
	proxy := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(exchange *httputil.ProxyRequest) {
		request := exchange.Out
		exchange.SetURL(target)
		request.Host = exchange.In.Host
		query := request.URL.Query()
		if !query.Has("versionId") || query.Get("versionId") != "" {
			return
		}
		query.Del("versionId")
		request.URL.RawQuery = query.Encode()
		credentials := aws.Credentials{AccessKeyID: key.AccessKey, SecretAccessKey: key.SecretKey}
		digest := request.Header.Get("X-Amz-Content-Sha256")
		if err := signer.SignHTTP(t.Context(), credentials, request, digest, "s3", config.DefaultRegion, time.Now()); err != nil {
			t.Errorf("sign %s: %v", request.URL, err)
		}
	}})
	t.Cleanup(proxy.Close)
	return proxy.URL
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
	// The suite deletes versions under governance retention.
	_, err := cluster.Admin.CreateAccount(t.Context(), "suite", admin.AccountLimits{})
	testcheck.RequireNoError(t, err)
	key, err := cluster.Admin.CreateKey(t.Context(), "suite", admin.KeyScope{Permissions: accesskey.ListPermissionNames()})
	testcheck.RequireNoError(t, err)
	gatewayURL := gatewaytest.Start(t, cluster, "http", nil).URL
	proxyURL := startVersionIDProxy(t, gatewayURL, key)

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
				endpoint := gatewayURL
				if lockTestPattern.MatchString(name) {
					endpoint = proxyURL
				}
				testcheck.RequireNoError(t, tests[name](integration.NewS3Conf(
					integration.WithEndpoint(endpoint), integration.WithRegion(config.DefaultRegion),
					integration.WithAccess(key.AccessKey), integration.WithSecret(key.SecretKey),
					integration.WithVersioningEnabled(),
				)))
			})
		}
	}
}
