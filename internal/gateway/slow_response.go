package gateway

import (
	"bytes"
	"context"
	"encoding/xml"
	"io"
	"time"
)

// keepAliveInterval is the longest idle time in a copy's response. It is below any useful read timeout.
const keepAliveInterval = time.Second

// slowResponse is the body of an operation that outlasts its handler. As in S3, the status
// is 200, spaces keep the connection alive, and the document is the result or an error.
type slowResponse struct {
	request *request
	// unsent has the bytes that the next Read returns.
	unsent      bytes.Buffer
	hasDocument bool
	// result and err are valid once finished is closed.
	finished chan struct{}
	result   any
	err      error
}

// runWithKeepAlive returns the result of operation if that ends within keepAliveInterval.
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
	case <-time.After(keepAliveInterval):
		response.unsent.WriteString(xml.Header)
		request.slowResponse = response
		var zero Result
		return zero, nil
	}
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
	return response.unsent.Read(destination)
}

func (response *slowResponse) writeDocument(destination io.Writer) error {
	if response.err == nil {
		return xml.NewEncoder(destination).Encode(response.result)
	}
	request := response.request
	refusal := findS3Error(request.convertError(response.err))
	if request.failure != nil {
		abortedResponseCounter.Inc()
		request.filter.logFailure("copy failed after its headers", request.failure, "request_id", request.id)
	}
	_, err := destination.Write(bytes.TrimPrefix(refusal.XMLBody(request.id, ""), []byte(xml.Header)))
	return err
}

func (response *slowResponse) Close() error {
	response.request.runCleanups()
	return nil
}
