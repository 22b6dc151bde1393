package segment

import (
	"crypto/cipher"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/nimbara/nimbara/internal/base/bufferpool"
	"github.com/nimbara/nimbara/internal/coding/erasure"
	"github.com/nimbara/nimbara/internal/coding/merkle"
	"github.com/nimbara/nimbara/internal/model/ids"
)

// minStripesPerGoroutine is about 2 ms of encoding, which amortizes a goroutine.
const minStripesPerGoroutine = 8

// minSeparatePieceLength is the length from which each piece has a buffer of its own, so that an upload does
// not hold all of them until its slowest put ends.
const minSeparatePieceLength = 16 << 10

var allPieceNumbers = func() (numbers [ids.TotalPieces]ids.PieceNumber) {
	for number := range ids.PieceNumber(ids.TotalPieces) {
		numbers[number] = number
	}
	return numbers
}()

// Piece is a whole piece with its path to the segment root.
type Piece struct {
	Number ids.PieceNumber
	Data   []byte
	// Path has merkle.PathSize bytes. It is also the proof of the whole piece.
	Path []byte
}

// Encoded is a segment in its stored form.
type Encoded struct {
	Root   ids.Hash
	Layout Layout
	// Pieces is indexed by piece number. The slices are valid until Release.
	Pieces [ids.TotalPieces]Piece

	// buffer holds the paths and the leaves, and the data unless that is in pieceBuffers.
	buffer       *bufferpool.Buffer
	pieceBuffers [ids.TotalPieces]*bufferpool.Buffer
	memorySize   int
}

// Release recycles the memory of the pieces. Calling it is optional.
func (encoded *Encoded) Release() {
	for number := range ids.PieceNumber(ids.TotalPieces) {
		encoded.ReleasePiece(number)
	}
	encoded.buffer.Release()
	encoded.buffer = nil
	encoded.memorySize = 0
}

// ReleasePiece invalidates one piece, and reports whether that has freed memory.
func (encoded *Encoded) ReleasePiece(number ids.PieceNumber) bool {
	encoded.Pieces[number] = Piece{}
	buffer := encoded.pieceBuffers[number]
	if buffer == nil {
		return false
	}
	encoded.pieceBuffers[number] = nil
	encoded.memorySize -= cap(buffer.Bytes)
	buffer.Release()
	return true
}

// GetMemorySize returns the bytes that have not been released.
func (encoded *Encoded) GetMemorySize() int { return encoded.memorySize }

// GetEncodedSize returns the bytes that Encode takes from bufferpool for a segment with this layout.
func (layout Layout) GetEncodedSize() int {
	size := bufferpool.GetCapacity(layout.getCommonBufferSize())
	if layout.hasSeparatePieces() {
		size += ids.TotalPieces * bufferpool.GetCapacity(layout.PieceLength)
	}
	return size
}

func (layout Layout) hasSeparatePieces() bool { return layout.PieceLength >= minSeparatePieceLength }

func (layout Layout) getCommonBufferSize() int {
	size := ids.TotalPieces * (merkle.PathSize + layout.GetLeavesSize())
	if !layout.hasSeparatePieces() {
		size += ids.TotalPieces * layout.PieceLength
	}
	return size
}

// Encode encrypts, erasure-codes and hashes plaintext, which it does not retain.
// The result depends only on the arguments. Large segments use several cores.
// It returns ErrInconsistentUpload if a hardware fault has damaged a piece before it was hashed.
func Encode(key Key, id ids.SegmentID, plaintext []byte) (*Encoded, error) {
	return encodeWith(key, id, plaintext, func(shares [ids.TotalPieces][]byte) { erasure.Encode(&shares) })
}

// parityEncoder is erasure.Encode. A pointer argument would move the array to the heap.
type parityEncoder func(shares [ids.TotalPieces][]byte)

func encodeWith(key Key, id ids.SegmentID, plaintext []byte, encodeParity parityEncoder) (*Encoded, error) {
	layout, err := NewLayout(len(plaintext))
	if err != nil {
		return nil, err
	}
	encoded := &Encoded{
		Layout:     layout,
		buffer:     bufferpool.Get(layout.getCommonBufferSize()),
		memorySize: layout.GetEncodedSize(),
	}
	encoder := stripeEncoder{
		encoded: encoded, aead: newAEAD(key), id: id, plaintext: plaintext, encodeParity: encodeParity,
	}
	unused := encoded.buffer.Bytes
	for number := range ids.PieceNumber(ids.TotalPieces) {
		encoded.Pieces[number].Number = number
		if layout.hasSeparatePieces() {
			encoded.pieceBuffers[number] = bufferpool.Get(layout.PieceLength)
			encoded.Pieces[number].Data = encoded.pieceBuffers[number].Bytes
		} else {
			encoded.Pieces[number].Data = takePrefix(&unused, layout.PieceLength)
		}
	}
	for number := range encoder.leaves {
		encoder.leaves[number] = takePrefix(&unused, layout.GetLeavesSize())
	}
	encoder.encodeAll()
	if encoder.isInconsistent.Load() {
		encoded.Release()
		return nil, fmt.Errorf("encode segment %s: this machine may have faulty memory: %w", id, ErrInconsistentUpload)
	}

	var tree merkle.SegmentTree
	tree.SetPieceRoots(layout.Geometry, allPieceNumbers[:], encoder.leaves[:])
	encoded.Root = tree.ComputeRoot()
	for number := range ids.PieceNumber(ids.TotalPieces) {
		encoded.Pieces[number].Path = tree.AppendPath(takePrefix(&unused, merkle.PathSize)[:0], number)
	}
	return encoded, nil
}

// takePrefix removes the first size bytes from buffer and returns them.
func takePrefix(buffer *[]byte, size int) []byte {
	prefix := (*buffer)[:size:size]
	*buffer = (*buffer)[size:]
	return prefix
}

// stripeEncoder completes one stripe at a time, so that coding and hashing read
// their input from the processor's cache.
type stripeEncoder struct {
	encoded   *Encoded
	aead      cipher.AEAD
	id        ids.SegmentID
	plaintext []byte
	leaves    [ids.TotalPieces][]byte

	encodeParity   parityEncoder
	isInconsistent atomic.Bool
}

func (encoder *stripeEncoder) encodeAll() {
	stripeCount := encoder.encoded.Layout.GetStripeCount()
	goroutineCount := max(1, min(runtime.GOMAXPROCS(0), stripeCount/minStripesPerGoroutine))
	encodePartition := func(index int) {
		for stripeIndex := index * stripeCount / goroutineCount; stripeIndex < (index+1)*stripeCount/goroutineCount; stripeIndex++ {
			encoder.encodeStripe(stripeIndex)
		}
	}
	var goroutines sync.WaitGroup
	for index := 1; index < goroutineCount; index++ {
		goroutines.Go(func() { encodePartition(index) })
	}
	encodePartition(0)
	goroutines.Wait()
}

func (encoder *stripeEncoder) encodeStripe(stripeIndex int) {
	stripe := merkle.StripeRange{First: stripeIndex, Count: 1}
	plaintextOffset, plaintextLength := encoder.encoded.Layout.GetPlaintextRange(stripe)
	shareOffset, shareLength := encoder.encoded.Layout.GetByteRange(stripe)

	ciphertext := bufferpool.Get(ids.RequiredPieces * shareLength)
	defer ciphertext.Release()
	sealed := encoder.aead.Seal(
		ciphertext.Bytes[:0],
		makeStripeNonce(stripeIndex),
		encoder.plaintext[plaintextOffset:][:plaintextLength],
		encoder.id[:],
	)
	clear(ciphertext.Bytes[len(sealed):])

	var shares [ids.TotalPieces][]byte
	for number := range shares {
		shares[number] = encoder.encoded.Pieces[number].Data[shareOffset:][:shareLength]
	}
	for number, share := range shares[:ids.RequiredPieces] {
		copy(share, ciphertext.Bytes[number*shareLength:])
	}
	encoder.encodeParity(shares)
	stripeLeaves := merkle.AppendStripeLeaves(
		make([]byte, 0, ids.TotalPieces*merkle.HashSize), stripeIndex, allPieceNumbers[:], shares[:],
	)
	for number := range shares {
		copy(encoder.leaves[number][stripeIndex*merkle.HashSize:], takePrefix(&stripeLeaves, merkle.HashSize))
	}
	// This follows the hashing, because nodes refuse a piece that is damaged later.
	if !isCodeword(&shares) {
		encoder.isInconsistent.Store(true)
	}
}
