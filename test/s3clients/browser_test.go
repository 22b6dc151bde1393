package s3clients

import (
	"bytes"
	"html/template"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/nimbara/nimbara/internal/base/browsertest"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/gateway/gatewaytest"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

// uploadPage sends its requests synchronously, so that the document has their results once it has loaded.
var uploadPage = template.Must(template.New("").Parse(`<!doctype html><body><script>
function send(method, url, body) {
  const request = new XMLHttpRequest();
  request.open(method, url, false);
  try {
    request.send(body);
  } catch {
    return "blocked";
  }
  return [request.status, request.getResponseHeader("ETag") !== null, request.responseText].join(" ").trim();
}
const form = new FormData();
for (const [name, value] of Object.entries({{.Form.Values}})) form.append(name, value);
form.append("file", new Blob(["from a form"]), "name.txt");
document.body.textContent = [send("POST", {{.Form.URL}}, form), send("PUT", {{.PutURL}}, "from a put"), send("GET", {{.GetURL}})].join(", ");
</script></body>`))

func testBrowserUploadsFromAnAllowedOrigin(t *testing.T, cluster *devtest.Cluster) {
	if os.Getenv(browsertest.Variable) == "" {
		t.Skip(browsertest.Variable + " is not set")
	}
	ctx := t.Context()
	api := gatewaytest.Start(t, cluster, "http", nil).NewS3Client(cluster.GetCredentials())
	bucket := new("browser")
	_, err := api.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: bucket})
	testcheck.RequireNoError(t, err)
	presigner := s3.NewPresignClient(api)
	form, err := presigner.PresignPostObject(ctx, &s3.PutObjectInput{Bucket: bucket, Key: new("form")})
	testcheck.RequireNoError(t, err)
	put, err := presigner.PresignPutObject(ctx, &s3.PutObjectInput{Bucket: bucket, Key: new("put")})
	testcheck.RequireNoError(t, err)
	get, err := presigner.PresignGetObject(ctx, &s3.GetObjectInput{Bucket: bucket, Key: new("form")})
	testcheck.RequireNoError(t, err)
	var page bytes.Buffer
	testcheck.RequireNoError(t, uploadPage.Execute(&page, map[string]any{"Form": form, "PutURL": put.URL, "GetURL": get.URL}))
	startSite := func() string {
		site := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			_, _ = writer.Write(page.Bytes())
		}))
		t.Cleanup(site.Close)
		return site.URL
	}
	allowedOrigin := startSite()
	_, err = api.PutBucketCors(ctx, &s3.PutBucketCorsInput{Bucket: bucket, CORSConfiguration: &types.CORSConfiguration{
		CORSRules: []types.CORSRule{{
			AllowedOrigins: []string{allowedOrigin}, AllowedMethods: []string{"GET", "PUT", "POST"},
			AllowedHeaders: []string{"*"}, ExposeHeaders: []string{"ETag"},
		}},
	}})
	testcheck.RequireNoError(t, err)

	for origin, expected := range map[string]string{
		allowedOrigin: "204 true, 200 true, 200 true from a form",
		startSite():   "blocked, blocked, blocked",
	} {
		document := browsertest.LoadPage(t, origin, "--dump-dom", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1")
		if !strings.Contains(document, "<body>"+expected) {
			t.Errorf("the page of %s is %q, expected the results %q", origin, document, expected)
		}
	}
	stored, err := api.GetObject(ctx, &s3.GetObjectInput{Bucket: bucket, Key: new("put")})
	testcheck.RequireNoError(t, err)
	defer stored.Body.Close()
	if content, err := io.ReadAll(stored.Body); err != nil || string(content) != "from a put" {
		t.Errorf("the object has %q (error %v), expected the body of the page's put", content, err)
	}
}
