package metadata

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/model/versionid"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

// ListVersions returns one page of versions and delete markers, by key and then newest first, without their
// attributes. A non-empty startAfterID includes the older versions of key query.StartAfter. It need not exist.
func ListVersions(store kv.Reader, query ListQuery, startAfterID string) (*metadatapb.ListObjectsResponse, error) {
	currentStart, archiveStart, err := findVersionStarts(store, query, startAfterID)
	if err != nil {
		return nil, err
	}
	current, err := query.listObjectRows(store, currentStart)
	if err != nil {
		return nil, err
	}
	archived, err := query.listObjectRows(store, archiveStart)
	if err != nil {
		return nil, err
	}
	if err := markNoncurrent(store, query.Bucket, archived.GetObjects()); err != nil {
		return nil, err
	}
	return mergeVersionPages(current, archived, query.Limit), nil
}

// findVersionStarts returns the lowest row keys of a page in tableObject and tableArchive.
func findVersionStarts(
	store kv.Reader, query ListQuery, startAfterID string,
) (currentStart, archiveStart []byte, err error) {
	currentStart = query.makeStartKey(tableObject)
	if startAfterID == "" {
		return currentStart, query.makeStartKey(tableArchive), nil
	}
	versions, err := readKeyVersions(store, query.Bucket, query.StartAfter)
	if err != nil {
		return nil, nil, err
	}
	sequence, isValid := versionid.ParseSequence(startAfterID)
	if startAfterID == versionid.Null {
		row, err := versions.findVersion(versionid.Null)
		if err != nil {
			return nil, nil, err
		}
		sequence = row.GetObject().GetSequence()
	} else if !isValid {
		return nil, nil, fmt.Errorf("version ID %.80q is not a position: %w", startAfterID, rpcerror.ErrInvalidArgument)
	}
	// The deletion of the listed versions makes an unlisted one current.
	if versions.current != nil && versions.current.GetObject().GetSequence() < sequence {
		currentStart = makeObjectKey(query.Bucket, query.StartAfter)
	}
	return currentStart, append(makeArchiveKey(query.Bucket, query.StartAfter, sequence), 0), nil
}

// markNoncurrent sets IsNoncurrent in consecutive archived rows. Only a key's first can be its latest version.
func markNoncurrent(store kv.Reader, bucket ids.BucketID, objects []*metadatapb.Object) error {
	for index, object := range objects {
		object.IsNoncurrent = true
		if !object.GetIsDeleteMarker() || index > 0 && objects[index-1].GetKey() == object.GetKey() {
			continue
		}
		latest, err := ReadVersion(store, bucket, object.GetKey(), "")
		if err != nil {
			return err
		}
		object.IsNoncurrent = latest.Info.GetSequence() != object.GetSequence()
	}
	return nil
}

// mergeVersionPages returns the first limit entries of two pages, each of which has that many or is complete.
func mergeVersionPages(first, second *metadatapb.ListObjectsResponse, limit int) *metadatapb.ListObjectsResponse {
	objects := slices.Concat(first.GetObjects(), second.GetObjects())
	slices.SortFunc(objects, func(left, right *metadatapb.Object) int {
		return cmp.Or(strings.Compare(left.GetKey(), right.GetKey()), cmp.Compare(right.GetSequence(), left.GetSequence()))
	})
	prefixes := slices.Concat(first.GetCommonPrefixes(), second.GetCommonPrefixes())
	slices.Sort(prefixes)
	prefixes = slices.Compact(prefixes)
	isTruncated := first.GetIsTruncated() || second.GetIsTruncated() || len(objects)+len(prefixes) > limit
	for len(objects)+len(prefixes) > limit {
		if len(objects) == 0 || len(prefixes) > 0 && prefixes[len(prefixes)-1] > objects[len(objects)-1].GetKey() {
			prefixes = prefixes[:len(prefixes)-1]
		} else {
			objects = objects[:len(objects)-1]
		}
	}
	return &metadatapb.ListObjectsResponse{Objects: objects, CommonPrefixes: prefixes, IsTruncated: isTruncated}
}
