package client

import (
	"errors"
	"testing"

	"github.com/nimbara/nimbara/internal/model/versionid"
)

// fakeCluster ignores version IDs, as a coordinator of feature version 3 does.
func TestIgnoredVersionIDNeverSelectsTheCurrentVersion(t *testing.T) {
	client := startFakeCluster(t, 40).newClient(t)
	putContent(t, client, "key", []byte("content"))
	id := versionid.Format(1, 1)
	if _, err := client.Get(t.Context(), testBucket, "key", GetOptions{VersionID: id}); !errors.Is(err, ErrVersionNotFound) {
		t.Errorf("Get returned %v, expected %v", err, ErrVersionNotFound)
	}
	_, updateError := client.Update(t.Context(), testBucket, "key", UpdateOptions{VersionID: id, ReplaceTags: true})
	for name, err := range map[string]error{
		"Update":        updateError,
		"DeleteObject":  client.DeleteObject(t.Context(), testBucket, Deletion{Key: "key", VersionID: id}).Err,
		"SetVersioning": client.SetVersioning(t.Context(), testBucket, VersioningEnabled),
	} {
		if !errors.Is(err, ErrUnsupported) {
			t.Errorf("%s returned %v, expected %v", name, err, ErrUnsupported)
		}
	}
}
