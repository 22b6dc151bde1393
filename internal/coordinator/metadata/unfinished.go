package metadata

import (
	"bytes"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/shardpb"
)

// UnfinishedUpload is an open stream or a multipart upload. Its segments belong to no object.
type UnfinishedUpload struct {
	// Either StreamID is set, or Key and UploadID are.
	StreamID  []byte
	Key       string
	UploadID  []byte
	ExpiresAt clustertime.Time
}

// ScanUnfinishedUploads calls visit with each unfinished upload in store.
func ScanUnfinishedUploads(store kv.Reader, visit func(UnfinishedUpload) error) error {
	err := kv.ScanPrefix(store, []byte{tableStream}, func(key, value []byte) error {
		row, err := decodeRow[shardpb.StreamRow](key, value)
		if err != nil || row.GetIsClosed() {
			return err
		}
		return visit(UnfinishedUpload{StreamID: bytes.Clone(key[1:]), ExpiresAt: clustertime.Time(row.GetExpiresAt())})
	})
	if err != nil {
		return err
	}
	return kv.ScanPrefix(store, []byte{tableUpload}, func(key, value []byte) error {
		row, err := decodeUploadWithoutAttributes(key, value)
		if err != nil {
			return err
		}
		_, name := parseName(key)
		uploadID := bytes.Clone(key[len(key)-idSize:])
		return visit(UnfinishedUpload{Key: name, UploadID: uploadID, ExpiresAt: clustertime.Time(row.GetExpiresAt())})
	})
}

// VisitSegments calls visit with each segment of the upload in store.
func (upload UnfinishedUpload) VisitSegments(store kv.Reader, visit func(record.View) error) error {
	if upload.StreamID != nil {
		return visitContentSegments(store, &shardpb.ContentRef{StreamId: upload.StreamID}, visit)
	}
	return kv.ScanPrefix(store, makeIDKey(tablePendingPart, upload.UploadID), func(key, value []byte) error {
		part, err := decodeRow[shardpb.PartRow](key, value)
		if err != nil {
			return err
		}
		return visitContentSegments(store, part.GetContent(), visit)
	})
}
