package main

import (
	"bytes"
	"encoding/json"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coding/merkle"
	"github.com/nimbara/nimbara/internal/node/storagenode"
	"github.com/nimbara/nimbara/internal/node/storagenode/nodetest"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
	"github.com/nimbara/nimbara/proto/nodepb"
)

func runCommand(t *testing.T, input string, arguments ...string) string {
	t.Helper()
	var output bytes.Buffer
	root := newRootCommand(storagenode.ProbeWrites)
	root.SetIn(strings.NewReader(input))
	root.SetOut(&output)
	root.SetArgs(arguments)
	testcheck.RequireNoError(t, root.ExecuteContext(t.Context()))
	return output.String()
}

func getStatus(t *testing.T, dataDirectory string) (status storagenode.Status) {
	t.Helper()
	testcheck.RequireNoError(
		t, json.Unmarshal([]byte(runCommand(t, "", "status", "--json", "--data-dir", dataDirectory)), &status),
	)
	return status
}

func TestOwnerCommands(t *testing.T) {
	network, dataDirectory := nodetest.NewNetwork(t, 1), filepath.Join(t.TempDir(), "node")
	runCommand(
		t,
		network.Token+"\n",
		"init",
		"--data-dir",
		dataDirectory,
		"--token",
		"-",
		"--address",
		"127.0.0.1:1",
		"--allocation",
		"1GB",
	)
	address := nodetest.FindFreeAddress(t)
	runCommand(t, "", "configure", "--data-dir", dataDirectory, "--address", address)
	node := network.LoadNode(t, dataDirectory)
	stop := node.Start(t, storagenode.Options{})
	node.WaitForKeys(t)
	node.StorePieces(t, node.NewPut(t, 1000))
	status := getStatus(t, dataDirectory)
	if !status.Running || status.NodeID != node.ID || status.Address != address || status.AllocationBytes != 1e9 ||
		status.State != "online" {
		t.Fatalf("status is %+v, expected a running online node with the configured values", status)
	}

	runCommand(t, "", "exit", "--data-dir", dataDirectory)
	network.AccessState(func(state *nodetest.State) {
		if !state.ExitRequested {
			t.Error("the coordinator received no exit request")
		}
		state.Status = &nodepb.GetStatusResponse{
			State:          "exiting",
			PaidBytes:      2e9,
			PaidPieceCount: 9,
			Earnings:       &nodepb.Earnings{PeriodMicrounits: 1_250_000, Currency: "USD"},
			FailedAudits:   []*nodepb.AuditRecord{{SegmentId: []byte{0xab}, PieceNumber: 3, Cause: "not found"}},
			Exit: &nodepb.ExitProgress{
				InitialPieceCount:   9,
				RemainingPieceCount: 4,
				Blocker:             "no eligible node",
			},
		}
	})
	text := runCommand(t, "", "status", "--data-dir", dataDirectory)
	for _, expected := range []string{"2.0 GB in 9 pieces", "1.2500 USD", "ab/3 stripe 0: not found", "4 of 9 pieces remain", "no eligible node"} {
		if !strings.Contains(text, expected) {
			t.Errorf("status lacks %q:\n%s", expected, text)
		}
	}

	stop()
	network.Coordinators[0].Stop()
	if status := getStatus(t, dataDirectory); status.Running || status.Space.PieceCount != 1 ||
		status.NetworkError == "" {
		t.Fatalf("status is %+v, expected a stopped node with 1 piece and a network error", status)
	}
	for _, name := range []string{"identity.key", "node.toml", "session.json"} {
		info, err := os.Stat(filepath.Join(dataDirectory, name))
		if testcheck.RequireNoError(t, err); info.Mode().Perm() != 0o600 {
			t.Errorf("%s has mode %s, expected 0600", name, info.Mode())
		}
	}
}

func TestSecondDataDirectoryIsRefused(t *testing.T) {
	root := newRootCommand(storagenode.ProbeWrites)
	root.SetOut(io.Discard)
	root.SetErr(io.Discard)
	root.SetArgs([]string{"run", "--data-dir", t.TempDir(), "--data-dir", t.TempDir()})
	if err := root.ExecuteContext(t.Context()); err == nil || !strings.Contains(err.Error(), "one node for each disk") {
		t.Errorf("run returned %v, expected the refusal of the second --data-dir", err)
	}
}

func buildBinary(t testing.TB) string {
	t.Helper()
	if testing.Short() {
		t.Skip("builds and runs nimbara-node")
	}
	path := filepath.Join(t.TempDir(), "nimbara-node")
	if output, err := exec.Command("go", "build", "-o", path, ".").CombinedOutput(); err != nil {
		t.Fatalf("go build: %v\n%s", err, output)
	}
	return path
}

func startProcess(t testing.TB, binary string, node *nodetest.Node) *exec.Cmd {
	t.Helper()
	process := exec.Command(binary, "run", "--data-dir", node.DataDirectory)
	testcheck.RequireNoError(t, process.Start())
	t.Cleanup(func() { _, _ = process.Process.Kill(), process.Wait() })
	node.WaitForKeys(t)
	return process
}

func TestReceiptedPiecesSurviveKilledProcess(t *testing.T) {
	binary, node := buildBinary(t), nodetest.NewNetwork(t, 1).InitNode(t)
	const roundCount, putsPerRound = 4, 60
	var receipted []piecerpc.PutItem
	for range roundCount {
		process := startProcess(t, binary, node)
		puts := make([]piecerpc.PutItem, putsPerRound)
		for index := range puts {
			puts[index] = node.NewPut(t, 1+index*20_000)
		}
		var mutex sync.Mutex
		var writers sync.WaitGroup
		killAt := len(receipted) + putsPerRound/3
		for _, put := range puts {
			writers.Go(func() {
				call := piecerpc.Call{Puts: []piecerpc.PutItem{put}}
				if node.SendCall(t.Context(), &call) != nil || call.PutResults[0].Status != piecerpc.StatusOK {
					return
				}
				mutex.Lock()
				defer mutex.Unlock()
				if receipted = append(receipted, put); len(receipted) == killAt {
					_ = process.Process.Kill()
				}
			})
		}
		if writers.Wait(); len(receipted) < killAt {
			t.Fatalf("%d puts have receipts, expected at least %d", len(receipted), killAt)
		}
		_ = process.Wait()
	}
	process := startProcess(t, binary, node)
	for _, put := range receipted {
		testcheck.RequireNoError(t, node.VerifyStripes(t, put, merkle.StripeRange{}))
	}
	testcheck.RequireNoError(t, process.Process.Signal(syscall.SIGTERM))
	testcheck.RequireNoError(t, process.Wait())
}
