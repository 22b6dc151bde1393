// Package workload generates customer traffic and checks every answer.
package workload

import (
	"bytes"
	"context"
	"errors"
	"io"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/lab/s3client"
	"github.com/nimbara/nimbara/internal/rpc/transfer"
)

// Store is the interface through which a workload reaches the cluster.
type Store interface {
	Put(ctx context.Context, bucket, key string, content []byte) error
	Get(ctx context.Context, bucket, key string, output io.Writer) error
	Delete(ctx context.Context, bucket, key string) error
}

// ClientStore is the Store of the Go client. *s3client.Client is the other one.
type ClientStore struct {
	Client *client.Client
	// MaxPieces, if not 0, limits the pieces that an upload stores.
	MaxPieces int
}

// Put implements Store.
func (store ClientStore) Put(ctx context.Context, bucket, key string, content []byte) error {
	ctx = transfer.WithPieceCount(ctx, store.MaxPieces)
	_, err := store.Client.Put(ctx, bucket, key, bytes.NewReader(content), int64(len(content)), client.PutOptions{})
	return err
}

// Get implements Store.
func (store ClientStore) Get(ctx context.Context, bucket, key string, output io.Writer) error {
	reader, err := store.Client.Get(ctx, bucket, key, client.GetOptions{})
	if err != nil {
		return err
	}
	_, err = io.Copy(output, reader)
	return errors.Join(err, reader.Close())
}

// Delete implements Store.
func (store ClientStore) Delete(ctx context.Context, bucket, key string) error {
	return store.Client.Delete(ctx, bucket, key, client.Conditions{})
}

func isNotFound(err error) bool {
	return errors.Is(err, client.ErrObjectNotFound) || errors.Is(err, s3client.ErrNoSuchKey)
}
