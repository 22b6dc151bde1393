package e2e

import (
	"bytes"
	"encoding/json"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/lab/links"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

func TestCopyOverASlowUplinkListsItsLatePieces(t *testing.T) {
	t.Parallel()
	shape := devtest.NewShape(84)
	shape.CoordinatorCount = 1
	cluster := devtest.StartWithLinks(t, shape, nil, links.Config{Profile: links.Internet})
	content := make([]byte, 6<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	path := filepath.Join(t.TempDir(), "file")
	testcheck.RequireNoError(t, os.WriteFile(path, content, 0o600))
	cluster.Run(t, "nimbara", "mb", "nimbara://links")

	cluster.Links.SetClientRate(5 * links.MegabitPerSecond)
	startedAt := time.Now()
	cluster.Run(t, "nimbara", "cp", path, "nimbara://links/file")
	t.Logf("the upload took %s and sent %d bytes", time.Since(startedAt), cluster.Links.SumTraffic().ToNodeBytes)
	cluster.Links.SetClientRate(0)

	var object struct{ Segments []struct{ Pieces []any } }
	output := cluster.Run(t, "nimbara", "admin", "object", "links/file", "--json")
	testcheck.RequireNoError(t, json.Unmarshal(output, &object))
	if len(object.Segments) != 1 || len(object.Segments[0].Pieces) < 78 {
		t.Fatalf("the object is %s, expected one segment with at least 78 pieces", output)
	}

	// The second download finds every connection silently dropped.
	for range 2 {
		startedAt := time.Now()
		reader, err := cluster.Client.Get(t.Context(), "links", "file", client.GetOptions{})
		testcheck.RequireNoError(t, err)
		if actual, err := io.ReadAll(reader); err != nil || !bytes.Equal(actual, content) {
			t.Fatalf("the download has %d bytes and error %v, expected the uploaded content", len(actual), err)
		}
		t.Logf("the download took %s", time.Since(startedAt))
		for _, link := range cluster.Links.ListLinks() {
			link.DropConnections()
		}
	}
}
