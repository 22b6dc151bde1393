package dataset

import (
	"encoding/binary"
	"encoding/hex"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"

	"github.com/nimbara/nimbara/internal/coding/segment"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

// Generator computes records. It is not safe for concurrent use.
type Generator struct {
	data       Dataset
	keyWrapper *segment.KeyWrapper
	regionCap  int
	// regions and selectedIn are indexed by alias - 1. selectedIn is the value of
	// selectionCount when the node was last selected.
	regions        []uint8
	selectedIn     []uint32
	selectionCount uint32
	source         rand.PCG
	random         *rand.Rand
}

// NewGenerator returns a generator of the records of data.
func NewGenerator(data Dataset) *Generator {
	generator := &Generator{
		data:       data,
		keyWrapper: segment.NewKeyWrapper(data.MasterKey),
		regionCap:  settings.PlacementRegionCap.Get(settings.Values{}),
		regions:    make([]uint8, data.NodeCount),
		selectedIn: make([]uint32, data.NodeCount),
	}
	generator.random = rand.New(&generator.source)
	for nodeIndex := range generator.regions {
		generator.regions[nodeIndex] = uint8(data.GetRegion(nodeIndex))
	}
	return generator
}

// Content is the part of a segment that does not depend on its nodes.
type Content struct {
	ID   ids.SegmentID
	Size uint32
	Root ids.Hash
	Key  segment.Key
}

// GetContent returns the segment of the object with objectIndex, which is in shard.
func (data Dataset) GetContent(shard ids.ShardID, objectIndex int) Content {
	var source rand.PCG
	source.Seed(uint64(objectIndex), binary.BigEndian.Uint64(data.MasterKey[:]))
	content := Content{ID: data.getSegmentID(shard, objectIndex), Size: uint32(1 + source.Uint64()%ids.MaxSegmentSize)}
	for offset := 0; offset < len(content.Root); offset += 8 {
		binary.BigEndian.PutUint64(content.Root[offset:], source.Uint64())
		binary.BigEndian.PutUint64(content.Key[offset:], source.Uint64())
	}
	return content
}

// GetETag returns an ETag with the length of an MD5 digest.
func (content Content) GetETag() string { return hex.EncodeToString(content.Root[:16]) }

func (data Dataset) newObject(content Content) *metadatapb.Object {
	return &metadatapb.Object{
		Version:           content.ID[:],
		Size:              uint64(content.Size),
		Etag:              content.GetETag(),
		ModifiedUnixNanos: int64(data.StartTime),
	}
}

// selectHolders draws distinct nodes within the region cap, for random piece numbers.
func (generator *Generator) selectHolders(objectIndex int, slots *record.Slots) (regionCounts [RegionCount]int) {
	data, random := generator.data, generator.random
	generator.source.Seed(uint64(objectIndex), binary.BigEndian.Uint64(data.MasterKey[8:]))
	generator.selectionCount++
	missingCount := data.MinHealth + random.IntN(ids.TotalPieces-data.MinHealth+1)
	for number := range slots {
		slots[number] = record.Slot{}
		if random.IntN(ids.TotalPieces-number) >= missingCount {
			continue
		}
		nodeIndex := random.IntN(data.NodeCount)
		for generator.selectedIn[nodeIndex] == generator.selectionCount || regionCounts[generator.regions[nodeIndex]] == generator.regionCap {
			nodeIndex = random.IntN(data.NodeCount)
		}
		generator.selectedIn[nodeIndex] = generator.selectionCount
		regionCounts[generator.regions[nodeIndex]]++
		slots[number].Alias = ids.NodeAlias(nodeIndex + 1)
		missingCount--
	}
	return regionCounts
}

func (generator *Generator) encodeRecord(content Content, objectIndex int) ([]byte, error) {
	layout, err := segment.NewLayout(int(content.Size))
	if err != nil {
		return nil, err
	}
	bucket, _ := generator.data.GetObjectName(objectIndex)
	wrappedKey := generator.keyWrapper.Wrap(content.ID, content.Key)
	generated := record.Segment{
		ID:            content.ID,
		ShareSize:     uint32(layout.ShareSize),
		PlaintextSize: content.Size,
		PieceSize:     uint32(layout.PieceLength),
		Account:       ids.AccountID(bucket),
		Bucket:        bucket,
		Root:          content.Root,
		WrappedKey:    wrappedKey[:],
	}
	generator.selectHolders(objectIndex, &generated.Slots)
	return generated.Encode()
}

// Loss is the effect of the loss of region 0.
type Loss struct {
	InjuredCount int
	// LowestHealth is indexed by shard. It is that of the injured segments that can be repaired, or the threshold.
	LowestHealth []int
}

// ComputeLoss counts the segments that have fewer than threshold pieces outside region 0. It does not use the
// checker's code.
func (data Dataset) ComputeLoss(threshold int) Loss {
	newLoss := func() Loss { return Loss{LowestHealth: slices.Repeat([]int{threshold}, data.ShardCount)} }
	losses := mapRanges(data.SegmentCount, func(first, end int) Loss {
		loss := newLoss()
		generator := NewGenerator(data)
		var slots record.Slots
		for objectIndex := first; objectIndex < end; objectIndex++ {
			regionCounts := generator.selectHolders(objectIndex, &slots)
			health := 0
			for _, pieceCount := range regionCounts[1:] {
				health += pieceCount
			}
			if health >= threshold {
				continue
			}
			loss.InjuredCount++
			if health >= ids.RequiredPieces {
				shard := data.LocateObject(objectIndex)
				loss.LowestHealth[shard] = min(loss.LowestHealth[shard], health)
			}
		}
		return loss
	})
	total := newLoss()
	for _, loss := range losses {
		total.InjuredCount += loss.InjuredCount
		for shard, health := range loss.LowestHealth {
			total.LowestHealth[shard] = min(total.LowestHealth[shard], health)
		}
	}
	return total
}

// mapRanges splits [0, count) into one range per core, and returns the results in order.
func mapRanges[Result any](count int, compute func(first, end int) Result) []Result {
	results := make([]Result, runtime.GOMAXPROCS(0))
	var workers sync.WaitGroup
	for index := range results {
		workers.Go(func() { results[index] = compute(count*index/len(results), count*(index+1)/len(results)) })
	}
	workers.Wait()
	return results
}
