package merkle

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func makeLeaves(stripeCount int) (geometry Geometry, leaves []byte) {
	leaves = make([]byte, stripeCount*HashSize)
	_, _ = rand.NewChaCha8([32]byte{byte(stripeCount)}).Read(leaves)
	return Geometry{PieceLength: stripeCount * MaxShareSize, ShareSize: MaxShareSize}, leaves
}

func requireUncachedProof(t *testing.T, cache *ProofCache, geometry Geometry, stripes StripeRange, leaves []byte) {
	t.Helper()
	path := make([]byte, PathSize)
	expected, expectedError := AppendProof(nil, geometry, stripes, leaves, path)
	actual, err := cache.AppendProof(nil, geometry, stripes, leaves, path)
	if !bytes.Equal(actual, expected) || (err == nil) != (expectedError == nil) {
		t.Fatalf("proof of %+v in %d stripes is %x (error: %v), expected %x (error: %v)",
			stripes, geometry.GetStripeCount(), actual, err, expected, expectedError)
	}
}

func TestCachedProofsEqualUncachedOnes(t *testing.T) {
	var cache ProofCache
	random := rand.New(rand.NewPCG(1, 0))
	for stripeCount := 1; stripeCount <= MaxStripeCount; stripeCount++ {
		geometry, leaves := makeLeaves(stripeCount)
		for range 8 {
			first := random.IntN(stripeCount)
			requireUncachedProof(
				t, &cache, geometry, StripeRange{first, 1 + random.IntN(min(stripeCount-first+1, 40))}, leaves,
			)
		}
		requireUncachedProof(t, &cache, geometry, geometry.GetFullRange(), nil)
		requireUncachedProof(t, &cache, geometry, StripeRange{0, 2}, leaves[1:])
	}
}

func TestProofCacheDoesNotRetainDamagedLeaves(t *testing.T) {
	var cache ProofCache
	geometry, leaves := makeLeaves(MaxStripeCount)
	for range 2 {
		leaves[len(leaves)-1] ^= 1
		requireUncachedProof(t, &cache, geometry, StripeRange{32, 32}, leaves)
	}
}

func BenchmarkProofOfWindow(b *testing.B) {
	geometry, leaves := makeLeaves(283)
	proof, path := make([]byte, 0, MaxProofSize), make([]byte, PathSize)
	for name, appendProof := range map[string]func([]byte, Geometry, StripeRange, []byte, []byte) ([]byte, error){
		"uncached": AppendProof, "cached": new(ProofCache).AppendProof,
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if _, err := appendProof(proof, geometry, StripeRange{64, 32}, leaves, path); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
