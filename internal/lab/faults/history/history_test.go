package history

import (
	"testing"
	"time"
)

func TestCheckOperationsSeparatesLegalFromIllegalHistories(t *testing.T) {
	write := func(value int) Operation { return Operation{Kind: KindWrite, Value: value} }
	read := func(value int) Operation { return Operation{Kind: KindRead, Value: value} }
	remove := Operation{Kind: KindDelete}
	markFailed := func(operation Operation) Operation {
		operation.Error = "timeout"
		return operation
	}
	for _, test := range []struct {
		name       string
		operations []Operation
		isLegal    bool
	}{
		{"overwrite and delete", []Operation{write(1), read(1), write(2), read(2), remove, read(Absent)}, true},
		{"stale read", []Operation{write(1), write(2), read(1)}, false},
		{"lost write", []Operation{write(1), read(Absent)}, false},
		{"revived object", []Operation{write(1), remove, read(1)}, false},
		{"value that nobody wrote", []Operation{read(1)}, false},
		{"failed read", []Operation{write(1), markFailed(read(Absent))}, true},
		{"failed write without effect", []Operation{write(1), markFailed(write(2)), read(1)}, true},
		{"failed write with a late effect", []Operation{markFailed(write(1)), write(2), read(2), read(1)}, true},
		{"failed write with two effects", []Operation{markFailed(write(1)), read(1), write(2), read(1)}, false},
		{"failed write read before its call", []Operation{read(1), markFailed(write(1))}, false},
		{"failed delete with a late effect", []Operation{markFailed(remove), write(1), read(1), read(Absent)}, true},
		{"failed delete with two effects", []Operation{markFailed(remove), write(1), read(Absent), write(2), read(Absent)}, false},
		{"failed delete that is undone", []Operation{write(1), markFailed(remove), read(Absent), read(1)}, false},
	} {
		for index := range test.operations {
			test.operations[index].CalledAt, test.operations[index].ReturnedAt = time.Duration(2*index), time.Duration(
				2*index+1,
			)
		}
		verdict := CheckOperations(test.operations, time.Minute)
		if (len(verdict.IllegalKeys) == 0) != test.isLegal || len(verdict.UndecidedKeys) > 0 {
			t.Errorf("%s: the verdict is %+v, expected legal to be %t", test.name, verdict, test.isLegal)
		}
	}
}
