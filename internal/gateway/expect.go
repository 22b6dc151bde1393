package gateway

import (
	"strconv"
	"strings"

	"github.com/valyala/fasthttp"
)

// fasthttp answers "Expect: 100-continue" and waits for the start of the body before it
// calls the handler, so a refused client would always send its body. These functions hide
// the header from it, and wireBody sends continueResponse at its first read.

const continueResponse = "HTTP/1.1 100 Continue\r\n\r\n"

// hideExpectation runs after the headers are parsed. It prefixes the Expect header with
// the content length, and declares the body chunked, since fasthttp prefetches no such body.
func hideExpectation(headers *fasthttp.RequestHeader) fasthttp.RequestConfig {
	if expectation := string(headers.Peek(fasthttp.HeaderExpect)); expectation != "" {
		headers.Set(fasthttp.HeaderExpect, strconv.Itoa(headers.ContentLength())+" "+expectation)
		if headers.ContentLength() > 0 {
			headers.SetContentLength(chunkedContentLength)
		}
	}
	return fasthttp.RequestConfig{}
}

// restoreExpectation undoes hideExpectation, and reports whether the client waits for continueResponse.
func restoreExpectation(headers *fasthttp.RequestHeader) bool {
	prefix, expectation, isHidden := strings.Cut(string(headers.Peek(fasthttp.HeaderExpect)), " ")
	if !isHidden {
		return false
	}
	headers.Set(fasthttp.HeaderExpect, expectation)
	if contentLength, _ := strconv.Atoi(prefix); contentLength > 0 {
		headers.SetContentLength(contentLength)
	}
	return headers.IsHTTP11() && strings.EqualFold(expectation, "100-continue")
}
