// Package floor measures a lower bound on the cost of an upload, a download or a repaired
// segment on this machine: the pieces alone, over TLS to one process per node, with no
// metadata, orders or index. Encryption, coding and hashing are timed separately and added.
package floor

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"

	"github.com/nimbara/nimbara/internal/coding/merkle"
	"github.com/nimbara/nimbara/internal/coding/segment"
	"github.com/nimbara/nimbara/internal/lab/measure"
	"github.com/nimbara/nimbara/internal/lab/workload"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
)

// Operation is what a floor measurement repeats.
type Operation string

// The operations.
const (
	Upload   Operation = "upload"
	Download Operation = "download"
	Repair   Operation = "repair"
)

const (
	// repairedPieceCount is the mean number of missing pieces of an injured segment in
	// the storm benchmark.
	repairedPieceCount = 33
	// A repair call carries the pieces of as many segments as fit in repairCallBytes.
	repairCallBytes = 256 << 10
	// singleClientWriterCount goroutines write the requests of a single client, as in
	// package transfer.
	singleClientWriterCount = 4
	startConcurrency        = 8
)

// Options configures Run.
type Options struct {
	measure.ClosedLoop
	Operation   Operation
	NodeCount   int
	SegmentSize int
	// PreloadCount is the number of uploads that precede downloads and repairs.
	PreloadCount int
	// ParentDirectory selects the disk. The default is the temporary directory.
	ParentDirectory string
	// NodeCommandLine, followed by the path of a log file, calls ServeNode.
	NodeCommandLine []string
}

// Result is the report of one run. Its rates and latencies are those of the pieces alone,
// and a repair's latency is that of a batch. Its CPU totals include the arithmetic.
type Result struct {
	measure.LoopResult
	ArithmeticMilliseconds map[string]float64 `json:"arithmetic_cpu_ms"`
}

// nodeSet is the node processes of one run.
type nodeSet struct {
	connections []*connection
	readers     sync.WaitGroup
	// payload has the size of all pieces of one operation, so that large ones are read
	// from memory and not from a cache.
	payload     []byte
	pieceSize   int
	writerCount int
}

// Run measures the floor of options.Operation.
func Run(ctx context.Context, options Options) (result Result, err error) {
	if !slices.Contains([]Operation{Upload, Download, Repair}, options.Operation) {
		return result, fmt.Errorf("operation %q has no floor, expected upload, download or repair", options.Operation)
	}
	layout, err := segment.NewLayout(options.SegmentSize)
	if err != nil {
		return result, fmt.Errorf("a floor covers one segment: %w", err)
	}
	if options.NodeCount < 1 {
		return result, fmt.Errorf("node count is %d, expected at least 1", options.NodeCount)
	}
	if result.LoopResult, err = measurePieces(ctx, options, layout.PieceLength+merkle.PathSize); err != nil {
		return result, err
	}
	result.ArithmeticMilliseconds, err = measureArithmetic(
		ctx, options.Operation, options.SegmentSize, options.Concurrency,
	)
	for _, milliseconds := range result.ArithmeticMilliseconds {
		result.CPUMillisecondsPerOperation += milliseconds
	}
	result.SetCPUPerGiB(options.SegmentSize)
	return result, err
}

func measurePieces(ctx context.Context, options Options, pieceSize int) (result measure.LoopResult, err error) {
	directory, err := os.MkdirTemp(options.ParentDirectory, "nimbara-floor-")
	if err != nil {
		return result, err
	}
	batchSize := 1
	if options.Operation == Repair {
		batchSize = max(1, repairCallBytes/pieceSize)
	}
	nodes := &nodeSet{
		connections: make([]*connection, options.NodeCount),
		payload:     make([]byte, ids.TotalPieces*batchSize*pieceSize),
		pieceSize:   pieceSize,
		writerCount: 1,
	}
	defer func() { err = errors.Join(err, nodes.stopNodes(), os.RemoveAll(directory)) }()
	_, _ = rand.Read(nodes.payload) // crypto/rand.Read never returns an error.
	if batchSize*pieceSize > maxOverwriteSize {
		nodes.writerCount = ids.TotalPieces
	} else if options.Concurrency == 1 {
		nodes.writerCount = singleClientWriterCount
	}
	err = workload.ForEachIndex(options.NodeCount, startConcurrency, func(index int) (err error) {
		commandLine := append(slices.Clone(options.NodeCommandLine), filepath.Join(directory, strconv.Itoa(index)))
		if nodes.connections[index], err = startNode(ctx, commandLine); err == nil {
			nodes.readers.Go(nodes.connections[index].readAnswers)
		}
		return err
	})
	operation := func() error { return nodes.callNodes(ids.TotalPieces, true, 1) }
	if err == nil && options.Operation != Upload {
		err = workload.ForEachIndex(options.PreloadCount, options.Concurrency, func(int) error { return operation() })
		operation = func() error {
			if err := nodes.callNodes(ids.RequiredPieces, false, batchSize); err != nil ||
				options.Operation == Download {
				return err
			}
			return nodes.callNodes(repairedPieceCount, true, batchSize)
		}
	}
	if err != nil {
		return result, err
	}
	return options.MeasureOperation(measure.NewCPUMeter(nodes), batchSize, operation)
}

// callNodes sends one request of pieceCount pieces to each of nodeCount consecutive nodes
// from a random one on, and waits for every answer.
func (nodes *nodeSet) callNodes(nodeCount int, isPut bool, pieceCount int) (err error) {
	firstNode := mathrand.IntN(len(nodes.connections))
	done := make(chan error, nodeCount)
	startCalls := func(writerIndex int) {
		for index := writerIndex; index < nodeCount; index += nodes.writerCount {
			next := call{request: request{isPut: isPut, pieceCount: pieceCount, pieceSize: nodes.pieceSize}, done: done}
			if isPut {
				next.payload = nodes.payload[index*next.getPayloadSize():][:next.getPayloadSize()]
			}
			nodes.connections[(firstNode+index)%len(nodes.connections)].startCall(next)
		}
	}
	var writers sync.WaitGroup
	defer writers.Wait()
	for writerIndex := 1; writerIndex < min(nodes.writerCount, nodeCount); writerIndex++ {
		writers.Go(func() { startCalls(writerIndex) })
	}
	startCalls(0)
	for range nodeCount {
		if callError := <-done; callError != nil {
			err = fmt.Errorf("call a floor node: %w", callError)
		}
	}
	return err
}

// ListProcesses implements measure.ProcessLister.
func (nodes *nodeSet) ListProcesses(...devcluster.Role) (processes []devcluster.Process, _ error) {
	for _, node := range nodes.connections {
		processes = append(
			processes, devcluster.Process{Name: "floor node", Role: devcluster.RoleNode, PID: node.process.Process.Pid},
		)
	}
	return processes, nil
}

func (nodes *nodeSet) stopNodes() (err error) {
	for _, node := range nodes.connections {
		if node != nil {
			err = errors.Join(err, node.stopNode())
		}
	}
	nodes.readers.Wait()
	return err
}
