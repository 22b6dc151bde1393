package client

import (
	"log/slog"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc/piecetest"
)

func TestSlowDownloadIsLoggedWithItsNode(t *testing.T) {
	t.Parallel()
	cluster := startFakeCluster(t, ids.TotalPieces)
	content := makeContent(1000)
	putPieces(t, cluster.newClient(t), content, ids.TotalPieces)
	var output strings.Builder
	cluster.options.Logger = slog.New(slog.NewTextHandler(&output, nil))
	cluster.options.NodeTimeout = time.Minute
	client := cluster.newClient(t)

	cluster.setBehavior(0, ids.TotalPieces, piecetest.Frozen)
	var tasks sync.WaitGroup
	tasks.Go(func() {
		hasRequest := func(node *piecetest.Node) bool { return node.GetCount.Load() > 0 }
		for t.Context().Err() == nil && !slices.ContainsFunc(cluster.nodes, hasRequest) {
			time.Sleep(time.Millisecond)
		}
		time.Sleep(slowWaitDuration)
		cluster.setBehavior(0, ids.TotalPieces, piecetest.Honest)
	})
	t.Cleanup(tasks.Wait)
	requireContent(t, client, "key", content)
	testcheck.RequireNoError(t, client.Close())
	expected := regexp.MustCompile(`"slow transfer" operation=get .* slowest_stage=read_pieces node=[0-9a-f]{64} `)
	if !expected.MatchString(output.String()) {
		t.Errorf("the log is %q, expected a match of %s", output.String(), expected)
	}
}
