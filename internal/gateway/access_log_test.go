package gateway

import (
	"io"
	"log/slog"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/valyala/fasthttp"
	"github.com/versity/versitygw/auth"
	"github.com/versity/versitygw/metrics"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/base/logwriter"
	"github.com/nimbara/nimbara/internal/base/requesttrace"
)

func TestDeletionLineHasTheErrorOfTheResponse(t *testing.T) {
	var output strings.Builder
	stream, _ := net.Pipe()
	var exchange fasthttp.RequestCtx
	exchange.Init2(&clientConnection{Conn: stream}, nil, false)
	filter := &requestFilter{credentials: &credentialCache{}, accessLog: slog.New(slog.NewTextHandler(&output, nil))}
	request := &request{ctx: t.Context(), http: &exchange, filter: filter, body: &wireBody{}}
	absent := client.DeletionResult{Err: client.ErrObjectNotFound}
	request.logDeletions(
		[]client.Deletion{{Key: "plain"}, {Key: "conditional", Conditions: client.Conditions{IfMatch: "etag"}}},
		[]client.DeletionResult{absent, absent})
	if lines := strings.Split(output.String(), "\n"); strings.Contains(lines[0], "error_code") || !strings.Contains(lines[1], "NoSuchKey") {
		t.Errorf("the log is %q, expected an error only for the conditional deletion", lines)
	}
}

// BenchmarkAccessLog measures the trace and the line of a small GET.
func BenchmarkAccessLog(b *testing.B) {
	output := logwriter.New(io.Discard, logwriter.Options{BatchDelay: 20 * time.Millisecond})
	defer output.Flush(time.Second)
	const accessKey = "NBJCO6S6B7RKHJ33LJMI"
	stream, _ := net.Pipe()
	var exchange fasthttp.RequestCtx
	exchange.Init2(&clientConnection{Conn: stream, address: "192.0.2.1:45732"}, nil, false)
	exchange.Request.SetRequestURI("/photos/2027/summer/cat.jpg")
	exchange.Request.Header.SetUserAgent("aws-sdk-go-v2/1.45.1 ua/2.1 os/linux lang/go#1.26.8 api/s3#1.109.1")
	credentials := &credentialCache{entries: map[string]cachedCredential{accessKey: {accountName: "acme"}}}
	for name, handler := range map[string]slog.Handler{
		"text": slog.NewTextHandler(output, nil), "json": slog.NewJSONHandler(output, nil),
	} {
		filter := &requestFilter{credentials: credentials, accessLog: slog.New(handler)}
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				request := &request{
					http: &exchange, filter: filter, body: &wireBody{}, startedAt: time.Now(), id: "0ZLWVGIEVI8HERXD",
					account: auth.Account{Access: accessKey}, route: route{operation: metrics.ActionGetObject},
					target: requestTarget{objectName: objectName{bucket: "photos", key: "2027/summer/cat.jpg"}},
				}
				ctx := requesttrace.WithTrace(b.Context(), &request.trace)
				for _, stage := range []requesttrace.Stage{
					requesttrace.Authentication, requesttrace.Metadata, requesttrace.ReadPieces, requesttrace.SendBody,
				} {
					requesttrace.BeginSpan(ctx, stage).End()
				}
				request.scheduleAccessLine()
				request.runCleanups()
			}
		})
	}
}
