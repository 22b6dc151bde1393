// Package history records what clients sent and received, and checks that each key
// behaved as a linearizable register.
package history

import (
	"bufio"
	"encoding/json"
	"errors"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/anishathalye/porcupine"
)

// Kind is the effect of an Operation on its key.
type Kind string

// The kinds. A listing is one KindRead for each key that it could have returned.
const (
	KindWrite  Kind = "write"
	KindDelete Kind = "delete"
	KindRead   Kind = "read"
)

// Absent is the value of a key without an object.
const Absent = 0

// Operation is one call on one key.
type Operation struct {
	Client string `json:"client"`
	// Method names the call, such as "head".
	Method string `json:"method"`
	Kind   Kind   `json:"kind"`
	Key    string `json:"key"`
	// Value identifies the write, or the write that a read observed.
	Value      int           `json:"value"`
	CalledAt   time.Duration `json:"called_at"`
	ReturnedAt time.Duration `json:"returned_at"`
	// A write or delete with an Error may take effect at any time after CalledAt, or never.
	Error string `json:"error,omitempty"`
}

// Recorder is safe for concurrent use.
type Recorder struct {
	mutex      sync.Mutex
	operations []Operation
}

// AddOperation appends operation.
func (recorder *Recorder) AddOperation(operation Operation) {
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	recorder.operations = append(recorder.operations, operation)
}

// ListOperations returns the operations in order of completion.
func (recorder *Recorder) ListOperations() []Operation {
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	return slices.Clone(recorder.operations)
}

// SaveOperations writes one JSON document per line.
func SaveOperations(path string, operations []Operation) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	output := bufio.NewWriter(file)
	for _, operation := range operations {
		err = errors.Join(err, json.NewEncoder(output).Encode(operation))
	}
	return errors.Join(err, output.Flush(), file.Close())
}

// register is the model's state. A failed delete does not stay open until the end of
// the history, which would double the search for each one: it adds to pendingDeletes
// when it is called, and takes effect when a read needs it. The two are equivalent.
type register struct{ value, pendingDeletes int }

var model = porcupine.Model{
	Init: func() any { return register{} },
	Step: func(state, input, _ any) (bool, any) {
		current, operation := state.(register), input.(Operation)
		switch {
		case operation.Kind == KindDelete && operation.Error != "":
			current.pendingDeletes++
		case operation.Kind != KindRead:
			current.value = operation.Value
		case operation.Value == current.value:
		case operation.Value == Absent && current.pendingDeletes > 0:
			current = register{pendingDeletes: current.pendingDeletes - 1}
		default:
			return false, current
		}
		return true, current
	},
}

// Verdict is the result of CheckOperations.
type Verdict struct {
	CheckedCount int
	// IllegalKeys have no linearization. For UndecidedKeys the search timed out.
	IllegalKeys, UndecidedKeys []string
}

// CheckOperations checks each key for at most timeout. Written values must be unique.
func CheckOperations(operations []Operation, timeout time.Duration) (verdict Verdict) {
	// A failed write that was read took effect before the first such read returned. One
	// that was never read can be ordered last, where it constrains nothing.
	firstReadAt := map[int]time.Duration{}
	for _, operation := range operations {
		at, found := firstReadAt[operation.Value]
		if operation.Kind == KindRead && operation.Error == "" && (!found || operation.ReturnedAt < at) {
			firstReadAt[operation.Value] = operation.ReturnedAt
		}
	}
	byKey := map[string][]porcupine.Operation{}
	for _, operation := range operations {
		returnedAt := operation.ReturnedAt
		if operation.Error != "" {
			readAt, wasRead := firstReadAt[operation.Value]
			switch {
			case operation.Kind == KindDelete:
				returnedAt = operation.CalledAt
			case operation.Kind == KindWrite && wasRead:
				returnedAt = max(readAt, operation.CalledAt)
			default:
				continue
			}
		}
		verdict.CheckedCount++
		byKey[operation.Key] = append(
			byKey[operation.Key],
			porcupine.Operation{Input: operation, Call: int64(operation.CalledAt), Return: int64(returnedAt)},
		)
	}
	for _, key := range slices.Sorted(maps.Keys(byKey)) {
		switch porcupine.CheckOperationsTimeout(model, byKey[key], timeout) {
		case porcupine.Illegal:
			verdict.IllegalKeys = append(verdict.IllegalKeys, key)
		case porcupine.Unknown:
			verdict.UndecidedKeys = append(verdict.UndecidedKeys, key)
		case porcupine.Ok:
		}
	}
	return verdict
}
