package gateway

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/valyala/fasthttp"
	"github.com/versity/versitygw/auth"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/base/fairshare"
	"github.com/nimbara/nimbara/internal/base/requesttrace"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/rpc/overload"
)

func newTestFilter(ctx context.Context) *requestFilter {
	filter := newRequestFilter(ctx, nil, nil, nil, Config{
		Client: client.Options{MemoryLimit: 512 << 20}, MaxConnections: 64, MaxActiveRequests: 8,
	})
	filter.processorShares = fairshare.NewSemaphore(2 * unitsPerProcessor)
	return filter
}

type addressedConnection struct{ net.Conn }

func (addressedConnection) RemoteAddr() net.Addr { return &net.TCPAddr{} }

func newTestRequest(filter *requestFilter, accountID int, body *wireBody) *request {
	exchange := &fasthttp.RequestCtx{}
	exchange.Init2(&clientConnection{Conn: addressedConnection{}}, nil, false)
	return &request{filter: filter, ctx: filter.ctx, http: exchange, body: body, account: auth.Account{UserID: accountID}}
}

func newDocumentRequest(filter *requestFilter, accountID int) *request {
	return newTestRequest(filter, accountID, &wireBody{readCount: smallDocumentSize, err: io.EOF})
}

// startAction returns a function that reports whether action has ended.
func startAction(action func() error) (hasEnded func() bool) {
	result := make(chan error, 1)
	go func() { result <- action() }()
	return func() bool {
		synctest.Wait()
		return len(result) > 0
	}
}

func TestWorkOnBodiesWaitsForTheAccountsShareOfTheProcessors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		filter := newTestFilter(t.Context())
		decoding := newDocumentRequest(filter, 1)
		testcheck.RequireNoError(t, decoding.admitAccount())
		second := newDocumentRequest(filter, 1)
		isSecondAdmitted := startAction(second.admitAccount)
		if isSecondAdmitted() {
			t.Fatal("the account decodes two documents on two processors, expected one")
		}
		upload := newTestRequest(filter, 1, newTestBody(bytes.NewReader(make([]byte, 2*bodyQuantum)), 2*bodyQuantum))
		testcheck.RequireNoError(t, upload.admitAccount())
		isUploaded := startAction(func() error {
			_, err := io.Copy(io.Discard, upload.body)
			return err
		})
		if isUploaded() {
			t.Fatal("the upload overtook the account's waiting document")
		}
		other := newDocumentRequest(filter, 2)
		testcheck.RequireNoError(t, other.admitAccount())
		other.finishDecoding()

		// The waiting requests keep their permits, of which the account may have 6.
		time.Sleep(admissionTimeout)
		for range 3 {
			startAction(newDocumentRequest(filter, 1).admitAccount)()
		}
		if err := newTestRequest(filter, 1, &wireBody{err: io.EOF}).admitAccount(); err == nil {
			t.Error("a seventh request of the account was admitted, expected SlowDown")
		}
		decoding.finishDecoding()
		if !isSecondAdmitted() {
			t.Error("the second document still waits after the first was decoded")
		}
	})
}

func TestDocumentIsNotReadIfTheGateWouldRefuseIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		filter := newTestFilter(t.Context())
		filter.gate = overload.NewGate(overload.Limits{PermitCount: 2, Timeout: admissionTimeout, KeepsPermits: true})
		admitRequest := func() error { return newTestRequest(filter, 1, &wireBody{err: io.EOF}).admitAccount() }
		testcheck.RequireNoError(t, admitRequest())
		startAction(admitRequest)
		time.Sleep(admissionTimeout / 2)
		for range 4 {
			startAction(admitRequest)()
		}
		testcheck.RequireNoError(t, newDocumentRequest(filter, 1).reserveDocumentMemory(maxDocumentSize))
		time.Sleep(admissionTimeout * 3 / 4) // The first waiter has timed out.
		if err := newDocumentRequest(filter, 1).reserveDocumentMemory(maxDocumentSize); err == nil {
			t.Error("the document of the refused account got memory, expected SlowDown")
		}
		testcheck.RequireNoError(t, newDocumentRequest(filter, 2).reserveDocumentMemory(maxDocumentSize))
		time.Sleep(admissionTimeout)
	})
}

func TestWaitingDownloadEndsOnceItsClientHasLeft(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testcheck.RequireNoError(t, err)
	defer listener.Close()
	peer, err := net.Dial("tcp", listener.Addr().String())
	testcheck.RequireNoError(t, err)
	socket, err := listener.Accept()
	testcheck.RequireNoError(t, err)
	defer socket.Close()
	startDownload := func() (download *request, stop func()) {
		download = newTestRequest(newTestFilter(t.Context()), 1, nil)
		getClientConnection(download.http).socket = socket.(*net.TCPConn)
		return download, download.cancelAbandonedDownload()
	}
	testcheck.RequireNoError(t, peer.Close())
	responding, stopResponding := startDownload()
	stopResponding()
	defer responding.trace.BeginSpan(requesttrace.Queue).End()
	reading, stopReading := startDownload()
	defer stopReading()
	defer reading.trace.BeginSpan(requesttrace.ReadPieces).End()
	time.Sleep(100 * time.Millisecond) // The timers of those two then precede the next.
	waiting, stopWaiting := startDownload()
	defer stopWaiting()
	defer waiting.trace.BeginSpan(requesttrace.Queue).End()
	testcheck.WaitUntil(t, "the end of the waiting download", func() bool { return waiting.ctx.Err() != nil })
	testcheck.RequireNoError(t, errors.Join(responding.ctx.Err(), reading.ctx.Err()))
	if code := findS3Error(waiting.convertError(waiting.ctx.Err())).BaseError().Code; code != errSlowDown.Code {
		t.Errorf("the waiting download gets %s, expected %s", code, errSlowDown.Code)
	}
}
