package gateway_test

import (
	"bytes"
	"crypto/md5"
	"crypto/rand"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	mathrand "math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/gateway"
	"github.com/nimbara/nimbara/internal/gateway/gatewaytest"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

// testSegmentSize makes objects of a few megabytes span several segments.
const testSegmentSize = 1 << 20

func TestMain(m *testing.M) { devtest.RunMain(m) }

// TestGateway shares one cluster between its subtests. Each has its own bucket.
func TestGateway(t *testing.T) {
	shape := devtest.NewShape(42)
	shape.CoordinatorCount = 1
	// The nodes must stay online while the tests of slow copies pause them.
	cluster := devtest.Start(t, shape, map[string]string{"node.offline_timeout": "30s"})
	useSmallSegments := func(settings *gateway.Config) { settings.Client.SegmentSize = testSegmentSize }

	for _, scheme := range gatewaytest.Schemes {
		t.Run(scheme, func(t *testing.T) {
			server := gatewaytest.Start(t, cluster, scheme, useSmallSegments)
			for name, test := range map[string]func(*testing.T, *fixture){
				"ObjectsRoundTrip":                      testObjectsRoundTrip,
				"RangesSelectExactBytes":                testRangesSelectExactBytes,
				"AttributesAreStored":                   testAttributesAreStored,
				"ConditionsAreEnforced":                 testConditionsAreEnforced,
				"ListingsPageThroughAllKeys":            testListingsPageThroughAllKeys,
				"LongestKeysCanBeListedAndCopied":       testLongestKeysCanBeListedAndCopied,
				"BucketListingPages":                    testBucketListingPages,
				"CopiesPreserveBytes":                   testCopiesPreserveBytes,
				"MultipartUploadsCombineChecksums":      testMultipartUploadsCombineChecksums,
				"PresignedAndVirtualHostedRequests":     testPresignedAndVirtualHostedRequests,
				"PresignedV2Requests":                   testPresignedV2Requests,
				"UnsupportedFeaturesAreRefused":         testUnsupportedFeaturesAreRefused,
				"DamagedBodyStoresNoObject":             testDamagedBodyStoresNoObject,
				"TruncatedBodyStoresNoObject":           testTruncatedBodyStoresNoObject,
				"BatchDeleteVerifiesEitherChecksum":     testBatchDeleteVerifiesEitherChecksum,
				"MalformedChunksCloseTheConnection":     testMalformedChunksCloseTheConnection,
				"UnreadBodyIsNotASecondRequest":         testUnreadBodyIsNotASecondRequest,
				"PresignedParametersActAsHeaders":       testPresignedParametersActAsHeaders,
				"RefusalReplacesContinue":               testRefusalReplacesContinue,
				"RequestsNeverActOnAnotherTarget":       testRequestsNeverActOnAnotherTarget,
				"ResponsesHaveTheTrueKey":               testResponsesHaveTheTrueKey,
				"KeysAndLimitsOfAccountsAreEnforced":    testKeysAndLimitsOfAccountsAreEnforced,
				"AmbiguousWritesChangeNothing":          testAmbiguousWritesChangeNothing,
				"BatchDeleteRefusesAmbiguousConditions": testBatchDeleteRefusesAmbiguousConditions,
				"UploadWithoutLengthIsRefused":          testUploadWithoutLengthIsRefused,
				"AbsoluteTargetCannotChangeTheBucket":   testAbsoluteTargetCannotChangeTheBucket,
				"DomainIsASuffixOfTheHost":              testDomainIsASuffixOfTheHost,
				"PresignedValuesCannotBeReplaced":       testPresignedValuesCannotBeReplaced,
				"LargeDocumentNeedsAValidSignature":     testLargeDocumentNeedsAValidSignature,
				"ReadConditionsAreNeverDropped":         testReadConditionsAreNeverDropped,
				"FormsOfOtherSDKsAreAccepted":           testFormsOfOtherSDKsAreAccepted,
				"EmptyUploadReceivesContinue":           testEmptyUploadReceivesContinue,
				"RepeatedCompletionMustBeEqual":         testRepeatedCompletionMustBeEqual,
				"AttributesDescribeOneVersion":          testAttributesDescribeOneVersion,
				"MultipartObjectHasInitiationDate":      testMultipartObjectHasInitiationDate,
				"BatchDeleteErrorsHaveTheirScope":       testBatchDeleteErrorsHaveTheirScope,
				"RateLimitSlowsAdmittedRequests":        testRateLimitSlowsAdmittedRequests,
				"ResponseHeadersAreValidForCaches":      testResponseHeadersAreValidForCaches,
				"SignatureVersion2InAHeaderIsExplained": testSignatureVersion2InAHeaderIsExplained,
				"DateOfASlowPutShowsTheOverwrite":       testDateOfASlowPutShowsTheOverwrite,
				"MultipartDateFollowsTheReplacedOne":    testDateOfAMultipartObjectFollowsTheReplacedOne,
				"SyncDetectsAChangeDuringAPut":          testSyncDetectsAChangeDuringAPut,
				"SyncMissesAChangeDuringAnOverwrite":    testSyncMissesAChangeDuringAnOverwrite,
				"SyncMissesAMultipartOverwrite":         testSyncMissesAMultipartOverwrite,
				"DateDiffersFromThatOfADeletedVersion":  testDateDiffersFromThatOfADeletedVersion,
				"ModifiedAtIsTheTimeOfTheCompletion":    testModifiedAtIsTheTimeOfTheCompletion,
				"InvalidKeysAndSourcesAreRefused":       testInvalidKeysAndSourcesAreRefused,
				"PresignedDefaultChecksumIsIgnored":     testPresignedDefaultChecksumIsIgnored,
				"SelfCopyChecksTheDateAtomically":       testSelfCopyChecksTheDateAtomically,
				"SelfCopyWithAChecksumChangesTheDate":   testSelfCopyWithAChecksumChangesTheDate,
				"SelfCopySurvivesAnOverwrite":           testSelfCopySurvivesAnOverwrite,
				"DelayedRequestUndoesNoLaterWrite":      testDelayedRequestUndoesNoLaterWrite,
				"ResumedDownloadKeepsItsVersion":        testResumedDownloadKeepsItsVersion,
				"DotIsAValidKey":                        testDotIsAValidKey,
				"MetadataCountsTowardTheQuota":          testMetadataCountsTowardTheQuota,
				"VersionsCountTowardTheQuota":           testVersionsCountTowardTheQuota,
				"EmptyOptionsAreUnset":                  testEmptyOptionsAreUnset,
				"UploadSizeLimitIsExact":                testUploadSizeLimitIsExact,
				"DeleteMarkersAreReported":              testDeleteMarkersAreReported,
				"SelfCopyCreatesAVersion":               testSelfCopyCreatesAVersion,
				"VersionedSelfCopyUndoesNoOverwrite":    testVersionedSelfCopyUndoesNoOverwrite,
				"VersionedSelfCopyKeepsConcurrentTags":  testVersionedSelfCopyKeepsConcurrentTags,
				"VersionPagesSurviveANewNullVersion":    testVersionPagesSurviveANewNullVersion,
				"VersionPagesSurviveDeletions":          testVersionPagesSurviveDeletions,
				"GoClientFinishesANoncurrentVersion":    testGoClientFinishesANoncurrentVersion,
				"InvalidVersioningRequestsAreRefused":   testInvalidVersioningRequestsAreRefused,
				"RequestIDIsSentOnce":                   testRequestIDIsSentOnce,
				"EachCallNeedsExactlyItsPermissions":    testEachCallNeedsExactlyItsPermissions,
				"WriteOnlyKeyDestroysNothing":           testWriteOnlyKeyDestroysNothing,
				"PrefixKeyStaysInItsPrefix":             testPrefixKeyStaysInItsPrefix,
				"KeyExpiresAndRotationKeepsItsScope":    testKeyExpiresAndRotationKeepsItsScope,
				"FormStoresOnlyWhatItsPolicyAllows":     testFormStoresOnlyWhatItsPolicyAllows,
				"LifecycleRulesAreStoredAndReported":    testLifecycleRulesAreStoredAndReported,
				"CopyBetweenTheLongestKeys":             testCopyBetweenTheLongestKeys,
				"FormConditionsMatchAsInS3":             testFormConditionsMatchAsInS3,
				"FormAppliesOrRefusesEachField":         testFormAppliesOrRefusesEachField,
				"FormExpandsTheFileName":                testFormExpandsTheFileName,
				"MisspelledElementsAreRefused":          testMisspelledElementsAreRefused,
				"CopyOfTheNullVersionUndoesNoWrite":     testCopyOfTheNullVersionUndoesNoWrite,
				"EveryWriteReportsItsExpiration":        testEveryWriteReportsItsExpiration,
				"VersionIsListedAfterItsDeleteMarker":   testVersionIsListedAfterItsDeleteMarker,
				"OwnerIsNamedByItsAccount":              testOwnerIsNamedByItsAccount,
				"BlockedPublicACLIsDenied":              testBlockedPublicACLIsDenied,
				"InvalidEncryptionHeadersAreRefused":    testInvalidEncryptionHeadersAreRefused,
				"CustomerManagesKeys":                   testCustomerManagesKeys,
				"LeakedKeyCannotBlockItsRevocation":     testLeakedKeyCannotBlockItsRevocation,
				"AccountCallsNeedTheirPermission":       testAccountCallsNeedTheirPermission,
				"DeletesCompareSizeAndDate":             testDeletesCompareSizeAndDate,
				"VersioningIsReportedAsItWasSet":        testVersioningIsReportedAsItWasSet,
				"RateLimitAdmitsTheCopyOfAnIdleAccount": testRateLimitAdmitsTheCopyOfAnIdleAccount,
				"CallsWithoutEffectNeedPermissions":     testCallsWithoutAnEffectNeedTheirPermissions,
				"TagsAreOrderedByName":                  testTagsAreOrderedByName,
			} {
				t.Run(name, func(t *testing.T) {
					t.Parallel()
					test(t, newFixture(t, cluster, server))
				})
			}
		})
	}
	t.Run("SlowClientsAreServed", func(t *testing.T) { testSlowClientsAreServed(t, cluster) })
	t.Run("AbandonedWritesAreDropped", func(t *testing.T) { testAbandonedWritesAreDropped(t, cluster) })
	t.Run("ClosingAlertAbandonsAWrite", func(t *testing.T) { testClosingAlertAbandonsAWrite(t, cluster) })
	t.Run("SlowCopyKeepsItsConnectionAlive", func(t *testing.T) { testSlowCopyKeepsItsConnectionAlive(t, cluster) })
	t.Run("RefusedCopyHasAnErrorStatus", func(t *testing.T) { testRefusedCopyHasAnErrorStatus(t, cluster) })
	t.Run("StalledClientIsDisconnected", func(t *testing.T) { testStalledClientIsDisconnected(t, cluster) })
	t.Run("AccountsAreIsolated", func(t *testing.T) { testStalledAccountLeavesCapacityForAnother(t, cluster) })
	t.Run("StalledUploadsBlockNoRevocation", func(t *testing.T) { testStalledUploadsBlockNoRevocation(t, cluster) })
	t.Run("SaturatedGatewayAnswersSlowDown", func(t *testing.T) { testSaturatedGatewayAnswersSlowDown(t, cluster) })
	t.Run("IdleConnectionsBlockNoAccount", func(t *testing.T) { testIdleConnectionsBlockNoAccount(t, cluster) })
	t.Run("UnauthenticatedBodiesBlockNoAccount", func(t *testing.T) { testUnauthenticatedBodiesBlockNoAccount(t, cluster) })
	t.Run("RefusalsAreDelayed", func(t *testing.T) { testRefusalsAreDelayedWithoutBlockingOthers(t, cluster) })
	t.Run("ExcessConnectionBlocksNoOther", func(t *testing.T) { testSilentExcessConnectionBlocksNoOther(t, cluster) })
	t.Run("UnreadResponsesDoNotDelayTheStop", func(t *testing.T) { testUnreadResponsesDoNotDelayTheStop(t, cluster) })
	t.Run("UnreadListingsHaveAMemoryLimit", func(t *testing.T) { testUnreadListingsHaveAMemoryLimit(t, cluster) })
	t.Run("UnreachableDataIsUnavailable", func(t *testing.T) {
		testUnreachableDataIsUnavailable(
			t, newFixture(t, cluster, gatewaytest.Start(t, cluster, "http", useSmallSegments)),
		)
	})
}

type fixture struct {
	*gatewaytest.Gateway
	cluster *devtest.Cluster
	key     client.Credentials
	s3      *s3.Client
	bucket  *string
}

func newFixture(t *testing.T, cluster *devtest.Cluster, server *gatewaytest.Gateway) *fixture {
	return (&fixture{Gateway: server, cluster: cluster}).withKey(cluster.GetCredentials()).withNewBucket(t)
}

func (f fixture) withKey(key client.Credentials) *fixture {
	f.key, f.s3 = key, f.NewS3Client(key)
	return &f
}

func (f fixture) withNewBucket(t *testing.T) *fixture {
	t.Helper()
	f.bucket = new(strings.ToLower(rand.Text()))
	_, err := f.s3.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: f.bucket})
	testcheck.RequireNoError(t, err)
	return &f
}

func (f *fixture) tryPut(t *testing.T, key string, content []byte) error {
	_, err := f.s3.PutObject(
		t.Context(), &s3.PutObjectInput{Bucket: f.bucket, Key: &key, Body: bytes.NewReader(content)},
	)
	return err
}

func (f *fixture) put(t *testing.T, key string, content []byte) {
	t.Helper()
	testcheck.RequireNoError(t, f.tryPut(t, key, content))
}

func (f *fixture) tryGet(t *testing.T, key string, input s3.GetObjectInput) (*s3.GetObjectOutput, []byte, error) {
	input.Bucket, input.Key = f.bucket, &key
	output, err := f.s3.GetObject(t.Context(), &input)
	if err != nil {
		return nil, nil, err
	}
	defer output.Body.Close()
	content, err := io.ReadAll(output.Body)
	return output, content, err
}

// checkContent also lets the SDK validate the checksum in the response.
func (f *fixture) checkContent(t *testing.T, key string, input s3.GetObjectInput, expected []byte) *s3.GetObjectOutput {
	t.Helper()
	output, actual, err := f.tryGet(t, key, input)
	testcheck.RequireNoError(t, err)
	if !bytes.Equal(actual, expected) {
		t.Errorf("GET %q returned %d bytes that differ from the expected %d", key, len(actual), len(expected))
	}
	return output
}

func (f *fixture) checkGetError(t *testing.T, key string, input s3.GetObjectInput, expectedCode string) {
	t.Helper()
	_, _, err := f.tryGet(t, key, input)
	checkErrorCode(t, err, expectedCode)
}

func (f *fixture) checkAbsent(t *testing.T, key string) {
	t.Helper()
	f.checkGetError(t, key, s3.GetObjectInput{}, "NoSuchKey")
}

func getErrorCode(err error) string {
	if apiError, found := errors.AsType[smithy.APIError](err); found {
		return apiError.ErrorCode()
	}
	return ""
}

func checkErrorCode(t *testing.T, err error, expected string) {
	t.Helper()
	if getErrorCode(err) != expected {
		t.Errorf("error is %v, expected code %s", err, expected)
	}
}

func checkEqual[T any](t *testing.T, name string, actual, expected T) {
	t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("%s is %#v, expected %#v", name, actual, expected)
	}
}

func newContent(size int) []byte {
	content := make([]byte, size)
	_, _ = mathrand.NewChaCha8([32]byte{byte(size), byte(size >> 8), byte(size >> 16)}).Read(content)
	return content
}

func computeETag(content []byte) string { return fmt.Sprintf(`"%x"`, md5.Sum(content)) }

func computeMD5(content []byte) string {
	digest := md5.Sum(content)
	return base64.StdEncoding.EncodeToString(digest[:])
}

func computeCRC32(content []byte) string {
	return base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(content)))
}
