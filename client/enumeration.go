package client

import (
	"fmt"
	"slices"
)

// enumeration lists the names of the values of a protobuf enum, indexed by value.
type enumeration[Name ~string, Value ~int32] []Name

func (names enumeration[Name, Value]) toProto(name Name) (Value, error) {
	index := slices.Index(names, name)
	if index < 0 {
		return 0, fmt.Errorf("%T is %.64q, expected one of %q: %w", name, name, []Name(names), ErrInvalidArgument)
	}
	return Value(index), nil
}

// fromProto returns the number of a value from a later release.
func (names enumeration[Name, Value]) fromProto(value Value) Name {
	if value < 0 || int(value) >= len(names) {
		return Name(fmt.Sprint(int32(value)))
	}
	return names[value]
}
