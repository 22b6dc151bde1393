package e2e

import (
	"crypto/md5"
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

func testVersioningCommands(t *testing.T, cluster *devtest.Cluster) {
	const bucket, object = "nimbara://versioned", "nimbara://versioned/key"
	requireOutput := func(expected string, arguments ...string) {
		t.Helper()
		if actual := string(cluster.Run(t, "nimbara", arguments...)); actual != expected {
			t.Fatalf("nimbara %v printed %q, expected %q", arguments, actual, expected)
		}
	}
	requireOutput("", "mb", bucket)
	requireOutput("unversioned\n", "versioning", bucket)
	requireOutput("", "versioning", bucket, "enable")
	requireOutput("enabled\n", "versioning", bucket)
	for _, content := range []string{"first", "second"} {
		upload := cluster.NewCommand(t, "nimbara", "cp", "-", object)
		upload.Stdin = strings.NewReader(content)
		testcheck.RequireNoError(t, upload.Run())
	}
	requireOutput("", "rm", object)
	for _, arguments := range [][]string{{"cat", object}, {"rb", bucket}, {"rm", "--version-id=", object}} {
		if cluster.NewCommand(t, "nimbara", arguments...).Run() == nil {
			t.Fatalf("nimbara %v succeeded, expected a failure", arguments)
		}
	}

	var versions []struct {
		Type      string
		VersionID string `json:"version_id"`
	}
	listing := cluster.Run(t, "nimbara", "ls", "--versions", "--json", bucket)
	testcheck.RequireNoError(t, json.Unmarshal(listing, &versions))
	if len(versions) != 3 || versions[0].Type != "delete_marker" {
		t.Fatalf("ls printed %s, expected a delete marker and two versions", listing)
	}
	firstID := versions[2].VersionID
	requireOutput("first", "cat", "--version-id", firstID, object)
	if report := cluster.Run(t, "nimbara", "admin", "object", object, firstID); !strings.HasPrefix(string(report), "5 bytes") {
		t.Fatalf("admin object printed %q, expected the 5 bytes of the first version", report)
	}
	requireOutput("", "rm", "--version-id", versions[0].VersionID, object)
	requireOutput("second", "cat", object)
	requireOutput("", "cp", "--version-id", firstID, object, object)
	requireOutput("first", "cat", object)
	requireOutput("", "rm", "-r", "--versions", bucket)
	requireOutput("", "rb", bucket)
}

// Each put during the copy requires the ETag of the previous one, so it fails if the copy has restored older content.
func testCopyOntoItselfUndoesNoWrite(t *testing.T, cluster *devtest.Cluster) {
	const object = "nimbara://rewritten/key"
	cluster.Run(t, "nimbara", "mb", "nimbara://rewritten")
	options := client.PutOptions{Checksum: client.Checksum{Algorithm: "CRC32", Type: "FULL_OBJECT", Value: "AAAAAA=="}}
	putNextContent := func() {
		content := "after " + options.ETag
		options.Conditions.IfMatch = options.ETag
		options.ETag = fmt.Sprintf("%x", md5.Sum([]byte(content)))
		_, err := cluster.Client.Put(t.Context(), "rewritten", "key", strings.NewReader(content), client.UnknownSize, options)
		testcheck.RequireNoError(t, err)
	}
	putNextContent()
	for _, arguments := range [][]string{{"cp", object, "nimbara://rewritten/"}, {"cp", "--version-id=null", object, object}} {
		command := cluster.NewCommand(t, "nimbara", arguments...)
		finished := make(chan error, 1)
		go func() { finished <- command.Run() }() // It fails if the object changes during each attempt.
		for len(finished) == 0 {
			putNextContent()
		}
		putNextContent()
		cluster.Run(t, "nimbara", arguments...)
	}
	copied, err := cluster.Client.Head(t.Context(), "rewritten", "key")
	if err != nil || copied.Checksum != options.Checksum {
		t.Errorf("the copy has the checksum %v with error %v, expected %v", copied.Checksum, err, options.Checksum)
	}
	cluster.Run(t, "nimbara", "rm", object)
	cluster.Run(t, "nimbara", "rb", "nimbara://rewritten")
}
