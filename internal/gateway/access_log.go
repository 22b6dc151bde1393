package gateway

import (
	"cmp"
	"context"
	"log/slog"
	"math"
	"strings"
	"time"

	"github.com/valyala/fasthttp"
	"github.com/versity/versitygw/auth"
	"github.com/versity/versitygw/s3api/utils"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/model/objectlimit"
)

const (
	// slowRequestDuration is the duration from which a line has the stages of its request.
	slowRequestDuration = time.Second
	// maxLoggedTextSize bounds each value, other than an object key, that a caller chooses.
	maxLoggedTextSize = 256
	// usualAttributeCount holds the line of a request that is neither slow nor failed.
	usualAttributeCount = 16
)

// accessEntry has what only the access log needs of a request. No field holds a query string or a header
// that can contain a signature.
type accessEntry struct {
	// errorCode is that of the S3 error, also if it followed the status.
	errorCode string
	source    copySource
	sentSize  int64
}

// lineBuilder omits empty values.
type lineBuilder []slog.Attr

func (line *lineBuilder) addText(name, value string, maxSize int) {
	if value != "" {
		*line = append(*line, slog.String(name, value[:min(len(value), maxSize)]))
	}
}

func (line *lineBuilder) addObject(prefix string, name objectName, versionID string) {
	line.addText(prefix+"bucket", name.bucket, maxLoggedTextSize)
	line.addText(prefix+"key", name.key, objectlimit.MaxKeySize)
	line.addText(prefix+"version", versionID, maxLoggedTextSize)
}

// newAccessLine returns the attributes that identify the request and its caller.
func (request *request) newAccessLine() lineBuilder {
	line := make(lineBuilder, 0, usualAttributeCount)
	line.addText("request_id", request.id, maxLoggedTextSize)
	if accessKey := request.account.Access; accessKey != "" {
		line.addText("account", request.filter.credentials.getAccountName(accessKey), maxLoggedTextSize)
		line.addText("key_id", accessKey, maxLoggedTextSize)
	} else {
		// versitygw sets only a key that exists, so a secret in the position of an ID is not logged.
		claimed, _ := request.http.UserValue(string(utils.ContextKeyAccount)).(auth.Account)
		line.addText("unverified_key_id", claimed.Access, maxLoggedTextSize)
	}
	line.addText("client", getClientConnection(request.http).address, maxLoggedTextSize)
	line.addText("forwarded_for", request.getJoinedHeader("X-Forwarded-For"), maxLoggedTextSize)
	return line
}

// scheduleAccessLine follows the handler, and writes the request's line after its other cleanups. request.http is
// no longer valid then.
func (request *request) scheduleAccessLine() {
	response := &request.http.Response
	line := request.newAccessLine()
	line.addText("user_agent", string(request.http.UserAgent()), maxLoggedTextSize)
	line.addText("operation", request.getOperationName(), maxLoggedTextSize)
	name := request.target.objectName
	if request.form != nil {
		name.key = request.form.fields["key"]
	}
	if request.account.Access == "" {
		// A presigned URL that was encoded twice has its signature in the key, or in another parameter.
		name.key, _, _ = strings.Cut(name.key, "?")
		name.bucket, _, _ = strings.Cut(name.bucket, "?")
		line.addObject("", name, "")
	} else {
		line.addObject("", name, cmp.Or(findVersionHeader(&response.Header), request.getVersionID()))
		line.addObject("source_", request.entry.source.objectName, request.entry.source.versionID)
		line.addText("upload_id", string(request.http.QueryArgs().Peek("uploadId")), maxLoggedTextSize)
	}
	line = append(line, slog.Int("status", response.StatusCode()), slog.Int64("received_bytes", request.body.readCount))
	if !response.IsBodyStream() && !request.http.IsHead() {
		request.entry.sentSize = int64(len(response.Body()))
	}
	request.onCompletion = func() { request.finishAccessLine(line) }
}

// findVersionHeader ignores case, because versitygw turns off the normalization of names.
func findVersionHeader(headers *fasthttp.ResponseHeader) string {
	for name, value := range headers.All() {
		if len(name) == len(versionIDHeader) && strings.EqualFold(string(name), versionIDHeader) {
			return string(value)
		}
	}
	return ""
}

func (request *request) finishAccessLine(line lineBuilder) {
	duration := time.Since(request.startedAt)
	line = append(line,
		slog.Int64("sent_bytes", request.entry.sentSize),
		slog.Float64("duration_ms", math.Round(duration.Seconds()*1e4)/10),
	)
	line.addText("error_code", request.entry.errorCode, maxLoggedTextSize)
	if request.failure != nil {
		line.addText("error", request.failure.Error(), objectlimit.MaxKeySize+maxLoggedTextSize)
	}
	if duration >= slowRequestDuration {
		line = request.trace.AppendAttributes(line)
	}
	request.filter.writeAccessLine("request", line)
}

// logDeletions writes a line for each entry of a batch, whose request line names no key.
func (request *request) logDeletions(deletions []client.Deletion, results []client.DeletionResult) {
	if request.filter.accessLog == nil {
		return
	}
	caller := request.newAccessLine()
	for index, result := range results {
		line := caller
		name := objectName{bucket: request.target.bucket, key: deletions[index].Key}
		line.addObject("", name, cmp.Or(deletions[index].VersionID, result.DeleteMarkerID))
		if err := request.convertDeleteError(result.Err, deletions[index].Conditions); err != nil {
			line.addText("error_code", findS3Error(err).BaseError().Code, maxLoggedTextSize)
		}
		request.filter.writeAccessLine("deletion", line)
	}
}

// writeAccessLine bypasses slog.Logger, whose lookup of the caller would be unused.
func (filter *requestFilter) writeAccessLine(message string, line lineBuilder) {
	record := slog.NewRecord(time.Now(), slog.LevelInfo, message, 0)
	record.AddAttrs(line...)
	_ = filter.accessLog.Handler().Handle(context.Background(), record) // The destination counts its failures.
}
