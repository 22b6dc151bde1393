//go:build unix

package segment

import (
	"crypto/aes"
	"crypto/cipher"
	"math/rand/v2"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/coding/merkle"
	"github.com/nimbara/nimbara/internal/model/ids"
)

const (
	repairedSegmentSize = 32 << 20
	repairedPieceCount  = 24
	rangeStripeCount    = 32
	tlsRecordSize       = 16 << 10
	// minFixtureCount fixtures have 1 GB, which exceeds the cache of a processor.
	minFixtureCount = 16
)

// repairFixture has the sources and the outputs of one segment in the ranges that a worker transfers.
type repairFixture struct {
	encoded          *Encoded
	sources, outputs []ids.PieceNumber
	ranges           []repairRange
}

type repairRange struct {
	stripes         merkle.StripeRange
	inputs, outputs Ranges
	proofs          [ids.TotalPieces][]byte
}

// newRepairFixture prefers the siblings of the outputs as sources, as a worker does.
func newRepairFixture(b *testing.B, encoded *Encoded, leaves *[ids.TotalPieces][]byte, random *rand.Rand) *repairFixture {
	const offlineCount = 8
	numbers := permuteNumbers(random)
	fixture := &repairFixture{encoded: encoded, outputs: numbers[:repairedPieceCount]}
	var siblings, others []ids.PieceNumber
	for _, number := range numbers[repairedPieceCount+offlineCount:] {
		if slices.Contains(fixture.outputs, merkle.GetSibling(number)) {
			siblings = append(siblings, number)
		} else {
			others = append(others, number)
		}
	}
	fixture.sources = slices.Concat(siblings, others)[:ids.RequiredPieces]
	layout := encoded.Layout
	for first := 0; first < layout.GetStripeCount(); first += rangeStripeCount {
		part := repairRange{stripes: merkle.StripeRange{First: first, Count: min(rangeStripeCount, layout.GetStripeCount()-first)}}
		offset, length := layout.GetByteRange(part.stripes)
		for _, number := range fixture.sources {
			piece := encoded.Pieces[number]
			part.inputs[number] = slices.Clone(piece.Data[offset:][:length])
			proof, err := merkle.AppendProof(nil, layout.Geometry, part.stripes, leaves[number], piece.Path)
			if err != nil {
				b.Fatal(err)
			}
			part.proofs[number] = proof
		}
		for _, number := range fixture.outputs {
			part.outputs[number] = slices.Repeat([]byte{1}, length)
		}
		fixture.ranges = append(fixture.ranges, part)
	}
	return fixture
}

func (fixture *repairFixture) verifySources() error {
	for _, part := range fixture.ranges {
		for _, number := range fixture.sources {
			err := merkle.VerifyRange(
				fixture.encoded.Root, fixture.encoded.Layout.Geometry, number, part.stripes, part.inputs[number], part.proofs[number])
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func (fixture *repairFixture) rebuildOutputs(rebuilder *Rebuilder, pieceRoots *[ids.TotalPieces]ids.Hash) error {
	rebuilder.Reset(fixture.encoded.Root, fixture.encoded.Layout, fixture.outputs)
	for _, number := range fixture.sources {
		rebuilder.AddSource(number, pieceRoots[number], fixture.encoded.Pieces[number].Path)
	}
	for index := range fixture.ranges {
		part := &fixture.ranges[index]
		if err := rebuilder.RebuildRange(part.stripes, &part.inputs, &part.outputs); err != nil {
			return err
		}
	}
	return rebuilder.VerifyOutputs()
}

// encryptRanges seals the inputs too, which costs as much as opening them.
func (fixture *repairFixture) encryptRanges(aead cipher.AEAD) {
	nonce := make([]byte, aead.NonceSize())
	record := make([]byte, 0, tlsRecordSize+aead.Overhead())
	for _, part := range fixture.ranges {
		for _, data := range slices.Concat(part.inputs[:], part.outputs[:]) {
			for plaintext := range slices.Chunk(data, tlsRecordSize) {
				aead.Seal(record, nonce, plaintext, nil)
			}
		}
	}
}

func getProcessTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkRepairStages gives the floor of a worker's CPU time: the arithmetic of a repair, on cold memory, without
// any transfer. Use -cpu to load all hardware threads, as a storm does.
func BenchmarkRepairStages(b *testing.B) {
	_, encoded := encodeTestSegment(b, repairedSegmentSize)
	var pieceRoots [ids.TotalPieces]ids.Hash
	var leaves [ids.TotalPieces][]byte
	for number, piece := range encoded.Pieces {
		leaves[number] = merkle.AppendLeaves(nil, encoded.Layout.Geometry, ids.PieceNumber(number), piece.Data)
		pieceRoots[number] = merkle.HashPiece(encoded.Layout.Geometry, ids.PieceNumber(number), piece.Data)
	}
	block, err := aes.NewCipher(make([]byte, 16))
	if err != nil {
		b.Fatal(err)
	}
	aead, err := cipher.NewGCM(block)
	if err != nil {
		b.Fatal(err)
	}
	random := rand.New(rand.NewPCG(10, 0))
	fixtures := make(chan *repairFixture, max(minFixtureCount, runtime.NumCPU()))
	for range cap(fixtures) {
		fixtures <- newRepairFixture(b, encoded, &leaves, random)
	}
	usefulSize := (ids.RequiredPieces + repairedPieceCount) * encoded.Layout.PieceLength
	runStage := func(name string, stage func(*repairFixture, *Rebuilder) error) {
		b.Run(name, func(b *testing.B) {
			startTime := getProcessTime(b)
			b.RunParallel(func(iterations *testing.PB) {
				var rebuilder Rebuilder
				for iterations.Next() {
					fixture := <-fixtures
					if err := stage(fixture, &rebuilder); err != nil {
						b.Error(err)
					}
					fixtures <- fixture
				}
			})
			b.ReportMetric(float64(getProcessTime(b)-startTime)/float64(b.N)/float64(usefulSize), "CPU-s/GB")
		})
	}
	runStage("verify", func(fixture *repairFixture, _ *Rebuilder) error { return fixture.verifySources() })
	runStage("rebuild", func(fixture *repairFixture, rebuilder *Rebuilder) error {
		return fixture.rebuildOutputs(rebuilder, &pieceRoots)
	})
	runStage("encrypt", func(fixture *repairFixture, _ *Rebuilder) error {
		fixture.encryptRanges(aead)
		return nil
	})
}
