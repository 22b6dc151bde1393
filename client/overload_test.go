package client

import (
	"bytes"
	"errors"
	"io"
	"sync"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/router"
	pb "github.com/nimbara/nimbara/proto/metadatapb"
)

const overloadSegmentSize = 100_000

// exhaustOverloadRetries leaves client without retries, and makes the coordinator refuse
// the next three requests for which isRefused is true.
func (cluster *fakeCluster) exhaustOverloadRetries(t *testing.T, client *Client, isRefused func(request any) bool) {
	refusalCount := 0
	cluster.runLocked(func() {
		cluster.admitRequest = func(request any) error {
			if get, isGet := request.(*pb.GetObjectRequest); isGet && get.Key == "refused" {
				return router.ErrOverloaded
			}
			if refusalCount < 3 && isRefused(request) {
				refusalCount++
				return router.ErrOverloaded
			}
			return nil
		}
	})
	var calls sync.WaitGroup
	for range 100 {
		calls.Go(func() {
			_, err := client.Get(t.Context(), testBucket, "refused", GetOptions{})
			if !errors.Is(err, ErrResourceExhausted) {
				t.Errorf("Get returned %v, expected %v", err, ErrResourceExhausted)
			}
		})
	}
	calls.Wait()
}

func startOverloadCluster(t *testing.T) (*fakeCluster, *Client) {
	cluster := startFakeCluster(t, ids.TotalPieces)
	cluster.options.SegmentSize = overloadSegmentSize
	return cluster, cluster.newClient(t)
}

func TestOverloadDoesNotAbortDownloadInProgress(t *testing.T) {
	cluster, client := startOverloadCluster(t)
	content := makeContent(2 * overloadSegmentSize)
	putContent(t, client, "key", content)
	reader := requireValue(client.Get(t.Context(), testBucket, "key", GetOptions{}))
	defer reader.Close()
	cluster.exhaustOverloadRetries(t, client, func(request any) bool {
		_, isGet := request.(*pb.GetObjectRequest)
		return isGet
	})
	actual, err := io.ReadAll(reader)
	testcheck.RequireNoError(t, err)
	if !bytes.Equal(actual, content) {
		t.Errorf("the reader returned %d bytes that differ from the %d uploaded", len(actual), len(content))
	}
}

func TestOverloadDoesNotAbortUploadInProgress(t *testing.T) {
	const lastSegmentSize = 10
	for name, isRefused := range map[string]func(request any) bool{
		"later segment": func(request any) bool {
			begin, isBegin := request.(*pb.BeginSegmentRequest)
			return isBegin && begin.MaxSize == lastSegmentSize
		},
		"ticket of the commit": func(request any) bool {
			_, isBegin := request.(*pb.BeginMutationRequest)
			return isBegin
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, client := startOverloadCluster(t)
			cluster.exhaustOverloadRetries(t, client, isRefused)
			content := makeContent(overloadSegmentSize + lastSegmentSize)
			putContent(t, client, "key", content)
			requireContent(t, client, "key", content)
		})
	}
}
