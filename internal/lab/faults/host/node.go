package host

import (
	"bytes"
	"context"
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/lab/faults/trace"
	"github.com/nimbara/nimbara/internal/lab/faultynode"
	"github.com/nimbara/nimbara/internal/node/storagenode"
	"github.com/nimbara/nimbara/internal/operator/cli"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
)

// scrubInterval lets the scrub run many times during a test.
const scrubInterval = 5 * time.Second

func (process *hostedProcess) runNode(ctx context.Context, cheat Cheat) error {
	writer, err := trace.OpenWriter(GetTracePath(process.directory, process.name))
	if err != nil {
		return err
	}
	defer writer.Close()
	misbehave := func(handler piecerpc.Handler) piecerpc.Handler { return handler }
	if cheat != "" && cheat != CheatDrop {
		if misbehave, err = faultynode.NewHandlerWrapper(faultynode.Behavior(cheat), 0); err != nil {
			return err
		}
	}
	tracer := &tracingHandler{writer: writer, activePuts: map[*activePut]bool{}}
	process.disk.onSync = tracer.recordSyncedBytes
	return storagenode.Run(ctx, process.name, storagenode.Options{
		Logger: cli.NewLogger(), Version: cli.GetVersion(), TuneRuntime: true, ScrubInterval: scrubInterval,
		WrapFile: process.disk.wrapPieceFile,
		WrapHandler: func(handler piecerpc.Handler) piecerpc.Handler {
			if cheat == CheatDrop || cheat == CheatStall {
				handler = droppingHandler{Handler: handler}
			}
			tracer.handler = handler
			return misbehave(tracer)
		},
	})
}

// droppingHandler lacks half of the pieces, whenever they were stored.
type droppingHandler struct{ piecerpc.Handler }

func (h droppingHandler) Get(
	ctx context.Context, priority piecerpc.Priority, item *piecerpc.GetItem, output piecerpc.Output,
) piecerpc.Status {
	if segment := item.Order.Piece.Segment; segment[len(segment)-1]%2 == 0 {
		return piecerpc.StatusNotFound
	}
	return h.Handler.Get(ctx, priority, item, output)
}

// tracingHandler writes an event for each successful item before it is answered.
type tracingHandler struct {
	handler piecerpc.Handler
	writer  *trace.Writer

	mutex      sync.Mutex
	activePuts map[*activePut]bool
}

// activePut tracks whether a sync has stored each item, which it recognizes by the
// segment root in the record header.
type activePut struct {
	items    []piecerpc.PutItem
	isSynced []bool
}

func (h *tracingHandler) recordSyncedBytes(content []byte) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for put := range h.activePuts {
		for index := range put.items {
			put.isSynced[index] = put.isSynced[index] || bytes.Contains(content, put.items[index].Root[:])
		}
	}
}

func (h *tracingHandler) Put(
	ctx context.Context, priority piecerpc.Priority, items []piecerpc.PutItem, results []piecerpc.PutResult,
) {
	put := &activePut{items: items, isSynced: make([]bool, len(items))}
	arrivedAt := trace.GetTime()
	h.mutex.Lock()
	h.activePuts[put] = true
	h.mutex.Unlock()
	h.handler.Put(ctx, priority, items, results)
	h.mutex.Lock()
	delete(h.activePuts, put)
	h.mutex.Unlock()

	var events []trace.Event
	answeredAt := trace.GetTime()
	for index, item := range items {
		if results[index].Status != piecerpc.StatusOK {
			continue
		}
		event := trace.Event{
			Kind: trace.KindUnsyncedPut, IsBackground: priority == piecerpc.Background, Piece: item.Order.Piece,
			ByteCount: uint32(len(item.Data)), ArrivedAt: arrivedAt, AnsweredAt: answeredAt,
		}
		if put.isSynced[index] {
			event.Kind = trace.KindSyncedPut
		}
		events = append(events, event)
	}
	h.appendEvents(events...)
}

func (h *tracingHandler) Get(
	ctx context.Context, priority piecerpc.Priority, item *piecerpc.GetItem, output piecerpc.Output,
) piecerpc.Status {
	measured := &measuringOutput{output: output}
	arrivedAt := trace.GetTime()
	status := h.handler.Get(ctx, priority, item, measured)
	if status == piecerpc.StatusOK {
		h.appendEvents(trace.Event{
			Kind:         trace.KindGet,
			IsBackground: priority == piecerpc.Background,
			Piece:        item.Order.Piece,
			FirstStripe:  item.FirstStripe,
			ByteCount:    uint32(measured.dataSize),
			ArrivedAt:    arrivedAt,
			AnsweredAt:   trace.GetTime(),
		})
	}
	return status
}

// appendEvents panics on failure, because the checks rely on a complete trace.
func (h *tracingHandler) appendEvents(events ...trace.Event) {
	if err := h.writer.AppendEvents(events...); err != nil {
		panic("append to the trace: " + err.Error())
	}
}

type measuringOutput struct {
	output   piecerpc.Output
	dataSize int
}

func (measured *measuringOutput) Allocate(dataSize, proofSize int) (data, proof []byte, status piecerpc.Status) {
	measured.dataSize = dataSize
	return measured.output.Allocate(dataSize, proofSize)
}
