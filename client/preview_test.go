package client

import (
	"bytes"
	"context"
	"errors"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/objectlimit"
	pb "github.com/nimbara/nimbara/proto/metadatapb"
)

func (cluster *fakeCluster) countGets() (count int64) {
	for _, node := range cluster.nodes {
		count += node.getCount.Load()
	}
	return count
}

// pinPreview makes every GetObject send the present version of key as its preview, and
// answer only once the client has requested that version's pieces.
func (cluster *fakeCluster) pinPreview(t *testing.T, key string) {
	cluster.runLocked(func() {
		preview := requireValue(proto.Marshal(requireValue(cluster.GetObject(t.Context(), &pb.GetObjectRequest{Key: key}))))
		cluster.onGetObject = func(ctx context.Context) {
			expectedCount := cluster.countGets() + ids.RequiredPieces
			err := grpc.SendHeader(ctx, metadata.Pairs(objectlimit.PreviewHeader, string(preview)))
			for err == nil && cluster.countGets() < expectedCount {
				err = poll.SleepFor(ctx, time.Millisecond)
			}
			if err != nil {
				t.Errorf("wait for the prefetch: %v", err)
			}
		}
	})
}

func startPreviewCluster(t *testing.T, content []byte) (*fakeCluster, *Client) {
	cluster := startFakeCluster(t, 40)
	client := cluster.newClient(t)
	putContent(t, client, "key", content, PutOptions{})
	requireContent(t, client, "key", content) // The client now needs no call to resolve a node.
	cluster.pinPreview(t, "key")
	return cluster, client
}

func TestConfirmedPreviewIsReturned(t *testing.T) {
	content := makeContent(1000)
	cluster, client := startPreviewCluster(t, content)
	// The confirmed record lists no holder, so only the prefetched pieces can be read.
	cluster.runLocked(func() { cluster.objects["key"].segments[0].Receipts = &pb.Receipts{} })
	actual, err := readContent(newTestContext(t), client, "key", GetOptions{Range: &Range{Offset: -10}})
	if err != nil || !bytes.Equal(actual, content[990:]) {
		t.Errorf("Get returned %x and %v, expected %x", actual, err, content[990:])
	}
	requireMemoryReleased(t, client)
}

func TestOutdatedPreviewIsDiscarded(t *testing.T) {
	cluster, client := startPreviewCluster(t, makeContent(1000))
	replacement := bytes.Repeat([]byte{7}, 1000)
	putContent(t, client, "key", replacement, PutOptions{})
	requireContent(t, client, "key", replacement)

	cluster.runLocked(func() { delete(cluster.objects, "key") })
	if _, err := client.Get(newTestContext(t), testBucket, "key", GetOptions{}); !errors.Is(err, ErrObjectNotFound) {
		t.Errorf("Get of a deleted key returned %v, expected %v", err, ErrObjectNotFound)
	}
	requireMemoryReleased(t, client)
}
