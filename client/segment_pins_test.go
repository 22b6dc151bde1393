package client

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/base/fairshare"
	"github.com/nimbara/nimbara/internal/base/membudget"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/objecterror"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc/piecetest"
	pb "github.com/nimbara/nimbara/proto/metadatapb"
)

const (
	fakePinsPerCall    = 2
	pinnedSegmentCount = 5
	pinnedSegmentSize  = 1000
)

// PinSegments uses a segment's encoded description as its pin.
func (cluster *fakeCluster) PinSegments(
	_ context.Context, request *pb.PinSegmentsRequest,
) (*pb.PinSegmentsResponse, error) {
	stored := cluster.objects[request.Key]
	if !bytes.Equal(request.Version, stored.object.GetVersion()) {
		return nil, ErrObjectChanged
	}
	response := &pb.PinSegmentsResponse{}
	for _, offset := range slices.Sorted(maps.Keys(stored.segments)) {
		id := stored.segments[offset].Ticket
		endOffset := offset + uint64(stored.segments[offset].Size)
		if endOffset > request.StartOffset && offset < request.EndOffset && len(response.Segments) < fakePinsPerCall {
			pin := requireValue(proto.Marshal(describeSegment(stored.segments[offset])))
			response.Segments = append(response.Segments,
				&pb.PinnedSegment{SegmentId: id, StartOffset: offset, EndOffset: endOffset, Pin: pin})
		}
	}
	return response, nil
}

// pinFixture is a gateway's client, and an object "key" of pinnedSegmentCount segments.
type pinFixture struct {
	cluster *fakeCluster
	client  *Client
	content []byte
}

func newPinFixture(t *testing.T) *pinFixture {
	return newPinFixtureOnCluster(t, startFakeCluster(t, 40))
}

func newPinFixtureOnCluster(t *testing.T, cluster *fakeCluster) *pinFixture {
	f := &pinFixture{cluster: cluster, content: makeContent(pinnedSegmentCount * pinnedSegmentSize)}
	f.cluster.options.SegmentSize = pinnedSegmentSize
	f.client = f.cluster.newClient(t)
	f.client.shared.options.Certificate = &tls.Certificate{}
	putContent(t, f.client, "key", f.content)
	interceptRequests(f.cluster, func(request *pb.GetSegmentRequest) error {
		if len(request.Pin) == 0 {
			return objecterror.ErrSegmentNotFound
		}
		return nil
	})
	return f
}

// interceptRequests calls intercept before each call with a Request. Its error is the reply.
func interceptRequests[Request any](cluster *fakeCluster, intercept func(Request) error) {
	cluster.runLocked(func() {
		cluster.admitRequest = func(request any) error {
			if typed, hasType := request.(Request); hasType {
				return intercept(typed)
			}
			return nil
		}
	})
}

func (f *pinFixture) openReader(t *testing.T) *Reader {
	reader, err := f.client.Get(t.Context(), testBucket, "key", GetOptions{})
	testcheck.RequireNoError(t, err)
	t.Cleanup(func() { _ = reader.Close() })
	reader.timer.Stop() // evictIfSlow would stop a virtual clock while it waits for the reader's mutex.
	return reader
}

// openOverwrittenReader returns a reader whose version was overwritten after all of it was pinned.
func (f *pinFixture) openOverwrittenReader(t *testing.T) *Reader {
	reader := f.openReader(t)
	testcheck.WaitUntil(t, "the last segment is pinned", func() bool {
		return reader.pins.findSegment(reader.Length-1) != nil
	})
	putContent(t, f.client, "key", make([]byte, len(f.content)))
	return reader
}

func (f *pinFixture) compareContent(reader *Reader) error {
	actual, err := io.ReadAll(reader)
	if err == nil && !bytes.Equal(actual, f.content) {
		return fmt.Errorf("read %d bytes that differ from the %d expected ones", len(actual), len(f.content))
	}
	return err
}

func TestPinnedReaderFinishesAnOverwrittenVersion(t *testing.T) {
	f := newPinFixture(t)
	reader := f.openOverwrittenReader(t)
	testcheck.RequireNoError(t, reader.segment.reloadRecord(t.Context()))
	testcheck.RequireNoError(t, f.compareContent(reader))
	testcheck.WaitUntil(t, "the pins are released", func() bool { return f.client.shared.pinMemory.GetHeldSize() == 0 })
}

func TestGetRestartsIfTheVersionChangesBeforeItIsPinned(t *testing.T) {
	f := newPinFixture(t)
	f.content = make([]byte, 2*pinnedSegmentSize)
	putContent(t, f.client, "replacement", f.content)
	interceptRequests(f.cluster, func(*pb.PinSegmentsRequest) error {
		f.cluster.objects["key"] = f.cluster.objects["replacement"]
		return nil
	})
	testcheck.RequireNoError(t, f.compareContent(f.openReader(t)))
}

func TestGetAcceptsACoordinatorWithoutPins(t *testing.T) {
	f := newPinFixture(t)
	interceptRequests(f.cluster, func(*pb.PinSegmentsRequest) error {
		return status.Error(codes.Unimplemented, "unknown method PinSegments")
	})
	testcheck.RequireNoError(t, f.compareContent(f.openReader(t)))
}

func TestReaderBeyondThePinMemoryFinishesItsVersion(t *testing.T) {
	f := newPinFixture(t)
	f.client.shared.pinMemory = fairshare.NewSemaphore(fakePinsPerCall * pinMemorySize)
	testcheck.RequireNoError(t, f.compareContent(f.openReader(t)))

	reader := f.openReader(t)
	testcheck.WaitUntil(t, "the pins are released", func() bool { return f.client.shared.pinMemory.GetHeldSize() == 0 })
	putContent(t, f.client, "key", make([]byte, len(f.content)))
	bug := testcheck.KnownBug{Name: "witness-2", Symptom: ErrObjectChanged}
	testcheck.ExpectFailure(t, bug, func() error { return f.compareContent(reader) })
}

func TestReadsThroughAPinDoNotCountAgainstNodes(t *testing.T) {
	runInVirtualTime(t, 40, func(t *testing.T, cluster *fakeCluster) {
		f := newPinFixtureOnCluster(t, cluster)
		reader := f.openOverwrittenReader(t)
		cluster.setBehavior(0, len(cluster.nodes), piecetest.Missing)
		if err := f.compareContent(reader); !errors.Is(err, ErrUnavailable) {
			t.Fatalf("the read of purged pieces returned %v, expected %v", err, ErrUnavailable)
		}
		for _, sums := range f.client.shared.recorder.TakeSums() {
			if sums.GetUnservedCount() != 0 {
				t.Fatalf("node %d has %d unserved reads, expected 0", sums.GetAlias(), sums.GetUnservedCount())
			}
		}
	})
}

func TestPinsDoNotExtendTheFirstWaitForMemory(t *testing.T) {
	runInVirtualTime(t, 40, func(t *testing.T, cluster *fakeCluster) {
		client := newPinFixtureOnCluster(t, cluster).client
		client.shared.downloadMemory = membudget.New(0, 0)
		requestContext := fairshare.WithAccount(t.Context(), 1)
		// Get ends before evictIfSlow waits for the reader's mutex, which would stop the virtual clock.
		ctx, cancel := context.WithTimeout(requestContext, maxConsumeTime/2)
		defer cancel()
		if _, err := client.Get(ctx, testBucket, "key", GetOptions{}); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("Get returned %v, expected %v", err, context.DeadlineExceeded)
		}

		startTime := time.Now()
		_, err := client.shared.downloadMemory.Reserve(requestContext, 1)
		if duration := time.Since(startTime); !errors.Is(err, fairshare.ErrTimeout) || duration != 20*time.Second {
			t.Fatalf("Reserve returned %v after %s, expected %v after 20s", err, duration, fairshare.ErrTimeout)
		}
	})
}

// openReaderBeforeRepair returns a reader whose initial pins list too few holders for each segment but the first.
// The records list all holders on return. It needs virtual time.
func (f *pinFixture) openReaderBeforeRepair(t *testing.T) *Reader {
	time.Sleep(time.Minute) // The upload adds its late receipts.
	completeReceipts := map[*pb.UploadedSegment]*pb.Receipts{}
	f.cluster.runLocked(func() {
		for offset, stored := range f.cluster.objects["key"].segments {
			if offset > 0 {
				completeReceipts[stored] = stored.Receipts
				stored.Receipts = &pb.Receipts{PieceNumbers: stored.Receipts.PieceNumbers[:1], Aliases: stored.Receipts.Aliases[:1]}
			}
		}
	})
	reader := f.openReader(t)
	time.Sleep(time.Second) // The reader loads all pages.
	f.cluster.runLocked(func() {
		for stored, receipts := range completeReceipts {
			stored.Receipts = receipts
		}
	})
	return reader
}

func TestRenewedPinsListTheHoldersAfterARepair(t *testing.T) {
	runInVirtualTime(t, 40, func(t *testing.T, cluster *fakeCluster) {
		const pageCount = (pinnedSegmentCount + fakePinsPerCall - 1) / fakePinsPerCall
		f := newPinFixtureOnCluster(t, cluster)
		reader := f.openReaderBeforeRepair(t)
		// Failed calls neither end the renewal nor discard pins.
		for _, reply := range []error{ErrRateLimited, nil, ErrRateLimited} {
			interceptRequests(cluster, func(*pb.PinSegmentsRequest) error { return reply })
			time.Sleep(pageCount * pinRenewalInterval)
		}
		putContent(t, f.client, "key", make([]byte, len(f.content)))
		testcheck.RequireNoError(t, f.compareContent(reader))
	})
}

func TestReaderFinishesAVersionOverwrittenDirectlyAfterARepair(t *testing.T) {
	var err error
	runInVirtualTime(t, 40, func(t *testing.T, cluster *fakeCluster) {
		f := newPinFixtureOnCluster(t, cluster)
		reader := f.openReaderBeforeRepair(t)
		putContent(t, f.client, "key", make([]byte, len(f.content)))
		err = f.compareContent(reader)
	})
	testcheck.ExpectFailure(t, testcheck.KnownBug{Name: "pins-1", Symptom: ErrUnavailable}, func() error { return err })
}
