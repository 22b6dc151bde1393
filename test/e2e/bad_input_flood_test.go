package e2e

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coordinator/grpcserver"
	"github.com/nimbara/nimbara/internal/lab/s3client"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
	"github.com/nimbara/nimbara/proto/metadatapb"
	"github.com/nimbara/nimbara/proto/nodepb"
)

const (
	mebibyte = 1 << 20
	// endlessSize ends a request that a server wrongly keeps reading.
	endlessSize = 256 * mebibyte
)

func findNumber(t *testing.T, content []byte, pattern string) int {
	t.Helper()
	match := regexp.MustCompile(pattern).FindSubmatch(content)
	if match == nil {
		t.Fatalf("%d bytes of output do not match %q", len(content), pattern)
	}
	number, err := strconv.Atoi(string(match[1]))
	testcheck.RequireNoError(t, err)
	return number
}

func readPeakResidentSize(t *testing.T, process devcluster.Process) int {
	content, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", process.PID))
	testcheck.RequireNoError(t, err)
	return findNumber(t, content, `VmHWM:\s+(\d+) kB`) << 10
}

// readLiveHeapSize forces a collection, so the result does not depend on its pacing.
func readLiveHeapSize(t *testing.T, process devcluster.Process) int {
	response, err := http.Get("http://" + process.MetricsAddress + "/debug/pprof/heap?gc=1&debug=1")
	testcheck.RequireNoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	testcheck.RequireNoError(t, err)
	return findNumber(t, content, `# HeapAlloc = (\d+)`)
}

func requireGrowthBelow(t *testing.T, description string, before, after, limit int) {
	t.Helper()
	t.Logf("%s grew from %d to %d MiB", description, before/mebibyte, after/mebibyte)
	if after-before > limit {
		t.Errorf("%s grew by %d MiB, expected at most %d", description, (after-before)/mebibyte, limit/mebibyte)
	}
}

// requireEndlessWriteFails repeats chunk until the server closes the connection.
func requireEndlessWriteFails(t *testing.T, connection net.Conn, chunk []byte) {
	t.Helper()
	for sentSize := 0; sentSize < endlessSize; sentSize += len(chunk) {
		if _, err := connection.Write(chunk); errors.Is(err, os.ErrDeadlineExceeded) {
			break
		} else if err != nil {
			return
		}
	}
	t.Errorf("the connection to %s is still open, expected the server to close it", connection.RemoteAddr())
}

// sendPrefix opens a connection that lasts until the end of the test, and writes prefix.
func sendPrefix(t *testing.T, address string, clientTLS *tls.Config, prefix []byte) net.Conn {
	t.Helper()
	connection, err := net.Dial("tcp", address)
	testcheck.RequireNoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	testcheck.RequireNoError(t, connection.SetDeadline(time.Now().Add(devtest.WaitTimeout)))
	stream := connection
	if clientTLS != nil {
		stream = tls.Client(connection, clientTLS)
	}
	_, err = stream.Write(prefix)
	testcheck.RequireNoError(t, err)
	return stream
}

// stalledBody blocks until it is closed.
type stalledBody struct {
	io.Reader
	*io.PipeWriter
}

func newStalledBody(prefix []byte) stalledBody {
	reader, writer := io.Pipe()
	return stalledBody{io.MultiReader(bytes.NewReader(prefix), reader), writer}
}

func testCoordinatorSurvivesFlood(t *testing.T, cluster *smallCluster) {
	_, err := cluster.metadata.CompleteUpload(
		t.Context(), &metadatapb.CompleteUploadRequest{Ticket: make([]byte, grpcserver.MaxCustomerMessageSize)},
	)
	requireErrorIs(t, err, rpcerror.ErrResourceExhausted)
	_, err = cluster.metadata.CompleteUpload(
		t.Context(), &metadatapb.CompleteUploadRequest{Parts: make([]*metadatapb.CompletedPart, 1<<20)},
	)
	requireErrorIs(t, err, rpcerror.ErrResourceExhausted)
	node := nodepb.NewNodeServiceClient(cluster.dialCoordinator(t, newUnknownNodeCertificate(t)))
	_, err = node.Join(t.Context(), &nodepb.JoinRequest{TokenSecret: make([]byte, grpcserver.MaxNodeMessageSize)})
	requireErrorIs(t, err, rpcerror.ErrResourceExhausted)
	floodCoordinator(t, cluster)
}

// floodCoordinator sends 1 GiB of requests without a credential, each of which lacks its last byte.
func floodCoordinator(t *testing.T, cluster *smallCluster) {
	const connectionCount, requestsPerConnection = 16, 16
	incomplete := append(
		binary.BigEndian.AppendUint32([]byte{0}, grpcserver.MaxCustomerMessageSize),
		make([]byte, grpcserver.MaxCustomerMessageSize-1)...)
	initialHeap := readLiveHeapSize(t, cluster.coordinator)
	initialResident := readPeakResidentSize(t, cluster.coordinator)
	ctx, cancel := context.WithTimeout(t.Context(), devtest.WaitTimeout)
	var requests sync.WaitGroup
	defer requests.Wait()
	defer cancel()
	for range connectionCount {
		transport := &http.Transport{
			TLSClientConfig:   cluster.newClientTLS(t, nil),
			ForceAttemptHTTP2: true,
			MaxConnsPerHost:   1,
		}
		t.Cleanup(transport.CloseIdleConnections)
		for range requestsPerConnection {
			body := newStalledBody(incomplete)
			context.AfterFunc(ctx, func() { _ = body.Close() })
			request, err := http.NewRequestWithContext(
				ctx,
				http.MethodPost,
				"https://"+cluster.coordinator.Address+metadatapb.Metadata_CompleteUpload_FullMethodName,
				body,
			)
			testcheck.RequireNoError(t, err)
			request.Header.Set("Content-Type", "application/grpc")
			request.Header.Set("User-Agent", feature.GetUserAgent())
			requests.Go(func() {
				if response, err := transport.RoundTrip(request); err == nil {
					t.Errorf("an incomplete request got the headers %v, expected a closed connection", response.Header)
					_ = response.Body.Close()
				}
			})
		}
	}
	floodContext, endFlood := context.WithCancel(ctx)
	go func() { requests.Wait(); endFlood() }()
	peakHeap, roundTripCount, startedAt := 0, 0, time.Now()
	for ticks := time.Tick(200 * time.Millisecond); floodContext.Err() == nil; <-ticks {
		peakHeap = max(peakHeap, readLiveHeapSize(t, cluster.coordinator))
		testcheck.RequireNoError(t, cluster.putObject(t.Context(), 1))
		requireAuditObjects(t, cluster.Cluster, 1, 2)
		roundTripCount++
	}
	if ctx.Err() != nil {
		t.Errorf("incomplete requests are still open after %s", devtest.WaitTimeout)
	}
	t.Logf(
		"%d objects were written and read in the %s of the flood; peak resident size went from %d to %d MiB",
		roundTripCount,
		time.Since(startedAt),
		initialResident/mebibyte,
		readPeakResidentSize(t, cluster.coordinator)/mebibyte,
	)
	requireGrowthBelow(t, "the coordinator's live heap", initialHeap, peakHeap, 640*mebibyte)
}

func testNodeSurvivesFlood(t *testing.T, cluster *smallCluster) {
	// Each piece of this upload is longer than one frame.
	upload := cluster.beginUpload(t, "during flood", 4*mebibyte)
	target := upload.grants[0]
	var process devcluster.Process
	for _, node := range cluster.nodes {
		if node.Address == target.node.Address {
			process = node
		}
	}
	clientTLS := pki.NewNodeDialTLS(target.node.ID)
	newPutFrame := func(messageSize uint32) []byte {
		const putKind, frameSize = 2, 64 << 10
		return append(
			binary.BigEndian.AppendUint32([]byte{putKind, 0, 0, 0, 0, 1}, messageSize),
			make([]byte, frameSize)...)
	}
	initialResident := readPeakResidentSize(t, process)
	requireEndlessWriteFails(t, sendPrefix(t, process.Address, clientTLS, nil), newPutFrame(piecerpc.MaxMessageSize+1))
	requireEndlessWriteFails(t, sendPrefix(t, process.Address, clientTLS, nil), newPutFrame(piecerpc.MaxMessageSize))

	// These puts have no valid order, declare more than the node's memory, and stall.
	for messageSize := uint32(piecerpc.MaxMessageSize); messageSize > 64<<10; messageSize /= 2 {
		for range 16 {
			sendPrefix(t, process.Address, clientTLS, newPutFrame(messageSize)[:1000])
		}
	}
	if actual := cluster.putPiece(t, target.node, upload.newPutItem(target)).Status; actual != piecerpc.StatusOK {
		t.Errorf("a put during the flood has status %s, expected %s", actual, piecerpc.StatusOK)
	}
	requireGrowthBelow(
		t, "the node's peak resident size", initialResident, readPeakResidentSize(t, process), 64*mebibyte,
	)
}

func testGatewaySurvivesFlood(t *testing.T, cluster *smallCluster) {
	const documentSize = 4 * mebibyte
	gateway := cluster.getFirstProcess(devcluster.RoleGateway)
	newHeaders := func(target, framing string) []byte {
		return fmt.Appendf(nil, "%s HTTP/1.1\r\nHost: %s\r\n%s\r\n\r\n", target, gateway.Address, framing)
	}
	deleteTarget, putTarget := "POST /"+auditBucket+"?delete", "PUT /"+auditBucket+"/key"
	filler := bytes.Repeat([]byte("a"), 64<<10)
	chunk := fmt.Appendf(nil, "%x\r\n%s\r\n", len(filler), filler)
	initialResident := readPeakResidentSize(t, gateway)
	requireEndlessWriteFails(t, sendPrefix(t, gateway.Address, nil, []byte("GET / HTTP/1.1\r\nEndless: ")), filler)
	for _, target := range []string{deleteTarget, putTarget} {
		requireEndlessWriteFails(
			t, sendPrefix(t, gateway.Address, nil, newHeaders(target, "Transfer-Encoding: chunked")), chunk,
		)
		requireEndlessWriteFails(
			t, sendPrefix(t, gateway.Address, nil, newHeaders(target, "Content-Length: 1000000000000")), filler,
		)
	}

	// These documents declare several times the gateway's memory for documents, and stall.
	for range 100 {
		sendPrefix(
			t,
			gateway.Address,
			nil,
			append(newHeaders(deleteTarget, fmt.Sprint("Content-Length: ", documentSize)), filler[:10<<10]...),
		)
	}
	s3 := s3client.New(
		"http://"+gateway.Address, cluster.GetCredentials().AccessKey, cluster.GetCredentials().SecretKey,
	)
	defer s3.Close()
	var received strings.Builder
	testcheck.RequireNoError(
		t,
		errors.Join(
			s3.Put(t.Context(), auditBucket, "during-flood", filler),
			s3.Get(t.Context(), auditBucket, "during-flood", &received),
		),
	)
	if received.String() != string(filler) {
		t.Errorf("read %d bytes during the flood, expected the %d that were written", received.Len(), len(filler))
	}
	// An unsigned document reaches authentication only if the gateway had memory for it.
	complete := sendPrefix(
		t,
		gateway.Address,
		nil,
		append(newHeaders(deleteTarget, fmt.Sprint("Content-Length: ", len(filler))), filler...),
	)
	response, err := http.ReadResponse(bufio.NewReader(complete), nil)
	testcheck.RequireNoError(t, err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusForbidden {
		t.Errorf("a complete document during the flood got status %d, expected %d",
			response.StatusCode, http.StatusForbidden)
	}
	requireGrowthBelow(
		t, "the gateway's peak resident size", initialResident, readPeakResidentSize(t, gateway), 128*mebibyte,
	)
}
