package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/node/piecestore"
	"github.com/nimbara/nimbara/internal/node/storagenode"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/cli/gcadmin"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

// getFastGCSettings returns settings under which a piece that a filter wrongly lacks is
// purged within seconds, with overrides added.
func getFastGCSettings(overrides map[string]string) map[string]string {
	values := map[string]string{
		"gc.interval":           "1s",
		"gc.trash_retention":    "1s",
		"gc.cpu_budget":         "1",
		"gc.memory_budget":      "1KiB",
		"upload.commit_timeout": "15s",
	}
	maps.Copy(values, overrides)
	return values
}

func decodeCommandOutput[Result any](
	t *testing.T, cluster *devtest.Cluster, program string, arguments ...string,
) (result Result) {
	t.Helper()
	testcheck.RequireNoError(t, json.Unmarshal(cluster.Run(t, program, append(arguments, "--json")...), &result))
	return result
}

func decodeAdminOutput[Result any](t *testing.T, cluster *devtest.Cluster, arguments ...string) Result {
	t.Helper()
	return decodeCommandOutput[Result](t, cluster, "nimbara", append([]string{"admin"}, arguments...)...)
}

// applyAssignments fails the test if the assignments need confirmation.
func applyAssignments(t *testing.T, cluster *devtest.Cluster, assignments ...string) {
	t.Helper()
	cluster.Run(t, "nimbara", append([]string{"admin", "set"}, assignments...)...)
}

// applyConfirmedAssignments is for a shorter gc.trash_retention, and a repair.threshold that injures segments.
func applyConfirmedAssignments(t *testing.T, cluster *devtest.Cluster, assignments ...string) {
	t.Helper()
	cluster.Run(t, "nimbara", append([]string{"admin", "set", "--yes"}, assignments...)...)
}

func generateSeededBytes(seed, size int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(seed)}).Read(content) // ChaCha8.Read never returns an error.
	return content
}

func requireObjectBytes(t *testing.T, cluster *devtest.Cluster, key string, expected []byte) {
	t.Helper()
	reader, err := cluster.Client.Get(t.Context(), auditBucket, key, client.GetOptions{})
	testcheck.RequireNoError(t, err)
	defer reader.Close()
	if actual, err := io.ReadAll(reader); err != nil || !bytes.Equal(actual, expected) {
		t.Fatalf("read of %s returned %d bytes and %v, expected the %d uploaded bytes",
			key, len(actual), err, len(expected))
	}
}

// requireAuditObjects reads the objects that auditCluster.putObject stored.
func requireAuditObjects(t *testing.T, cluster *devtest.Cluster, firstIndex, endIndex int) {
	t.Helper()
	for index := firstIndex; index < endIndex; index++ {
		requireObjectBytes(t, cluster, fmt.Sprint("object-", index), generateSeededBytes(index, auditObjectSize))
	}
}

func deleteAuditObjects(t *testing.T, cluster *devtest.Cluster, firstIndex, endIndex int) {
	t.Helper()
	for index := firstIndex; index < endIndex; index++ {
		testcheck.RequireNoError(
			t, cluster.Client.Delete(t.Context(), auditBucket, fmt.Sprint("object-", index), client.Conditions{}),
		)
	}
}

func waitForGCCycles(t *testing.T, cluster *devtest.Cluster, cycleCount uint64) {
	t.Helper()
	expected := decodeAdminOutput[gcadmin.Status](t, cluster, "gc", "status").Generation + cycleCount
	devtest.WaitUntil(t, func(context.Context) error {
		if actual := decodeAdminOutput[gcadmin.Status](t, cluster, "gc", "status").Generation; actual < expected {
			return fmt.Errorf("generation is %d, expected at least %d", actual, expected)
		}
		return nil
	})
}

var filterLogPattern = regexp.MustCompile(`trashed=(\d+) restored=(\d+) purged=(\d+)`)

// sumFilterResults adds up the effects of every filter that the nodes have logged.
func sumFilterResults(
	t *testing.T, cluster *devtest.Cluster, nodes []devcluster.Process,
) (sum piecestore.FilterResult) {
	t.Helper()
	for _, node := range nodes {
		content, err := os.ReadFile(cluster.GetLogPath(node.Name))
		testcheck.RequireNoError(t, err)
		for _, match := range filterLogPattern.FindAllSubmatch(content, -1) {
			for index, total := range []*int{&sum.TrashedCount, &sum.RestoredCount, &sum.PurgedCount} {
				count, err := strconv.Atoi(string(match[index+1]))
				testcheck.RequireNoError(t, err)
				*total += count
			}
		}
	}
	return sum
}

func measurePieceDirectories(nodes []devcluster.Process) (byteCount int64, err error) {
	for _, node := range nodes {
		err := filepath.Walk(
			storagenode.GetPieceDirectory(node.DataDirectory),
			func(_ string, info fs.FileInfo, err error) error {
				if err == nil && !info.IsDir() {
					byteCount += info.Size()
				}
				return err
			},
		)
		if err != nil {
			return 0, err
		}
	}
	return byteCount, nil
}

// restartControlLeader sends SIGKILL to the control leader and starts it again.
func restartControlLeader(t *testing.T, cluster *devtest.Cluster) {
	t.Helper()
	var leader string
	cluster.WaitForStatus(t, "three online coordinators and a control leader", func(status admin.Status) bool {
		for _, coordinator := range status.Coordinators {
			if coordinator.LeadsControl {
				leader = coordinator.Name
			}
		}
		return leader != "" && countOnlineCoordinators(status) == len(status.Coordinators)
	})
	testcheck.RequireNoError(t, cluster.Kill(leader))
	testcheck.RequireNoError(t, cluster.Start(leader))
}

// startAdditionalNode runs a new node in the test process, with the join token of template.
func startAdditionalNode(t *testing.T, template devcluster.Process) ids.NodeID {
	t.Helper()
	config, err := storagenode.LoadConfig(template.DataDirectory)
	testcheck.RequireNoError(t, err)
	// Outgoing connections use 127.0.0.1, so none takes this port before the node listens on it.
	listener, err := net.Listen("tcp", fmt.Sprintf("127.0.0.%d:0", 2+rand.N(250)))
	testcheck.RequireNoError(t, err)
	config.Address = listener.Addr().String()
	directory := filepath.Join(t.TempDir(), "node")
	id, err := storagenode.Init(directory, config)
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, listener.Close())
	var run errgroup.Group
	run.Go(func() error {
		return storagenode.Run(t.Context(), directory, storagenode.Options{Logger: slog.New(slog.DiscardHandler)})
	})
	t.Cleanup(func() { testcheck.RequireNoError(t, run.Wait()) })
	return id
}
