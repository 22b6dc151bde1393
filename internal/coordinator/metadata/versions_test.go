package metadata

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/nimbara/nimbara/internal/base/processlimit"
	"github.com/nimbara/nimbara/internal/model/objecterror"
	"github.com/nimbara/nimbara/internal/model/versionid"
	"github.com/nimbara/nimbara/proto/metadatapb"
	"github.com/nimbara/nimbara/proto/shardpb"
)

const (
	enabled   = metadatapb.Versioning_VERSIONING_ENABLED
	suspended = metadatapb.Versioning_VERSIONING_SUSPENDED
)

var versionedKeys = []string{"a", "a\x00", "a/b", "a/c", "b"}

func (shard *testShard) configureBucket(revision uint64, versioning metadatapb.Versioning) {
	command := &shardpb.Command_ConfigureBucket{ConfigureBucket: &shardpb.ConfigureBucket{
		BucketId:      uint64(testBucket),
		Configuration: &metadatapb.BucketConfiguration{Revision: revision, Versioning: versioning},
	}}
	_, err := Propose(shard.t.Context(), shard, &shardpb.Command{Command: command})
	shard.expectError(err, nil)
}

func (shard *testShard) newVersionDelete(key, versionID string) *shardpb.Mutation {
	mutation := shard.newDelete(key)
	mutation.GetDeleteObjects().Targets[0].VersionId = versionID
	return mutation
}

// modelVersion is a delete marker if content, its Object.version, is empty.
type modelVersion struct{ id, content, tag string }

// versionModel keeps the versions of each key in a slice, newest first, by the rules of Amazon's user guide.
type versionModel struct {
	*testShard
	versioning metadatapb.Versioning
	revision   uint64
	versions   map[string][]modelVersion
	issuedIDs  []string
}

// propertyT reports the failures of a testShard to rapid, which shrinks them.
type propertyT struct {
	testing.TB
	property *rapid.T
}

func (t propertyT) Fatalf(format string, arguments ...any) { t.property.Fatalf(format, arguments...) }

func drawKey(t *rapid.T) string { return rapid.SampledFrom(versionedKeys).Draw(t, "key") }

// drawID also returns the IDs of deleted versions and of other keys.
func (model *versionModel) drawID(t *rapid.T, key string) string {
	candidates := []string{versionid.Null, rapid.SampledFrom(model.issuedIDs).Draw(t, "issued ID")}
	for _, version := range model.versions[key] {
		candidates = append(candidates, version.id)
	}
	return rapid.SampledFrom(candidates).Draw(t, "ID")
}

func (model *versionModel) findIndex(key, id string) int {
	return slices.IndexFunc(model.versions[key], func(version modelVersion) bool { return version.id == id })
}

func (model *versionModel) addVersion(key, reportedID, content string) {
	id := cmp.Or(reportedID, versionid.Null)
	if slices.Contains(model.issuedIDs, id) == (model.versioning == enabled) {
		model.t.Fatalf("a write got the ID %q with %s, expected a new one only if enabled", id, model.versioning)
	}
	model.issuedIDs = append(model.issuedIDs, id)
	others := slices.DeleteFunc(model.versions[key], func(version modelVersion) bool { return version.id == id })
	model.versions[key] = slices.Insert(others, 0, modelVersion{id: id, content: content})
}

func (model *versionModel) putVersion(t *rapid.T) {
	key := drawKey(t)
	content := &shardpb.NewContent{Record: model.encodeRecord(modelSegmentSize, 40)}
	mutation := model.newPut(key, content)
	if rapid.Bool().Draw(t, "is multipart") {
		uploadID := model.createUpload(key)
		model.expectMutation(model.newPart(key, uploadID, 1, content), nil)
		mutation = model.newCompletion(key, uploadID, 1)
	}
	model.expectMutation(mutation, nil)
	repeated := model.expectMutation(mutation, nil).GetObject()
	model.addVersion(key, repeated.GetVersionId(), string(mutation.GetId()))
}

func (model *versionModel) deleteKey(t *rapid.T) {
	key := drawKey(t)
	mutation := model.newDelete(key)
	model.expectMutation(mutation, nil)
	repeated := model.expectMutation(mutation, nil)
	if model.revision == 0 {
		delete(model.versions, key)
		return
	}
	model.addVersion(key, repeated.GetDeleteMarkerIds()[0], "")
}

func (model *versionModel) deleteVersion(key, id string) {
	result := model.expectMutation(model.newVersionDelete(key, id), nil)
	index := model.findIndex(key, id)
	isDeleted := result.GetOutcomes()[0] == byte(metadatapb.DeleteOutcome_DELETE_OUTCOME_DELETED)
	isMarker := index >= 0 && model.versions[key][index].content == ""
	if isDeleted != (index >= 0) || slices.Contains(result.GetDeleteMarkerIds(), id) != isMarker {
		model.t.Fatalf("the deletion of %s from %q returned %v", id, model.versions[key], result)
	}
	if isDeleted {
		model.versions[key] = slices.Delete(model.versions[key], index, index+1)
	}
}

func (model *versionModel) updateVersion(t *rapid.T) {
	key := drawKey(t)
	tag := fmt.Sprint(model.lastID)
	update := &shardpb.UpdateObject{
		VersionId: model.drawID(t, key), ReplaceMetadata: rapid.Bool().Draw(t, "replaces metadata"),
		ReplaceTags: true, Attributes: &metadatapb.Attributes{Tags: map[string]string{"tag": tag}},
	}
	var expected error
	switch index := model.findIndex(key, update.VersionId); {
	case index < 0:
		expected = objecterror.ErrVersionNotFound
	case model.versions[key][index].content == "":
		expected = objecterror.ErrVersionIsDeleteMarker
	case update.ReplaceMetadata && (index > 0 || update.VersionId != versionid.Null || model.versioning == enabled):
		expected = objecterror.ErrVersionImmutable
	default:
		model.versions[key][index].tag = tag
	}
	operation := &shardpb.Mutation_UpdateObject{UpdateObject: update}
	model.expectMutation(model.newMutation(key, &shardpb.Mutation{Operation: operation}), expected)
}

func formatListedVersion(key, id string, isLatest, isMarker bool) string {
	return fmt.Sprintf("%q %s latest=%t marker=%t", key, id, isLatest, isMarker)
}

// listVersions compares all pages with the model. It may delete the versions of each page before the next.
func (model *versionModel) listVersions(t *rapid.T) {
	query := ListQuery{
		Bucket: testBucket, Limit: rapid.IntRange(1, 4).Draw(t, "limit"),
		Delimiter: rapid.SampledFrom([]string{"", "/"}).Draw(t, "delimiter"),
	}
	deletesPages := rapid.IntRange(0, 5).Draw(t, "deletes pages") == 3
	var expected, actual, expectedPrefixes, actualPrefixes []string
	for _, key := range versionedKeys {
		for index, version := range model.versions[key] {
			if query.Delimiter != "" && strings.HasPrefix(key, "a/") {
				expectedPrefixes = []string{"a/"}
				break
			}
			expected = append(expected, formatListedVersion(key, version.id, index == 0 || deletesPages, version.content == ""))
		}
	}
	for startAfterID, isTruncated := "", true; isTruncated; {
		page, err := ListVersions(model.CloneStore(), query, startAfterID)
		model.expectError(err, nil)
		isTruncated = page.GetIsTruncated()
		if count := len(page.Objects) + len(page.CommonPrefixes); count > query.Limit || isTruncated && count < query.Limit {
			t.Fatalf("page %v has %d entries, expected %d", page, count, query.Limit)
		}
		for _, object := range page.GetObjects() {
			id := cmp.Or(object.GetVersionId(), versionid.Null)
			actual = append(actual, formatListedVersion(object.Key, id, !object.IsNoncurrent || deletesPages, object.IsDeleteMarker))
			query.StartAfter = object.GetKey()
			startAfterID = id
			if deletesPages {
				model.deleteVersion(object.GetKey(), id)
				startAfterID = versionid.Format(object.GetSequence(), 0)
			}
		}
		actualPrefixes = append(actualPrefixes, page.GetCommonPrefixes()...)
		if prefix := cmp.Or(page.GetCommonPrefixes()...); prefix > query.StartAfter {
			query.StartAfter = prefix
			startAfterID = ""
		}
	}
	if !slices.Equal(actual, expected) || !slices.Equal(actualPrefixes, expectedPrefixes) {
		t.Fatalf("listed %v and %q, expected %v and %q", actual, actualPrefixes, expected, expectedPrefixes)
	}
}

func convertToModel(object *metadatapb.Object) modelVersion {
	return modelVersion{
		id: cmp.Or(object.GetVersionId(), versionid.Null), content: string(object.GetVersion()),
		tag: object.GetAttributes().GetTags()["tag"],
	}
}

func (model *versionModel) checkReads(t *rapid.T) {
	store := model.CloneStore()
	var currentKeys, listedKeys []string
	for _, key := range versionedKeys {
		versions := model.versions[key]
		latest, err := ReadVersion(store, testBucket, key, "")
		if len(versions) == 0 {
			model.expectError(err, objecterror.ErrObjectNotFound)
			continue
		}
		if err != nil || convertToModel(latest.Info) != versions[0] {
			t.Fatalf("the latest version of %q is %v with error %v, expected %q", key, latest.Info, err, versions[0])
		}
		if versions[0].content != "" {
			currentKeys = append(currentKeys, key)
		}
		for _, version := range versions {
			object, err := ReadVersion(store, testBucket, key, version.id)
			if err != nil || convertToModel(object.Info) != version {
				t.Fatalf("a version of %q is %v with error %v, expected %q", key, object.Info, err, version)
			}
		}
	}
	page, err := ListObjects(store, ListQuery{Bucket: testBucket, Limit: len(versionedKeys)})
	for _, object := range page.GetObjects() {
		listedKeys = append(listedKeys, object.GetKey())
	}
	if err != nil || !slices.Equal(listedKeys, currentKeys) {
		t.Fatalf("listed %q with error %v, expected %q", listedKeys, err, currentKeys)
	}
	model.checkScans(t)
}

// checkScans requires each version to have one segment record, and to be found once by the scans of objects.
func (model *versionModel) checkScans(t *rapid.T) {
	store := model.CloneStore()
	versions := slices.Concat(slices.Collect(maps.Values(model.versions))...)
	expectedCount := len(slices.DeleteFunc(versions, func(version modelVersion) bool { return version.content == "" }))
	scannedCount := 0
	for cursor := []byte{}; cursor != nil; {
		var err error
		cursor, err = ScanObjects(store, cursor, 2, func(object Object) error {
			scannedCount++
			_, _, err := object.FindSegment(0)
			return err
		})
		model.expectError(err, nil)
	}
	objectCount, err := CountObjects(t.Context(), store, processlimit.NewYielder())
	segmentCount := model.countRows(tableSegment)
	if err != nil || scannedCount != expectedCount || int(objectCount) != expectedCount || segmentCount != expectedCount {
		t.Fatalf("scanned %d objects, counted %d with error %v, and found %d segments, expected %d of each",
			scannedCount, objectCount, err, segmentCount, expectedCount)
	}
}

// deleteBucket requires a seal to be refused until the last version or delete marker is deleted.
func (model *versionModel) deleteBucket(t *rapid.T) {
	attempt := uint64(1)
	if rapid.Bool().Draw(t, "purges the account") {
		model.expectError(model.setSeal(shardpb.SetSeal_ACTION_REMOVE, attempt), nil)
		return
	}
	for _, key := range versionedKeys {
		for _, version := range slices.Clone(model.versions[key]) {
			model.expectError(model.setSeal(shardpb.SetSeal_ACTION_SEAL, attempt), objecterror.ErrBucketHasObjects)
			attempt++
			model.deleteVersion(key, version.id)
		}
	}
	model.expectError(model.setSeal(shardpb.SetSeal_ACTION_SEAL, attempt), nil)
	model.expectError(model.setSeal(shardpb.SetSeal_ACTION_PURGE, attempt), nil)
}

func TestVersionsMatchTheModel(test *testing.T) {
	rapid.Check(test, func(t *rapid.T) {
		model := &versionModel{
			testShard: newTestShard(propertyT{TB: test, property: t}),
			versions:  map[string][]modelVersion{}, issuedIDs: []string{versionid.Null},
		}
		t.Repeat(map[string]func(*rapid.T){
			"": model.checkReads, "add": model.putVersion, "overwrite": model.putVersion, "delete": model.deleteKey,
			"update": model.updateVersion, "list": model.listVersions,
			"delete version": func(t *rapid.T) {
				key := drawKey(t)
				model.deleteVersion(key, model.drawID(t, key))
			},
			"configure": func(t *rapid.T) {
				model.revision++
				model.versioning = rapid.SampledFrom([]metadatapb.Versioning{enabled, suspended}).Draw(t, "versioning")
				model.configureBucket(model.revision, model.versioning)
				model.configureBucket(model.revision-1, enabled+suspended-model.versioning) // A delayed command.
			},
			"restart": func(*rapid.T) {
				model.sweepAfter(time.Minute)
				model.Reload(NewStateMachine(StateMachineConfig{}))
			},
		})
		model.deleteBucket(t)
		model.sweepAfter(maxRetentionPeriod)
		model.expectNoDataRows()
	})
}

func TestWriteRestoresALostConfiguration(t *testing.T) {
	shard := newTestShard(t)
	shard.expectMutation(shard.newPut("key", nil), nil)
	put := shard.newPut("key", nil)
	put.BucketConfiguration = &metadatapb.BucketConfiguration{Revision: 1, Versioning: enabled}
	shard.expectMutation(put, nil)
	shard.expectMutation(shard.newPut("key", nil), nil) // Its proposer's control replica lags.
	if count := shard.countRows(tableObject, tableArchive); count != 3 {
		t.Fatalf("the key has %d versions, expected 3", count)
	}
}

func TestDeleteMarkersAreMeasuredAndPurged(t *testing.T) {
	const markerCount = 3 * inlineDeleteRows
	shard := newTestShard(t)
	shard.configureBucket(1, enabled)
	for range markerCount {
		shard.expectMutation(shard.newDelete("key"), nil)
	}
	sizes, err := MeasureBuckets(t.Context(), shard.CloneStore(), []uint64{uint64(testBucket)})
	if minSize := uint64(markerCount * len(versionid.Format(0, 0))); err != nil || sizes[uint64(testBucket)] < minSize {
		t.Fatalf("MeasureBuckets returned %v and %v, expected at least %d bytes", sizes, err, minSize)
	}
	shard.expectError(shard.setSeal(shardpb.SetSeal_ACTION_REMOVE, 1), nil)
	shard.sweepAfter(2 * tombstoneLifetime)
	shard.expectNoDataRows()
}

func TestCopyOntoItsKeyNeedsTheVersionThatItRead(t *testing.T) {
	retag := &shardpb.Mutation_UpdateObject{UpdateObject: &shardpb.UpdateObject{ReplaceTags: true, VersionId: versionid.Null}}
	for name, newChange := range map[string]func(*testShard) *shardpb.Mutation{
		"none":         nil,
		"put":          func(shard *testShard) *shardpb.Mutation { return shard.newPut("key", nil) },
		"delete":       func(shard *testShard) *shardpb.Mutation { return shard.newDelete("key") },
		"delete by ID": func(shard *testShard) *shardpb.Mutation { return shard.newVersionDelete("key", versionid.Null) },
		"tags": func(shard *testShard) *shardpb.Mutation {
			return shard.newMutation("key", &shardpb.Mutation{Operation: retag})
		},
	} {
		t.Run(name, func(t *testing.T) {
			shard := newTestShard(t)
			source := shard.expectMutation(shard.newPut("key", nil), nil).GetObject()
			shard.configureBucket(1, enabled)
			shard.expectMutation(shard.newDelete("key"), nil)
			shard.configureBucket(2, suspended)
			var expected error
			if newChange != nil {
				shard.expectMutation(newChange(shard), nil)
				expected = objecterror.ErrObjectChanged
			}
			commit := shard.newPut("key", nil)
			commit.GetCommitObject().Source = &metadatapb.SourceVersion{VersionId: versionid.Null, Version: source.GetVersion()}
			shard.expectMutation(commit, expected)
		})
	}
}
