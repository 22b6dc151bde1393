package floor

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

const nodeArgument = "serve-floor-node"

func TestMain(m *testing.M) {
	if len(os.Args) != 3 || os.Args[1] != nodeArgument {
		m.Run()
	} else if err := ServeNode(os.NewFile(SocketDescriptor, "socket"), os.Stdin, os.Args[2]); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func startTestNodes(t *testing.T, pieceSize int) (nodes *nodeSet, logPath string) {
	t.Helper()
	logPath = filepath.Join(t.TempDir(), "log")
	node, err := startNode(t.Context(), []string{os.Args[0], nodeArgument, logPath})
	testcheck.RequireNoError(t, err)
	nodes = &nodeSet{
		connections: []*connection{node},
		payload:     make([]byte, 4*pieceSize),
		pieceSize:   pieceSize,
		writerCount: 1,
	}
	_, _ = rand.NewChaCha8([32]byte{}).Read(nodes.payload)
	nodes.readers.Go(node.readAnswers)
	return nodes, logPath
}

func TestNodeWritesPiecesBeforeItAnswers(t *testing.T) {
	for _, pieceSize := range []int{1312, chunkSize + 1312} {
		nodes, logPath := startTestNodes(t, pieceSize)
		testcheck.RequireNoError(t, nodes.callNodes(4, true, 1))
		log, err := os.ReadFile(logPath)
		testcheck.RequireNoError(t, err)
		if !bytes.Contains(log, nodes.payload) {
			t.Errorf("the log of %d bytes lacks the 4 answered pieces of %d bytes", len(log), pieceSize)
		}
		testcheck.RequireNoError(t, nodes.callNodes(4, false, 3))
		testcheck.RequireNoError(t, nodes.stopNodes())
	}
}

func TestCallsFailAfterTheNodeExits(t *testing.T) {
	nodes, _ := startTestNodes(t, chunkSize)
	process := nodes.connections[0].process.Process
	testcheck.RequireNoError(t, process.Kill())
	if err := nodes.callNodes(4, true, 1); err == nil {
		t.Error("puts to a killed node succeeded, expected an error")
	}
	if err := nodes.stopNodes(); err == nil {
		t.Error("stopNodes returned nil, expected the node's exit status")
	}
}
