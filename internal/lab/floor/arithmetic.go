package floor

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"math/rand/v2"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nimbara/nimbara/internal/base/bufferpool"
	"github.com/nimbara/nimbara/internal/coding/merkle"
	"github.com/nimbara/nimbara/internal/coding/segment"
	"github.com/nimbara/nimbara/internal/lab/measure"
	"github.com/nimbara/nimbara/internal/lab/workload"
	"github.com/nimbara/nimbara/internal/model/ids"
)

const (
	// maxSampleSize is the part of a large segment that is timed. Its 16 shares a piece
	// fill the hash kernel's lanes, and it stays in the cache, so the time is a lower bound.
	maxSampleSize = 16 * segment.StripePlaintextSize
	stepDuration  = 300 * time.Millisecond
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// sample is an encoded segment. Its steps can run concurrently.
type sample struct {
	*segment.Encoded
	key       segment.Key
	plaintext []byte
}

// measureArithmetic returns the CPU milliseconds of each step of one operation. The steps
// run on concurrency cores at once, because cores share execution units and caches.
func measureArithmetic(
	ctx context.Context, operation Operation, segmentSize, concurrency int,
) (map[string]float64, error) {
	input := sample{key: segment.NewKey(), plaintext: make([]byte, min(segmentSize, maxSampleSize))}
	var err error
	if input.Encoded, err = segment.Encode(input.key, ids.SegmentID{}, input.plaintext); err != nil {
		return nil, err
	}
	steps := map[Operation]map[string]func() error{
		Upload: {"encrypt_encode_hash": input.encodeSegment, "node_verify": func() error {
			return input.verifyAtNodes(ids.TotalPieces, 1)
		}},
		Download: {"verify": input.verifySources, "decrypt": input.decodeDataPieces},
		Repair: {"verify_rebuild": input.rebuildPieces, "node_verify": func() error {
			return input.verifyAtNodes(repairedPieceCount, repairedPieceCount)
		}},
	}[operation]
	milliseconds := map[string]float64{}
	for name, step := range steps {
		if milliseconds[name], err = measureStep(concurrency, step); err != nil {
			return nil, fmt.Errorf("step %s: %w", name, err)
		}
		milliseconds[name] *= float64(segmentSize) / float64(len(input.plaintext))
	}
	if operation != Repair {
		milliseconds["benchmark_content"], err = measureContent(ctx, operation, segmentSize, concurrency)
	}
	return milliseconds, err
}

func measureStep(concurrency int, step func() error) (float64, error) {
	loop := measure.ClosedLoop{
		Concurrency:       min(concurrency, runtime.GOMAXPROCS(0)),
		Duration:          stepDuration,
		MaxOperationCount: math.MaxInt64 / 2,
	}
	// The first call of each goroutine allocates its buffers.
	err := workload.ForEachIndex(2*loop.Concurrency, loop.Concurrency, func(int) error { return step() })
	var before, after unix.Timespec
	err = errors.Join(err, unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &before))
	samples, stepError := loop.RepeatOperation(1, step)
	err = errors.Join(err, stepError, unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &after))
	return measure.ToMilliseconds(time.Duration(after.Nano()-before.Nano())) / float64(max(len(samples), 1)), err
}

func (input sample) encodeSegment() error {
	encoded, err := segment.Encode(input.key, ids.SegmentID{}, input.plaintext)
	if err == nil {
		encoded.Release()
	}
	return err
}

// verifyAtNodes hashes and checksums one piece pieceCount times, in calls of batchSize.
func (input sample) verifyAtNodes(pieceCount, batchSize int) (err error) {
	piece := input.Pieces[0]
	batch := make([]merkle.Verification, batchSize)
	for range pieceCount / batchSize {
		for index := range batch {
			batch[index] = merkle.Verification{
				Root:     input.Root,
				Geometry: input.Layout.Geometry,
				Data:     piece.Data,
				Path:     piece.Path,
			}
			crc32.Checksum(piece.Data, checksumTable)
		}
		merkle.VerifyPieces(batch)
		err = errors.Join(err, batch[0].Err)
	}
	return err
}

func (input sample) verifySources() (err error) {
	for _, piece := range input.Pieces[:ids.RequiredPieces] {
		err = errors.Join(
			err,
			merkle.VerifyRange(
				input.Root, input.Layout.Geometry, piece.Number, input.Layout.GetFullRange(), piece.Data, piece.Path,
			),
		)
	}
	return err
}

// decodeDataPieces needs no erasure decoding.
func (input sample) decodeDataPieces() error {
	var ranges segment.Ranges
	for _, piece := range input.Pieces[:ids.RequiredPieces] {
		ranges[piece.Number] = piece.Data
	}
	output := bufferpool.Get(len(input.plaintext))
	defer output.Release()
	_, err := segment.Decode(
		output.Bytes[:0], input.key, ids.SegmentID{}, input.Layout, input.Layout.GetFullRange(), &ranges,
	)
	return err
}

var rebuilders = sync.Pool{New: func() any { return new(segment.Rebuilder) }}

func (input sample) rebuildPieces() error {
	pieces := input.Pieces
	rand.Shuffle(len(pieces), func(left, right int) { pieces[left], pieces[right] = pieces[right], pieces[left] })
	layout := input.Layout
	output := bufferpool.Get(repairedPieceCount * layout.PieceLength)
	defer output.Release()
	var inputs, outputs segment.Ranges
	numbers := make([]ids.PieceNumber, repairedPieceCount)
	for index := range numbers {
		numbers[index] = pieces[ids.RequiredPieces+index].Number
		outputs[numbers[index]] = output.Bytes[index*layout.PieceLength:][:layout.PieceLength]
	}
	rebuilder := rebuilders.Get().(*segment.Rebuilder)
	defer rebuilders.Put(rebuilder)
	rebuilder.Reset(input.Root, layout, numbers)
	for _, piece := range pieces[:ids.RequiredPieces] {
		inputs[piece.Number] = piece.Data
		pieceRoot := merkle.HashPiece(layout.Geometry, piece.Number, piece.Data)
		rebuilder.AddSource(piece.Number, pieceRoot, piece.Path)
	}
	if err := rebuilder.RebuildRange(layout.GetFullRange(), &inputs, &outputs); err != nil {
		return err
	}
	return rebuilder.VerifyOutputs()
}

// memoryStore keeps the first content that it is given, and serves it for every key.
type memoryStore struct {
	workload.Store // Delete is not called.
	content        []byte
}

func (store *memoryStore) Put(_ context.Context, _, _ string, content []byte) error {
	if store.content == nil {
		store.content = bytes.Clone(content)
	}
	return nil
}

func (store *memoryStore) Get(_ context.Context, _, _ string, output io.Writer) error {
	_, err := output.Write(store.content)
	return err
}

// measureContent times the load benchmark's own generation or check of one whole object,
// which the load benchmark's figures include.
func measureContent(ctx context.Context, operation Operation, size, concurrency int) (float64, error) {
	objects, err := workload.NewObjects("", size)
	if err != nil {
		return 0, err
	}
	store, firstKey := &memoryStore{}, objects.AddKey()
	if err := objects.Put(ctx, store, firstKey); err != nil {
		return 0, err
	}
	return measureStep(concurrency, func() error {
		if operation == Upload {
			return objects.Put(ctx, store, objects.AddKey())
		}
		return objects.Get(ctx, store, firstKey)
	})
}
