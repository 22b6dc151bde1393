package metadata

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/objecterror"
	"github.com/nimbara/nimbara/internal/model/versionid"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/internal/replication/storage"
	"github.com/nimbara/nimbara/proto/metadatapb"
	"github.com/nimbara/nimbara/proto/replicationpb"
	"github.com/nimbara/nimbara/proto/shardpb"
)

// shardedStore is the store of a coordinator that has every shard.
type shardedStore struct {
	*storage.State
	t          testing.TB
	shardCount int
}

func openShardedStore(t testing.TB, fileSystem vfs.FS, directory string, shardCount int, index *kv.Index) shardedStore {
	state, err := storage.OpenIndexedState(
		fileSystem, directory, shardCount+1, replication.DefaultCacheSize, index, slog.New(slog.DiscardHandler),
	)
	testcheck.RequireNoError(t, err)
	var replicas []storage.Replacement
	for _, shard := range ids.ListShards(shardCount) {
		if state.GetGroup(shard.Group()).GetRecord().GetState() == nil {
			replicas = append(replicas, storage.Replacement{Group: shard.Group(), State: &replicationpb.AppliedState{}})
		}
	}
	testcheck.RequireNoError(t, state.Install(replicas...))
	return shardedStore{State: state, t: t, shardCount: shardCount}
}

// writeKey runs write in a transaction of the shard of key.
func (store shardedStore) writeKey(key string, write func(kv.Transaction) error) {
	transaction := store.GetGroup(ids.LocateShard(testBucket, key, store.shardCount).Group()).Begin()
	defer transaction.Close()
	testcheck.RequireNoError(store.t, errors.Join(write(transaction), transaction.Commit(&replicationpb.AppliedState{})))
}

func (store shardedStore) readShards(shards []ids.ShardID, read func(kv.Reader)) {
	view, err := store.OpenShardsView(shards)
	testcheck.RequireNoError(store.t, err)
	defer view.Close()
	read(MergeShards(view, store.shardCount))
}

func newListedRow(sequence uint64) *shardpb.ObjectRow {
	return &shardpb.ObjectRow{
		Object: &metadatapb.Object{
			Version: fmt.Appendf(nil, "%016x", rand.Uint64()), Etag: fmt.Sprintf("%032x", rand.Uint64()), Size: 1 << 20,
			ModifiedUnixNanos: time.Now().UnixNano(), Sequence: sequence,
			Attributes: &metadatapb.Attributes{UserMetadata: map[string]string{"mtime": "1800000000.123456789"}},
		},
		CompletionDigest: make([]byte, 32),
	}
}

// drawKeyRows returns a write of versions, delete markers and uploads that keeps the invariants of keyVersions.
func drawKeyRows(t *rapid.T, key string) func(kv.Transaction) error {
	rows := map[string]proto.Message{}
	versionCount := rapid.IntRange(0, 4).Draw(t, "versionCount")
	for sequence := range uint64(versionCount) {
		row := newListedRow(sequence + 1)
		row.Object.VersionId = versionid.Format(sequence+1, 1)
		row.Object.IsDeleteMarker = rapid.Bool().Draw(t, "isDeleteMarker")
		if int(sequence) == versionCount-1 && !row.GetObject().GetIsDeleteMarker() {
			rows[string(makeObjectKey(testBucket, key))] = row
		} else {
			rows[string(makeArchiveKey(testBucket, key, sequence+1))] = row
			rows[string(makeArchiveIndexKey(testBucket, key))] = &shardpb.ArchiveIndexRow{NewestSequence: sequence + 1}
		}
	}
	for number := range rapid.IntRange(0, 2).Draw(t, "uploadCount") {
		uploadID := fmt.Appendf(nil, "%016d", number)
		rows[string(makeUploadKey(testBucket, key, uploadID))] = &shardpb.UploadRow{Upload: &metadatapb.Upload{UploadId: uploadID}}
	}
	return func(transaction kv.Transaction) (err error) {
		for rowKey, row := range rows {
			err = errors.Join(err, writeRow(transaction, []byte(rowKey), row))
		}
		return err
	}
}

// The reference is one store with the rows of the listed shards, whose listings the other tests compare with a model.
func TestListingOfSeveralShardsEqualsThatOfOneStore(outer *testing.T) {
	const shardCount = 4
	names := rapid.StringOfN(rapid.SampledFrom([]rune("ab/\x00é")), 0, 3, -1)
	rapid.Check(outer, func(t *rapid.T) {
		store := openShardedStore(outer, vfs.NewMem(), "state", shardCount, ListingIndex)
		defer store.Close()
		shards := rapid.Permutation(ids.ListShards(shardCount)).Draw(t, "shards")[rapid.IntRange(0, 3).Draw(t, "first"):]
		reference := kv.NewMemory()
		for _, key := range rapid.SliceOfNDistinct(names, 10, 40, rapid.ID).Draw(t, "keys") {
			write := drawKeyRows(t, key)
			store.writeKey(key, write)
			if slices.Contains(shards, ids.LocateShard(testBucket, key, shardCount)) {
				testcheck.RequireNoError(outer, write(reference))
			}
		}
		for range 30 {
			query := ListQuery{
				Bucket: testBucket, Prefix: rapid.SampledFrom([]string{"", "", "a", "a/", "\x00"}).Draw(t, "prefix"),
				Delimiter:  rapid.SampledFrom([]string{"", "/", "b"}).Draw(t, "delimiter"),
				StartAfter: names.Draw(t, "startAfter"), Limit: rapid.IntRange(1, 30).Draw(t, "limit"),
			}
			versionID := rapid.SampledFrom([]string{"", versionid.Null, versionid.Format(2, 1)}).Draw(t, "versionID")
			uploadID := rapid.SampledFrom([]string{"", fmt.Sprintf("%016d", 0)}).Draw(t, "uploadID")
			for _, list := range []func(kv.Reader) (proto.Message, error){
				func(rows kv.Reader) (proto.Message, error) { return ListObjects(rows, query) },
				func(rows kv.Reader) (proto.Message, error) { return ListVersions(rows, query, versionID) },
				func(rows kv.Reader) (proto.Message, error) { return ListUploads(rows, query, []byte(uploadID)) },
			} {
				store.readShards(shards, func(merged kv.Reader) {
					actual, err := list(merged)
					expected, referenceError := list(reference)
					if err := cmp.Or(err, referenceError); err != nil || !proto.Equal(actual, expected) {
						t.Fatalf("listing %+v returned %v and %v, expected %v", query, actual, err, expected)
					}
				})
			}
		}
	})
}

func TestOneSealedShardFailsTheListingOfSeveral(t *testing.T) {
	store := openShardedStore(t, vfs.NewMem(), "state", 4, ListingIndex)
	defer store.Close()
	for _, key := range []string{"a", "b", "c", "d", "e", "sealed"} {
		store.writeKey(key, func(transaction kv.Transaction) error {
			return writeRow(transaction, makeSealKey(testBucket), &shardpb.SealRow{Attempt: 1, IsSealed: key == "sealed"})
		})
	}
	store.readShards(ids.ListShards(4), func(merged kv.Reader) {
		if _, err := ListObjects(merged, ListQuery{Bucket: testBucket, Limit: 1}); !errors.Is(err, objecterror.ErrBucketSealed) {
			t.Errorf("ListObjects returned %v, expected %v", err, objecterror.ErrBucketSealed)
		}
	})
}

func FuzzListedFields(f *testing.F) {
	encoded, err := proto.Marshal(newListedRow(1))
	testcheck.RequireNoError(f, err)
	f.Add(encoded)
	f.Add(encoded[:20])
	f.Fuzz(func(t *testing.T, value []byte) {
		key := []byte{tableObject}
		appendListedFields(nil, key, value)
		row, err := decodeRow[shardpb.ObjectRow](key, value)
		if err != nil || row.GetObject() == nil {
			return
		}
		canonical, err := proto.Marshal(row)
		testcheck.RequireNoError(t, err)
		listed, err := decodeRow[shardpb.ObjectRow](key, appendListedFields(nil, key, canonical))
		row.Object.Attributes = nil
		if err != nil || !proto.Equal(listed.GetObject(), row.GetObject()) && len(row.GetObject().ProtoReflect().GetUnknown()) == 0 {
			t.Errorf("the index has %v with error %v, expected %v", listed, err, row.GetObject())
		}
	})
}

func readCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	testcheck.RequireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkListingIndex compares the index with a merge of the shards' rows, on a coordinator that has all 128
// shards and leads a third of them.
func BenchmarkListingIndex(b *testing.B) {
	const shardCount, keyCount, ledCount = 128, 1_300_000, 43
	formatKey := func(index int) string { return fmt.Sprintf("%04d/%02d/%d", index/1000, index%1000/10, index%10) }
	reportPerKey := func(name string, count int, run func()) {
		initialTime := readCPUTime(b)
		run()
		b.Logf("%s: %d ns of CPU time a key", name, (readCPUTime(b)-initialTime).Nanoseconds()/int64(count))
	}
	for name, index := range map[string]*kv.Index{"index": ListingIndex, "merge": nil} {
		directory := b.TempDir()
		store := openShardedStore(b, vfs.Default, directory, shardCount, index)
		reportPerKey(name+" write", keyCount, func() {
			for _, keyIndex := range rand.Perm(keyCount) {
				key := formatKey(keyIndex)
				store.writeKey(key, func(rows kv.Transaction) error {
					return writeRow(rows, makeObjectKey(testBucket, key), newListedRow(0))
				})
			}
			testcheck.RequireNoError(b, store.Close())
		})
		if index == nil {
			copied := b.TempDir()
			testcheck.RequireNoError(b, os.CopyFS(copied, os.DirFS(directory)))
			reportPerKey("index build", keyCount, func() {
				testcheck.RequireNoError(b, openShardedStore(b, vfs.Default, copied, shardCount, ListingIndex).Close())
			})
		}
		store = openShardedStore(b, vfs.Default, directory, shardCount, index)
		listPage := func(query ListQuery) {
			query.Bucket = testBucket
			store.readShards(ids.ListShards(ledCount), func(merged kv.Reader) {
				_, err := ListObjects(merged, query)
				testcheck.RequireNoError(b, err)
			})
		}
		runListings := func(kind string, getQuery func() ListQuery) {
			b.Run(name+"/"+kind, func(b *testing.B) {
				for b.Loop() {
					listPage(getQuery())
				}
			})
		}
		drawKey := func() string { return formatKey(rand.IntN(keyCount)) }
		runListings("10 keys", func() ListQuery { return ListQuery{Prefix: drawKey()[:8], Limit: 375} })
		runListings("1000 keys", func() ListQuery { return ListQuery{StartAfter: drawKey(), Limit: 375} })
		runListings("300 prefixes", func() ListQuery { return ListQuery{Delimiter: "/", StartAfter: "1000", Limit: 375} })
		for keyIndex := range 1_000_000 {
			key := formatKey(keyIndex)
			store.writeKey(key, func(rows kv.Transaction) error {
				rows.Delete(makeObjectKey(testBucket, key))
				return nil
			})
		}
		reportPerKey(name+" first listing across deleted keys", 1_000_000, func() { listPage(ListQuery{Limit: 4}) })
		runListings("after a million deleted keys", func() ListQuery { return ListQuery{Limit: 4} })
		testcheck.RequireNoError(b, store.Close())
	}
}
