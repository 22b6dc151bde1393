//go:build linux

package piecerpc

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/base/testcheck"
)

const (
	// nodeModeVariable makes TestServeBenchmarkNode serve until its input closes.
	nodeModeVariable   = "NIMBARA_BENCHMARK_NODE_MODE"
	benchmarkNodeCount = 100
	benchmarkFanOut    = 29
	benchmarkPieceSize = 1312
	grpcMethod         = "/benchmark.Pieces/Get"
)

// constantHandler answers every get with Order.SizeLimit bytes, without storage.
type constantHandler struct{ Handler }

func (constantHandler) Get(_ context.Context, _ Priority, item *GetItem, output Output) Status {
	data, _, status := output.Allocate(int(item.Order.SizeLimit), 0)
	clear(data)
	return status
}

type inlineConstantHandler struct{ constantHandler }

func (handler inlineConstantHandler) TryGet(item *GetItem, output Output) (Status, bool) {
	return handler.Get(context.Background(), Foreground, item, output), true
}

func TestServeBenchmarkNode(t *testing.T) {
	mode := os.Getenv(nodeModeVariable)
	if mode == "" {
		t.Skip("runs as a child process of BenchmarkGet")
	}
	listener, node, config := listenAsNode(t)
	fmt.Println(node.ID, node.Address)
	switch mode {
	case "grpc":
		piece := wrapperspb.Bytes(make([]byte, benchmarkPieceSize))
		server := grpc.NewServer(grpc.Creds(credentials.NewTLS(config)))
		server.RegisterService(&grpc.ServiceDesc{ServiceName: "benchmark.Pieces", Methods: []grpc.MethodDesc{
			{
				MethodName: "Get",
				Handler: func(_ any, _ context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
					return piece, decode(&wrapperspb.BytesValue{})
				},
			},
		}}, nil)
		defer server.Stop()
		go func() { _ = server.Serve(listener) }()
	case "inline":
		go func() {
			_ = NewServer(ServerConfig{TLS: config, Handler: inlineConstantHandler{}}).Serve(t.Context(), listener)
		}()
	default:
		go func() {
			_ = NewServer(ServerConfig{TLS: config, Handler: constantHandler{}}).Serve(t.Context(), listener)
		}()
	}
	_, err := io.Copy(io.Discard, os.Stdin)
	testcheck.RequireNoError(t, err)
}

func startBenchmarkNodes(b *testing.B, mode string, nodeProcessors int) (nodes []Node, processIDs []int) {
	for range benchmarkNodeCount {
		command := exec.Command(os.Args[0], "-test.run=^TestServeBenchmarkNode$")
		command.Env = append(os.Environ(), nodeModeVariable+"="+mode, "GOMAXPROCS="+strconv.Itoa(nodeProcessors))
		input, err := command.StdinPipe()
		testcheck.RequireNoError(b, err)
		output, err := command.StdoutPipe()
		testcheck.RequireNoError(b, err)
		testcheck.RequireNoError(b, command.Start())
		b.Cleanup(func() {
			_ = input.Close()
			_ = command.Wait()
		})
		var id string
		var node Node
		_, err = fmt.Fscanln(bufio.NewReader(output), &id, &node.Address)
		testcheck.RequireNoError(b, err)
		testcheck.RequireNoError(b, node.ID.UnmarshalText([]byte(id)))
		nodes, processIDs = append(nodes, node), append(processIDs, command.Process.Pid)
	}
	return nodes, processIDs
}

// readCPUTime sums the user and system time of processes, at 10 ms resolution each.
func readCPUTime(b *testing.B, processIDs ...int) (total time.Duration) {
	for _, processID := range processIDs {
		stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", processID))
		testcheck.RequireNoError(b, err)
		for _, field := range strings.Fields(string(stat))[13:15] {
			tickCount, err := strconv.Atoi(field)
			testcheck.RequireNoError(b, err)
			total += time.Duration(tickCount) * 10 * time.Millisecond
		}
	}
	return total
}

// fetchFunc reads from the benchmarkFanOut nodes that start at firstIndex.
type fetchFunc func(firstIndex int) error

func newFramedFetch(b *testing.B, nodes []Node, itemCount int, pieceSize uint32) fetchFunc {
	pool, items := newTestPool(b, PoolConfig{}), make([]GetItem, itemCount)
	for index := range items {
		items[index].Order.SizeLimit = pieceSize
	}
	return func(firstIndex int) (err error) {
		ctx, cancel := context.WithCancel(context.Background())
		defer cancel()
		calls, done := make([]Call, benchmarkFanOut), make(chan *Call, benchmarkFanOut)
		for index := range calls {
			calls[index].Node, calls[index].Gets = nodes[(firstIndex+index)%len(nodes)], items
			pool.Start(ctx, &calls[index], done)
		}
		for range calls {
			call := <-done
			if call.Err != nil || len(call.GetResults[itemCount-1].Data) != int(pieceSize) {
				err = fmt.Errorf("get returned no piece: %w", call.Err)
			}
			call.Release()
		}
		return err
	}
}

func newGRPCFetch(b *testing.B, nodes []Node) fetchFunc {
	var connections []*grpc.ClientConn
	for _, node := range nodes {
		connection, err := grpc.NewClient(
			node.Address, grpc.WithTransportCredentials(credentials.NewTLS(pki.NewNodeDialTLS(node.ID))),
		)
		testcheck.RequireNoError(b, err)
		b.Cleanup(func() { _ = connection.Close() })
		connections = append(connections, connection)
	}
	request := wrapperspb.Bytes(make([]byte, getItemSize))
	return func(firstIndex int) (err error) {
		done := make(chan error, benchmarkFanOut)
		for index := range benchmarkFanOut {
			go func() {
				done <- connections[(firstIndex+index)%len(nodes)].Invoke(context.Background(), grpcMethod, request, &wrapperspb.BytesValue{})
			}()
		}
		for range benchmarkFanOut {
			if callError := <-done; callError != nil {
				err = callError
			}
		}
		return err
	}
}

// BenchmarkGet reports the CPU per piece of 29-way reads from 100 node processes.
// Run it with a fixed count, such as -benchtime 10000x.
func BenchmarkGet(b *testing.B) {
	for _, variant := range []struct {
		name, mode                             string
		nodeProcessors, concurrency, itemCount int
		pieceSize                              uint32
	}{
		{"small/grpc", "grpc", 2, 8, 1, benchmarkPieceSize},
		{"small/goroutine", "goroutine", 2, 8, 1, benchmarkPieceSize},
		{"small/inline", "inline", 2, 8, 1, benchmarkPieceSize},
		{"small/inline-one-processor", "inline", 1, 8, 1, benchmarkPieceSize},
		{"small/inline-serial", "inline", 2, 1, 1, benchmarkPieceSize},
		{"small/batch-32", "inline", 2, 8, 32, benchmarkPieceSize},
		{"large/inline", "inline", 2, 2, 1, largestPieceSize},
	} {
		b.Run(variant.name, func(b *testing.B) {
			if b.N == 1 {
				return // The calibration run would start 100 processes.
			}
			nodes, processIDs := startBenchmarkNodes(b, variant.mode, variant.nodeProcessors)
			fetch := newFramedFetch(b, nodes, variant.itemCount, variant.pieceSize)
			if variant.mode == "grpc" {
				fetch = newGRPCFetch(b, nodes)
			}
			for firstIndex := range nodes[:benchmarkNodeCount-benchmarkFanOut+1] {
				testcheck.RequireNoError(b, fetch(firstIndex))
			}
			clientStart, nodeStart := readCPUTime(b, os.Getpid()), readCPUTime(b, processIDs...)
			b.ResetTimer()
			var startedCount atomic.Int64
			var workers sync.WaitGroup
			for range variant.concurrency {
				workers.Go(func() {
					for startedCount.Add(1) <= int64(b.N) {
						if err := fetch(rand.IntN(len(nodes))); err != nil {
							b.Error(err)
							return
						}
					}
				})
			}
			workers.Wait()
			b.StopTimer()
			pieceCount := float64(b.N * benchmarkFanOut * variant.itemCount)
			b.ReportMetric(
				float64((readCPUTime(b, os.Getpid())-clientStart).Microseconds())/pieceCount, "client-µs/piece",
			)
			b.ReportMetric(
				float64((readCPUTime(b, processIDs...)-nodeStart).Microseconds())/pieceCount, "node-µs/piece",
			)
			b.ReportMetric(pieceCount/b.Elapsed().Seconds(), "pieces/s")
		})
	}
}
