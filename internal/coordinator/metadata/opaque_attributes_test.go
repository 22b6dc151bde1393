package metadata

import (
	"errors"
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/objectlimit"
	"github.com/nimbara/nimbara/proto/metadatapb"
	"github.com/nimbara/nimbara/proto/shardpb"
)

// newManyAttributes returns as many entries with names of two bytes as the limits admit.
func newManyAttributes() *metadatapb.Attributes {
	newEntries := func(size int) map[string]string {
		entries := map[string]string{}
		for index := range size / 2 {
			entries[string([]byte{byte('0' + index/64), byte('0' + index%64)})] = ""
		}
		return entries
	}
	return &metadatapb.Attributes{
		ContentHeaders: newEntries(objectlimit.MaxContentHeadersSize), UserMetadata: newEntries(objectlimit.MaxUserMetadataSize),
	}
}

// putObjects stores objectCount keys in a versioned bucket, and returns the deletion that adds a marker to each.
func (shard *testShard) putObjects(objectCount int, attributes *metadatapb.Attributes) *shardpb.Mutation {
	deletion := shard.newDelete("")
	deletion.GetDeleteObjects().Targets = nil
	for index := range objectCount {
		put := shard.newPut(fmt.Sprint("key-", index), nil)
		put.BucketConfiguration = &metadatapb.BucketConfiguration{Revision: 1, Versioning: enabled}
		put.GetCommitObject().Attributes = attributes
		shard.expectMutation(put, nil)
		command := deletion.GetDeleteObjects()
		command.Targets = append(command.Targets, &shardpb.DeleteObjects_Target{Key: put.GetKey()})
	}
	return deletion
}

func (shard *testShard) createUploadWithAttributes(key string, attributes *metadatapb.Attributes) (uploadID []byte) {
	creation := &shardpb.CreateUpload{IdleTimeoutNanos: int64(idleTimeout), Attributes: attributes}
	mutation := shard.newMutation(key, &shardpb.Mutation{Operation: &shardpb.Mutation_CreateUpload{CreateUpload: creation}})
	shard.expectMutation(mutation, nil)
	return mutation.GetId()
}

func (shard *testShard) newUpdate(key string, update *shardpb.UpdateObject) *shardpb.Mutation {
	return shard.newMutation(key, &shardpb.Mutation{Operation: &shardpb.Mutation_UpdateObject{UpdateObject: update}})
}

// A decoded map entry takes at least one allocation.
func TestCommandsDecodeNoStoredAttributes(t *testing.T) {
	const rowCount = 4
	attributes := newManyAttributes()
	var uploadID []byte
	for name, runCommand := range map[string]func(*testShard, *shardpb.Mutation){
		"deletion": func(shard *testShard, deletion *shardpb.Mutation) { shard.expectMutation(deletion, nil) },
		"overwrite": func(shard *testShard, deletion *shardpb.Mutation) {
			for _, target := range deletion.GetDeleteObjects().GetTargets() {
				shard.expectMutation(shard.newPut(target.GetKey(), nil), nil)
			}
		},
		"update": func(shard *testShard, deletion *shardpb.Mutation) {
			for _, target := range deletion.GetDeleteObjects().GetTargets() {
				shard.expectMutation(shard.newUpdate(target.GetKey(), &shardpb.UpdateObject{ReplaceTags: true}), nil)
			}
		},
		"part": func(shard *testShard, _ *shardpb.Mutation) {
			for number := range uint32(rowCount) {
				shard.expectMutation(shard.newPart("key", uploadID, number+1, nil), nil)
			}
		},
		"purge": func(shard *testShard, _ *shardpb.Mutation) {
			shard.removeBucket(time.Hour)
			shard.sweepAfter(0)
			shard.expectRowCount(tableObject, 0)
		},
		"upload_timeout": func(shard *testShard, _ *shardpb.Mutation) {
			shard.sweepAfter(idleTimeout)
			shard.expectRowCount(tableUpload, 0)
		},
		"upload_listing": func(shard *testShard, _ *shardpb.Mutation) {
			_, err := ListUploads(shard.CloneStore(), ListQuery{Bucket: testBucket, Limit: rowCount}, nil)
			shard.expectError(err, nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			shard := newTestShard(t)
			deletion := shard.putObjects(rowCount, attributes)
			for range rowCount {
				uploadID = shard.createUploadWithAttributes("key", attributes)
			}
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			runCommand(shard, deletion)
			runtime.ReadMemStats(&after)
			if count, limit := after.Mallocs-before.Mallocs, uint64(rowCount*len(attributes.ContentHeaders)); count >= limit {
				t.Errorf("the command made %d allocations, expected fewer than %d", count, limit)
			}
		})
	}
}

func TestOpaqueMapsSurviveRepeatedRewrites(t *testing.T) {
	lock := &metadatapb.Lock{LegalHold: legalHoldOn}
	entries := map[string]string{"name": "value", "": ""}
	for _, attributes := range []*metadatapb.Attributes{
		nil, {}, {Lock: lock}, {Lock: &metadatapb.Lock{}, Tags: entries}, {UserMetadata: entries},
		{ContentHeaders: entries, UserMetadata: entries, Tags: entries, Lock: lock},
	} {
		expected := &shardpb.ObjectRow{
			Object: &metadatapb.Object{Etag: "etag", Attributes: attributes, Sequence: 1}, RetentionEndMillis: 2,
		}
		store := newTestShard(t).CloneStore()
		key := makeObjectKey(testBucket, "key")
		testcheck.RequireNoError(t, writeRow(store, key, expected))
		versions := keyVersions{store: store, hasOpaqueMaps: true}
		for range 3 {
			opaque, err := versions.readVersionRow(key)
			testcheck.RequireNoError(t, errors.Join(err, writeRow(store, key, opaque)))
			actual, err := readRow[shardpb.ObjectRow](store, key)
			if err != nil || !proto.Equal(actual, expected) || !proto.Equal(getLock(opaque), attributes.GetLock()) {
				t.Fatalf("the row is %v with the lock %v and the error %v, expected %v", actual, getLock(opaque), err, expected)
			}
		}
	}
}

func TestUpdatesReplaceOnlyTheirOwnMaps(t *testing.T) {
	newAttributes := func(name string) *metadatapb.Attributes {
		return &metadatapb.Attributes{
			ContentHeaders: map[string]string{name: "header"}, UserMetadata: map[string]string{name: "metadata", "shared": name},
			Tags: map[string]string{name: "tag"},
		}
	}
	shard := newTestShard(t)
	expected := newAttributes("initial")
	uploadID := shard.createUploadWithAttributes("key", expected)
	shard.expectMutation(shard.newPart("key", uploadID, 1, nil), nil)
	shard.expectMutation(shard.newCompletion("key", uploadID, 1), nil)
	for index, update := range []*shardpb.UpdateObject{
		{Checksum: &metadatapb.Checksum{}}, {ReplaceTags: true}, {ReplaceMetadata: true}, {ReplaceTags: true},
		{ReplaceTags: true, ReplaceMetadata: true}, {ReplaceMetadata: true},
	} {
		if index != 3 {
			update.Attributes = newAttributes(fmt.Sprint(index))
		}
		if update.ReplaceTags {
			expected.Tags = update.GetAttributes().GetTags()
		}
		if update.ReplaceMetadata {
			expected.ContentHeaders = update.GetAttributes().GetContentHeaders()
			expected.UserMetadata = update.GetAttributes().GetUserMetadata()
		}
		shard.expectMutation(shard.newUpdate("key", update), nil)
		object, err := ReadVersion(shard.CloneStore(), testBucket, "key", "")
		if actual := object.Info.GetAttributes(); err != nil || !proto.Equal(actual, expected) {
			t.Fatalf("after update %d the attributes are %v with the error %v, expected %v", index, actual, err, expected)
		}
	}
}

// BenchmarkBatchDeletion measures the first entry of a deletion of objectlimit.MaxDeleteKeys flushed rows, without its commit.
func BenchmarkBatchDeletion(b *testing.B) {
	for name, attributes := range map[string]*metadatapb.Attributes{
		"no_attributes": nil,
		"long_value":    {UserMetadata: map[string]string{"name": strings.Repeat("v", 26<<10)}},
		"many_entries":  newManyAttributes(),
	} {
		b.Run(name, func(b *testing.B) {
			shard := newTestShard(b)
			benchmarkMutation(b, shard, shard.putObjects(objectlimit.MaxDeleteKeys, attributes))
		})
	}
}
