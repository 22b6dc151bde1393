package s3clients

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/gateway/gatewaytest"
)

// openTofuVariable names a conda environment with the packages opentofu and terraform-provider-aws.
const openTofuVariable = "NIMBARA_TEST_OPENTOFU"

func TestOpenTofuManagesBucketResources(t *testing.T) {
	prefix := os.Getenv(openTofuVariable)
	if prefix == "" {
		t.Skipf("%s is not set", openTofuVariable)
	}
	t.Parallel() // The provider mostly sleeps.
	cluster := startCluster(t)
	session := newSession(t, cluster, gatewaytest.Start(t, cluster, "http", nil), "managed")
	configuration, err := os.ReadFile("testdata/buckets.tf")
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, os.WriteFile(filepath.Join(session.directory, "main.tf"), configuration, 0o600))
	session.useNewKey("--allow", "all")
	tofu := filepath.Join(prefix, "bin", "tofu")
	session.run(tofu, "init", "-plugin-dir", filepath.Join(prefix, "plugins"))
	session.run(tofu, "apply", "-auto-approve", "-no-color")
	session.run(tofu, "plan", "-detailed-exitcode", "-no-color") // It fails if a resource differs from what was applied.
	session.run(tofu, "destroy", "-auto-approve", "-no-color")
	session.checkBucketDeleted()
}
