package gateway

import (
	"strconv"
	"strings"

	"github.com/valyala/fasthttp"
)

// fasthttp answers "Expect: 100-continue" and waits for the start of the body before it calls the
// handler. A refused client would always send its body, and a stalled one would get no response. These
// functions hide the header and the length from it, and wireBody sends continueResponse at its first read.

const continueResponse = "HTTP/1.1 100 Continue\r\n\r\n"

// hideExpectation runs after the headers are parsed. It prefixes the Expect header with
// the content length, and declares the body chunked, since fasthttp prefetches no such body.
func hideExpectation(headers *fasthttp.RequestHeader) fasthttp.RequestConfig {
	expectation := string(headers.Peek(fasthttp.HeaderExpect))
	contentLength := headers.ContentLength()
	if expectation != "" || contentLength > 0 {
		headers.Set(fasthttp.HeaderExpect, strconv.Itoa(contentLength)+" "+expectation)
	}
	if contentLength > 0 {
		headers.SetContentLength(chunkedContentLength)
	}
	return fasthttp.RequestConfig{}
}

// restoreExpectation undoes hideExpectation, and reports whether the client waits for continueResponse.
func restoreExpectation(headers *fasthttp.RequestHeader) bool {
	prefix, expectation, isHidden := strings.Cut(string(headers.Peek(fasthttp.HeaderExpect)), " ")
	if !isHidden {
		return false
	}
	if expectation == "" {
		headers.Del(fasthttp.HeaderExpect)
	} else {
		headers.Set(fasthttp.HeaderExpect, expectation)
	}
	if contentLength, _ := strconv.Atoi(prefix); contentLength > 0 {
		headers.SetContentLength(contentLength)
	}
	return headers.IsHTTP11() && strings.EqualFold(expectation, "100-continue")
}
