package gateway

import (
	"io"
	"sync"
	"time"
)

// protocolName begins every response.
const protocolName = "HTTP/1.1"

// statusPrefix keeps a client waiting while the gateway stores a body that it has received, which on a slow uplink
// can outlast the client's read timeout. It sends protocolName byte by byte, which states no status.
type statusPrefix struct {
	// mutex guards the following fields, and is held during each write.
	mutex sync.Mutex
	// timer is nil after stopSending.
	timer    *time.Timer
	sentSize int
}

// startStatusPrefix writes a byte to connection after each interval. connection must be between two responses.
func startStatusPrefix(connection io.Writer, interval time.Duration) *statusPrefix {
	prefix := &statusPrefix{}
	prefix.mutex.Lock()
	defer prefix.mutex.Unlock()
	prefix.timer = time.AfterFunc(interval, func() {
		prefix.mutex.Lock()
		defer prefix.mutex.Unlock()
		if prefix.timer == nil {
			return
		}
		size, err := io.WriteString(connection, protocolName[prefix.sentSize:prefix.sentSize+1])
		prefix.sentSize += size
		// One byte remains, because fasthttp replaces an empty protocol.
		if err == nil && prefix.sentSize < len(protocolName)-1 {
			prefix.timer.Reset(interval)
		}
	})
	return prefix
}

// stopSending returns the part of protocolName with which the response must continue.
func (prefix *statusPrefix) stopSending() (remainder string) {
	prefix.mutex.Lock()
	defer prefix.mutex.Unlock()
	prefix.timer.Stop()
	prefix.timer = nil
	return protocolName[prefix.sentSize:]
}

// sendStatusPrefixAfterBody waits for the end of the body, because some clients stop sending once a response begins.
func (request *request) sendStatusPrefixAfterBody() {
	// Chromium takes a status line that ends before its code for 200, so only clients that are known to fail get one.
	// A browser sends Origin with each PUT, also for the JavaScript SDK.
	isNativeSDK := request.getHeader(sdkHeader) != "" && request.getHeader("Origin") == ""
	if !isNativeSDK || !getClientConnection(request.http).isFlushed.Load() {
		return
	}
	request.body.onEnd = func() {
		// The AWS SDK for Java has a read timeout of 30 s, which is also defaultStallTimeout.
		request.statusPrefix = startStatusPrefix(request.http.Conn(), request.filter.stallTimeout*5/6)
	}
}

// completeStatusPrefix follows the handler.
func (request *request) completeStatusPrefix() {
	if request.statusPrefix == nil {
		return
	}
	if remainder := request.statusPrefix.stopSending(); remainder != protocolName {
		request.http.Response.Header.SetProtocol([]byte(remainder))
	}
}
