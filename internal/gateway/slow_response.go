package gateway

import (
	"bytes"
	"context"
	"encoding/xml"
	"errors"
	"time"

	"github.com/versity/versitygw/s3response"
)

const (
	// statusDelay is the time from the start of a request until its status is sent without a result. It
	// exceeds the timeout of a call to the coordinators, and is below the common read timeout of 30 s.
	statusDelay = 20 * time.Second
	// sdkStatusDelay replaces statusDelay for the AWS SDKs, which read an error after the status 200.
	// The SDK for C++ has a read timeout of 3 s.
	sdkStatusDelay = 2 * time.Second
	// sdkHeader is in each request of an AWS SDK.
	sdkHeader = "Amz-Sdk-Invocation-Id"
	// keepAliveInterval is the longest idle time after the status.
	keepAliveInterval = time.Second
)

// errLateFailure closes the connection before the last chunk, so that a client that reads the body without
// parsing it fails too.
var errLateFailure = errors.New("the operation failed after its status")

// slowResponse is the body of an operation that outlasts its handler. As in S3, the status
// is 200, spaces keep the connection alive, and the document is the result or an error.
type slowResponse struct {
	request *request
	// unsent has the bytes that the next Read returns.
	unsent      bytes.Buffer
	hasDocument bool
	// isFromSDK is set if the client is known to look for an error in the body.
	isFromSDK bool
	// result and err are valid once finished is closed.
	finished chan struct{}
	result   any
	err      error
}

// runWithKeepAlive returns the result of operation if that ends before the status is due.
// Otherwise it returns the zero value and sets request.slowResponse. operation runs on
// another goroutine, so it must not use request.http.
func runWithKeepAlive[Result any](request *request, operation func() (Result, error)) (Result, error) {
	var cancel context.CancelFunc
	request.ctx, cancel = context.WithCancel(request.ctx)
	response := &slowResponse{request: request, finished: make(chan struct{})}
	go func() {
		defer close(response.finished)
		defer request.filter.recoverPanic(&response.err)
		response.result, response.err = operation()
	}()
	request.addCleanup(func() {
		cancel()
		<-response.finished
	})
	select {
	case <-response.finished:
		result, _ := response.result.(Result) // There is none after a panic.
		return result, request.convertError(response.err)
	case <-time.After(request.getStatusDelay() - time.Since(request.startedAt)):
		response.unsent.WriteString(xml.Header)
		response.isFromSDK = request.getHeader(sdkHeader) != ""
		request.slowResponse = response
		var zero Result
		return zero, nil
	}
}

func (request *request) getStatusDelay() time.Duration {
	if request.getHeader(sdkHeader) != "" {
		return sdkStatusDelay
	}
	return statusDelay
}

func (response *slowResponse) Read(destination []byte) (int, error) {
	if response.unsent.Len() == 0 && !response.hasDocument {
		select {
		case <-time.After(keepAliveInterval):
			response.unsent.WriteByte(' ')
		case <-response.finished:
			response.hasDocument = true
			if err := response.writeDocument(&response.unsent); err != nil {
				return 0, err
			}
		}
	}
	if response.hasDocument && response.unsent.Len() == 0 && response.err != nil && !response.isFromSDK {
		return 0, errLateFailure
	}
	readCount, err := response.unsent.Read(destination)
	response.request.entry.sentSize += int64(readCount)
	return readCount, err
}

func (response *slowResponse) writeDocument(destination *bytes.Buffer) error {
	if response.err == nil {
		document := response.result
		if output, isCopy := document.(s3response.CopyObjectOutput); isCopy {
			document = output.CopyObjectResult // The other fields are headers.
		}
		encoded, err := encodeDocument(document)
		destination.Write(encoded)
		return err
	}
	request := response.request
	refusal := findS3Error(request.convertError(response.err))
	request.entry.errorCode = refusal.BaseError().Code
	if request.failure != nil {
		abortedResponseCounter.Inc()
		request.filter.logFailure("copy failed after its headers", request.failure, "request_id", request.id)
	}
	_, err := destination.Write(formatLateError(refusal.XMLBody(request.id, "")))
	return err
}

// formatLateError adds a LastModified that is not a date to errorDocument. A client that decodes
// the body of any 200 as a result, as minio-go does, then fails (journal/copy-errors.md).
func formatLateError(errorDocument []byte) []byte {
	const endTag = "</Error>"
	root := bytes.TrimPrefix(errorDocument, []byte(xml.Header))
	return bytes.Replace(root, []byte(endTag), []byte("<LastModified>the copy failed</LastModified>"+endTag), 1)
}

func (response *slowResponse) Close() error {
	response.request.runCleanups()
	return nil
}
