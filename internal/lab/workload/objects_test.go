package workload

import (
	"bytes"
	"context"
	"errors"
	"io"
	"testing"

	"github.com/nimbara/nimbara/internal/lab/s3client"
)

// versionedStore keeps every write to one key and answers with the selected one.
type versionedStore struct {
	versions   [][]byte
	selected   int
	writeError error
}

func (store *versionedStore) Put(_ context.Context, _, _ string, content []byte) error {
	store.versions = append(store.versions, bytes.Clone(content))
	return store.writeError
}

func (store *versionedStore) Delete(ctx context.Context, bucket, key string) error {
	return store.Put(ctx, bucket, key, nil)
}

func (store *versionedStore) Get(_ context.Context, _, _ string, output io.Writer) error {
	if store.versions[store.selected] == nil {
		return s3client.ErrNoSuchKey
	}
	_, err := output.Write(store.versions[store.selected])
	return err
}

func TestGetAcceptsOnlyCurrentAndUncertainVersions(t *testing.T) {
	objects, err := NewObjects("bucket", 100)
	if err != nil {
		t.Fatal(err)
	}
	store, index := &versionedStore{}, objects.AddKey()
	errTimeout := errors.New("timeout")
	for _, write := range []struct {
		operation func(context.Context, Store, int) error
		result    error
	}{{objects.Put, nil}, {objects.Delete, nil}, {objects.Put, errTimeout}, {objects.Put, nil}} {
		store.writeError = write.result
		if err := write.operation(t.Context(), store, index); !errors.Is(err, write.result) {
			t.Fatalf("write returned %v, expected %v", err, write.result)
		}
	}
	corrupt := bytes.Clone(store.versions[3])
	corrupt[99] ^= 1
	store.versions = append(store.versions, corrupt, store.versions[3][:99])

	for selected, expected := range []error{ErrWrongAnswer, ErrWrongAnswer, nil, nil, ErrWrongAnswer, ErrWrongAnswer} {
		store.selected = selected
		if err := objects.Get(t.Context(), store, index); !errors.Is(err, expected) {
			t.Errorf("Get of answer %d returned %v, expected %v", selected, err, expected)
		}
	}
}
