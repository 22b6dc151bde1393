package metadata

import (
	"bytes"
	"errors"
	"strings"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

// ListQuery selects one page of the keys of a shard or of MergeShards, with the semantics
// of S3. Its strings are valid UTF-8.
type ListQuery struct {
	Bucket    ids.BucketID
	Prefix    string
	Delimiter string
	// StartAfter excludes the keys and common prefixes that are not above it.
	StartAfter string
	// Limit is the largest number of rows plus common prefixes.
	Limit int
}

// ListObjects returns one page of objects, without their attributes.
func ListObjects(store kv.Reader, query ListQuery) (*metadatapb.ListObjectsResponse, error) {
	return query.listObjectRows(store, query.makeStartKey(tableObject))
}

// makeStartKey returns the lowest key in table after all rows of query.StartAfter.
func (query ListQuery) makeStartKey(table table) []byte {
	return append(makeNamePrefix(table, query.Bucket, query.StartAfter), nameTerminator+1)
}

// listObjectRows is scanNames for a table of shardpb.ObjectRow.
func (query ListQuery) listObjectRows(store kv.Reader, start []byte) (*metadatapb.ListObjectsResponse, error) {
	response := &metadatapb.ListObjectsResponse{}
	var err error
	response.CommonPrefixes, response.IsTruncated, err = query.scanNames(
		store,
		start,
		func(key string, rowKey, value []byte) error {
			row, err := decodeObjectWithoutAttributes(rowKey, value)
			if err == nil {
				row.Object.Key = key
				response.Objects = append(response.Objects, row.GetObject())
			}
			return err
		},
	)
	return response, err
}

// ListUploads returns one page of unfinished uploads, without their attributes. A
// non-empty startAfterUploadID includes the later uploads of key query.StartAfter.
func ListUploads(store kv.Reader, query ListQuery, startAfterUploadID []byte) (*metadatapb.ListUploadsResponse, error) {
	response := &metadatapb.ListUploadsResponse{}
	start := query.makeStartKey(tableUpload)
	if len(startAfterUploadID) > 0 {
		start = append(makeUploadKey(query.Bucket, query.StartAfter, startAfterUploadID), 0)
	}
	var err error
	response.CommonPrefixes, response.IsTruncated, err = query.scanNames(
		store,
		start,
		func(key string, rowKey, value []byte) error {
			row, err := decodeUploadWithoutAttributes(rowKey, value)
			if err == nil {
				row.Upload.Key = key
				response.Uploads = append(response.Uploads, row.GetUpload())
			}
			return err
		},
	)
	return response, err
}

// scanNames visits the rows of start's table from start on. It seeks past the keys
// under each common prefix, so its cost does not depend on their number.
func (query ListQuery) scanNames(
	store kv.Reader, start []byte, visit func(key string, rowKey, value []byte) error,
) (commonPrefixes []string, isTruncated bool, err error) {
	if err := checkAllUnsealed(store, query.Bucket); err != nil {
		return nil, false, err
	}
	table := start[0]
	lower := makeNamePrefix(table, query.Bucket, query.Prefix)
	upper := kv.PrefixEnd(lower)
	if bytes.Compare(start, lower) > 0 {
		lower = start
	}
	if bytes.Compare(lower, upper) >= 0 {
		return nil, false, nil
	}
	iterator, err := store.NewIterator(lower, upper)
	if err != nil {
		return nil, false, err
	}
	entryCount := 0
	valid := iterator.First()
	for valid && entryCount < query.Limit && err == nil {
		_, key := parseName(iterator.Key())
		commonPrefix, isGrouped := query.findCommonPrefix(key)
		if !isGrouped {
			entryCount++
			err = visit(key, iterator.Key(), iterator.Value())
			valid = iterator.Next()
			continue
		}
		if commonPrefix > query.StartAfter {
			entryCount++
			commonPrefixes = append(commonPrefixes, commonPrefix)
		}
		valid = iterator.SeekGE(kv.PrefixEnd(makeNamePrefix(table, query.Bucket, commonPrefix)))
	}
	return commonPrefixes, valid, errors.Join(err, iterator.Close())
}

func (query ListQuery) findCommonPrefix(key string) (commonPrefix string, found bool) {
	index := strings.Index(key[len(query.Prefix):], query.Delimiter)
	if query.Delimiter == "" || index < 0 {
		return "", false
	}
	return key[:len(query.Prefix)+index+len(query.Delimiter)], true
}
