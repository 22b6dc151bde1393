package listing

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/url"
	"path"
	"slices"
	"sync/atomic"

	"github.com/nimbara/nimbara/internal/lab/s3client"
	"github.com/nimbara/nimbara/internal/lab/workload"
)

const (
	// A large prefix has one page of keys, in small prefixes of smallPrefixKeyCount.
	pageKeyCount        = 1000
	smallPrefixKeyCount = 10
	preloadConcurrency  = 256
)

// bucket has empty objects with numbered keys, so the answer to every listing is known.
type bucket struct {
	name             string
	largePrefixCount int
	gateways         []*s3client.Client
	wrongAnswerCount *atomic.Int64
}

func formatKey(keyIndex int) string {
	return fmt.Sprintf("%04d/%02d/%d",
		keyIndex/pageKeyCount, keyIndex%pageKeyCount/smallPrefixKeyCount, keyIndex%smallPrefixKeyCount)
}

func listKeys(firstIndex, keyCount int) (keys []string) {
	for offset := range keyCount {
		keys = append(keys, formatKey(firstIndex+offset))
	}
	return keys
}

func (bucket bucket) countKeys() int { return bucket.largePrefixCount * pageKeyCount }

func (bucket bucket) drawGateway() *s3client.Client {
	return bucket.gateways[rand.IntN(len(bucket.gateways))]
}

func (bucket bucket) preloadKeys(ctx context.Context) error {
	return workload.ForEachIndex(bucket.countKeys(), preloadConcurrency, func(keyIndex int) error {
		return bucket.drawGateway().Put(ctx, bucket.name, formatKey(keyIndex), nil)
	})
}

func (bucket bucket) overwriteKey(ctx context.Context) error {
	return bucket.drawGateway().Put(ctx, bucket.name, formatKey(rand.IntN(bucket.countKeys())), nil)
}

func (bucket bucket) headKey(ctx context.Context) error {
	return bucket.drawGateway().Head(ctx, bucket.name, formatKey(rand.IntN(bucket.countKeys())))
}

func (bucket bucket) listSmallPrefix(ctx context.Context) error {
	firstIndex := rand.IntN(bucket.countKeys()/smallPrefixKeyCount) * smallPrefixKeyCount
	query := url.Values{"prefix": {path.Dir(formatKey(firstIndex)) + "/"}}
	return bucket.checkListing(ctx, query, listKeys(firstIndex, smallPrefixKeyCount))
}

func (bucket bucket) listFullPage(ctx context.Context) error {
	previousIndex := rand.IntN(bucket.countKeys() - pageKeyCount)
	query := url.Values{"start-after": {formatKey(previousIndex)}}
	return bucket.checkListing(ctx, query, listKeys(previousIndex+1, pageKeyCount))
}

func (bucket bucket) listLargePrefixes(ctx context.Context) error {
	var expected []string
	for prefixIndex := range min(bucket.largePrefixCount, pageKeyCount) {
		expected = append(expected, path.Dir(path.Dir(formatKey(prefixIndex*pageKeyCount)))+"/")
	}
	return bucket.checkListing(ctx, url.Values{"delimiter": {"/"}}, expected)
}

func (bucket bucket) checkListing(ctx context.Context, query url.Values, expected []string) error {
	actual, err := bucket.drawGateway().ListPage(ctx, bucket.name, query)
	if err != nil || slices.Equal(actual, expected) {
		return err
	}
	bucket.wrongAnswerCount.Add(1)
	return fmt.Errorf("listing %s has %d entries, expected the %d from %s: %w",
		query.Encode(), len(actual), len(expected), expected[0], workload.ErrWrongAnswer)
}
