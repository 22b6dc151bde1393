// Package kvtest checks implementations of kv.Transaction.
package kvtest

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/nimbara/nimbara/internal/replication/kv"
)

// CheckTransaction compares random operations with a map. getTransaction is called
// between rounds; it starts from an empty store and must preserve earlier writes.
func CheckTransaction(t *testing.T, getTransaction func() kv.Transaction) {
	random := rand.New(rand.NewPCG(1, 2))
	generateKey := func() []byte {
		key := make([]byte, random.IntN(4))
		for index := range key {
			key[index] = []byte{0, 1, 0xff}[random.IntN(3)]
		}
		return key
	}
	model := map[string][]byte{}
	for range 300 {
		transaction := getTransaction()
		for range 10 {
			key, value := generateKey(), generateKey()
			if random.IntN(3) == 0 {
				transaction.Delete(key)
				delete(model, string(key))
			} else {
				transaction.Set(key, value)
				model[string(key)] = bytes.Clone(value)
			}
			clear(key) // The store must have copied both.
			clear(value)
			checkGet(t, transaction, model, generateKey())
			upper := generateKey()
			if random.IntN(3) == 0 {
				upper = nil
			}
			checkIteration(t, transaction, model, generateKey(), upper, generateKey())
		}
	}
}

func checkGet(t *testing.T, reader kv.Reader, model map[string][]byte, key []byte) {
	value, found, err := reader.Get(key)
	expected, isExpected := model[string(key)]
	if err != nil || found != isExpected || !bytes.Equal(value, expected) {
		t.Fatalf("Get(%x) returned %x, %t, %v, expected %x, %t", key, value, found, err, expected, isExpected)
	}
	clear(value) // The caller owns the value.
}

func checkIteration(t *testing.T, reader kv.Reader, model map[string][]byte, lower, upper, start []byte) {
	expected := slices.DeleteFunc(slices.Sorted(maps.Keys(model)), func(key string) bool {
		return key < string(lower) || key < string(start) || upper != nil && key >= string(upper)
	})
	iterator, err := reader.NewIterator(lower, upper)
	if err != nil {
		t.Fatal(err)
	}
	var actual []string
	isValid := iterator.First()
	if len(start) > 0 {
		isValid = iterator.SeekGE(start)
	}
	for ; isValid; isValid = iterator.Next() {
		actual = append(actual, string(iterator.Key()))
		if value := model[string(iterator.Key())]; !bytes.Equal(iterator.Value(), value) {
			t.Fatalf("value of key %x is %x, expected %x", iterator.Key(), iterator.Value(), value)
		}
	}
	if err := iterator.Close(); err != nil || !slices.Equal(actual, expected) {
		t.Fatalf("keys in [%x, %x) from %x are %x with error %v, expected %x",
			lower, upper, start, actual, err, expected)
	}
}
