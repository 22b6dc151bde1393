package client

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"maps"
	"slices"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nimbara/nimbara/internal/base/fairshare"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/objecterror"
	pb "github.com/nimbara/nimbara/proto/metadatapb"
)

const (
	fakePinsPerCall    = 2
	pinnedSegmentCount = 5
	pinnedSegmentSize  = 1000
)

// PinSegments uses a segment's ID as its pin.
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
			response.Segments = append(response.Segments,
				&pb.PinnedSegment{SegmentId: id, StartOffset: offset, EndOffset: endOffset, Pin: id})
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
	f := &pinFixture{cluster: startFakeCluster(t, 40), content: makeContent(pinnedSegmentCount * pinnedSegmentSize)}
	f.cluster.options.SegmentSize = pinnedSegmentSize
	f.client = f.cluster.newClient(t)
	f.client.shared.options.Certificate = &tls.Certificate{}
	putContent(t, f.client, "key", f.content)
	interceptRequests(f.cluster, func(request *pb.GetSegmentRequest) error {
		if !bytes.Equal(request.Pin, request.SegmentId) {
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
