package client

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/membudget"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/objectlimit"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc/piecetest"
	pb "github.com/nimbara/nimbara/proto/metadatapb"
)

// overwrittenDownload is a gateway's reader of a version that was overwritten after its first window.
type overwrittenDownload struct {
	client  *Client
	reader  *Reader
	content []byte
}

func startOverwrittenDownload(t *testing.T, cluster *fakeCluster, segmentCount int) *overwrittenDownload {
	cluster.options.SegmentSize = objectlimit.MaxUnretainedSize
	cluster.runLocked(func() { cluster.retainedVersions = map[string]fakeObject{} })
	client := cluster.newClient(t)
	client.shared.options.Certificate = &tls.Certificate{}
	client.shared.downloadMemory = membudget.New(1<<20, 1<<20)
	content := makeContent(segmentCount * objectlimit.MaxUnretainedSize)
	putContent(t, client, "key", content)
	reader, err := client.Get(t.Context(), testBucket, "key", GetOptions{})
	testcheck.RequireNoError(t, err)
	t.Cleanup(func() { _ = reader.Close() })
	reader.timer.Stop() // evictIfSlow would stop a virtual clock while it waits for the reader's mutex.
	putContent(t, client, "key", make([]byte, len(content)))
	return &overwrittenDownload{client: client, reader: reader, content: content}
}

func (download *overwrittenDownload) compareContent() error {
	actual, err := io.ReadAll(download.reader)
	if err == nil && !bytes.Equal(actual, download.content) {
		return fmt.Errorf("read %d bytes that differ from the %d expected ones", len(actual), len(download.content))
	}
	return err
}

func TestGatewayFinishesAnOverwrittenVersion(t *testing.T) {
	download := startOverwrittenDownload(t, startFakeCluster(t, 40), 5)
	testcheck.RequireNoError(t, download.reader.segment.reloadRecord(t.Context()))
	testcheck.RequireNoError(t, download.compareContent())
}

func TestReadsOfRetainedSegmentsDoNotCountAgainstNodes(t *testing.T) {
	runInVirtualTime(t, 40, func(t *testing.T, cluster *fakeCluster) {
		download := startOverwrittenDownload(t, cluster, 5)
		cluster.setBehavior(0, len(cluster.nodes), piecetest.Missing)
		if err := download.compareContent(); !errors.Is(err, ErrUnavailable) {
			t.Fatalf("the read of purged pieces returned %v, expected %v", err, ErrUnavailable)
		}
		for _, sums := range download.client.shared.recorder.TakeSums() {
			if sums.GetUnservedCount() != 0 {
				t.Fatalf("node %d has %d unserved reads, expected 0", sums.GetAlias(), sums.GetUnservedCount())
			}
		}
	})
}

func TestGatewayKeepsTheWindowOfAnUnretainedVersion(t *testing.T) {
	runInVirtualTime(t, 40, func(t *testing.T, cluster *fakeCluster) {
		download := startOverwrittenDownload(t, cluster, 1)
		cluster.setBehavior(0, len(cluster.nodes), piecetest.Missing)
		head := download.reader.windows[0]
		go func() {
			for err := error(nil); err == nil; {
				_, err = download.client.shared.downloadMemory.Reserve(t.Context(), head.getPeakMemory())
			}
		}()
		time.Sleep(2 * maxConsumeTime)
		if !head.isContended() {
			t.Fatal("the window's memory is not contended")
		}
		download.reader.evictIfSlow()
		download.reader.timer.Stop()
		if len(download.reader.windows) == 0 {
			t.Fatal("the window was evicted")
		}
		testcheck.RequireNoError(t, download.compareContent())
	})
}

func TestOnlyAGatewayRenewsTheRetentionWhileItsReaderIsOpen(t *testing.T) {
	const intervalCount = 3
	for _, certificate := range []*tls.Certificate{nil, {}} {
		runInVirtualTime(t, 40, func(t *testing.T, cluster *fakeCluster) {
			client := cluster.newClient(t)
			client.shared.options.Certificate = certificate
			putContent(t, client, "key", makeContent(2*objectlimit.MaxUnretainedSize))
			var renewalCount atomic.Int32
			cluster.runLocked(func() {
				cluster.admitRequest = func(request any) error {
					if lookup, isLookup := request.(*pb.GetObjectRequest); isLookup && lookup.GetRenewsRetention() && lookup.GetVersion() != nil {
						renewalCount.Add(1)
					}
					return nil
				}
			})
			reader, err := client.Get(t.Context(), testBucket, "key", GetOptions{})
			testcheck.RequireNoError(t, err)
			time.Sleep(intervalCount*objectlimit.RetentionRenewalInterval + objectlimit.RetentionRenewalInterval/2)
			testcheck.RequireNoError(t, reader.Close())
			time.Sleep(2 * objectlimit.RetentionRenewalInterval)
			expectedCount := int32(intervalCount)
			if certificate == nil {
				expectedCount = 0
			}
			if count := renewalCount.Load(); count != expectedCount {
				t.Errorf("the reader made %d renewals, expected %d", count, expectedCount)
			}
		})
	}
}
