package s3clients

import (
	"bytes"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/gateway/gatewaytest"
	"github.com/nimbara/nimbara/internal/model/config"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

const toolsVariable = "NIMBARA_TEST_S3_CLIENTS"

// sourceSizes has one file above the multipart thresholds of aws, boto3 and s3cmd.
var sourceSizes = map[string]int{
	"empty":                   0,
	"small.txt":               29 << 10,
	"directory/a b+c%20é.bin": 1000,
	"large.bin":               17 << 20,
}

// session runs tools against one gateway, in a new working directory that holds
// the tree "source", with no other configuration than the endpoint and a key.
type session struct {
	*testing.T
	gateway         *gatewaytest.Gateway
	cluster         *devtest.Cluster
	directory       string
	bucket          string
	certificatePath string
	environment     []string
}

func TestClients(t *testing.T) {
	if os.Getenv(toolsVariable) == "" {
		t.Skipf("%s is not set", toolsVariable)
	}
	cluster := startCluster(t)
	t.Run("browser", func(t *testing.T) {
		t.Parallel()
		testBrowserUploadsFromAnAllowedOrigin(t, cluster)
	})
	for _, scheme := range gatewaytest.Schemes {
		gateway := gatewaytest.Start(t, cluster, scheme, nil)
		for name, exercise := range map[string]func(*session){
			"aws":    exerciseAWS,
			"boto3":  exerciseBoto3,
			"rclone": exerciseRclone,
			"restic": exerciseRestic,
			"s3cmd":  exerciseS3cmd,

			"versioning":       exerciseVersioning,
			"protected-restic": exerciseProtectedRestic,
			"response-schema":  checkResponseSchema,
		} {
			t.Run(name+"/"+scheme, func(t *testing.T) {
				t.Parallel()
				exercise(newSession(t, cluster, gateway, name+"-"+scheme))
			})
		}
	}
}

func newSession(t *testing.T, cluster *devtest.Cluster, gateway *gatewaytest.Gateway, bucket string) *session {
	directory, key := t.TempDir(), cluster.GetCredentials()
	certificatePath := filepath.Join(directory, "certificate.pem")
	testcheck.RequireNoError(t, os.WriteFile(certificatePath, gateway.CertificatePEM, 0o600))
	for name, size := range sourceSizes {
		content, path := make([]byte, size), filepath.Join(directory, "source", name)
		_, _ = rand.NewChaCha8([32]byte{byte(len(name))}).Read(content)
		testcheck.RequireNoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		testcheck.RequireNoError(t, os.WriteFile(path, content, 0o600))
	}
	return &session{
		T:               t,
		gateway:         gateway,
		cluster:         cluster,
		directory:       directory,
		bucket:          bucket,
		certificatePath: certificatePath,
		environment: []string{
			"HOME=" + directory,
			"LANG=C.UTF-8",
			"PATH=" + os.Getenv(toolsVariable) + ":/usr/bin:/bin",
			"AWS_ENDPOINT_URL=" + gateway.URL,
			"AWS_ACCESS_KEY_ID=" + key.AccessKey,
			"AWS_SECRET_ACCESS_KEY=" + key.SecretKey,
			"AWS_DEFAULT_REGION=" + config.DefaultRegion,
			"AWS_EC2_METADATA_DISABLED=true",
			"SSL_CERT_FILE=" + certificatePath,
		},
	}
}

func (session *session) run(tool string, arguments ...string) string {
	session.Helper()
	output, err := session.tryRun(tool, arguments...)
	if err != nil {
		session.Fatalf("%s %s: %v\n%s", tool, strings.Join(arguments, " "), err, output)
	}
	return output
}

// tryRun takes the name of a program in toolsVariable, or an absolute path.
func (session *session) tryRun(tool string, arguments ...string) (output string, err error) {
	if !filepath.IsAbs(tool) {
		tool = filepath.Join(os.Getenv(toolsVariable), tool)
	}
	command := exec.CommandContext(session.Context(), tool, arguments...)
	command.Dir, command.Env = session.directory, session.environment
	combined, err := command.CombinedOutput()
	return string(combined), err
}

func (session *session) readTree(name string) map[string][]byte {
	tree, files := os.DirFS(filepath.Join(session.directory, name)), map[string][]byte{}
	testcheck.RequireNoError(session, fs.WalkDir(tree, ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files[path], err = fs.ReadFile(tree, path)
		}
		return err
	}))
	return files
}

func (session *session) checkEqualsSource(name string) {
	session.Helper()
	if actual := session.readTree(name); !maps.EqualFunc(actual, session.readTree("source"), bytes.Equal) {
		session.Errorf("tree %s with files %q differs from the source", name, slices.Sorted(maps.Keys(actual)))
	}
}

func (session *session) checkBucketDeleted() {
	session.Helper()
	buckets, err := session.cluster.Client.ListBuckets(session.Context())
	testcheck.RequireNoError(session, err)
	if slices.ContainsFunc(buckets, func(bucket client.Bucket) bool { return bucket.Name == session.bucket }) {
		session.Errorf("bucket %s still exists", session.bucket)
	}
}

func exerciseAWS(session *session) {
	session.environment = append(session.environment, "AWS_CA_BUNDLE="+session.certificatePath)
	bucket := "s3://" + session.bucket
	session.run("aws", "s3", "mb", bucket)
	session.run("aws", "s3", "sync", "source", bucket+"/first")
	if output := session.run("aws", "s3", "sync", "source", bucket+"/first"); output != "" {
		session.Errorf("a second sync transferred files:\n%s", output)
	}
	session.run("aws", "s3", "mv", "--recursive", bucket+"/first", bucket+"/second")
	session.run("aws", "s3", "cp", "--recursive", bucket+"/second", "restored")
	session.checkEqualsSource("restored")
	session.run("aws", "s3", "rb", "--force", bucket)
	session.checkBucketDeleted()
}

func (session *session) runPythonScript(name string) {
	session.environment = append(session.environment, "AWS_CA_BUNDLE="+session.certificatePath)
	script, err := filepath.Abs(filepath.Join("testdata", name))
	testcheck.RequireNoError(session, err)
	session.run("python", script, session.bucket)
}

func checkResponseSchema(session *session) { session.runPythonScript("check_response_schema.py") }

func exerciseBoto3(session *session) {
	session.runPythonScript("exercise_boto3.py")
	session.checkEqualsSource("restored")
	session.checkBucketDeleted()
}

func (session *session) configureRclone() {
	session.environment = append(
		session.environment,
		"RCLONE_CONFIG_REMOTE_TYPE=s3",
		"RCLONE_CONFIG_REMOTE_PROVIDER=Other",
		"RCLONE_CONFIG_REMOTE_ENDPOINT="+session.gateway.URL,
		"RCLONE_CONFIG_REMOTE_ACCESS_KEY_ID="+session.cluster.GetCredentials().AccessKey,
		"RCLONE_CONFIG_REMOTE_SECRET_ACCESS_KEY="+session.cluster.GetCredentials().SecretKey,
	)
}

func exerciseRclone(session *session) {
	session.configureRclone()
	bucket := "remote:" + session.bucket
	session.run("rclone", "sync", "source", bucket+"/first")
	// The default cutoff of 200 MiB would leave multipart uploads untested.
	session.run("rclone", "sync", "--s3-upload-cutoff=8M", "source", bucket+"/multipart")
	session.run("rclone", "check", "--download", "source", bucket+"/multipart")
	session.run("rclone", "touch", bucket+"/first/small.txt")
	session.run("rclone", "move", bucket+"/first", bucket+"/second")
	session.run("rclone", "check", "source", bucket+"/second")
	session.run("rclone", "copy", bucket+"/second", "restored")
	session.checkEqualsSource("restored")
	session.run("rclone", "purge", bucket)
	session.checkBucketDeleted()
}

func exerciseRestic(session *session) {
	session.environment = append(
		session.environment, "RESTIC_PASSWORD=test", "RESTIC_REPOSITORY=s3:"+session.gateway.URL+"/"+session.bucket,
	)
	session.run("restic", "init")
	session.run("restic", "backup", "source", "certificate.pem")
	session.run("restic", "backup", "source")
	session.run("restic", "forget", "--keep-last=1", "--group-by=", "--prune", "--max-unused=0")
	session.run("restic", "check", "--read-data")
	session.run("restic", "restore", "latest", "--target", "restored")
	session.checkEqualsSource("restored/source")
}

func exerciseS3cmd(session *session) {
	settings := fmt.Sprintf(
		"[default]\nhost_base = %[1]s\nhost_bucket = %[1]s\nuse_https = %t\nca_certs_file = %s\naccess_key = %s\nsecret_key = %s\n",
		session.gateway.Address,
		strings.HasPrefix(session.gateway.URL, "https"),
		session.certificatePath,
		session.cluster.GetCredentials().AccessKey,
		session.cluster.GetCredentials().SecretKey,
	)
	testcheck.RequireNoError(session, os.WriteFile(filepath.Join(session.directory, ".s3cfg"), []byte(settings), 0o600))
	bucket := "s3://" + session.bucket
	session.run("s3cmd", "mb", bucket)
	session.run("s3cmd", "sync", "source/", bucket+"/first/")
	session.run("s3cmd", "info", bucket+"/first/small.txt")
	session.run("s3cmd", "mv", "--recursive", bucket+"/first/", bucket+"/second/")
	session.run("s3cmd", "sync", bucket+"/second/", "restored/")
	session.checkEqualsSource("restored")
	session.run("s3cmd", "del", "--recursive", "--force", bucket)
	session.run("s3cmd", "rb", bucket)
	session.checkBucketDeleted()
}
