package metadata

import (
	"errors"
	"fmt"

	"github.com/nimbara/nimbara/internal/auth/masterkey"
	"github.com/nimbara/nimbara/internal/coding/segment"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/replication/kv"
)

// keySampleSize is large enough that single records under another key do not decide the result.
const keySampleSize = 64

// ErrSampleComplete ends a scan once a KeySample has enough segments.
var ErrSampleComplete = errors.New("the sample of segment keys is complete")

// KeySample tests master keys against stored segment keys, which are authenticated under the correct one.
type KeySample struct {
	wrappers     segment.KeyWrappers
	segmentCount int
	failureCount int
}

// NewKeySample returns an empty sample for keys.
func NewKeySample(keys masterkey.Keys) *KeySample {
	return &KeySample{wrappers: segment.NewKeyWrappers(masterkey.NewFixedRing(keys...))}
}

func (sample *KeySample) addSegment(view record.View) error {
	if sample.segmentCount == keySampleSize {
		return ErrSampleComplete
	}
	wrappedKey := view.GetWrappedKey()
	if len(wrappedKey) < segment.WrappedKeySize {
		return nil
	}
	sample.segmentCount++
	if _, err := sample.wrappers.Unwrap(view.GetID(), wrappedKey); err != nil {
		sample.failureCount++
	}
	return nil
}

// AddRow adds a row of a shard's dump if it is a segment record. It may return ErrSampleComplete.
func (sample *KeySample) AddRow(key, value []byte) error {
	if len(key) == 0 || key[0] != tableSegment {
		return nil
	}
	return visitSegmentRow(key, value, sample.addSegment)
}

// AddStore adds the first segments of a shard's store.
func (sample *KeySample) AddStore(store kv.Reader) error {
	if err := ScanSegments(store, sample.addSegment); !errors.Is(err, ErrSampleComplete) {
		return err
	}
	return nil
}

// IsEmpty reports whether the sample has no segment, so that CheckKey proves nothing.
func (sample *KeySample) IsEmpty() bool { return sample.segmentCount == 0 }

// CheckKey returns masterkey.ErrWrongKey if the key fails for most segments of the sample.
func (sample *KeySample) CheckKey() error {
	if 2*sample.failureCount > sample.segmentCount {
		return fmt.Errorf("%w: it does not decrypt %d of %d stored segment keys",
			masterkey.ErrWrongKey, sample.failureCount, sample.segmentCount)
	}
	return nil
}
