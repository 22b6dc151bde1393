package kv_test

import (
	"testing"

	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/internal/replication/kv/kvtest"
)

func TestMemoryConformsAndIsIndependentOfItsOriginal(t *testing.T) {
	store := kv.NewMemory()
	kvtest.CheckTransaction(t, func() kv.Transaction {
		original := store
		store = store.Clone()
		original.Set([]byte{1}, []byte("only in the original"))
		return store
	})
}
