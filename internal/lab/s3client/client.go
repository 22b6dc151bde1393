// Package s3client is the S3 client of the benchmarks. It never retries, and it
// costs a fraction of the CPU of an SDK client, which would count in the results.
package s3client

import (
	"bytes"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/smithy-go/encoding/httpbinding"

	"github.com/nimbara/nimbara/internal/model/config"
)

const (
	unsignedPayload    = "UNSIGNED-PAYLOAD"
	maxIdleConnections = 4096
	// idleTimeout is below the time for which a gateway keeps a connection without a request.
	idleTimeout      = 20 * time.Second
	maxErrorBodySize = 1024
	ioBufferSize     = 64 << 10
)

// ErrNoSuchKey reports that the object does not exist.
var ErrNoSuchKey = errors.New("no such key")

// Client sends path-style requests to one endpoint.
type Client struct {
	endpoint    string
	credentials aws.Credentials
	signer      *v4.Signer
	transport   *http.Transport
}

// New returns a client for an endpoint such as "http://127.0.0.1:7180".
func New(endpoint, accessKey, secretKey string) *Client {
	return &Client{
		endpoint:    endpoint,
		credentials: aws.Credentials{AccessKeyID: accessKey, SecretAccessKey: secretKey},
		signer:      v4.NewSigner(func(options *v4.SignerOptions) { options.DisableURIPathEscaping = true }),
		transport: &http.Transport{
			MaxIdleConnsPerHost: maxIdleConnections, IdleConnTimeout: idleTimeout, DisableCompression: true,
			ReadBufferSize: ioBufferSize, WriteBufferSize: ioBufferSize,
		},
	}
}

// Close closes the idle connections.
func (client *Client) Close() { client.transport.CloseIdleConnections() }

// CreateBucket creates bucket.
func (client *Client) CreateBucket(ctx context.Context, bucket string) error {
	return client.sendRequest(ctx, http.MethodPut, bucket, nil, io.Discard)
}

// Put stores content.
func (client *Client) Put(ctx context.Context, bucket, key string, content []byte) error {
	return client.sendRequest(ctx, http.MethodPut, bucket+"/"+key, content, io.Discard)
}

// Get writes the object to output.
func (client *Client) Get(ctx context.Context, bucket, key string, output io.Writer) error {
	return client.sendRequest(ctx, http.MethodGet, bucket+"/"+key, nil, output)
}

// Head fails unless the object exists.
func (client *Client) Head(ctx context.Context, bucket, key string) error {
	return client.sendRequest(ctx, http.MethodHead, bucket+"/"+key, nil, io.Discard)
}

// ListPage returns the keys and then the common prefixes of one ListObjectsV2 call with query.
func (client *Client) ListPage(ctx context.Context, bucket string, query url.Values) ([]string, error) {
	var body bytes.Buffer
	if err := client.sendEscapedRequest(ctx, http.MethodGet, bucket+"?list-type=2&"+query.Encode(), nil, &body); err != nil {
		return nil, err
	}
	var page struct {
		Keys     []string `xml:"Contents>Key"`
		Prefixes []string `xml:"CommonPrefixes>Prefix"`
	}
	err := xml.Unmarshal(body.Bytes(), &page)
	return append(page.Keys, page.Prefixes...), err
}

// Delete removes the object.
func (client *Client) Delete(ctx context.Context, bucket, key string) error {
	return client.sendRequest(ctx, http.MethodDelete, bucket+"/"+key, nil, io.Discard)
}

func (client *Client) sendRequest(ctx context.Context, method, path string, body []byte, output io.Writer) error {
	return client.sendEscapedRequest(ctx, method, httpbinding.EscapePath(path, false), body, output)
}

// sendEscapedRequest accepts a path with a query.
func (client *Client) sendEscapedRequest(ctx context.Context, method, path string, body []byte, output io.Writer) error {
	request, err := http.NewRequestWithContext(ctx, method, client.endpoint+"/"+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("X-Amz-Content-Sha256", unsignedPayload)
	err = client.signer.SignHTTP(
		ctx, client.credentials, request, unsignedPayload, "s3", config.DefaultRegion, time.Now(),
	)
	if err != nil {
		return err
	}
	response, err := client.transport.RoundTrip(request)
	if err != nil {
		return fmt.Errorf("%s %s: %w", method, path, err)
	}
	defer response.Body.Close()
	if response.StatusCode >= http.StatusMultipleChoices {
		detail, _ := io.ReadAll(
			io.LimitReader(response.Body, maxErrorBodySize),
		) // The status alone is enough to report.
		if strings.Contains(string(detail), "<Code>NoSuchKey</Code>") {
			return fmt.Errorf("%s %s: %w", method, path, ErrNoSuchKey)
		}
		return fmt.Errorf("%s %s: %s: %q", method, path, response.Status, detail)
	}
	if _, err := io.Copy(output, response.Body); err != nil {
		return fmt.Errorf("%s %s: read the body: %w", method, path, err)
	}
	return nil
}
